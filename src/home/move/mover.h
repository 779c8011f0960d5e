// A move: one group, the source, hands a slice of a branch to another, the target.
//
// A slice is a range of keys, small enough for one log entry, with its rows and their retry
// records. The source's home drives the move, with the Mover below. The target's home answers with
// its Receiver (home/move/receiver.h), and so does the home of group 0, which keeps the routes.
// There is no coordinator. These are the steps, and the entries that they log (group/group.h):
//
//   1. Ask. The source measures the slice, which also brings it into memory, and asks whether the
//      target will take it. Nothing is logged, and the answer binds neither side. So an urgent
//      move whose target declines, or is slow, simply asks another.
//   2. Seal. The source logs `Seal`. That cuts the slice out as a branch of its own and gives the
//      move a number. Operations on it now wait.
//   3. Offer. The source sends the slice until it hears the outcome. The target logs `Adopt`, and
//      answers once that is applied. Either the target now owns the keys, or it has refused them,
//      because it still has a branch over some of them or has no room for their retry records.
//   4. Record. If the slice was adopted, the source sends operations on after it, and has group 0
//      log the new `Route`.
//   5. End. The source logs `EndMove`, which drops the branch, or unseals it if it was refused.
//
// Invariants:
//
//   - At most one group serves a key. The source stops when it applies the seal, before it first
//     offers the slice, and starts again only after a refusal that the target has logged.
//   - A sealed branch never changes, so every offer of one move holds the same rows. A write that
//     is behind the seal in the log has no effect there, and is tried again.
//   - A move has one outcome. A source has at most one move to each target, and the target keeps
//     the number and outcome of the latest: a repeated offer gets the same answer, and an older one
//     none.
//   - The source drops its branch only when the target has logged the rows and group 0 the route.
//     The rows are then on at least two disks, since a target with one voter takes none.
//   - Each move raises the epoch of its keys, and a route replaces only routes of a lower epoch. So
//     routes may arrive late, twice or out of order.
//
// Failures:
//
//   - Any message may be lost. The source asks again after `move_retry`, through each member of the
//     other group in turn (home/move/move_channel.h).
//   - Before the seal, nothing needs undoing. The move is given up if the target declines, or after
//     three times `move_retry`, and it is forgotten if the source's home is deposed.
//   - If the source's home fails after the seal, the next home finds the sealed branch in the
//     group's state, and starts again at step 3.
//   - If the offers get no answer for some seconds, the source's home may be losing its large
//     packets. It hands its group to the next member, which starts again at step 3.
//   - If the target's home fails, its `Adopt` is either committed or lost. The next home answers
//     the repeated offer from the group's state, or logs it afresh.
//   - While the target has no leader, the sealed keys are unavailable, and are reported as an
//     outage. The source cannot time out and unseal them, since the target may have adopted them.
//     If either group is lost for good, the settlement of a rescue ends the move.
//   - If the target has been retired, group 0 answers in its place (balance/retirement.h).
//   - If the source is restored from copies older than a move, it stops
//   (home/move/history_check.h).
//   - While group 0 has no leader, the move waits at step 4, and the target serves the keys.
#pragma once

#include <map>

#include "balance/activity_recorder.h"
#include "home/counters.h"
#include "home/leadership.h"
#include "home/move/move_channel.h"
#include "home/settings.h"
#include "routing/routes.h"

namespace roamtree::home {

// Why a slice is being moved.
struct Purpose {
  pb::Handover::Reason reason = pb::Handover::BALANCE;
  // The slice is, or was, moved because of its traffic.
  bool lent = false;
  // The target may decline it.
  pb::Burden burden;
  // The server is saturated. Serving the slice meanwhile would make every step wait out a long
  // turn, and lose more than it gained, so its operations wait from the start.
  bool urgent = false;
  // Groups to ask in turn, from the last, if the target declines or is slow to answer.
  std::vector<GroupId> spares;
};

class Mover {
 public:
  Mover(const MoveSettings& settings, Leadership& leadership, MoveChannel& move_channel,
        routing::Routes& routes, const Clock& clock, const net::Transport& transport,
        balance::Recorder& recorder, Counters& counters)
      : settings_(settings),
        leadership_(leadership),
        move_channel_(move_channel),
        routes_(routes),
        clock_(clock),
        transport_(transport),
        recorder_(recorder),
        counters_(counters) {}

  // Begins to move one slice's worth of `range`, from its low end. Returns false if this group does
  // not own that key, or if the key or the target is already in a move.
  bool begin(const KeyRange& range, GroupId target, const Purpose& purpose = {});
  void receive(const pb::MoveMessage& message);
  Instant turn(Instant now);

