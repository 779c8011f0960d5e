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

}  // namespace

const LoggedWrite* Lookahead::next() {
  if (next_ == read_.size()) read_more();
  if (read_.empty()) return nullptr;
  if (next_ == 0) prefetch_rows(read_[0]);
  if (next_ + 1 < read_.size()) prefetch_rows(read_[next_ + 1]);
  return &read_[next_++].write;
}

// An insert or a delete moves all of a leaf's rows.
void Lookahead::prefetch_rows(const Read& read) {
  for (size_t at = 0; at < read.changing_bytes; at += kCacheLineBytes) {
    __builtin_prefetch(read.changing_leaf + at, /*rw=*/0, kSecondLevel);
  }
}

void Lookahead::read_more() {
  read_.clear();
  next_ = 0;
  while (read_.size() < kWrites) {
    const std::optional<LoggedWrite> write = batch_.next();
    if (!write) break;
    read_.push_back({*write, batch_.position()});
  }
  if (!read_.empty()) find_places();
}

// The loops are short, so that the processor overlaps their misses.
void Lookahead::find_places() {
  const size_t count = read_.size();
  std::array<const tree::Node*, kWrites> hinted;
  for (size_t at = 0; at < count; ++at) {
    hinted[at] = nodes_.peek(read_[at].write.leaf_hint);
    if (hinted[at] != nullptr) hinted[at]->prefetch();
  }
  for (const Read& each : read_) sessions_.prefetch(each.write.session_id);

  absl::InlinedVector<tree::Descent, kWrites> descents(count);
  for (size_t at = 0; at < count; ++at) {
    const std::string_view key = read_[at].write.key;
    // A hint alone cannot be loaded, since its leaf may have been freed.
    if (hinted[at] != nullptr && hinted[at]->is_leaf()) {
      descents[at] = {&nodes_, hinted[at]->id(), key};
    } else if (const OwnedBranch* owned = branches_.find_served(key)) {
      descents[at] = {&nodes_, owned->branch.root, key};
    }
  }
  tree::locate(descents);
  for (size_t at = 0; at < count; ++at) {
    const tree::Place& place = descents[at].place;
    if (place.leaf == nullptr) continue;
    Read& read = read_[at];
    read.write.leaf_hint = place.leaf->id();
    read.write.hinted_version = place.leaf->version();
    read.write.hinted_index = place.index;
    if (!will_change(read.write, place)) continue;
    read.changing_leaf = reinterpret_cast<const char*>(place.leaf);
    read.changing_bytes = std::min(place.leaf->size(), tree::kPageBytes);
  }
}

}  // namespace roamtree::group
