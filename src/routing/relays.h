// A client's choice among the relays that the directory names (balance/topology.h).
//
// A *relay* is a server that gathers its clients' operations into one packet for each home. A
// client sends everything through its *first* relay, and keeps a *second* in reserve, in another
// zone if there is one. It draws both at random, and keeps them for as long as they are listed.
// A relay that is slow, or has too many clients, may tell one to take another. The client's calls
// follow once the link to that one is open.
//
// New calls leave only when a relay has invited them (net/convoy.h). If the first relay's
// invitation is overdue, they go to the second, for as long as that one asks sooner. So a slow
// relay gets fewer, and a dead one none. If neither asks for long, they leave unasked.
//
// A relay that is silent for much longer than usual, while it owes answers, has *stalled*. The
// client then uses the other until it is heard again, and sends the calls that were out once more.
// Those repeats have a budget, so they cannot add much to an overload. If both relays are suspected
// (directory.h), the client goes straight to the homes. So a stale list costs time, and never an
// answer.
//
// A client that would fill a packet to every home in each gap gains nothing by a relay, and would
// only saturate it. So it goes straight to the homes, for as long as it is that busy.
//
// See journal/topology.md, journal/convoys.md and journal/busy-clients-go-direct.md.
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
  PeerId first() const { return first_.relay; }
  PeerId second() const { return second_.relay; }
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

  // Call this in each turn, before anything is shipped. Returns a relay that has just been left for
  // a stall, so that the calls which are out there should be repeated; or else kNobody.
  PeerId review(Instant now);
  // Takes one such repeat from the budget, if any is left.
  bool may_repeat();

  bool uses_convoys() const { return has_convoys_ && usual_ != kNobody && former_ == kNobody; }
  // How many new calls may leave in this turn.
  uint32_t room() const;
  // Whether a relay should be asked for a sign of life, since it is sent nothing else.
  bool is_second_in_doubt() const { return second_.has_stalled || !is_present(second()); }
  // When there will be room at the latest. It may be in the past.
  Instant opens_at() const;
  // Call this before the transport's flush. It uses the invitation, if any calls are to leave.
  void board();
  // Call this after the flush. Returns when `review` is next needed.
  Instant watch();

 private:
  struct Lane {
    PeerId relay = kNobody;
    // Since when it has owed an answer.
    Instant waiting_since = kNever;
    bool has_stalled = false;
    // Whether its calls have been repeated for this stall.
    bool is_left = false;
    Instant boarded_at{};
    bool owes_invitation = false;
    Instant invited_at{};
  };

  void take_first(PeerId relay);
  PeerId draw_second();
  void leave_former_when_ready(Instant now);
  void judge_own_packets(Instant now);
  Instant owes_since(const Lane& lane) const;
  void review(Lane& lane);
  bool is_present(PeerId relay) const;
  // When the second relay may be given the calls that wait for the first; or kNever.
  Instant turns_to_second_at() const;
  void choose_ways();
  Duration patience() const;

  Random& random_;
  const Directory& directory_;
  net::Transport& transport_;

  std::vector<PeerId> listed_;
  Lane first_;
  Lane second_;
  // The relay that the client is leaving, and when it will have left at the latest.
  PeerId former_ = kNobody;
  Instant leaves_former_at_ = kNever;
  // Those of the two that can be used now, the better one first.
  PeerId usual_ = kNobody;
  PeerId other_ = kNobody;

  Instant reviewed_at_{};
  // Whether the cluster's relays invite their clients, and how long that usually takes.
  bool has_convoys_ = false;
  Duration usual_convoy_{};
  // The longest wait for an answer that has ended lately.
  Duration longest_wait_{};
  // The attempts that have not yet paid for a repeat.
  uint64_t shipped_ = 0;

  // The attempts since then, and whether those before would have filled packets to the homes.
  Instant counted_since_{};
  uint64_t counted_ = 0;
  bool fills_packets_ = false;
};

}  // namespace roamtree::routing