  bool is_moving_to(GroupId target) const { return moves_.contains(target); }
  // Whether the position is in a move, at any stage.
  bool is_leaving(Position at) const;
  // Whether the position is in a move that its operations must wait for.
  bool is_held(Position at) const;
  // Whether that is so for any key.
  bool holds_operations() const;
  // Flat calls wait for each move apart (home/batch_runner.h), so moves have serial numbers, from
  // one. This gives that of the move which a call must wait for, or zero. While the seal is in the
  // log, a call waits only if it `meets_seal`, as a write would that was logged behind it.
  uint64_t holder_of(Position at, bool meets_seal) const;
  // Whether that could be this move, or any.
  bool may_hold(uint64_t serial) const;
  bool may_hold_any() const;
  // Whether an urgent move is under way, and has not yet taken unduly long.
  bool is_shedding_load(Instant now) const;
  // Whether some move has stopped holding up its operations since the last call.
  bool take_unblocked() { return std::exchange(unblocked_, false); }
  // The outcome, if the target is known to own what is sealed for it, and otherwise null.
  const pb::MoveOutcome* adoption_by(GroupId target) const;
  // What a finished move took away.
  struct Departure {
    GroupId target = kTopGroup;
    KeyRange range;
    uint64_t pages = 0;
  };
  // Returns the moves that have finished since the last call.
  std::vector<Departure> take_departures() { return std::exchange(departures_, {}); }
  // Returns the targets that have declined a slice of a hot range since the last call. It returns
  // none until the other slices are sealed or declined too, so that it is plain which keys are
  // left.
  std::vector<GroupId> take_decliners();

 private:
  // Measuring and asking are step 1. Agreed and sealing are step 2.
  enum class Stage {
    kMeasuring,
    kAsking,
    kAgreed,
    kSealing,
    kOffering,
    kRecording,
    kEnding,
    kOver
  };

  struct Move {
    uint64_t serial = 0;
    KeyRange range;
    Purpose purpose;
    // The part of a hot range that its retry records have kept out of this slice. It goes next.
    std::optional<KeyRange> rest;
    Stage stage = Stage::kMeasuring;
    // Before the seal, a move that gets nowhere is given up.
    Instant give_up_at = kNever;
    // While asking: when to turn to a spare target.
    Instant spare_at = kNever;
    // When the stage's question is next sent, and how often it has been.
    Instant ask_at{};
    int questions = 0;
    // An earlier home sealed the slice.
    bool is_resumed = false;
    // When to hand the group over, if the offers are still unanswered.
    Instant hand_over_at = kNever;
    std::optional<replica::LogIndex> logged_at;
    // Before each offer that may have holds.
    std::optional<raft::ReadTicket> clocks_asked;
    uint64_t rows = 0;
    uint64_t pages = 0;
    pb::MoveOutcome outcome;
    bool held_operations = false;

    void enter(Stage next);
    bool holds_operations() const;
    bool may_hold() const { return stage == Stage::kSealing || holds_operations(); }
  };

  bool can_move_to(GroupId target) const;
  KeyRange short_of_moves(KeyRange range) const;
  void advance(GroupId target, Move& move, Instant now);
  void turn_to_spares(Instant now);
  void remove_finished();
  // Returns false if the move cannot go on now.
  bool allow_for_records(Move& move, KeyRange& slice);
  void measure(Move& move);
  void seal(GroupId target, Move& move);
  bool knows_the_time(Move& move);
  void offer(GroupId target, Move& move, Instant now);
  void ask_fate(GroupId target, Move& move, Instant now);
  void take_fate(const pb::MoveFate& fate, Move& move);
  void hand_over_if_unanswered(GroupId target, Move& move, Instant now);
  void end(GroupId target, Move& move);
  void note_adoption(GroupId target, const Move& move);
  void note_handover(GroupId target, const Move& move);
  pb::MoveMessage& ask(GroupId group, Move& move, Instant now);
  const group::Partner& partner(GroupId target) const {
    return leadership_.group().owned_branches().partner(target);
  }

  const MoveSettings& settings_;
  Leadership& leadership_;
  MoveChannel& move_channel_;
  routing::Routes& routes_;
  const Clock& clock_;
  const net::Transport& transport_;
  balance::Recorder& recorder_;
  Counters& counters_;

  // By target.
  std::map<GroupId, Move> moves_;
  uint64_t last_serial_ = 0;
  // Whether the moves that earlier homes sealed have been taken up. None begins until then.
  bool resumed_ = false;
  bool unblocked_ = false;
  // In this turn.
  size_t offered_bytes_ = 0;
  std::vector<Departure> departures_;
  std::vector<GroupId> decliners_;
};

}  // namespace roamtree::home
