// Keeps a write that has ended in kUnknown from taking effect after its client's later calls.
//
// Such a write is *abandoned*: the client makes no more attempts, but one may still be on its way.
// So the client sends a *cancellation*, a write that changes no row and is logged at the group that
// owns the write's key. Every attempt that comes later in that log is refused, and the cancellation
// moves with the key as any retry record does (group/retry_records.h). Once it has been answered,
// the write has either taken effect or never will.
//
// Until then, no attempt of this client reads or writes any key that the write may change. A scan
// stops short of such a key, and waits only if it needs to go on.
//
// Homes may have sent a claim or a take on, beyond the last place that its client knows
// (walk/travel.h). Its cancellation *follows* it: once a visit is cancelled the client repeats it,
// which can then only find its retry record, and cancels the next visit too if that names one. The
// write's session must not acknowledge those records meanwhile. So that few sessions wait for that,
// the client lets homes send no new attempt on while it follows any.
//
// A few cancellations run at a time in the background, for as long as any are left, and more once
// they succeed. One that a call is waiting for starts at once. A commit may take any time, so each
// try at a write's cancellation lasts twice as long as the last. It keeps others waiting only for
// its first two seconds, or those of a dead group would hold up the rest.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/key_ranges.h"
#include "client/call.h"
#include "client/request_id.h"
#include "net/section.h"

namespace roamtree::client {

class AbandonedWrites {
 public:
  // One try at delivering a cancellation.
  struct Try {
    std::unique_ptr<Call> call;
    std::chrono::milliseconds timeout{};
  };

  AbandonedWrites(const Clock& clock, Sessions& sessions) : clock_(clock), sessions_(sessions) {}

  // `attempt` is the write with its request ID and its nonce. This may take over the ID of `open`.
  void add(pb::Continuation attempt, OpenWrite& open);
  // Whether the call's attempt must wait for a cancellation. If not, this may shorten its scan.
  bool holds_up(pb::Continuation& attempt, const Call& call) {
    return !writes_.empty() && !call.seeks_record() && meets(attempt);
  }
  // Whether `holds_up` could have anything to do for such a call.
  bool may_hold_up(const net::FlatCall& call) const { return !writes_.empty() && touches(call); }
  bool empty() const { return writes_.empty(); }
  bool is_following_any() const { return followed_ > 0; }
  // If so, the attempt must wait, since each write that goes there may add another to remember.
  bool are_too_many_for(const pb::Continuation& attempt, GroupId group) const {
    return attempt.write().kind() != pb::Write::CANCEL && are_too_many_at(group);
  }
  bool are_too_many_at(GroupId group) const;

  // Returns a try that should start now, if there is one.
  std::optional<Try> next_cancellation();
  // When `next_cancellation` will have another, unless something happens first.
  Instant next_due() const;

 private:
  class Cancellation;
  struct Write {
    // Without its arguments, unless it is followed. It is then the first visit not known to pass.
    pb::Continuation attempt;
    // Set if it is followed.
    std::unique_ptr<OpenWrite> open;
    KeyRanges changes;
    GroupId group{};
    bool is_being_cancelled = false;
    int failed_tries = 0;
    // When the latest try stops keeping others waiting.
    Instant turn_ends{};
  };
  // Some of the keys that a write may change.
  struct Overlap {
    uint64_t write = 0;
    KeyRange keys;
  };

  bool touches(const net::FlatCall& call) const;
  bool meets(pb::Continuation& attempt);
  bool shorten_scan(pb::Continuation& attempt);
  // The overlap that begins first in `range`, or in reverse the one that ends last.
  std::optional<Overlap> nearest_in(const KeyRange& range, bool reverse) const;
  void hurry(uint64_t write);
  Try begin_try(uint64_t write);
  void note_outcome(uint64_t write, Outcome outcome);

  const Clock& clock_;
  Sessions& sessions_;
  uint64_t next_number_ = 0;
  absl::btree_map<uint64_t, Write> writes_;
  // Each range that a write may change is in one of these two: in the first if it is one key.
  absl::btree_set<std::pair<std::string, uint64_t>> by_key_;
  absl::btree_map<std::pair<std::string, std::string>, absl::btree_set<uint64_t>> by_range_;
  absl::flat_hash_map<GroupId, size_t> count_by_group_;
  size_t followed_ = 0;

  // The writes that calls are waiting for.
  std::vector<uint64_t> urgent_;
  // The background work goes round `writes_`, and has got to this number.
  uint64_t cursor_ = 0;
  size_t being_cancelled_ = 0;
  // The running tries that keep others waiting, each as its `turn_ends` and its write.
  absl::btree_set<std::pair<Instant, uint64_t>> turns_;
  // How many cancellations in a row have succeeded.
  size_t successes_ = 0;
  Instant paused_until_{};
};

}  // namespace roamtree::client
