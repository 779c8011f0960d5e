// Finds out whether a group has gone back to before one of its moves, as it has if all its disks
// were restored from copies that are older than another group's. It then holds keys that it gave
// away, and would use the number of that move again. Nothing on its own disks shows this.
//
// A replica is *warm* once that has been ruled out, and a home serves and moves no keys before its
// replica is. A replica becomes warm in one of these ways:
//
//   - Its restart token says that it was, or the operator vouches for its disk.
//   - It has recovered, and another voter says that it is. So a group is cold only after all its
//     members have stopped, and none has a token.
//   - It leads, and the group holds no keys.
//   - It leads, and passes the check.
//
// The check. The leader sends the group's branches to the servers of all other groups. It asks
// servers and not leaders, so that a group without a leader stops no other. Each answers for all
// its replicas, from their state and from the entries that they have yet to apply
// (history_witness.h). Two things show that the group has gone back:
//
//   1. A replica has received a move from the group that is later than the last one that it sent.
//   2. A replica has held some of its keys at a higher epoch. That covers keys which have moved on
//      from a target that went back too.
//
// The leader then logs `ForgottenMove`, and the group stops until a rescue has settled who owns
// what. Otherwise the check is passed once every other group is *covered* (history_answers.h), and
// has been so again in a second round. A slice that moves between the answers of its source and its
// target escapes the first test of its epoch, but would have to move again to escape the second.
//
// So a dead server stops nothing if the other members of its groups have recovered. Otherwise their
// disks may be old too, and a cold group waits until it returns, the operator vouches for those
// disks or one of its own, or those groups are rescued. It also waits for a listed server that is
// in no group of keys, since the directory may be old too.
//
// The questions go on once the replica is warm, until every server has answered; or, if it began
// warm, that server's groups' leaders have. And a target repeats test 1 in its every answer to a
// move, so no number is used twice. Those catch, though late, what a wrong word of the operator or
// an old disk has hidden.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "group/group.h"
#include "home/move/history_answers.h"
#include "home/move/move_channel.h"

namespace roamtree::home {

// The command that stops a group which has gone back, until a rescue.
std::string went_back_command();

// One replica's part in the check. It outlasts the replica's terms as a leader.
class HistoryCheck {
 public:
  HistoryCheck(replica::Replica& replica, const group::Group& group)
      : replica_(replica), group_(group) {}

  // What the replicas of a server share.
  struct ServerParts {
    Random& random;
    net::Transport& transport;
    MoveChannel& move_channel;
    // Answers a question to this server.
    std::function<pb::HistoryAnswer(const pb::HistoryQuestion&)> ask_self;
  };
  // Returns when it should next be called.
  Instant turn(const ServerParts& server, Instant now);

  void receive(PeerId from, const pb::HistoryAnswer& answer, const ServerParts& server);
  // Returns false if the message answers a move that this group has forgotten.
  bool receive(const pb::MoveMessage& message);

  // The servers for whose silence a cold leader cannot pass the check.
  const std::vector<PeerId>& awaited() const { return coverage_.awaited; }

 private:
  bool may_judge() const;
  bool is_forgotten(GroupId target, uint64_t move) const;
  bool is_held_later(const pb::Route& route) const;
  bool is_refuted_by(const pb::HistoryAnswer& answer) const;
  void stop_group();
  void begin_round(Random& random);
  void review(const ServerParts& server, Instant now);
  Instant ask_fellows(net::Transport& transport, Instant now);
  Instant ask_servers(const ServerParts& server, Instant now);
  void begin_sweep(Instant now);
  pb::HistoryQuestion question() const;
  void put_off_next_sweep(Instant now);

  replica::Replica& replica_;
  const group::Group& group_;
  const bool began_cold_ = !replica_.is_warm();
  // The operator has then given up whatever the silent servers may know.
  bool was_rescued_ = false;

  // Names the present round. Zero before the first.
  uint64_t nonce_ = 0;
  bool has_passed_first_round_ = false;
  // From then on, a majority of a group's replicas covers it.
  Instant majority_counts_at_ = kNever;
  HistoryAnswers answers_;
  Coverage coverage_;
  // What `coverage_` was judged by; empty if an answer has come since.
  std::optional<std::pair<uint64_t, bool>> reviewed_for_;
  // An answer that has shown the group to have gone back, until that is logged.
  std::optional<pb::HistoryAnswer> refutation_;

  // A sweep asks each server that has yet to answer. These are left of the present one.
  std::vector<PeerId> to_ask_;
  int64_t sweeps_ = 0;
  Instant sweep_at_{};
  bool led_last_turn_ = false;
};

}  // namespace roamtree::home
