// The calls that have not finished, and the one timer that each has.
//
// Serial numbers are never reused, so whatever names a call that has ended finds nothing.
#pragma once

#include <absl/container/btree_set.h>

#include <memory>
#include <optional>
#include <vector>

#include "base/network.h"
#include "client/call.h"
#include "client/call_report.h"
#include "client/session.h"

namespace roamtree::client {

// A call that has not finished.
struct PendingCall {
  // On the wire, an attempt is its call's serial number above the low bits of its own. A call makes
  // far fewer attempts than these can count while one of them is on its way.
  static constexpr int kAttemptBits = 16;
  static constexpr uint64_t kAttemptMask = (uint64_t{1} << kAttemptBits) - 1;

  std::unique_ptr<Call> call;
  uint64_t serial = 0;
  Duration timeout{};
  Instant deadline;
  Instant timer = kNever;

  // Replies to attempts before the present request's first are ignored.
  uint64_t first_attempt = 0;
  uint64_t attempt = 0;
  int silences = 0;
  int refusals = 0;
  CallReport::Kind kind = CallReport::Kind::kOther;
  bool overloaded = false;
  bool backing_off = false;
  // The latest attempt waits for a place in its lane.
  bool queued = false;

  // Where the latest attempt went, while its answer is awaited.
  struct Destination {
    GroupId group;
    PeerId server;
    LinkId link;
    Instant at;
    bool is_write = false;
  };
  std::optional<Destination> sent_to;

  OpenWrite write;

  // A long scan renews its deadline as it goes, so this is when its latest piece began.
  Instant began_at() const { return deadline - timeout; }
  uint64_t on_wire() const { return serial << kAttemptBits | (attempt & kAttemptMask); }
  uint64_t attempt_of(uint64_t on_wire) const {
    return attempt - ((attempt - on_wire) & kAttemptMask);
  }
  bool has_own_id() const { return write.uses_session || call->wants_request_id(); }
  // The library's ID may have been dated by a wrong clock. No attempt has used it to any effect.
  bool may_be_redated() const { return has_own_id() && write.in_doubt.empty(); }
};

class PendingCalls {
 public:
  // Timers are put in order only once they are this near. Nearly every call ends before that.
  explicit PendingCalls(Duration lookahead) : lookahead_(lookahead) {}

  PendingCall& add(std::unique_ptr<Call> call);
  std::unique_ptr<Call> remove(PendingCall& pending);
  PendingCall* find(uint64_t serial) {
    PendingCall* pending = slot_of(serial).get();
    return pending != nullptr && pending->serial == serial ? pending : nullptr;
  }
  PendingCall* find_on_wire(uint64_t on_wire) { return find(on_wire >> PendingCall::kAttemptBits); }
  // Oldest first.
  std::vector<uint64_t> serials() const;
  size_t size() const { return size_; }

  void set_timer(PendingCall& pending, Instant at);
  // A pending call whose timer has run out. It stays due until its timer is set again.
  PendingCall* due(Instant now);
  Instant next_due() const;

 private:
  static constexpr size_t kFewestSlots = 64;

  std::unique_ptr<PendingCall>& slot_of(uint64_t serial) {
    return slots_[serial & (slots_.size() - 1)];
  }
  void double_slots();

  const Duration lookahead_;
  uint64_t next_serial_ = 1;
  // By the low bits of their serial numbers. A number whose slot is taken is passed over, so
  // nothing collides, and calls that began together lie together.
  std::vector<std::unique_ptr<PendingCall>> slots_{kFewestSlots};
  size_t size_ = 0;
  // Only those before the horizon.
  absl::btree_set<std::pair<Instant, uint64_t>> timers_;
  Instant horizon_{};
};

}  // namespace roamtree::client
