#include "control/held_keys.h"

#include <algorithm>
#include <map>

#include "control/ended_moves.h"
#include "home/group_state_machine.h"

namespace roamtree::control {
namespace {

class MoveFollower {
 public:
  MoveFollower(GroupId group, bool has_begun, const group::OwnedBranches& branches) {
    if (!has_begun && group == kFirstGroup) holdings_.push_back({KeyRange{}, 1});
    for (const auto& [low, owned] : branches.all()) {
      holdings_.push_back({owned.branch.range, owned.epoch});
      if (owned.sealed_for) sealed_[*owned.sealed_for] = owned.branch.range;
    }
    for (const auto& [source, partner] : branches.partners()) {
      last_offers_[source] = partner.last_received.number();
    }
  }

  void follow(const raft::Entry& entry) {
    const size_t entries_before = entries_++;
    if (!raft::is_command(entry.kind) || group::is_batch(entry.data)) return;
    pb::Command command;
    if (!group::Group::parse(entry.data, command)) return;
    if (command.has_seal()) {
      sealed_[GroupId{command.seal().target()}] = {command.seal().low(), command.seal().high()};
    } else if (command.has_end_move()) {
      const auto ended = sealed_.extract(GroupId{command.end_move().target()});
      if (ended && command.end_move().outcome().has_route()) {
        const KeyRanges given{ended.mapped()};
        for (HeldKeys& held : without(holdings_, difference_of({KeyRange{}}, given))) {
          ended_moves_.push_back({std::move(held), entries_before});
        }
        holdings_ = without(holdings_, given);
      }
    } else if (command.has_adopt()) {
      adopt(command.adopt(), command.time_ms());
    } else if (command.rescue().has_settle()) {
      const uint64_t epoch = first_of(Era{command.rescue().era()});
      for (HeldKeys& held : holdings_) held.epoch = std::max(held.epoch, epoch);
    }
  }

  const Holdings& holdings() const { return holdings_; }
  const std::vector<EndedMove>& ended_moves() const { return ended_moves_; }

  // Keys that came back count only as they were last held.
  Holdings recoverable() const {
    Holdings all = holdings_;
    for (auto move = ended_moves_.rbegin(); move != ended_moves_.rend(); ++move) {
      std::ranges::move(without({move->given}, keys_of(all)), std::back_inserter(all));
    }
    return all;
  }

 private:
  void adopt(const pb::Command::Adopt& adoption, uint64_t time_ms) {
    const pb::Slice& slice = adoption.slice();
    uint64_t& last = last_offers_[GroupId{adoption.source()}];
    if (slice.number() <= last) return;
    last = slice.number();
    if (adoption.time_limit_ms() != 0 && time_ms > adoption.time_limit_ms()) return;
    const KeyRange offered{slice.low(), slice.high()};
    const auto overlaps = [&](const HeldKeys& held) { return held.keys.overlaps(offered); };
    if (std::ranges::none_of(holdings_, overlaps)) holdings_.push_back({offered, slice.epoch()});
  }

  Holdings holdings_;
  std::vector<EndedMove> ended_moves_;
  size_t entries_ = 0;
  std::map<GroupId, KeyRange> sealed_;
  std::map<GroupId, uint64_t> last_offers_;
};

MoveFollower follow_log(const replica::Replica& replica) {
  const group::Group& group = home::group_of(replica);
  MoveFollower follower(group.id(), group.has_begun(), group.owned_branches());
  for (raft::Index index = replica.applied_index(); index < replica.last_index();) {
    follower.follow(replica.entry(++index));
  }
  return follower;
}

MoveFollower follow_log(GroupId group, const replica::QuarantinedData& copy) {
  pb::SavedGroup saved;
  if (!saved.ParseFromString(copy.checkpoint.machine)) return {group, /*has_begun=*/true, {}};
  group::OwnedBranches branches;
  branches.restore(saved);
  MoveFollower follower(group, saved.config().node_bytes() != 0, branches);
  for (const raft::Entry& entry : copy.entries) follower.follow(entry);
  return follower;
}

}  // namespace

Holdings holdings_of(const replica::Replica& replica) { return follow_log(replica).holdings(); }

Holdings holdings_of(GroupId group, const replica::QuarantinedData& copy) {
  return follow_log(group, copy).holdings();
}

Holdings recoverable_from(const replica::Replica& replica) {
  return follow_log(replica).recoverable();
}

Holdings recoverable_from(GroupId group, const replica::QuarantinedData& copy) {
  return follow_log(group, copy).recoverable();
}

std::vector<EndedMove> ended_moves_of(GroupId group, const replica::QuarantinedData& copy) {
  return follow_log(group, copy).ended_moves();
}

KeyRanges keys_of(const Holdings& holdings) {
  Holdings sorted = holdings;
  std::ranges::sort(sorted, {}, [](const HeldKeys& held) { return held.keys.low; });
  KeyRanges keys;
  for (HeldKeys& held : sorted) append(keys, std::move(held.keys));
  return keys;
}

Holdings without(const Holdings& holdings, const KeyRanges& removed) {
  Holdings rest;
  for (const HeldKeys& held : holdings) {
    for (KeyRange& keys : difference_of({held.keys}, removed)) {
      rest.push_back({std::move(keys), held.epoch});
    }
  }
  return rest;
}

}  // namespace roamtree::control
