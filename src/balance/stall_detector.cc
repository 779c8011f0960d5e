#include "balance/stall_detector.h"

#include <algorithm>

#include "balance/layout.h"
#include "base/probes.h"

namespace roamtree::balance {
namespace {

// Making up lost ground is progress too, but not for a server that loses it again and again, as one
// does whose disk fills up half way through each copy.
constexpr int kMostSetbacks = 3;
// A server must have been heard for this fraction of a stall. One that is restarted over and over
// is seldom heard, but one that has just come back from a long absence deserves time to catch up.
constexpr int kHeardShareDivisor = 4;
// Each member of group 0 has reported, and been answered, within this many report periods.
constexpr int kPeriodsToPassOn = 2;
// In milliseconds, this fits in 32 bits.
constexpr Duration kLongestDescribed = 1000h;

// Whether a replica that was described as far into a stall has been replaced since.
bool was_given_up(const pb::Stalls::Replica& replica, PeerId server,
                  const pb::Directory::Group& group, const Settings& settings) {
  // A server that has died still counts as heard for its first few missed reports.
  const Duration least_heard =
      settings.repair_after / kHeardShareDivisor + settings.report_period * settings.missed_reports;
  return 1ms * replica.stalled_ms() >= settings.repair_after / 2 &&
         1ms * replica.heard_ms() >= least_heard &&
         std::ranges::count(group.members(), raw(server)) == 0;
}

}  // namespace

bool StallDetector::Replica::observe(const pb::MemberProgress& progress) {
  const Position position(progress.match(), progress.stored_chunks());
  const Position before = std::exchange(last, position);
  const bool is_record = position > furthest;
  if (is_record || progress.caught_up()) {
    furthest = position;
    setbacks = 0;
  } else if (position < before) {
    setbacks++;
  }
  if (is_record || progress.caught_up() || (position > before && setbacks <= kMostSetbacks)) {
    stalled_for = heard_for = {};
  }
  return is_record;
}

void StallDetector::update(const pb::Directory& directory) {
  const Instant now = cluster_view_.now();
  // Time for which the planner itself was not running does not count towards any stall.
  const Duration passed =
      std::min(now - std::exchange(updated_at_, now), 2 * cluster_view_.period());
  for (auto& [id, server] : servers_) server.longest_stall = {};
  for (const pb::Directory::Group& group : directory.groups()) {
    const ClusterView::Group* led = cluster_view_.led(GroupId{group.id()});
    if (led != nullptr && group.founded()) observe(group, *led, passed);
  }
  std::erase_if(servers_, [&](const auto& entry) {
    return now - std::max(entry.second.advanced_at, entry.second.probation_ends) >
           settings_.forget_after;
  });

  given_up_.clear();
  // What was inherited may be out of date, and the leaders must have time to say so.
  if (!cluster_view_.is_complete()) return;
  const Duration timeout =
      settings_.repair_after * (is_trouble_widespread(directory) ? settings_.outage_multiplier : 1);
  // A server that has died still counts as heard for its first few missed reports.
  const Duration least_heard =
      timeout / kHeardShareDivisor + cluster_view_.period() * settings_.missed_reports;
  for (const pb::Directory::Group& group : directory.groups()) {
    // What a former leader saw may long have changed.
    if (cluster_view_.led(GroupId{group.id()}) == nullptr) continue;
    for (const auto& [member, replica] : replicas_[GroupId{group.id()}]) {
      if (replica.stalled_for >= timeout && replica.heard_for >= least_heard &&
          cluster_view_.is_heard(member)) {
        give_up(group, member, replica);
      }
    }
  }
}

// A leader of an older version reports no progress, so none of its members is judged.
void StallDetector::observe(const pb::Directory::Group& group, const ClusterView::Group& led,
                            Duration passed) {
  std::map<PeerId, Replica>& replicas = replicas_[GroupId{group.id()}];
  std::map<PeerId, Replica> before = std::exchange(replicas, {});
  for (const pb::MemberProgress& progress : led.report.progress()) {
    if (std::ranges::count(group.members(), progress.server()) == 0) continue;
    const PeerId member{progress.server()};
    Replica& replica = replicas[member] = before[member];
    if (replica.stalled_for == 0s) replica.stalled_under = led.leader;
    replica.stalled_for += passed;
    if (cluster_view_.is_heard(member)) replica.heard_for += passed;
    Server& server = servers_[member];
    const Replica::Position last = replica.last;
    if (replica.observe(progress)) {
      server.advanced_at = cluster_view_.now();
      server.has_failed = false;
    }
    if (replica.last > last) server.stored_at = cluster_view_.now();
    if (progress.match() != 0) {
      server.longest_stall = std::max(server.longest_stall, replica.heard_for);
    }
  }
}

// A shorter stall is an ordinary lag. A server that has never been heard for long has just died.
std::set<PeerId> StallDetector::servers_to_describe() const {
  std::set<PeerId> chosen;
  for (const auto& [id, server] : servers_) {
    if (is_on_probation(id)) chosen.insert(id);
  }
  for (const auto& [group, replicas] : replicas_) {
    for (const auto& [member, replica] : replicas) {
      const bool answers = cluster_view_.is_heard(member) ||
                           replica.heard_for >= settings_.repair_after / kHeardShareDivisor;
      if (answers && replica.stalled_for > 2 * cluster_view_.period()) chosen.insert(member);
    }
  }
  return chosen;
}

// All the replicas of a server are described. The next planner would otherwise take its first sight
// of an idle one for progress.
pb::Stalls StallDetector::describe() const {
  const auto in_ms = [&](Duration length) {
    return static_cast<uint32_t>(std::clamp(length, Duration{}, kLongestDescribed) / 1ms);
  };
  pb::Stalls stalls;
  std::map<PeerId, pb::Stalls::Server*> described;
  for (const PeerId id : servers_to_describe()) {
    pb::Stalls::Server& out = *(described[id] = stalls.add_servers());
    const Server server = servers_.contains(id) ? servers_.at(id) : Server();
    out.set_server(raw(id));
    out.set_idle_ms(in_ms(cluster_view_.now() - server.advanced_at));
    out.set_probation_left_ms(in_ms(server.probation_ends - cluster_view_.now()));
    out.set_has_failed(server.has_failed);
  }
  for (const auto& [group, replicas] : replicas_) {
    for (const auto& [member, replica] : replicas) {
      if (!described.contains(member)) continue;
      pb::Stalls::Replica& out = *described.at(member)->add_replicas();
      out.set_group(raw(group));
      out.set_last_match(replica.last.first);
      out.set_last_chunks(replica.last.second);
      out.set_furthest_match(replica.furthest.first);
      out.set_furthest_chunks(replica.furthest.second);
      out.set_setbacks(std::min(replica.setbacks, kMostSetbacks + 1));
      out.set_stalled_ms(in_ms(replica.stalled_for));
      out.set_heard_ms(in_ms(replica.heard_for));
      out.set_stalled_under(raw(replica.stalled_under));
    }
  }
  return stalls;
}

std::optional<pb::Stalls> StallDetector::inherited(Instant now) const {
  if (!inherited_from_) return std::nullopt;
  pb::Stalls stalls = inherited_;
  stalls.set_age_ms(std::min(now - *inherited_from_, kLongestDescribed) / 1ms);
  return stalls;
}

void StallDetector::inherit(const pb::Stalls& stalls, const pb::Directory& directory, Instant now) {
  const Instant made_at = now - 1ms * stalls.age_ms();
  if (cluster_view_.is_complete() || (inherited_from_ && made_at <= *inherited_from_)) return;
  if (inherited_from_) {
    servers_.clear();
    replicas_.clear();
  }
  inherited_ = stalls;
  inherited_from_ = made_at;
  for (const pb::Stalls::Server& server : stalls.servers()) {
    const PeerId id{server.server()};
    if (find_server(directory, id) == nullptr) continue;
    servers_[id] = {.advanced_at = made_at - 1ms * server.idle_ms(),
                    .probation_ends = made_at + 1ms * server.probation_left_ms(),
                    .has_failed = server.has_failed()};
    for (const pb::Stalls::Replica& replica : server.replicas()) {
      const pb::Directory::Group* group = find_group(directory, GroupId{replica.group()});
      if (group == nullptr) continue;
      // The verdict came after this description, and the answers that told of it were lost.
      if (server.probation_left_ms() == 0 && was_given_up(replica, id, *group, settings_)) {
        servers_[id].probation_ends = made_at + settings_.probation;
        // A newcomer that got no copy may have had its leader to blame.
        servers_[id].has_failed |=
            replica.furthest_match() != 0 && server.idle_ms() >= replica.stalled_ms() / 2;
      }
      if (!names(*group, id)) continue;
      replicas_[GroupId{replica.group()}][id] = {
          .last = {replica.last_match(), replica.last_chunks()},
          .furthest = {replica.furthest_match(), replica.furthest_chunks()},
          .setbacks = static_cast<int>(std::min<uint32_t>(replica.setbacks(), kMostSetbacks + 1)),
          .stalled_for = 1ms * replica.stalled_ms(),
          .heard_for = 1ms * replica.heard_ms(),
          .stalled_under = PeerId{replica.stalled_under()}};
    }
  }
}

bool StallDetector::is_trouble_widespread(const pb::Directory& directory) const {
  std::set<PeerId> members;
  std::set<PeerId> troubled;
  for (const pb::Directory::Group& group : directory.groups()) {
    for (const PeerId member : members_of(group)) {
      members.insert(member);
      if (!cluster_view_.is_heard(member)) troubled.insert(member);
    }
  }
  for (const auto& [group, replicas] : replicas_) {
    for (const auto& [member, replica] : replicas) {
      if (replica.stalled_for >= settings_.repair_after / 2) troubled.insert(member);
    }
  }
  return troubled.size() * 3 > members.size();
}

void StallDetector::give_up(const pb::Directory::Group& group, PeerId member,
                            const Replica& replica) {
  RT_REACHED("planner: a replica stalled on a server that answers");
  given_up_.emplace(GroupId{group.id()}, member);
  Server& server = servers_[member];
  const Instant now = cluster_view_.now();
  // A newcomer that gets no copy may have its leader to blame.
  const bool has_failed =
      server.has_failed ||
      (group.leaving().empty() && now - server.advanced_at >= replica.stalled_for / 2);
  if (!is_on_probation(member) || has_failed != server.has_failed) {
    server.may_replace_at = now + kPeriodsToPassOn * cluster_view_.period();
  }
  server.probation_ends = now + settings_.probation;
  server.has_failed = has_failed;
}

bool StallDetector::must_replace(GroupId group, PeerId member) const {
  return is_on_probation(member) && cluster_view_.now() >= servers_.at(member).may_replace_at &&
         (servers_.at(member).has_failed || given_up_.contains({group, member}));
}

bool StallDetector::must_change_leader(const pb::Directory::Group& group) const {
  const ClusterView::Group* led = cluster_view_.led(GroupId{group.id()});
  const auto replicas = replicas_.find(GroupId{group.id()});
  if (led == nullptr || group.leaving().empty() || replicas == replicas_.end()) return false;
  return std::ranges::any_of(replicas->second, [&](const auto& entry) {
    const Replica& replica = entry.second;
    return replica.stalled_under == led->leader && replica.heard_for >= settings_.repair_after / 2;
  });
}

Duration StallDetector::stall_of(PeerId id) const {
  const auto server = servers_.find(id);
  if (server == servers_.end()) return {};
  return std::min(server->second.longest_stall, cluster_view_.now() - server->second.stored_at);
}

bool StallDetector::is_on_probation(PeerId id) const {
  const auto server = servers_.find(id);
  return server != servers_.end() && cluster_view_.now() < server->second.probation_ends;
}

}  // namespace roamtree::balance
