// Reads out one version of a PageFile, in order of node ID, while later ones are written.
//
// The segments that hold that version are *pinned*: no commit writes over them. So a copy may take
// any time, and never needs more disk than the file took when it began. If a commit needs that
// room, the copy is abandoned.
#pragma once

#include <mutex>

#include "store/copy_stream.h"
#include "store/pages/page_file.h"

namespace roamtree::store::pages {

class PageFile::PinnedCopy final : public Copy {
 public:
  PinnedCopy(std::shared_ptr<PageFile> file, std::shared_ptr<const Version> version)
      : file_(std::move(file)), version_(std::move(version)), encoder_(version_->checkpoint) {}

  const Checkpoint& checkpoint() const override { return version_->checkpoint; }
  Result<Chunk> next(size_t bytes) override;

  // These two are for the thread that commits, and never wait for a read.
  void mark_pinned(std::vector<bool>& is_pinned) const;
  // Does so if it pins a segment that is free in `later`, and returns whether it has.
  bool abandon_if_it_holds_room(const SegmentMap& later);

 private:
  Result<NodeId> next_node(std::string& bytes);
  bool begin_block();

  const std::shared_ptr<PageFile> file_;
  const std::shared_ptr<const Version> version_;
  // False once the copy has ended, or has been abandoned.
  std::atomic<bool> pins_ = true;
  CopyEncoder encoder_;
  Status failure_;
  size_t next_block_ = 0;
  NodeTable::Entries entries_;
  size_t next_entry_ = 0;
};

}  // namespace roamtree::store::pages
