// A home's part in a mark (mark_coordinator.h): it logs the group's steps, and holds back new work
// while the group is armed, until it is known on which side of the cut that work belongs.
//
// Work takes a ticket when it arrives, and may be logged once `cleared` has reached the ticket.
// Either the coordinator has then said "not yet" to a question that left later, or the group's cut
// or void is in the log already. A home has one question out at a time.
#pragma once

#include <optional>

#include "home/leadership.h"
#include "home/move/move_channel.h"

namespace roamtree::home {

class MarkGate {
 public:
  // The least stamp of a question that will do. It is of the type that a WaitQueue goes by.
  using Ticket = raft::ReadTicket;

  MarkGate(Leadership& leadership, MoveChannel& channel)
      : leadership_(leadership), channel_(channel) {}

  // Whether work that arrives now must wait. An earlier home may have armed the group.
  bool is_closed() const {
    return standing().armed() > passed_ ||
           (!leadership_.has_applied_earlier_terms() && leadership_.group().id() != kTopGroup);
  }
  Ticket take_ticket() { return is_closed() ? wanted_ = asked_ + 1ns : Ticket::min(); }
  Ticket cleared() const { return is_closed() ? cleared_ : Ticket::max(); }

  void receive(const ReturnPath& path, const pb::MarkMessage& message);
  // Call this after all else in the home's turn. Returns when it should next be called.
  Instant turn(Instant now);

 private:
  const pb::MarkStanding& standing() const { return leadership_.group().marks().standing(); }
  void hear(const pb::MarkMessage::Answer& answer);
  void end(uint64_t mark, pb::MarkStep::Kind kind);
  // Returns whether it has opened the gate.
  bool log_ending();
  bool log(const pb::MarkStep& step);
  Instant ask(Instant now);

  Leadership& leadership_;
  MoveChannel& channel_;

  // The latest marks for which this home has logged an arming, and a cut or a void.
  uint64_t armed_ = 0;
  uint64_t passed_ = 0;
  replica::LogIndex logged_at_{};
  // A cut or a void that the log has not taken yet.
  std::optional<pb::MarkStep> ending_;
  // Who is to be told the group's standing, once what has been logged is applied.
  std::optional<ReturnPath> report_to_;

  Ticket wanted_ = Ticket::min();
  Ticket asked_{};
  Ticket cleared_ = Ticket::min();
  // Since when questions have gone unanswered. Each repeat tries another way to the coordinator.
  std::optional<Instant> unanswered_since_;
  size_t repeats_ = 0;
};

}  // namespace roamtree::home
