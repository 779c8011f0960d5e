// Orders the calls of different connections, so that a write which its client has given up cannot
// take effect after a command that the client sends later, on another connection. It does no I/O.
//
//  1. A write begins only if its connection's Presence (presence.h) allows that.
//  2. A call waits for the earlier writes to its keys that may have been given up unseen
//     (write_queue.h). A write has its *place* in that order once it may begin. It has it sooner if
//     it was read late, has been held for a tenth of a second, or waits in its pipeline
//     (pipeline.h). Calls that are read late go in the order of their connections' last input,
//     since a client gives up only after that. A write that is read only after a far later call to
//     its key has been judged is refused.
//  3. The running writes of a client that has left soon stop being retried. If one then ends in
//     "unknown", the library keeps it before all later calls (client/abandoned_writes.h).
//  4. A call is judged only after the gateway has polled its sockets once more, and so has heard of
//     every close that reached it before that call did.
//  5. Calls for keys that another connection has reserved (reservation.h) are judged afterwards, in
//     the order in which they came.
//  6. A scan may have all its rows before it reaches such a write. So it first runs *shortened*, up
//     to that key, and waits only if that gives too few.
//  7. A batch (batch.h) can neither be covered nor join a run. And batches that waited for waiting
//     ones would run in single file. So it stops short of the first crowded key that it writes.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "gateway/job.h"
#include "gateway/key_uses.h"
#include "gateway/presence.h"
#include "gateway/reservation.h"
#include "gateway/write_queues.h"

namespace roamtree::gateway {

// A connection, as the sequencer sees it.
struct Caller {
  uint64_t connection = 0;
  Presence presence;
  // Asks the kernel whether the client has closed. It is called on the library's thread, which may
  // wake from a pause before the gateway's does.
  std::function<bool()> has_closed;
  // Has the connection served soon.
  std::function<void()> wake;
  // The keys of the writes that have been read, and not yet added.
  std::function<std::vector<std::string>()> keys_to_write;
  // Tells that a call waits for one of the places that it has taken.
  std::function<void()> note_place_awaited = [] {};
};

// Names a call among those of all connections.
struct Origin {
  uint64_t connection = 0;
  Ticket ticket;
  // Calls are numbered in the order in which they are judged, from one.
  uint64_t number = 0;
};

class Sequencer {
 public:
  // Each call is given to exactly one of these. A timeout that is empty is the usual one.
  using Start = std::function<void(Origin, Call, Timeout)>;
  using Refuse = std::function<void(Origin, Result)>;

  // `timeout` is the usual one, and includes any wait here.
  Sequencer(Duration timeout, const Clock& clock, Start start, Refuse refuse)
      : timeout_(timeout), clock_(clock), start_(std::move(start)), refuse_(std::move(refuse)) {}

  // The caller must stay where it is until the call has ended.
  void add(Caller& caller, Ticket ticket, Call call);
  // Gives a write its place before it is made. It must then be added, or give its place up, and
  // the caller must stay where it is until then.
  void take_place(Caller& caller, Ticket ticket, const Call& call);
  void give_up_place(const Caller& caller, Ticket ticket);
  bool has_added() const { return !added_.empty(); }
  // When a write that is held is next due. Call `release_held` then, before a poll.
  Instant next_due() const {
    return std::min(held_.empty() ? kNever : held_.begin()->first, reservation_.ends_at());
  }
  void release_held();
  // Refuses the calls that have waited for other writes until their timeout. Call it at each turn,
  // and no later than `next_timeout`.
  void refuse_overdue();
  Instant next_timeout() const { return next_timeout_; }
  // Call it after a poll, once the departures that the poll showed have been noted.
  void start_added();
  // Returns false if the result is no answer yet. The call is then started once more, or its answer
  // is given to `refuse`.
  bool note_result(const Origin& origin, const Result& result);
  // `has_covered` tells that the call is a write which has taken effect.
  void note_end(const Origin& origin, bool has_covered = false);

  // It may be called again for the same caller.
  void note_departure(Caller& caller, Departure departure);

 private:
  struct Waiting {
    Origin origin;
    Call call;
    Caller* caller = nullptr;
    // When it was first judged, and last.
    Instant held_since = kNever;
    Instant since{};
    CallDate date;
    bool is_read_late = false;
    bool has_taken_place = false;
    // The keys at which a scan was last cut short.
    std::optional<KeyRange> shortened_at;
  };
  // An answer that waits for a cover, or for peers (write_queue.h).
  struct Answer {
    Origin origin;
    Result result;
    Instant due{};
    // The key to be covered, or else the peers that may still run.
    std::optional<std::string> key;
    std::vector<uint64_t> peers;
  };
  // A write that has its place.
  struct Write {
    WriteQueues::Entry entry;
    // The library's thread reads this.
    std::shared_ptr<std::atomic<bool>> has_departed;
    std::vector<Waiting> followers;
    Instant started_at = kNever;
    // It had been overtaken when it got its place.
    bool is_overtaken = false;
    bool needs_cover = false;
    // When any wait of its answer ends.
    Instant answer_due = kNever;
    std::vector<Answer> held_answers;
    // Set from `take_place` until the write is added.
    const Caller* taken_by = nullptr;
  };

  // It precedes every judgement, so no call that came a tenth of a second later has gone first.
  void place_old_writes(Instant now);
  void stop_short_of_crowds(Call& call) const;
  void judge(Waiting waiting);
  // A write uses its key as soon as it has its place, since those that follow will run after it.
  void note_use(Instant now, const Waiting& waiting);
  // Returns whether the write may begin. Otherwise it has been refused, or is held.
  bool admit_write(Waiting& waiting);
  bool has_its_place(const Waiting& waiting) const {
    return writes_.contains(waiting.origin.number);
  }
  bool is_overtaken(uint64_t connection, const Call& write, CallDate date) const;
  Write& add_write(const Caller& caller, uint64_t number, const Call& call, CallDate date);
  // Returns its number, or zero if the call has taken no place.
  uint64_t claim_place(const Caller& caller, Ticket ticket);
  void stop_retries_if_departed(Waiting& waiting);
  // Returns whether it has started.
  bool start_or_wait(Waiting waiting, Timeout timeout);
  void await_cover(Answer answer);
  void await_peers(Answer answer);
  void hold(Answer answer, uint64_t until_write);
  Timeout time_left(const Waiting& waiting) const;
  void note_running(uint64_t number);
  WriteQueues::Verdict judge_in_queues(const Waiting& waiting);

  const Duration timeout_;
  const Clock& clock_;
  const Start start_;
  const Refuse refuse_;

  std::vector<Waiting> added_;
  std::multimap<Instant, Waiting> held_;
  // No held write needs a place before this.
  Instant next_placing_ = kNever;
  Instant next_timeout_ = kNever;
  uint64_t last_number_ = 0;
  // By their numbers.
  absl::btree_map<uint64_t, Write> writes_;
  WriteQueues queues_;
  // The numbers of those that have yet to be added, by their connections and tickets.
  absl::btree_map<std::tuple<uint64_t, uint64_t, size_t>, uint64_t> places_;
  // The scans that are running shortened, by their numbers.
  absl::btree_map<uint64_t, Waiting> shortened_;
  KeyUses uses_;
  Reservation reservation_;
  std::vector<Waiting> deferred_;
};

}  // namespace roamtree::gateway
