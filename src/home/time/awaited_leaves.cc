#include "home/time/awaited_leaves.h"

#include "base/bound.h"

namespace roamtree::home {
namespace {

// About a twentieth of a second's work, and at most 9 MB of keys.
const Bound kMostAwaitedLeaves{"leaves that reads wait to have erased", 4096, /*least=*/1};

}  // namespace

uint64_t AwaitedLeaves::add(const tree::Node& leaf) {
  if (const auto listed = numbers_.find(leaf.id()); listed != numbers_.end()) return listed->second;
  if (kMostAwaitedLeaves.is_reached_by(leaves_.size())) return last();
  leaves_.push_back({leaf.id(), {std::string(leaf.low()), std::string(leaf.high())}});
  return numbers_[leaf.id()] = last();
}

std::vector<KeyRange> AwaitedLeaves::take_unlogged(size_t most) {
  std::vector<KeyRange> taken;
  for (; has_unlogged() && taken.size() < most; logged_++) {
    taken.push_back(std::move(leaves_[logged_ - finished_].keys));
  }
  return taken;
}

void AwaitedLeaves::skip_unlogged() {
  if (!has_unlogged()) return;
  logged_ = last();
  if (entries_.empty()) logged({});
  entries_.back().last_leaf = logged_;
}

void AwaitedLeaves::applied(replica::LogIndex index) {
  for (; !entries_.empty() && entries_.front().index <= index; entries_.pop_front()) {
    for (; finished_ < entries_.front().last_leaf; finished_++) {
      numbers_.erase(leaves_.front().id);
      leaves_.pop_front();
    }
  }
}

}  // namespace roamtree::home
