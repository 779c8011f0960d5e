#include "routing/cluster_choice.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

namespace roamtree::routing {
namespace {

// With the server's own, that makes as many addresses as a cluster needs.
constexpr size_t kFewestListedInOffer = 2;
// The entry of `listed_` for a server that is in no cluster, but that one calls as its member.
constexpr uint64_t kCalled = 0;

std::string in_words(std::span<const std::string> addresses) {
  constexpr size_t kMostNamed = 8;
  return fmt::format("{}{}",
                     fmt::join(addresses.first(std::min(addresses.size(), kMostNamed)), ","),
                     addresses.size() > kMostNamed ? " and others" : "");
}

}  // namespace

ClusterChoice::ClusterChoice(const std::vector<std::string>& addresses, const Clock& clock,
                             ChoiceTimeouts timeouts)
    : clock_(clock), timeouts_(timeouts) {
  for (const std::string& address : addresses) findings_.try_emplace(address);
}

void ClusterChoice::note_answer(const std::string& address, uint64_t cluster) {
  const auto found = findings_.find(address);
  if (found == findings_.end()) return;
  found->second = {Finding::Kind::kAnswered, cluster};
}

void ClusterChoice::note_directory(const pb::Directory& directory) {
  // Such a server answers with a directory of no cluster that lists only itself.
  if (directory.cluster() == 0) {
    if (!directory.servers().empty()) listed_[kCalled] = {directory.servers(0).address()};
    return;
  }
  std::set<std::string> listed;
  for (const pb::Directory::Server& server : directory.servers()) {
    if (findings_.contains(server.address())) listed.insert(server.address());
  }
  // Any number of clusters could offer themselves.
  const bool has_room = listed_.size() <= findings_.size() || listed_.contains(directory.cluster());
  if (!listed.empty() && has_room) listed_[directory.cluster()] = std::move(listed);
  if (first_heard_at_ == kNever && has_candidate() && chosen() == 0) first_heard_at_ = clock_.now();
}

void ClusterChoice::note_failed_links(net::Peers& peers) {
  for (auto& [address, finding] : findings_) {
    if (finding.kind == Finding::Kind::kAnswered) continue;
    // A failure from before any cluster answered says nothing of what is at the address now.
    if (first_heard_at_ != kNever && peers.is_down(peers.introduce(address))) {
      finding.kind = Finding::Kind::kUnreachable;
    }
  }
}

uint64_t ClusterChoice::chosen() const {
  const std::set<uint64_t> clusters = candidates();
  const auto is_complete = [&](uint64_t cluster) {
    return count_accounted_for(cluster) == findings_.size() && !answering_for(cluster).empty();
  };
  if (std::ranges::count_if(clusters, is_complete) == 1) {
    return *std::ranges::find_if(clusters, is_complete);
  }
  if (clusters.size() != 1) return 0;

  const uint64_t cluster = *clusters.begin();
  const size_t accounted_for = count_accounted_for(cluster);
  if (answering_for(cluster).empty()) {
    if (accounted_for < std::max(findings_.size(), kFewestListedInOffer)) return 0;
    return have_all_answered() || has_waited(timeouts_.with_majority) ? cluster : 0;
  }
  const bool awaits_some = is_any_silent_apart_from(cluster);
  Duration timeout = awaits_some ? timeouts_.without_majority : timeouts_.least_without_majority;
  if (2 * accounted_for > findings_.size()) timeout = awaits_some ? timeouts_.with_majority : 0ns;
  return has_waited(timeout) ? cluster : 0;
}

std::vector<std::string> ClusterChoice::worth_asking() const {
  const std::set<uint64_t> clusters = candidates();
  std::set<uint64_t> represented;
  std::vector<std::string> addresses;
  for (const auto& [address, finding] : findings_) {
    const bool is_first = finding.cluster != 0 && represented.insert(finding.cluster).second;
    const bool is_accounted_for = clusters.size() == 1 && accounts_for(*clusters.begin(), address);
    // The server that answered first may have died since.
    if (is_first || !is_accounted_for || has_waited(timeouts_.with_majority)) {
      addresses.push_back(address);
    }
  }
  return addresses;
}

bool ClusterChoice::is_disputed() const {
  return candidates().size() > 1 && chosen() == 0 &&
         (have_all_answered() || has_waited(timeouts_.with_majority));
}

bool ClusterChoice::finds_only_free_servers() const {
  return !has_candidate() && !answering_for(0).empty();
}

bool ClusterChoice::have_all_answered() const {
  return std::ranges::all_of(
      findings_, [](const auto& each) { return each.second.kind == Finding::Kind::kAnswered; });
}

std::string ClusterChoice::obstacle() const {
  if (const std::set<uint64_t> clusters = candidates(); clusters.size() > 1) {
    return fmt::format(
        "The addresses lead to two clusters, {} and {}; give only those of the cluster that is "
        "meant.",
        describe(*clusters.begin()), describe(*clusters.rbegin()));
  }
  if (listed_.contains(kCalled) && !has_candidate()) {
    return fmt::format(
        "A cluster calls {} as its member, but that server has not joined it; add a running server "
        "of that cluster to its --join and to these addresses, or move it to another address.",
        *listed_.at(kCalled).begin());
  }
  std::vector<std::string> silent;
  for (const auto& [address, finding] : findings_) {
    if (finding.kind != Finding::Kind::kAnswered) silent.push_back(address);
  }
  if (silent.size() == findings_.size()) return "";
  if (silent.empty()) {
    return has_candidate() ? "" : "These servers belong to no cluster yet; run `roamtree init`.";
  }
  return fmt::format(
      "No server answers at {}, and {}; start them, or check the addresses.", in_words(silent),
      has_candidate() ? "the others may be of another cluster" : "the others are in no cluster");
}

std::set<uint64_t> ClusterChoice::candidates() const {
  std::set<uint64_t> clusters;
  for (const auto& [address, finding] : findings_) clusters.insert(finding.cluster);
  for (const auto& [cluster, addresses] : listed_) clusters.insert(cluster);
  clusters.erase(0);
  return clusters;
}

std::vector<std::string> ClusterChoice::answering_for(uint64_t cluster) const {
  std::vector<std::string> addresses;
  for (const auto& [address, finding] : findings_) {
    if (finding.kind == Finding::Kind::kAnswered && finding.cluster == cluster) {
      addresses.push_back(address);
    }
  }
  return addresses;
}

bool ClusterChoice::accounts_for(uint64_t cluster, const std::string& address) const {
  const auto listed = listed_.find(cluster);
  return findings_.at(address).cluster == cluster ||
         (listed != listed_.end() && listed->second.contains(address));
}

size_t ClusterChoice::count_accounted_for(uint64_t cluster) const {
  return std::ranges::count_if(findings_,
                               [&](const auto& each) { return accounts_for(cluster, each.first); });
}

bool ClusterChoice::has_waited(Duration timeout) const {
  return first_heard_at_ != kNever && clock_.now() - first_heard_at_ >= timeout;
}

bool ClusterChoice::is_any_silent_apart_from(uint64_t cluster) const {
  return std::ranges::any_of(findings_, [&](const auto& each) {
    return each.second.kind == Finding::Kind::kSilent && !accounts_for(cluster, each.first);
  });
}

std::string ClusterChoice::describe(uint64_t cluster) const {
  const std::vector<std::string> answering = answering_for(cluster);
  if (!answering.empty()) return fmt::format("{:016x} at {}", cluster, in_words(answering));
  return fmt::format("{:016x} which lists {}", cluster, *listed_.at(cluster).begin());
}

}  // namespace roamtree::routing
