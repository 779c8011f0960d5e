// Turns a group's LMDB file into a page file, while the group goes on using it.
//
// The page file is built under another name, a step at a time, in order of node ID. Each commit to
// the LMDB file is repeated in it, as far as it has got. Once it has every node, it must have the
// LMDB file's digest, and is read back whole from the disk. Only then does one rename put it in
// that file's place. Until that, the LMDB file is the store, and nothing here changes it. So a
// kill, a full disk or any other failure loses only the work done, and a later attempt begins
// again.
//
// It runs on the thread that commits.
#pragma once

#include <memory>

#include "store/node_file.h"
#include "store/pages/page_file.h"

namespace roamtree::store {

class Conversion {
 public:
  enum class State { kUnderWay, kComplete, kFailed };

  // Whether the disk can spare the room for a second copy of the file.
  static bool fits(const NodeFile& old, const Path& folder);

  // `fresh` has yet to be created.
  Conversion(std::shared_ptr<NodeFile> old, std::shared_ptr<pages::PageFile> fresh, Path draft);
  Conversion(const Conversion&) = delete;
  Conversion& operator=(const Conversion&) = delete;
  // Removes the draft, unless that has been renamed.
  ~Conversion();

  // Call it after each commit to the old file that has changed nodes or the blob.
  void follow(const Changes& changes);
  // Does a few megabytes of work. After kComplete, rename the draft before the next commit.
  State step();
  const std::shared_ptr<pages::PageFile>& fresh() const { return fresh_; }
  // Why it has failed.
  const Status& failure() const { return failure_; }

 private:
  Status copy_nodes();
  Status read_back();
  Status commit();

  const std::shared_ptr<NodeFile> old_;
  const std::shared_ptr<pages::PageFile> fresh_;
  const Path draft_;
  Status failure_;
  // The draft has the nodes up to this one.
  NodeId copied_through_ = kNoNode;
  bool has_all_nodes_ = false;
  bool is_read_back_ = false;
};

}  // namespace roamtree::store
