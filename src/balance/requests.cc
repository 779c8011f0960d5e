#include "balance/requests.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <ranges>
#include <utility>

namespace roamtree::balance {
namespace {

// A request that needs a server is refused once that has been out of action for this long.
constexpr Duration kLongestHiccup = 5s;
// A shorter stall is an ordinary lag.
constexpr int kPeriodsOfLag = 2;

// A judgement's time grows with the square of the servers, if a tenth of them are draining. This
// many take about 10 ms.
size_t most_judgements(const pb::Directory& directory) {
  constexpr size_t kSquaredServers = 400'000;
  const size_t servers = std::max(directory.servers_size(), 1);
  return std::max<size_t>(kSquaredServers / (servers * servers), 1);
}

// The servers that have been silent for long enough to be replaced, or have been replaced already.
std::set<PeerId> find_dead(const pb::Directory& directory, const ClusterView& cluster_view,
                           const Settings& settings) {
  std::set<PeerId> dead;
  if (!cluster_view.is_complete()) return dead;
  const std::set<PeerId> holding = holders(directory);
  for (const pb::Directory::Server& server : directory.servers()) {
    const PeerId id = server_id(server.address());
    if (cluster_view.is_present(id)) continue;
    if (!holding.contains(id) || cluster_view.silence_of(id) >= settings.repair_after)
      dead.insert(id);
  }
  return dead;
}

}  // namespace

pb::Verdict Requests::drain(const std::string& addresses, const pb::Directory& directory) {
  const std::set<std::string> distinct = absl::StrSplit(addresses, ',');
  Addresses listed;
  bool has_stranger = false;
  bool are_all_draining = true;
  for (const std::string& address : distinct) {
    if (find_drained(directory, server_id(address)) != nullptr) continue;
    const pb::Directory::Server* server = find_server(directory, server_id(address));
    listed.push_back(address);
    has_stranger = server == nullptr;
    if (has_stranger) break;
    are_all_draining &= server->draining();
  }
  const bool is_judged =
      !listed.empty() && (has_stranger || judged_since_plan_++ < most_judgements(directory));
  pb::Verdict judged = is_judged ? judge_drain(listed, directory) : pb::Verdict();
  if (judged.kind() == pb::Verdict::REFUSED) return judged;

  pb::Verdict verdict;
  if (are_all_draining) {
    verdict.set_kind(pb::Verdict::DONE);
  } else if (cluster_view_.is_complete()) {
    // Before that, nobody is known to be dead. The request is repeated.
    if (judged.kind() == pb::Verdict::DONE) found_safe_.insert(listed);
    if (!is_judged && unjudged_.size() < kMaxServers) unjudged_.insert(listed);
    verdict.set_reason(judged.reason());
  }
  return verdict;
}

pb::Verdict Requests::set_replicas(int replicas, const pb::Directory& directory) {
  pb::Verdict verdict;
  pb::Verdict judged = judge_replicas(replicas, directory);
  if (judged.kind() == pb::Verdict::REFUSED) return judged;
  if (replicas == replicas_per_group(directory)) {
    wanted_replicas_.reset();
    verdict.set_kind(pb::Verdict::DONE);
    verdict.set_directory_version(directory.version());
  } else if (cluster_view_.is_complete()) {
    if (judged.kind() == pb::Verdict::DONE) wanted_replicas_ = replicas;
    verdict.set_reason(judged.reason());
  }
  return verdict;
}

pb::Verdict Requests::judge(const pb::Directory& directory, Objection objection,
                            const Addresses& drained) const {
  Resources resources{settings_.groups_per_server, find_dead(directory, cluster_view_, settings_),
                      cluster_view_.capacities(), cluster_view_.disks()};
  pb::Verdict verdict;
  verdict.set_kind(pb::Verdict::REFUSED);
  verdict.set_reason(objection(resources));
  if (!verdict.reason().empty()) return verdict;
  if (!cluster_view_.is_complete()) return {};

  // Returns the objection that there is without the servers that have been out for so long.
  const auto without_those_out_for = [&](Duration length) -> std::string {
    std::string remedy;
    for (const pb::Directory::Server& server : directory.servers()) {
      const PeerId id = server_id(server.address());
      if (out_of_action_for(id) < length || std::ranges::count(drained, server.address()) != 0) {
        continue;
      }
      if (!resources.dead.insert(id).second) continue;
      remedy =
          cluster_view_.is_present(id)
              ? fmt::format(" Or check the disk of {}, which stores nothing.", server.address())
              : fmt::format(" Or start what is down, such as {}.", server.address());
    }
    const std::string reason = remedy.empty() ? "" : objection(resources);
    return reason.empty() ? "" : reason + remedy;
  };
  verdict.set_reason(without_those_out_for(kLongestHiccup));
  if (!verdict.reason().empty()) return verdict;
  verdict.set_reason(without_those_out_for(Duration::min()));
  verdict.set_kind(verdict.reason().empty() ? pb::Verdict::DONE : pb::Verdict::PENDING);
  return verdict;
}

std::optional<Duration> Requests::out_of_action_for(PeerId server) const {
  if (!cluster_view_.is_present(server)) return cluster_view_.silence_of(server);
  // A server's own word may be a report old, so that alone only makes a request wait.
  const Duration stall = stalls_.stall_of(server);
  const bool is_out =
      cluster_view_.present().at(server).is_stuck || stall > kPeriodsOfLag * cluster_view_.period();
  return is_out ? std::optional(stall) : std::nullopt;
}

pb::Verdict Requests::judge_drain(const Addresses& addresses,
                                  const pb::Directory& directory) const {
  const auto objection = [&](const Resources& resources) {
    return objection_to_drain(addresses, directory, resources);
  };
  return judge(directory, objection, addresses);
}

pb::Verdict Requests::judge_replicas(int replicas, const pb::Directory& directory) const {
  return judge(directory, [&](const Resources& resources) {
    return objection_to_replicas(replicas, directory, resources);
  });
}

bool Requests::grant_drain(const Addresses& addresses, pb::Directory& next) {
  if (judge_drain(addresses, next).kind() != pb::Verdict::DONE) return false;
  for (const std::string& address : addresses) {
    drained_at_[server_id(address)] = cluster_view_.now();
    std::ranges::find(*next.mutable_servers(), address, &pb::Directory::Server::address)
        ->set_draining(true);
  }
  return true;
}

// The requests are judged again: two that are each safe may not be safe together. One that gets no
// turn here is repeated.
void Requests::grant(pb::Directory& next) {
  const std::optional<int> replicas = std::exchange(wanted_replicas_, std::nullopt);
  if (replicas && judge_replicas(*replicas, next).kind() == pb::Verdict::DONE) {
    next.set_replicas(*replicas);
  }
  judged_since_plan_ = 0;
  // Those that were found safe go first, so that an unsafe one cannot take every turn.
  std::vector<Addresses> requests(found_safe_.begin(), found_safe_.end());
  std::ranges::set_difference(unjudged_, found_safe_, std::back_inserter(requests));
  found_safe_.clear();
  unjudged_.clear();
  std::set<std::string> all;
  for (const Addresses& request : requests) all.insert(request.begin(), request.end());
  const size_t most = most_judgements(next);
  if (requests.size() <= most || !grant_drain({all.begin(), all.end()}, next)) {
    for (const Addresses& request : requests | std::views::take(most)) grant_drain(request, next);
  }
  std::erase_if(drained_at_, [&](const auto& each) {
    return cluster_view_.now() - each.second >= settings_.forget_drained_after;
  });
}

}  // namespace roamtree::balance
