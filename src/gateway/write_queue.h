// The writes to one key that have their places, and the rule for which of them a later call waits
// for. It does no I/O.
//
// The cluster keeps no order among the calls that it is given at once, so keeping two writes in
// order costs a *round*: the time of one write. Order matters only if the first may have been given
// up when the second was sent. So a call waits for each earlier write that is running, whose client
// may have left, or that is *old*: it may have come kLateAfter ago. If there are only a few writes,
// it waits for them all.
//
// A hot key would then never catch up after a delay. So if the queue is too long to run one write
// at a time within kLateAfter, a write starts together with old ones where their order is harmless:
//
//  1. They are of its *run*: consecutive writes with one condition, which each makes false if it
//     succeeds. Only one of those can take effect.
//  2. A later plain put, its *cover*, waits for them all and then replaces whatever they have left.
//     The write's answer is held until then, and is "unknown" if no cover succeeds.
//  3. They are of its run of *peers*, and have all started. Peers cannot undo each other: adds to
//     one key, insert-anys, claims of one range, takes from one, or transactions of one lane
//     (transactor.h). The write's answer is held until the earlier ones have ended.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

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
    // It uses only this key, so a cover can replace all that it has done.
    bool may_be_covered = false;
  };

  // Consecutive writes with one name, unless that is empty, make a run.
  struct Run {
    std::string name;
    bool is_of_peers = false;

    bool operator==(const Run&) const = default;
  };

  struct Verdict {
    // The number of one write that the call must wait for. Ask again when that has ended.
    std::optional<uint64_t> write_to_wait_for;
    // It may start, but its answer must wait for a cover.
    bool needs_cover = false;
  };

  // Writes are added in the order of their numbers. Returns false if it is there already.
  bool add(const Member& write, Run run);
  void erase(const Member& write);
  bool is_empty() const { return runs_.empty(); }
  // Whether one more write would wait behind one that waits, or make too many to run in turn.
  bool is_crowded() const;
  // It runs, or its client may have left.
  void note_blocking(uint64_t number) { blocking_.insert(number); }
  // It is a plain put, and waits only for its turn.
  void offer_cover(uint64_t number) { puts_.insert(number); }
  void note_start(uint64_t number) {
    puts_.erase(number);
    covers_.erase(number);
    unstarted_peers_.erase(number);
  }
  // It starts only once other calls have been answered, so no answer may wait for it.
  void note_later_wave(uint64_t number) { later_waves_.insert(number); }
  // The cluster has answered a write.
  void note_answer(Instant started_at, Instant now);
  Verdict judge(const Member& call, Instant now);
  // Chooses a cover for that write if need be, and gives its number.
  std::optional<uint64_t> cover_for(uint64_t number);
  // Appends the earlier writes of that one's run that are still running.
  void list_running_peers(uint64_t number, std::vector<uint64_t>& peers) const;

 private:
  // One of another connection, which is numbered below `end` and may have come by `until`.
  std::optional<uint64_t> old_write(uint64_t connection, uint64_t end, Instant until) const;

  // From dates and numbers to connections.
  absl::btree_map<std::pair<Instant, uint64_t>, uint64_t> by_earliest_;
  // From each write's number to that of the first in its run.
  absl::btree_map<uint64_t, uint64_t> runs_;
  uint64_t last_run_ = 0;
  Run last_kind_of_run_;
  absl::btree_set<uint64_t> unstarted_peers_;
  // The puts that could be covers, and those that have been chosen, which get none themselves.
  absl::btree_set<uint64_t> puts_;
  absl::btree_set<uint64_t> covers_;
  absl::btree_set<uint64_t> later_waves_;
  absl::btree_set<uint64_t> blocking_;
  // The shorter of the last two rounds, so that one which a fault has prolonged does not count. It
  // is zero until there have been two.
  Duration round_{};
  Duration last_round_{};
  Instant last_round_ended_at_ = Instant::min();
};

}  // namespace roamtree::gateway
