#include "group/lookahead.h"

namespace roamtree::group {
namespace {

constexpr size_t kCacheLineBytes = 64;
// The lower caches are enough for bytes that are only to be moved.
constexpr int kSecondLevel = 2;

// A guess, by the leaf as it is before the writes ahead of this one.
bool will_change(const LoggedWrite& write, bool has_row) {
  if (write.kind == pb::Write::PREPARE) return false;
  return write.kind == pb::Write::PUT || has_row == (write.kind == pb::Write::DELETE);
}

std::string_view memory_of(const tree::Node& leaf) {
  return {reinterpret_cast<const char*>(&leaf), std::min(leaf.size(), tree::kPageBytes)};
}

// An insert or a delete moves all of a leaf's rows.
[[gnu::always_inline]] inline void prefetch_leaves(std::span<const std::string_view> leaves) {
  for (const std::string_view leaf : leaves) {
#pragma GCC unroll 8
    for (size_t at = 0; at < leaf.size(); at += kCacheLineBytes) {
      __builtin_prefetch(leaf.data() + at, /*rw=*/0, kSecondLevel);
    }
  }
}

// A search that began at a hinted leaf may have been in the wrong one.
bool is_in_its_leaf(std::string_view key, const tree::Place& place) {
  return (place.index > 0 && place.index < place.leaf->count()) || place.leaf->covers({key});
}

PlaceHint hint_of(const tree::Place& place) {
  return {place.leaf->id(), place.leaf->version(), place.index};
}

}  // namespace

void Lookahead::begin(BatchReader& batch) {
  batch_ = &batch;
  count_ = next_ = 0;
}

const LoggedWrite* Lookahead::next() {
  if (next_ == count_) read_more();
  if (count_ == 0) return nullptr;
  if (next_ == 0) prefetch_leaves(read_[0].changing);
  if (next_ + 1 < count_) prefetch_leaves(read_[next_ + 1].changing);
  return &read_[next_++].write;
}

void Lookahead::read_more() {
  bool has_caller_ids = false;
  for (count_ = next_ = 0; count_ < kWrites && batch_->next(read_[count_].write); count_++) {
    Read& read = read_[count_];
    read.end = batch_->position();
    read.changing = {};
    read.write.foresight = &read.foresight;
    nodes_.expect(read.write.leaf_hint);
    if (read.write.has_caller_id()) {
      has_caller_ids = true;
    } else {
      group_.sessions().expect(read.write.session_id);
    }
  }
  if (count_ == 0) return;
  find_rows();
  if (has_caller_ids) find_records();
}

// The loops are short, so that the processor overlaps their misses.
void Lookahead::find_rows() {
  const std::span<Read> reads(read_.data(), count_);
  std::array<const tree::Node*, kWrites> hinted;
  std::array<Position, kWrites> positions;
  for (size_t at = 0; at < count_; ++at) {
    positions[at] = {reads[at].write.key};
    hinted[at] = nodes_.peek(reads[at].write.leaf_hint);
    if (hinted[at] != nullptr) hinted[at]->prefetch();
  }
  std::array<const OwnedBranch*, kWrites> branches;
  group_.owned_branches().find_all({positions.data(), count_}, branches.data());
  for (const Read& read : reads) {
    if (!read.write.has_caller_id()) group_.sessions().prefetch(read.write.session_id);
  }

  for (size_t at = 0; at < count_; ++at) {
    const std::string_view key = positions[at].key;
    // A hint alone cannot be loaded, since its leaf may have been freed.
    if (branches[at] == nullptr || branches[at]->sealed_for) {
      descents_[at] = {};
    } else if (hinted[at] != nullptr && hinted[at]->is_leaf()) {
      descents_[at] = {&nodes_, hinted[at]->id(), key};
    } else {
      descents_[at] = {&nodes_, branches[at]->branch.root, key};
    }
  }
  tree::locate(std::span(descents_).first(count_));
  for (size_t at = 0; at < count_; ++at) {
    const tree::Place& place = descents_[at].place;
    Read& read = reads[at];
    read.foresight.owned = branches[at];
    read.foresight.row = {};
    if (place.leaf == nullptr || !is_in_its_leaf(read.write.key, place)) continue;
    read.foresight.row = hint_of(place);
    read.foresight.has_row = place.leaf->key_is(place.index, read.write.key);
    if (will_change(read.write, read.foresight.has_row)) read.changing[0] = memory_of(*place.leaf);
  }
}

void Lookahead::find_records() {
  const NodeId root = group_.request_id_table().open_root();
  for (size_t at = 0; at < count_; ++at) {
    descents_[at] = {};
    if (!read_[at].write.has_caller_id()) continue;
    std::string& key = read_[at].foresight.record_key;
    set_record_key(read_[at].write, key);
    descents_[at] = {&nodes_, root, key};
  }
  tree::locate(std::span(descents_).first(count_));
  for (size_t at = 0; at < count_; ++at) {
    const tree::Place& place = descents_[at].place;
    Foresight& foresight = read_[at].foresight;
    foresight.record_root = place.leaf != nullptr ? root : kNoNode;
    if (place.leaf == nullptr) continue;
    foresight.record = hint_of(place);
    foresight.is_unrecorded = shows_no_record(foresight.record_key, place);
    read_[at].changing[1] = memory_of(*place.leaf);
  }
}

}  // namespace roamtree::group
