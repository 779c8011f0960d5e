// A client's choice among the relays that the directory names (balance/topology.h).
//
// A *relay* is a server that gathers its clients' operations into one packet for each home. A
// client sends everything through its *first* relay, and keeps a *second* in reserve, in another
// zone if there is one. It draws both at random, and keeps them for as long as they are listed.
// A relay that is slow, or has too many clients, may tell one to take another. Whenever the first
// changes, the client's calls follow only once the new one has answered, since it may be dead.
//
// The planner needs a second or more for that, and longer after a loss. So a client whose relay is
// *full* waits a random moment, asks another how busy it is, and moves if that one has room. The
// other is its second, or any relay if the first is gone. Clients leave one by one until the relay
// has caught up, and none moves while all are full.
//
// A relay that is silent for much longer than usual, while it owes answers, has *stalled*. The
// client then uses the second until the first is heard again, and sends the calls that were out
// once more. A silent home can make a sound relay seem stalled, and the second may be dead, so the
// same is then done the other way. Those repeats have a budget, so they cannot add much to an
// overload. If both relays are suspected (directory.h), the client goes straight to the homes. So a
// stale list costs time, and never an answer.
//
// A client that would fill a packet to every home in each gap gains nothing by a relay, and would
// only saturate it. So it goes straight to the homes, for as long as it is that busy.
//
// See journal/topology.md, journal/full-relays.md and journal/busy-clients-go-direct.md.
#pragma once

#include <vector>

#include "base/random.h"
#include "net/transport.h"
#include "routing/directory.h"

namespace roamtree::routing {

// A value or a piece of a scan with this many bytes fills a packet by itself.
inline constexpr size_t kTooLargeToRelay = 16 << 10;

// How one attempt should reach its home.
enum class Way : uint8_t { kUsualRelay, kOtherRelay, kDirect };

// The way for a request whose earlier attempts have failed so often. The fault may be a relay's, or
// lie between all relays and the home, so a request that keeps failing tries each way in turn.
Way way_after(int timeouts, int refusals, bool is_overloaded);

class Relays {
 public:
  Relays(Random& random, const Directory& directory, net::Transport& transport)
      : random_(random), directory_(directory), transport_(transport) {}

  // Call this whenever the directory may have changed.
  void follow_directory();
  // `from` has asked the client to make `relay` its first.
  void transfer(PeerId from, PeerId relay);

  // Each is kNobody if there is none.
  PeerId first() const { return first_; }
  PeerId second() const { return second_; }
  PeerId usual() const { return usual_; }
  // The relay for an attempt, or kNobody if it should go straight to its home.
  PeerId relay_for(Way way) {
    if (way != Way::kUsualRelay) return way == Way::kOtherRelay ? other_ : kNobody;
    note_shipped(1);
    return usual_;
  }
  // For attempts that went the usual way without asking.
  void note_shipped(uint32_t count) {
    shipped_ += count;
    counted_ += count;
  }

  // Call this in each turn, before anything is shipped. Returns whether the first relay has just
  // stalled, so that the calls which are out there should be repeated.
  bool review(Instant now);
  // Call this next. Returns, once, whether the first relay is back while the second has stalled.
  bool has_second_stalled(Instant now);
  // Takes one such repeat from the budget, if any is left.
  bool may_repeat();
  // Call this after the transport's flush. Returns when `review` is next needed.
  Instant watch();

 private:
  void take_first(PeerId relay);
  PeerId draw_second();
  void leave_former_when_ready(Instant now);
  Instant end_of_handover() const;
  void leave_if_full(Instant now);
  void move_to(PeerId relay);
  void judge_own_packets(Instant now);
  void choose_ways();
  Duration patience() const;

  Random& random_;
  const Directory& directory_;
  net::Transport& transport_;

  std::vector<PeerId> listed_;
  PeerId first_ = kNobody;
  PeerId second_ = kNobody;
  // The relay that the client is leaving.
  PeerId former_ = kNobody;
  // While the usual relay is full: when another is next asked, and which was last asked when.
  Instant next_look_at_ = kNever;
  PeerId asked_ = kNobody;
  Instant asked_at_{};
  // Those of the two that can be used now, the better one first.
  PeerId usual_ = kNobody;
  PeerId other_ = kNobody;

  // Since when the first relay has owed an answer, and the longest such wait that has ended lately.
  Instant waiting_since_ = kNever;
  Duration longest_wait_{};
  bool has_stalled_ = false;
  // While the second has yet to answer what it was sent in the first's place: when that is overdue.
  Instant second_due_ = kNever;
  Instant went_to_second_at_{};
  // The attempts that have not yet paid for a repeat.
  uint64_t shipped_ = 0;

  // The attempts since then, and whether those before would have filled packets to the homes.
  Instant counted_since_{};
  uint64_t counted_ = 0;
  bool fills_packets_ = false;
};

}  // namespace roamtree::routing
