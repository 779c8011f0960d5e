#include "group/lookahead.h"

namespace roamtree::group {
namespace {

constexpr size_t kCacheLineBytes = 64;
// A leaf's header and offsets.
constexpr size_t kFrontBytes = 6 * kCacheLineBytes;

void prefetch(const void* leaf, size_t from, size_t to) {
  if (leaf == nullptr) return;
  for (; from < to; from += kCacheLineBytes)
    __builtin_prefetch(static_cast<const char*>(leaf) + from);
}

}  // namespace

const LoggedWrite* Lookahead::next() {
  if (next_ == read_.size()) read_more();
  if (read_.empty()) return nullptr;
  // An insert or a delete moves all of a leaf's rows, and the search need not wait for each in
  // turn.
  prefetch(read_[next_].leaf, kFrontBytes, tree::kPageBytes);
  return &read_[next_++].write;
}

// The loops are short, so that the processor overlaps their misses.
void Lookahead::read_more() {
  read_.clear();
  next_ = 0;
  while (read_.size() < kWrites) {
    const std::optional<LoggedWrite> write = batch_.next();
    if (!write) break;
    read_.push_back({*write, batch_.position()});
  }
  for (Read& each : read_) each.leaf = nodes_.peek(each.write.leaf_hint);
  for (const Read& each : read_) sessions_.prefetch(each.write.session_id);
  for (const Read& each : read_) prefetch(each.leaf, 0, kFrontBytes);
}

}  // namespace roamtree::group
