// What is amiss in a cluster, as summary.cc finds it, and the notes that say so to an operator.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "admin/status.h"

namespace roamtree::admin {

using Addresses = std::vector<std::string>;

// Members that are all up have recovered and elected a leader long before this.
inline constexpr Duration kLongestRecovery = 30s;

// A replica that does not vote yet.
struct Wait {
  std::string server;
  // The servers that it must hear from, and that are down.
  Addresses down;
  bool refilling = false;

  auto operator<=>(const Wait&) const = default;
};

// A group with two histories (raft/term_history.h).
struct Fork {
  // The server with the best log, and those that cannot catch up with it.
  std::string best;
  Addresses others;
  // Enough voters have recovered for an election, if they have the same history.
  bool may_elect = false;

  auto operator<=>(const Fork&) const = default;
};

struct Findings {
  std::map<Wait, std::vector<GroupId>> recovering;
  // Groups that have no leader, though enough voters are up to elect one.
  std::vector<GroupId> electing;
  // Other groups that have no leader or are not founded, keyed by their members that are down.
  std::map<Addresses, std::vector<GroupId>> leaderless;
  std::map<Addresses, std::vector<GroupId>> unfounded;
  // Groups whose members are up but have no leader, keyed by the leavers that are down and awaited.
  std::map<Addresses, std::vector<GroupId>> held_up;
  // Groups that have no leader because one of only two voters is down, keyed by that voter.
  std::map<std::string, std::vector<GroupId>> one_of_two_down;
  // The same, where the other voter may lack commits.
  std::map<std::string, std::vector<GroupId>> last_voter_down;
  std::map<std::string, std::vector<GroupId>> stuck;
  std::map<std::string, std::vector<GroupId>> unread;
  std::map<std::string, std::vector<GroupId>> demoted;
  std::map<std::string, std::vector<GroupId>> superseded;
  // Groups with no majority, keyed by a server that is up, is awaited, and has no replica open.
  std::map<std::string, std::set<GroupId>> unopened;
  std::vector<GroupId> changing;
  std::vector<GroupId> on_few_machines;
  std::vector<GroupId> in_few_zones;
  std::set<std::string> short_of_room;
  // Members that are down or draining, and whose place only full servers could take.
  std::set<std::string> irreplaceable;
  // Servers that are up and draining, and whose place no server that works could take.
  std::set<std::string> undrainable;
  bool lacks_group_numbers = false;
  Addresses overfull;
  std::vector<GroupId> damaged;
  std::vector<GroupId> halted;
  std::vector<GroupId> stalled;
  std::map<Fork, std::vector<GroupId>> forked;
  // Groups that may lack commits, keyed by the members that have lost entries, or by the only
  // voter.
  std::map<Addresses, std::vector<GroupId>> forgetful;
  std::map<std::string, std::vector<GroupId>> lone_voters;
  // Groups whose best log is from before these servers, which are down, were replaced.
  std::map<Addresses, std::vector<GroupId>> awaiting_former;
};

// Fills in `status.notes`, the gravest first. The rest of the status must be complete.
void write_notes(const Findings& found, ClusterStatus& status);

}  // namespace roamtree::admin
