#include "home/upkeep/diagnosis.h"

#include <fmt/format.h>

#include "home/eras.h"
#include "home/group_state_machine.h"

namespace roamtree::home {
namespace {

// Whether the wall clocks are with the group's time, or have gone behind it only lately.
bool is_in_a_brief_jump(const group::Group& group) {
  const pb::Timekeeping* timekeeping = group.time().timekeeping();
  return timekeeping != nullptr && timekeeping->walls() != pb::Timekeeping::STAYED_BEHIND &&
         timekeeping->walls() != pb::Timekeeping::UNCOMPARED;
}

// A session that is refused for holding more than its share has only itself to blame.
bool has_room_for_smallest_records(const group::Group& group) {
  return group::has_room_in_request_id_table(group.request_id_table_usage(), 0) &&
         group::has_room_for_session(group.session_usage(), group.sessions().bytes_needed({}, ""));
}

std::optional<Obstacle> diagnose_whole_group(const replica::Replica& replica,
                                             replica::LogIndex applied_before,
                                             WallTime cluster_time, Era era, Instant now) {
  const group::Group& group = group_of(replica);
  const bool serves = replica.is_followed(now);
  if (replica.leads() && replica.applied_index() == applied_before) {
    if (applied_before < replica.commit_index()) return {{pb::Outage::DISK_STALLED, {}, !serves}};
    if (applied_before < replica.last_index()) return {{pb::Outage::LOG_STALLED, {}, !serves}};
  }
  if (replica.leads() ? !serves : replica.leader() == kNobody) return {{pb::Outage::NO_LEADER}};
  if (group.rescue().revived()) return {{pb::Outage::RESCUE_UNFINISHED}};
  if (group.rescue().went_back()) return {{pb::Outage::WENT_BACK}};
  if (holds_keys_from_before(era, group)) return {{pb::Outage::GIVEN_UP}};
  if (!replica.is_warm()) return {{pb::Outage::KEYS_UNCHECKED}};
  if (!is_in_a_brief_jump(group) &&
      group.time().now_ms() >= to_unix_ms(cluster_time) + group.retention_ms()) {
    return {{.cause = pb::Outage::TIME_AHEAD, .reads = false}};
  }
  if (!replica.voters_without_room().empty()) {
    return {{.cause = pb::Outage::DISKS_FULL, .reads = false}};
  }
  if (!has_room_for_smallest_records(group)) {
    return {{.cause = pb::Outage::RETRY_RECORDS_FULL, .reads = false}};
  }
  return std::nullopt;
}

std::string addresses_of(const std::vector<PeerId>& servers, const net::Transport& transport) {
  std::vector<std::string_view> addresses;
  addresses.reserve(servers.size());
  for (const PeerId server : servers) addresses.emplace_back(transport.address_of(server));
  return fmt::format("{}", fmt::join(addresses, " and "));
}

std::string followers_of(const replica::Replica& replica, const net::Transport& transport) {
  std::vector<PeerId> followers = replica.members();
  std::erase(followers, transport.self());
  return addresses_of(followers, transport);
}

uint64_t percent_used(group::Usage usage) { return 100 * usage.used / usage.limit; }

GroupId target_of_move(const group::Group& group, const KeyRange& range) {
  const group::OwnedBranch* owned = group.owned_branches().find(Position{range.low});
  return owned != nullptr ? owned->sealed_for.value_or(group.id()) : group.id();
}

}  // namespace

std::vector<Obstacle> diagnose(const replica::Replica& replica, replica::LogIndex applied_before,
                               WallTime cluster_time, Era era, Instant now) {
  const GroupStateMachine& machine = GroupStateMachine::of(replica);
  const group::OwnedBranches& owned_branches = machine.group().owned_branches();
  std::vector<Obstacle> obstacles;
  // Without group 0, keys are served by the routes that everybody holds already.
  if (replica.group() == kTopGroup || owned_branches.all().empty()) return obstacles;
  if (auto obstacle = diagnose_whole_group(replica, applied_before, cluster_time, era, now)) {
    obstacles.push_back(std::move(*obstacle));
  }
  const bool stops_all_writes = !obstacles.empty();
  for (const auto& [keys, end_ms] : group_of(replica).time().bars_on(to_unix_ms(cluster_time))) {
    if (stops_all_writes || !owned_branches.overlaps(keys)) continue;
    // A standby bars dates all the time, and takes no caller's write anyway.
    if (group_of(replica).fences().excludes({keys})) continue;
    const auto range = keys == KeyRange{} ? std::nullopt : std::optional(keys);
    obstacles.push_back({pb::Outage::DATE_BARRED, range, /*reads=*/false, /*writes=*/true, end_ms});
  }
  for (const auto& [target, partner] : owned_branches.partners()) {
    // Once the target is known to have the slice, operations are sent after it.
    const bool forwards =
        machine.home() != nullptr && machine.home()->mover().adoption_by(target) != nullptr;
    if (partner.sealed && !forwards) obstacles.push_back({pb::Outage::MOVE_STUCK, partner.sealed});
  }
  return obstacles;
}

void advise(const Obstacle& obstacle, const replica::Replica& replica,
            const net::Transport& transport, pb::Outage& outage) {
  const std::string& self = transport.address_of(transport.self());
  const group::Group& group = group_of(replica);
  const auto say = [&](std::string_view reason, std::string_view remedy, const auto&... words) {
    outage.set_reason(fmt::format(fmt::runtime(reason), self, words...));
    outage.set_remedy(fmt::format(fmt::runtime(remedy), self, words...));
  };
  switch (obstacle.cause) {
    case pb::Outage::NO_LEADER:
      // A vote must be logged too.
      if (!replica.full_voters().empty()) {
        return say("the group has no leader, and no room is left on the disks of {1}",
                   "Make room on those disks, and start any members that are down.",
                   addresses_of(replica.full_voters(), transport));
      }
      return say("the group has no leader that its member {0} can reach",
                 "Start its members that are down, and check the network between them.");
    case pb::Outage::LOG_STALLED:
      if (!replica.full_voters().empty()) {
        return say("no room is left on the disks of {1}, even for the group's log",
                   "Make room on those disks, or enlarge them.",
                   addresses_of(replica.full_voters(), transport));
      }
      return say("the group's leader, {0}, cannot get its log stored by a majority",
                 "Check the disks of {1}, and that large packets from {0} reach them.",
                 followers_of(replica, transport));
    case pb::Outage::DISK_STALLED:
      return say("the group's leader, {0}, is waiting for its disk",
                 "Check that disk. Stopping {0} lets another member take over.");
    case pb::Outage::LOG_FULL:
      return say("the group's leader, {0}, has too much that is not yet stored to take more",
                 "Write less, or check the disks of {0} and of {1}.",
                 followers_of(replica, transport));
    case pb::Outage::DISKS_FULL:
      if (!replica.full_voters().empty()) {
        return say("no room is left on the disks of {1}",
                   "Make room on those disks, or enlarge them. Only reads are still served.",
                   addresses_of(replica.full_voters(), transport));
      }
      if (!replica.voters_with_room_only_for_deletes().empty()) {
        return say("too little room is left on the disks of {1}",
                   "Make room on those disks, enlarge them, or delete keys. Reads and deletes are "
                   "still served, and so are writes that add nothing and have no request ID.",
                   addresses_of(replica.voters_without_room(), transport));
      }
      return say("too little room is left on the disks of {1}",
                 "Make room on those disks, enlarge them, or delete keys. Reads, deletes and "
                 "writes that add nothing are still served.",
                 addresses_of(replica.voters_without_room(), transport));
    case pb::Outage::MOVE_STUCK:
      return say("they are moving to group {1}, which does not answer",
                 "See that group {1} has a leader and takes writes, and that {0} can reach its "
                 "members; the move then ends by itself.",
                 raw(target_of_move(group, *obstacle.range)));
    case pb::Outage::TIME_AHEAD:
      // Only a refused load gives this a range.
      if (obstacle.range) {
        return say(
            "the group's time is ahead of the servers' clocks, so loaded holds would end early",
            "Correct any clock that is wrong, and run `roamtree reset-time`.");
      }
      return say(
          "the group's logged time is {1} s ahead of the servers' clocks, so a request ID "
          "that is dated now seems too old",
          "Correct any clock that is wrong, and run `roamtree reset-time`.",
          (from_unix_ms(group.time().now_ms()) - transport.median_wall_clock()) / 1s);
    case pb::Outage::DATE_BARRED:
      return say(
          "the group has dropped records of request IDs of the present date under a wrong time, "
          "or was restored from a backup of a cluster that had used that date, "
          "so an ID that a caller or an older client dates now seems too old",
          "This ends by itself in {1} s. Until then, write with a current client, and let it make "
          "the request IDs.",
          std::chrono::ceil<std::chrono::seconds>(
              std::max(from_unix_ms(obstacle.end_ms) - transport.median_wall_clock(), 0ms))
              .count());
    case pb::Outage::CLOCKS_DISAGREE:
      return say(
          "the clocks of the group's members disagree, so a write with a time to live might end "
          "far too late",
          "Correct any clock that is wrong, and start any member that is down.");
    case pb::Outage::RETRY_RECORDS_FULL:
      return say(
          "the group has no room for more retry records: {1}% is used of the room for "
          "callers' own request IDs, and {2}% of that for clients' sessions",
          "Make fewer writes with request IDs of your own, or start fewer clients. Records "
          "are dropped after {3} s. If the clocks have been far ahead, run `roamtree reset-time`.",
          percent_used(group.request_id_table_usage()), percent_used(group.new_session_usage()),
          group.retention_ms() / 1000);
    case pb::Outage::PINNED:
      return say(
          "a write of several keys has pinned them, and waits for the group of its first key",
          "See that every group has a leader, and that {0} can reach them all; the write "
          "then ends by itself.");
    case pb::Outage::CONTENDED:
      return say("they wait for the key \"{1}\", which other writes keep pinned",
                 "The group's leader is well. If every group has a leader, more writes want that "
                 "key than it can serve: spread it over several keys, or write less.",
                 escape(obstacle.contended_key));
    case pb::Outage::NO_OWNER:
      return say("their route leads to this group, which does not hold them",
                 "See that {0} can reach a leader of group 0, which keeps the routes. If it can, "
                 "run `roamtree verify`, and then `roamtree rescue`.");
    case pb::Outage::RESCUE_UNFINISHED:
      return say("a rescue has revived the group and has not finished",
                 "Unless `roamtree rescue` is still running, run it again.");
    case pb::Outage::WENT_BACK:
      return say("the group's disks are from before it moved some keys to another group",
                 "If you have later copies of those disks, start their servers with those. "
                 "Otherwise run `roamtree rescue`.");
    case pb::Outage::KEYS_UNCHECKED:
      return say(
          "all the group's members have restarted, and it cannot ask {1} whether these keys had "
          "moved there, as they may have if its disks are old copies",
          "Start {1}, or let {0} reach them. If you are sure that the disk of {0} is the one it "
          "last ran with, restart it with --trust-disk. If they are gone for good, see `roamtree "
          "rescue --help`.",
          addresses_of(GroupStateMachine::of(replica).history_check().awaited(), transport));
    case pb::Outage::GIVEN_UP:
      return say("the copies on {0} and {1} are from before a rescue, which gave them up",
                 "Let them reach the servers that have the group now, or stop them. If those are "
                 "gone for good, stop {1} and run `roamtree rescue`.",
                 followers_of(replica, transport));
    default:
      return say("they time out at the group's leader, {0}, which cannot tell why",
                 "See whether {0} is overloaded, and read its log. Restarting it lets another "
                 "member take over.");
  }
}

}  // namespace roamtree::home
