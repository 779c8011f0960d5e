// A queue of work for callers, which shares time equally between their hosts (start-time fair
// queueing). However much one host asks for, another's work waits only for a few of its items.
//
// An item either begins something, such as a handshake, or continues it. Those that continue go
// first, oldest first, so that what has been begun is finished. Those that begin go newest first:
// when there are too many, the oldest would reach their deadlines before they could end, and the
// time spent on them would be wasted. Whoever owns an item erases it at its deadline.
#pragma once

#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/clock.h"

namespace roamtree::net {

class FairQueue {
 public:
  enum class Stage { kBegins, kContinues };
  struct Item {
    std::string host;
    uint64_t id = 0;
  };

  void push(const Item& item, Stage stage);
  // Does nothing if the item is not queued.
  void erase(const Item& item);
  bool empty() const { return waiting_.empty(); }
  // The queue must not be empty. Follow it with `charge`.
  Item pop();
  // Empties the queue, and returns the items' IDs. No host is taken to have been served.
  std::vector<uint64_t> take_all();
  // Notes how long an item of this host took.
  void charge(const std::string& host, Duration time);

 private:
  // Lower goes first: the time that a host has had, and then the host that asked last.
  using Rank = std::pair<Duration, int64_t>;
  struct Host {
    Duration time_served{};
    int64_t last_push = 0;
    std::deque<uint64_t> beginning;
    std::deque<uint64_t> continuing;
    // Its key in waiting_, if it has any items.
    std::optional<Rank> rank;
  };
  using Hosts = absl::node_hash_map<std::string, Host>;

  Hosts::value_type& entry_for(const std::string& host);
  void rank(Hosts::value_type& entry);

  Hosts hosts_;
  std::map<Rank, Hosts::value_type*> waiting_;
  // Where a host that has been idle starts, so that it saves up no time.
  Duration least_time_served_{};
  int64_t pushes_ = 0;
  // Idle hosts are forgotten when there are this many hosts.
  size_t forget_at_ = 0;
};

}  // namespace roamtree::net
