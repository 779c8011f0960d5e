// For how long each voter has left its group's calls unanswered, whoever made them.
//
// A leader counts its heartbeats and tells the counts to its followers, and a candidate adds its
// requests for votes. So the next leader carries on from there, and no change of leader puts off a
// demotion (raft/leader.h). Only calls are counted, and no clock is read, so a pause of the
// caller's own is not held against the voter.
#pragma once

#include <algorithm>
#include <map>

#include "raft/membership.h"
#include "raft/settings.h"

namespace roamtree::raft {

class Silences {
 public:
  explicit Silences(const Settings& settings) : settings_(settings) {}

  Duration of(PeerId voter) const {
    const auto found = lengths_.find(voter);
    return found != lengths_.end() ? found->second : Duration{};
  }
  // Counts a call that is repeated after `interval`.
  void called(PeerId voter, Duration interval) { lengths_[voter] += interval; }
  void end(PeerId voter) { lengths_.erase(voter); }

  // A silence of two heartbeats or less may be an answer that is on its way.
  void tell(pb::RaftMessage::Append& append) const {
    for (const auto& [voter, length] : lengths_) {
      if (length <= 2 * settings_.heartbeat) continue;
      pb::RaftMessage::Append::Silence& silence = *append.add_silences();
      silence.set_voter(raw(voter));
      silence.set_ms(std::min<Duration>(length, 1h) / 1ms);
    }
  }
  void learn(const pb::RaftMessage::Append& append, const Membership& membership) {
    lengths_.clear();
    for (const pb::RaftMessage::Append::Silence& silence : append.silences()) {
      const PeerId voter{silence.voter()};
      if (membership.is_voter(voter)) lengths_[voter] = silence.ms() * 1ms;
    }
  }
  void keep_voters_of(const Membership& membership) {
    std::erase_if(lengths_, [&](const auto& each) { return !membership.is_voter(each.first); });
  }

 private:
  const Settings& settings_;
  std::map<PeerId, Duration> lengths_;
};

}  // namespace roamtree::raft
