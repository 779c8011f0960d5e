#include "walk/fetches.h"

#include "walk/continuation.h"

namespace roamtree::walk {

Fetch* Fetches::find_shared(const WantedNode& wanted) {
  const auto found = by_node_.find({wanted.tree_level, wanted.range.low});
  return found == by_node_.end() ? nullptr : find(found->second);
}

Fetch* Fetches::find(uint64_t call) {
  const auto found = by_call_.find(call);
  return found == by_call_.end() ? nullptr : &found->second;
}

uint64_t Fetches::add(Fetch fetch) {
  const uint64_t call = next_call_++;
  if (fetch.wants_node()) {
    by_node_[{fetch.wanted.tree_level, fetch.wanted.range.low}] = call;
  }
  by_call_.emplace(call, std::move(fetch));
  return call;
}

void Fetches::wait(Fetch& fetch, pb::Continuation& continuation) {
  const size_t bytes = footprint(continuation);
  fetch.waiting_bytes += bytes;
  waiting_bytes_ += bytes;
  fetch.waiting.push_back(std::move(continuation));
  waiting_++;
}

std::optional<Fetch> Fetches::take(uint64_t call) {
  const auto found = by_call_.find(call);
  if (found == by_call_.end()) return std::nullopt;
  Fetch fetch = std::move(found->second);
  by_call_.erase(found);
  if (!fetch.wants_node()) return fetch;
  waiting_ -= fetch.waiting.size();
  waiting_bytes_ -= fetch.waiting_bytes;
  const auto indexed = by_node_.find({fetch.wanted.tree_level, fetch.wanted.range.low});
  if (indexed != by_node_.end() && indexed->second == call) by_node_.erase(indexed);
  return fetch;
}

bool Fetches::expire_on_link(LinkId link) {
  bool any = false;
  for (auto& [call, fetch] : by_call_) {
    if (fetch.link != link) continue;
    fetch.deadline = Instant{};
    any = true;
  }
  return any;
}

std::vector<uint64_t> Fetches::overdue(Instant now) const {
  std::vector<uint64_t> calls;
  for (const auto& [call, fetch] : by_call_) {
    if (fetch.deadline <= now) calls.push_back(call);
  }
  return calls;
}

}  // namespace roamtree::walk
