#include "net/fair_queue.h"

#include <algorithm>

namespace roamtree::net {
namespace {

// How far a host may get ahead of the others in order to continue. It is enough for a few
// handshakes. Otherwise a crowd of hosts would all begin before any could end.
constexpr Duration kCredit = 20ms;
// The idle hosts that are always remembered, so that one cannot shed its debt by pausing.
constexpr size_t kRememberedHosts = 1024;

}  // namespace

void FairQueue::push(const Item& item, Stage stage) {
  Hosts::value_type& entry = entry_for(item.host);
  Host& host = entry.second;
  if (!host.rank) host.time_served = std::max(host.time_served, least_time_served_);
  host.last_push = ++pushes_;
  (stage == Stage::kBegins ? host.beginning : host.continuing).push_back(item.id);
  rank(entry);
}

void FairQueue::erase(const Item& item) {
  const auto found = hosts_.find(item.host);
  if (found == hosts_.end()) return;
  std::erase(found->second.beginning, item.id);
  std::erase(found->second.continuing, item.id);
  rank(*found);
}

FairQueue::Item FairQueue::pop() {
  const auto [first, entry] = *waiting_.begin();
  least_time_served_ = std::max(least_time_served_, first.first);
  Host& host = entry->second;
  Item item{entry->first};
  if (host.continuing.empty()) {
    item.id = host.beginning.back();
    host.beginning.pop_back();
  } else {
    item.id = host.continuing.front();
    host.continuing.pop_front();
  }
  rank(*entry);
  return item;
}

std::vector<uint64_t> FairQueue::take_all() {
  std::vector<uint64_t> ids;
  for (const auto& [rank, entry] : std::exchange(waiting_, {})) {
    Host& host = entry->second;
    for (std::deque<uint64_t>* items : {&host.continuing, &host.beginning}) {
      ids.insert(ids.end(), items->begin(), items->end());
      items->clear();
    }
    host.rank.reset();
  }
  return ids;
}

void FairQueue::charge(const std::string& host, Duration time) {
  Hosts::value_type& entry = entry_for(host);
  entry.second.time_served += time;
  rank(entry);
}

FairQueue::Hosts::value_type& FairQueue::entry_for(const std::string& host) {
  if (hosts_.size() >= forget_at_) {
    absl::erase_if(hosts_, [](const Hosts::value_type& entry) { return !entry.second.rank; });
    forget_at_ = 2 * hosts_.size() + kRememberedHosts;
  }
  return *hosts_.try_emplace(host).first;
}

void FairQueue::rank(Hosts::value_type& entry) {
  Host& host = entry.second;
  if (host.rank) waiting_.erase(*std::exchange(host.rank, std::nullopt));
  if (host.beginning.empty() && host.continuing.empty()) return;
  host.rank = {host.time_served - (host.continuing.empty() ? 0ms : kCredit), -host.last_push};
  waiting_[*host.rank] = &entry;
}

}  // namespace roamtree::net
