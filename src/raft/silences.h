// For how long each voter has left its group's calls unanswered, whoever made them.
//
// A leader counts its heartbeats and tells the counts to its followers, a candidate adds its
// requests for votes, and a recovering replica its questions. A vote carries the voter's counts. So
// the next leader carries on from the highest that its quorum has, and no restart or change of
// leader puts off a demotion (raft/leader.h). Only calls are counted, and no clock is read, so a
// pause of the caller's own is not held against the voter.
#pragma once

#include <algorithm>
#include <map>

#include "raft/membership.h"
#include "raft/settings.h"

namespace roamtree::raft {

class Silences {
 public:
  using List = google::protobuf::RepeatedPtrField<pb::RaftMessage::Append::Silence>;

  explicit Silences(const Settings& settings) : settings_(settings) {}

  Duration of(PeerId voter) const {
    const auto found = lengths_.find(voter);
    return found != lengths_.end() ? found->second : Duration{};
  }
  // Counts a call that is repeated after `interval`.
  void called(PeerId voter, Duration interval) { lengths_[voter] += interval; }
  void end(PeerId voter) { lengths_.erase(voter); }

  // A silence of two heartbeats or less may be an answer that is on its way.
  void tell(List& list) const {
    for (const auto& [voter, length] : lengths_) {
      if (length <= 2 * settings_.heartbeat) continue;
      pb::RaftMessage::Append::Silence& silence = *list.Add();
      silence.set_voter(raw(voter));
      silence.set_ms(std::min<Duration>(length, 1h) / 1ms);
    }
  }
  // A leader's counts replace these, since it has called every voter just now.
  void replace_by(const List& list, const Membership& membership) {
    lengths_.clear();
    raise_to(list, membership);
  }
  void raise_to(const List& list, const Membership& membership) {
    for (const pb::RaftMessage::Append::Silence& silence : list) {
      const PeerId voter{silence.voter()};
      if (membership.is_voter(voter)) {
        lengths_[voter] = std::max<Duration>(of(voter), silence.ms() * 1ms);
      }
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
