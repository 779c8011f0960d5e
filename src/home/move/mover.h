// The source's side of handing a slice to another group.
//
//   1. It measures the slice, which also brings it into memory, and asks if the target will take
//   it.
//   2. It logs the seal. From here on operations wait, and whoever leads the group sees it through.
//   3. It offers the slice, until the target has logged either its adoption or a refusal.
//   4. Operations follow the slice, while group 0 records the new route.
//   5. It logs the end: the branch is dropped, or unsealed if it was refused.
//
// Only the seal and the end are logged here. A new home starts again at 3, and the target repeats
// what it said before.
#pragma once

#include <map>

#include "balance/activity_recorder.h"
#include "balance/heat.h"
#include "home/counters.h"
#include "home/leadership.h"
#include "home/leases.h"
#include "home/move/move_channel.h"
#include "home/settings.h"
#include "routing/routes.h"

namespace roamtree::home {

struct Purpose {
  // The slice is, or was, moved because of its traffic.
  bool lent = false;
  // The traffic that would go with it. The target may decline that.
  pb::Burden burden;
  // The server is saturated. Serving the slice meanwhile would make every step wait out a long
  // turn, and lose more than it gained, so its operations wait from the start.
  bool urgent = false;
};

class Mover final : public balance::Cuts {
 public:
  Mover(const MoveSettings& settings, Leadership& leadership, Leases& leases,
        MoveChannel& move_channel, routing::Routes& routes, const Clock& clock,
        const net::Transport& transport, balance::Recorder& recorder, Counters& counters)
      : settings_(settings),
        leadership_(leadership),
        leases_(leases),
        move_channel_(move_channel),
        routes_(routes),
        clock_(clock),
        transport_(transport),
        recorder_(recorder),
        counters_(counters) {}

  // Begins to move one slice's worth of `range`, from its low end. False if that key is not this
  // home's to give, or it or the target is taken up with another move.
  bool begin(const KeyRange& range, GroupId target, const Purpose& purpose = {});
  std::optional<KeyRange> reach(const std::string& key) const override;
  std::string_view fence_before(const std::string& key) const override;
  void receive(const pb::MoveMessage& message);
  Instant turn(Instant now);

  bool is_moving_to(GroupId target) const { return moves_.contains(target); }
  // Whether some hot slice is on its way out, and still takes its traffic here.
  bool is_lending() const;
  // In a move, at any stage.
  bool is_leaving(Position at) const;
  // In a move that its operations must wait for.
  bool is_held(Position at) const;
  // Whether any may have ceased to be, since the last call.
  bool take_news() { return std::exchange(has_news_, false); }
  bool is_any_leaving(const KeyRange& range) const;
  // Whether the target is known to own what is sealed for it.
  bool is_adopted_by(GroupId target) const;
  // What the latest move to be finished took away.
  struct Departure {
    GroupId target = kTopGroup;
    KeyRange range;
    uint64_t pages = 0;
  };
  std::vector<Departure> take_departures() { return std::exchange(departures_, {}); }

 private:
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
    KeyRange range;
    Purpose purpose;
    Stage stage = Stage::kMeasuring;
    // Before the seal, a move that gets nowhere is given up.
    Instant give_up_at = kNever;
    // When the stage's question is next sent, and how often it has been.
    Instant ask_at{};
    int questions = 0;
    std::optional<replica::LogIndex> logged_at;
    uint64_t rows = 0;
    uint64_t pages = 0;
    pb::MoveOutcome outcome;
    bool held_operations = false;

    void enter(Stage next);
    bool holds_operations() const;
  };

  KeyRange short_of_moves(KeyRange range) const;
  void advance(GroupId target, Move& move, Instant now);
  void measure(Move& move);
  void seal(GroupId target, Move& move);
  void offer(GroupId target, Move& move, Instant now);
  void end(GroupId target, Move& move);
  void record(GroupId target, const Move& move);
  pb::MoveMessage& ask(GroupId group, Move& move, Instant now);
  const group::Partner& partner(GroupId target) const {
    return leadership_.group().owned_branches().partner(target);
  }

  const MoveSettings& settings_;
  Leadership& leadership_;
  Leases& leases_;
  MoveChannel& move_channel_;
  routing::Routes& routes_;
  const Clock& clock_;
  const net::Transport& transport_;
  balance::Recorder& recorder_;
  Counters& counters_;

  std::map<GroupId, Move> moves_;
  bool resumed_ = false;
  bool has_news_ = false;
  std::vector<Departure> departures_;
};

}  // namespace roamtree::home
