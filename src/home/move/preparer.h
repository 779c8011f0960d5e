// Spreads a range before its traffic comes, for `roamtree prepare`.
//
// The caller counts the range's rows, and then walks through it with a forecast (pb::Forecast), one
// piece at a time. The rows are divided evenly among the servers that the planner offers, so a home
// can tell from the forecast alone where the next piece ends and which server should have it. If
// that is another, it moves the piece. The forecast waits for the move and follows it, like any
// operation, and the piece's new home answers it.
//
// For keys that do not exist yet, the caller counts nothing, and gives samples of them instead.
//
// That home then keeps the piece from being joined to its neighbours for the stated time. Nothing
// of this is logged, so a new leader forgets it. The piece is then only spread when its traffic
// comes.
#pragma once

#include <deque>

#include "home/move/mover.h"
#include "home/responder.h"
#include "proto/cluster.pb.h"

namespace roamtree::home {

class Preparer {
 public:
  Preparer(const MoveSettings& settings, const Leadership& leadership, Mover& mover,
           Responder& responder, const pb::PlannerAdvice& planner_advice)
      : settings_(settings),
        leadership_(leadership),
        mover_(mover),
        responder_(responder),
        planner_advice_(planner_advice) {}

  // Returns false if the forecast must wait.
  bool prepare(const pb::Continuation& forecast, const group::OwnedBranch& owned, Instant now);
  bool expects_traffic_in(const KeyRange& range, Instant now) const;
  void list_pieces(Instant now, pb::ServerStatus& status) const;

 private:
  struct Piece {
    KeyRange range;
    uint64_t rows = 0;
  };
  struct Expectation {
    KeyRange range;
    Instant until;
  };

  // Nothing if a leaf must be loaded first.
  std::optional<Piece> measure(const pb::Continuation& forecast, const tree::Branch& branch,
                               uint64_t most_rows) const;
  static Piece measure_samples(const pb::Continuation& forecast, std::string_view bound,
                               uint64_t most_rows);
  bool hand_on(const Piece& piece, const pb::PlannerAdvice::Offer& target, Instant now);

  const MoveSettings& settings_;
  const Leadership& leadership_;
  Mover& mover_;
  Responder& responder_;
  const pb::PlannerAdvice& planner_advice_;

  // The oldest first.
  std::deque<Expectation> expectations_;
  // The start of the last piece that was to be moved, and when that was first tried.
  std::string tried_;
  Instant tried_at_{};
  int moves_begun_ = 0;
};

}  // namespace roamtree::home
