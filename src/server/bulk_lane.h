// Makes one owner's load or dump yield to other owners' short calls (journal/bulk-yields.md).
//
// A chunk of a load takes a server milliseconds, and every short call waits behind it. So while
// others are making short calls here, chunks and pages wait in this lane, and leave it at a fixed
// pace. To the rest of the server that is only a slow network. The lane refuses nothing: what would
// wait too long, or finds no room, passes at once.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "base/clock.h"
#include "proto/walk.pb.h"

namespace roamtree::server {

class BulkLane {
 public:
  // Sees every operation that is admitted. If it returns true, it has kept a copy to run later.
  bool take(const pb::Continuation& continuation) {
    if (is_bulk(continuation)) return take_bulk(continuation);
    note_short_calls(continuation.owner(), 1);
    return false;
  }
  void note_short_calls(uint32_t owner, size_t count) {
    if (owner != bulk_owner_) others_calls_ += count;
  }
  // Whether a scan with this limit is bulk work.
  static bool is_page(uint64_t limit) { return limit >= kLeastRowsInPage; }
  // Runs those that are due, and returns when the next one is.
  Instant turn(Instant now, absl::FunctionRef<void(pb::Continuation&)> run);

 private:
  // As in a page of `roamtree dump`.
  static constexpr uint64_t kLeastRowsInPage = 2048;

  static bool is_bulk(const pb::Continuation& continuation) {
    return continuation.write().kind() == pb::Write::LOAD || is_page(continuation.scan().limit());
  }
  bool take_bulk(const pb::Continuation& continuation);

  std::deque<pb::Continuation> waiting_;
  // The time that those will take to leave.
  Duration backlog_{};
  Instant next_at_{};
  // The owner of the latest bulk operation, and the short calls of all others in this period.
  uint32_t bulk_owner_ = 0;
  uint64_t others_calls_ = 0;
  Instant period_began_{};
  bool had_bulk_ = false;
  bool is_shared_ = false;
};

}  // namespace roamtree::server
