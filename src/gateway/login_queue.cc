#include "gateway/login_queue.h"

#include <algorithm>

namespace roamtree::gateway {
namespace {

// The time between one host's wrong passwords.
constexpr Duration kIntervalOfHost = 100ms;
// The same for a pool of hosts. A known host has no tighter limit of its own, since it may be a
// load balancer whose other clients would wait behind the guesser.
constexpr Duration kIntervalOfPool = 10ms;
constexpr size_t kRecentGuesses = 8;
// Only those who have the password can add to these.
constexpr size_t kMostKnownHosts = 65'536;
// The idle hosts that are always remembered, with their recent guesses.
constexpr size_t kRememberedHosts = 1024;

}  // namespace

void LoginQueue::push(const std::string& host, uint64_t connection, Instant now) {
  if (hosts_.size() >= forget_at_) forget_idle_hosts(now);
  Host& entry = hosts_[host];
  entry.waiting.push_back(connection);
  if (entry.waiting.size() == 1) line_up(host, entry, now);
}

void LoginQueue::erase(const std::string& host, uint64_t connection) {
  Host& entry = hosts_.at(host);
  entry.waiting.remove(connection);
  if (entry.waiting.empty()) entry.pool->turns.erase(entry.turn);
}

void LoginQueue::run(Instant now, Check check) {
  for (Pool* pool : {&unknown_, &known_}) {
    while (pool->next_due() <= now) take_turn(*pool, now, check);
  }
}

Instant LoginQueue::next_due() const { return std::min(known_.next_due(), unknown_.next_due()); }

Instant LoginQueue::Pool::next_due() const {
  return turns.empty() ? kNever : std::max(turns.begin()->first, allowance.ready_at());
}

void LoginQueue::take_turn(Pool& pool, Instant now, Check check) {
  const std::string name = std::move(pool.turns.extract(pool.turns.begin()).mapped());
  Host& host = hosts_.at(name);
  const std::optional<WrongGuess> wrong = check(host.waiting.front());
  host.waiting.pop_front();
  if (!wrong) {
    const bool is_full = known_hosts_.size() == kMostKnownHosts && !known_hosts_.contains(name);
    if (is_full) known_hosts_.erase(known_hosts_.begin());
    known_hosts_.insert(name);
  } else if (std::ranges::count(host.recent, *wrong) == 0) {
    if (host.recent.size() == kRecentGuesses) host.recent.erase(host.recent.begin());
    host.recent.push_back(*wrong);
    pool.allowance.charge(kIntervalOfPool, now);
    if (&pool == &unknown_) host.allowance.charge(kIntervalOfHost, now);
  }
  if (!host.waiting.empty()) line_up(name, host, now);
}

void LoginQueue::line_up(const std::string& name, Host& host, Instant now) {
  host.pool = known_hosts_.contains(name) ? &known_ : &unknown_;
  host.turn = host.pool->turns.emplace(std::max(now, host.allowance.ready_at()), name);
}

void LoginQueue::forget_idle_hosts(Instant now) {
  absl::erase_if(hosts_, [&](const auto& entry) {
    return entry.second.waiting.empty() && entry.second.allowance.is_whole(now);
  });
  forget_at_ = 2 * hosts_.size() + kRememberedHosts;
}

}  // namespace roamtree::gateway
