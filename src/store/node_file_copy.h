// Reads out one checkpoint of a NodeFile, in order of node ID, while later ones are written.
//
// It holds no LMDB transaction between chunks, since LMDB reuses no page while an older reader
// lives. Instead it is copy-on-write: before a commit replaces or frees a node that has not been
// read out yet, the old node goes to a scratch file. That happens at most once for each node, so a
// copy may take any time, and never needs more disk than the checkpoint itself.
//
// One thread at a time calls `next`, and the file's committer calls `preserve` meanwhile.
#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include <absl/container/btree_map.h>

#include "store/copy_stream.h"
#include "store/node_file.h"
#include "store/scratch_file.h"

namespace roamtree::store {

class NodeFile::PreservingCopy final : public Copy {
 public:
  // Begins a copy of the file's present checkpoint, whose highest node ID is `highest`.
  PreservingCopy(std::shared_ptr<NodeFile> file, NodeId highest);

  const Checkpoint& checkpoint() const override { return checkpoint_; }
  Result<Chunk> next(size_t bytes) override;
  // Call it before the changes are written. If it fails, so does `next`; the commit goes on.
  void preserve(const Changes& changes);

 private:
  void preserve(NodeId id);
  Result<NodeId> next_node(Transaction& transaction, std::string& bytes);

  const std::shared_ptr<NodeFile> file_;
  const Checkpoint checkpoint_;
  const NodeId highest_;

  // This lock is taken before the file's.
  std::mutex mutex_;
  Status failure_;
  CopyEncoder encoder_;
  // The nodes in (passed_, highest_] have yet to be read out.
  NodeId passed_ = kNoNode;
  // The old contents of the unread nodes that have changed in the file. The place is empty for an
  // ID that the checkpoint does not have.
  absl::btree_map<NodeId, std::optional<ScratchFile::Place>> preserved_;
  ScratchFile scratch_;
};

}  // namespace roamtree::store
