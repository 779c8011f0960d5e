// Marks: one instant of the whole index, with no clock and no pause.
//
// A mark is a numbered cut through the logs of all groups. The home of group 0 is the coordinator,
// and makes a mark only when a client asks for one (client/mark_taker.h):
//
//   1. Begin. It logs the mark's number in group 0. The mark belongs to this home alone.
//   2. Arm. Every group that may hold keys logs that it is armed.
//   3. Flip. When all have, the coordinator flips, in its memory. That is the instant.
//   4. Cut. An armed home asks whether the mark has flipped before it logs any write or decision,
//      with a question that leaves after that work arrived (mark_gate.h). At the first yes it logs
//      its cut, ahead of that work, and is no longer armed. Idle homes are told.
//   5. End. When every group has its cut, the coordinator logs that the mark counts.
//
// Invariants, for a mark that counts:
//
//   - An entry after a cut was logged after the flip, and an entry before one is of work that
//     arrived before the flip. So if a write is in the mark, so is every write that was
//     acknowledged before it began.
//   - A write of several steps is in the mark if its decision is. Its commit record and its
//     resolutions carry the decision's label (group/marks.h), and its intents are before the cuts.
//   - A slice carries its source's last mark, and its target passes that mark as it adopts the
//     slice. So the labels of one key's changes never fall across the mark.
//   - Its number and its coordinator's random ID, the *run*, name it for good. If group 0 has an
//     earlier mark in its history (group/marks.h), no group has gone back to before that one.
//
// A write costs one more round trip while its group is armed, and nothing otherwise.
//
// Failures only make a mark void:
//
//   - A home that gets no answer within the mark's *patience* logs a void, and carries on.
//   - A later coordinator answers "void" about a mark that it did not begin.
//   - The coordinator gives up a mark whose groups take too long. It arms those first the next
//     time, so that a group that is down keeps no other armed.
//   - A mark does not count if a group was founded during it, or if it meets a rescue or a shift of
//     holds.
//
// tools/model/marks.h has a model, and journal/marks.md the other designs.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "base/random.h"
#include "home/leadership.h"
#include "home/move/move_channel.h"

namespace roamtree::home {

class MarkCoordinator {
 public:
  MarkCoordinator(Leadership& leadership, MoveChannel& channel, net::Transport& transport,
                  Random& random);

  void receive(PeerId client, const pb::MarkQuery& query);
  void receive(const ReturnPath& path, const pb::MarkMessage& message);
  Instant turn(Instant now);

 private:
  enum class Stage { kBeginning, kArmingLaggards, kArming, kCutting, kEnding };
  struct Mark {
    uint64_t number = 0;
    Stage stage = Stage::kBeginning;
    Instant began_at;
    replica::LogIndex logged_at{};
    // The groups that have been asked to arm, and those that have yet to finish this stage.
    std::set<GroupId> asked;
    std::set<GroupId> awaited;
    Instant send_at{};
    size_t repeats = 0;
    Instant give_up_at = kNever;
    uint64_t flipped_at_ms = 0;
    // As in pb::MarkId.
    uint64_t run = 0;
    // Some group has lost its cut of the last mark that counted.
    bool went_back = false;
  };
  struct Query {
    PeerId client;
    uint64_t nonce;
    raft::ReadTicket ticket;
    pb::MarkId earlier{};
    bool wants_rescued_commits = false;
    // Such queries are many, so their answers leave out the record of restores.
    bool is_about_marks = false;
    // If a home has asked, and not a client.
    std::optional<std::pair<ReturnPath, pb::MarkMessage::StandbyQuestion>> from_home{};
  };

  const pb::MarkRecord& record() const { return leadership_.group().marks().record(); }
  pb::MarkMessage::Answer::Verdict verdict_on(uint64_t mark) const;
  void hear(Mark& mark, GroupId group, const pb::MarkStanding& standing);
  void change_restores(const pb::MarkQuery& query);
  void answer_queries();
  pb::MarkRecord record_for(const Query& query) const;
  void begin(Instant now);
  // Returns false if the mark must wait, or is over.
  bool advance(Mark& mark, Instant now);
  void enter(Mark& mark, Stage stage, Instant now);
  void send(Mark& mark, Instant now);
  void tell(GroupId group, uint64_t mark, size_t repeats);
  void give_up(Mark mark);
  std::optional<replica::LogIndex> log(pb::MarkStep::Kind kind, const Mark& mark);

  Leadership& leadership_;
  MoveChannel& channel_;
  net::Transport& transport_;
  Random& random_;

  // They wait until a majority has confirmed that this is still the home.
  std::deque<Query> queries_;
  replica::LogIndex standby_changed_at_{};
  bool is_wanted_ = false;
  // Whether a backup has waited for a mark since the last one ended.
  bool is_awaited_by_backup_ = false;
  Instant next_at_{};
  std::optional<Mark> mark_;
  // Randomness from other machines, for the marks' runs.
  uint64_t sum_of_nonces_ = 0;
  // The groups that kept the last mark from counting.
  std::set<GroupId> laggards_;
  // Group 0 may have gone back to an old copy, and forgotten marks that other groups know.
  uint64_t highest_heard_ = 0;
  Duration patience_;
  // How long a stage may last before its mark is given up.
  Duration stage_time_;
};

}  // namespace roamtree::home
