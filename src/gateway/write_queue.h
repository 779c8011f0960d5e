// The writes to one key that have their places, and the rule for which of them a later call waits
// for. It does no I/O.
//
// The cluster keeps no order among the calls that it is given at once, so keeping two writes in
// order costs a *round*: the time of one write. Order matters only if the first may have been given
// up when the second was sent. So a call waits for each earlier write that:
//
//  1. is running, or whose client may have left;
//  2. came a *window* before it. The window is kLateAfter, or two rounds if that is longer, since
//     no client of a busy key can count on a reply sooner; or
//  3. may be kLateAfter old by now, if the queue is short: it has only a few writes, or they
//     can all run one at a time within kLateAfter.
//
// The others start together. **Each round therefore serves the arrivals of at least two,** or else
// the queue is short, so a hot key catches up after any delay.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <optional>
#include <utility>

#include "base/clock.h"
#include "gateway/presence.h"

namespace roamtree::gateway {

class WriteQueue {
 public:
  // A call's `number` gives its order. Calls of one connection are of one command, and have none.
  struct Member {
    uint64_t number = 0;
    uint64_t connection = 0;
    CallDate date;
  };

  // Returns false if it is there already.
  bool add(const Member& write);
  void erase(const Member& write);
  bool is_empty() const { return by_latest_.empty(); }
  // It runs, or its client may have left.
  void note_blocking(uint64_t number) { blocking_.insert(number); }
  // The cluster has answered a write.
  void note_answer(Instant started_at, Instant now);
  // The number of one write that the call must wait for. Ask again when that has ended.
  std::optional<uint64_t> write_to_wait_for(const Member& call, Instant now) const;

 private:
  // From dates and numbers to connections.
  using DatedWrites = absl::btree_map<std::pair<Instant, uint64_t>, uint64_t>;

  static std::optional<uint64_t> first_until(Instant time, const DatedWrites& writes,
                                             const Member& call);

  DatedWrites by_earliest_;
  DatedWrites by_latest_;
  absl::btree_set<uint64_t> blocking_;
  // The shorter of the last two rounds, so that one which a fault has prolonged does not count. It
  // is zero until there have been two.
  Duration round_{};
  Duration last_round_{};
  Instant last_round_ended_at_ = Instant::min();
};

}  // namespace roamtree::gateway
