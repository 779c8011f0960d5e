#include "store/node_file_copy.h"

namespace roamtree::store {

NodeFile::PreservingCopy::PreservingCopy(std::shared_ptr<NodeFile> file, NodeId highest)
    : file_(std::move(file)),
      checkpoint_(file_->checkpoint_),
      highest_(highest),
      encoder_(checkpoint_),
      scratch_(file_->path_.parent_path()) {}

void NodeFile::PreservingCopy::preserve(const Changes& changes) {
  for (const auto& [id, node] : changes.written) preserve(id);
  for (const NodeId id : changes.freed) preserve(id);
}

void NodeFile::PreservingCopy::preserve(NodeId id) {
  const std::lock_guard lock(mutex_);
  if (!failure_.ok() || id <= passed_ || id > highest_ || preserved_.contains(id)) return;
  const auto [status, nodes] = file_->read({&id, 1});
  failure_ = status;
  if (!failure_.ok()) return;
  std::optional<ScratchFile::Place>& place = preserved_[id];
  if (!nodes[0]) return;
  const Result<ScratchFile::Place> appended = scratch_.append(nodes[0]->bytes());
  failure_ = appended.status;
  place = appended.value;
}

// The transaction begins under `mutex_`, so all changes that it can see have been preserved.
Result<Chunk> NodeFile::PreservingCopy::next(size_t bytes) {
  const std::lock_guard lock(mutex_);
  if (!failure_.ok()) return failure_;
  Result<Chunk> chunk = Chunk{};
  {
    std::unique_lock file_lock(file_->mutex_);
    if (!file_->failure_.ok()) return file_->failure_;
    const std::shared_lock mapped(file_->map_mutex_);
    file_lock.unlock();
    Transaction transaction(file_->lmdb_, Transaction::kRead);
    chunk = encoder_.next(
        bytes, [&](NodeId /*after*/, std::string& node) { return next_node(transaction, node); });
  }
  // An error of LMDB's ends the nodes early, and then they do not add up.
  if (chunk.status.code == Status::kDamaged) {
    chunk.status = file_->fail(file_->damaged("its nodes do not add up"));
  }
  failure_ = chunk.status;
  return chunk;
}

// Merges the file's nodes with the preserved ones, which take precedence.
Result<NodeId> NodeFile::PreservingCopy::next_node(Transaction& transaction, std::string& bytes) {
  while (true) {
    NodeId stored = first_node_after(passed_, transaction, bytes);
    if (stored > highest_) stored = kNoNode;
    if (preserved_.empty() || (stored != kNoNode && stored < preserved_.begin()->first)) {
      passed_ = stored == kNoNode ? highest_ : stored;
      return stored;
    }
    const auto [id, place] = *preserved_.begin();
    preserved_.erase(preserved_.begin());
    passed_ = id;
    if (!place) continue;
    Result<std::string> old = scratch_.read(*place);
    if (!old.ok()) return old.status;
    bytes = std::move(old.value);
    return id;
  }
}

}  // namespace roamtree::store
