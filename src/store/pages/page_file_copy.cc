#include "store/pages/page_file_copy.h"

#include <algorithm>

namespace roamtree::store::pages {

Result<Chunk> PageFile::PinnedCopy::next(size_t bytes) {
  if (!failure_.ok()) return failure_;
  if (Status failure = file_->last_version().status; !failure.ok()) return failure;
  Result<Chunk> chunk =
      encoder_.next(bytes, [&](NodeId /*after*/, std::string& node) { return next_node(node); });
  if (!chunk.ok() && !pins_) {
    chunk.status = {Status::kAbandoned,
                    "The disk has too little room for a copy; make room on it."};
  } else if (!chunk.ok()) {
    chunk.status = file_->fail(chunk.status);
  }
  failure_ = chunk.status;
  if (!chunk.ok() || chunk.value.last) pins_ = false;
  return chunk;
}

Result<NodeId> PageFile::PinnedCopy::next_node(std::string& bytes) {
  if (next_entry_ == entries_.size() && next_block_ == version_->table.blocks().size()) {
    return kNoNode;
  }
  const Status status = file_->with_retries([&] {
    const bool is_sound =
        (next_entry_ < entries_.size() || begin_block()) &&
        read_item(file_->file_, entries_[next_entry_].ref, entries_[next_entry_].id, bytes);
    return is_sound ? Status{} : file_->damaged("a node is not what was last written");
  });
  if (!status.ok()) return status;
  return entries_[next_entry_++].id;
}

bool PageFile::PinnedCopy::begin_block() {
  NodeTable::Entries scratch;
  const NodeTable::Entries* entries =
      version_->table.blocks()[next_block_].load(file_->file_, scratch);
  if (entries == nullptr) return false;
  entries_ = *entries;
  next_entry_ = 0;
  next_block_++;
  std::vector<Ref> refs(entries_.size());
  std::ranges::transform(entries_, refs.begin(), &NodeTable::Entry::ref);
  request_items(file_->file_, refs);
  return true;
}

void PageFile::PinnedCopy::mark_pinned(std::vector<bool>& is_pinned) const {
  if (!pins_) return;
  for (size_t number = 0; number < version_->segments.size(); number++) {
    if (!version_->segments[number].is_free()) is_pinned[number] = true;
  }
}

bool PageFile::PinnedCopy::abandon_if_it_holds_room(const SegmentMap& later) {
  for (size_t number = 0; number < version_->segments.size(); number++) {
    if (!version_->segments[number].is_free() && later[number].is_free()) {
      return pins_.exchange(false);
    }
  }
  return false;
}

}  // namespace roamtree::store::pages
