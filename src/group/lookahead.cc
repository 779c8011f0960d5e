#include "group/lookahead.h"

#include "tree/locate.h"

namespace roamtree::group {
namespace {

constexpr size_t kCacheLineBytes = 64;
// The lower caches are enough for bytes that are only to be moved.
constexpr int kSecondLevel = 2;

// A guess, by the leaf as it is before the writes ahead of this one.
bool will_change(const LoggedWrite& write, const tree::Place& place) {
  if (write.kind == pb::Write::PUT) return true;
  return place.leaf->key_is(place.index, write.key) == (write.kind == pb::Write::DELETE);
}

std::string_view memory_of(const tree::Node& leaf) {
  return {reinterpret_cast<const char*>(&leaf), std::min(leaf.size(), tree::kPageBytes)};
}

// An insert or a delete moves all of a leaf's rows.
[[gnu::always_inline]] inline void prefetch_leaves(std::span<const std::string_view> leaves) {
  for (const std::string_view leaf : leaves) {
    for (size_t at = 0; at < leaf.size(); at += kCacheLineBytes) {
      __builtin_prefetch(leaf.data() + at, /*rw=*/0, kSecondLevel);
    }
  }
}

}  // namespace

void Lookahead::begin(BatchReader& batch) {
  batch_ = &batch;
  read_.clear();
  next_ = 0;
}

const LoggedWrite* Lookahead::next() {
  if (next_ == read_.size()) read_more();
  if (read_.empty()) return nullptr;
  if (next_ == 0) prefetch_leaves(read_[0].changing);
  if (next_ + 1 < read_.size()) prefetch_leaves(read_[next_ + 1].changing);
  return &read_[next_++].write;
}

void Lookahead::read_more() {
  read_.clear();
  next_ = 0;
  while (read_.size() < kWrites) {
    const std::optional<LoggedWrite> write = batch_->next();
    if (!write) break;
    read_.push_back({*write, batch_->position()});
  }
  if (read_.empty()) return;
  find_rows();
  find_records();
}

// The loops are short, so that the processor overlaps their misses.
void Lookahead::find_rows() {
  const size_t count = read_.size();
  std::array<const tree::Node*, kWrites> hinted;
  for (size_t at = 0; at < count; ++at) {
    hinted[at] = nodes_.peek(read_[at].write.leaf_hint);
    if (hinted[at] != nullptr) hinted[at]->prefetch();
  }
  for (const Read& each : read_) {
    if (!each.write.has_caller_id()) group_.sessions().prefetch(each.write.session_id);
  }

  absl::InlinedVector<tree::Descent, kWrites> descents(count);
  for (size_t at = 0; at < count; ++at) {
    const std::string_view key = read_[at].write.key;
    // A hint alone cannot be loaded, since its leaf may have been freed.
    if (hinted[at] != nullptr && hinted[at]->is_leaf()) {
      descents[at] = {&nodes_, hinted[at]->id(), key};
    } else if (const OwnedBranch* owned = group_.owned_branches().find_served(key)) {
      descents[at] = {&nodes_, owned->branch.root, key};
    }
  }
  tree::locate(descents);
  for (size_t at = 0; at < count; ++at) {
    const tree::Place& place = descents[at].place;
    if (place.leaf == nullptr) continue;
    Read& read = read_[at];
    read.write.leaf_hint = place.leaf->id();
    read.write.index_hint = place.index;
    if (will_change(read.write, place)) read.changing[0] = memory_of(*place.leaf);
  }
}

void Lookahead::find_records() {
  if (std::ranges::none_of(read_, &LoggedWrite::has_caller_id, &Read::write)) return;
  const NodeId root = group_.request_id_table().open_root();
  absl::InlinedVector<tree::Descent, kWrites> descents(read_.size());
  for (size_t at = 0; at < read_.size(); ++at) {
    if (!read_[at].write.has_caller_id()) continue;
    set_record_key(read_[at].write, record_keys_[at]);
    descents[at] = {&nodes_, root, record_keys_[at]};
  }
  tree::locate(descents);
  for (size_t at = 0; at < read_.size(); ++at) {
    const tree::Place& place = descents[at].place;
    if (place.leaf == nullptr) continue;
    read_[at].write.record_hint = {root, place.leaf->id(), place.index};
    read_[at].changing[1] = memory_of(*place.leaf);
  }
}

}  // namespace roamtree::group
