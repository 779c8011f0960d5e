#include "control/founding.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "balance/layout.h"

namespace roamtree::control {
namespace {

// How long a poll lasts, in units of join_timeout. Older answers are not acted on.
constexpr int kPollLife = 3;
// A poll lasts at least this many ticks, in which a server that has only just started will have
// greeted the others.
constexpr int kLeastTicks = 3;
// So many must have lost their disks before a repeated `init` could miss their cluster.
constexpr size_t kFewestNamed = balance::kUsualReplicas;

pb::Verdict verdict(pb::Verdict::Kind kind, std::string reason = "") {
  pb::Verdict made;
  made.set_kind(kind);
  made.set_reason(std::move(reason));
  return made;
}

pb::Verdict waiting_for(const std::string& address) {
  return verdict(pb::Verdict::PENDING,
                 fmt::format("{} does not answer; start it, or check the address.", address));
}

pb::Verdict waiting_for_founder(const std::string& address) {
  return verdict(pb::Verdict::PENDING,
                 fmt::format("{} was in an earlier attempt and may hold its cluster, but does "
                             "not answer; start it, with an empty directory if its own is lost.",
                             address));
}

pb::Verdict waiting_for_lookup(const std::string& address) {
  return verdict(
      pb::Verdict::PENDING,
      fmt::format("The hosts of {} are not known yet; check the name servers.", address));
}

pb::Verdict waiting_for_disk(const std::string& address) {
  return verdict(
      pb::Verdict::PENDING,
      fmt::format("{} has stopped, or is slow to write to its disk; see its log.", address));
}

std::string taken_by_a_cluster(const std::string& address) {
  return fmt::format(
      "{} already belongs to a cluster; --join that one, or give the server an empty directory.",
      address);
}

std::string found_in_a_cluster(const std::string& address) {
  return fmt::format(
      "{} already belongs to a cluster, and these servers name it or it calls one of them as a "
      "member; add it to their --join, or give a new cluster only addresses that no other lists.",
      address);
}

std::string names_too_few(const std::string& address) {
  return fmt::format(
      "The --join of {} leads to fewer than three servers, so it may have lost the disk of a "
      "cluster that exists; add that cluster's servers to it or, for a new cluster, all the new "
      "ones.",
      address);
}

}  // namespace

Founding::Founding(const ControlSettings& settings, const Clock& clock, Random& random,
                   net::Transport& transport, const routing::Directory& directory,
                   Identity& identity, Gossip& gossip)
    : settings_(settings),
      clock_(clock),
      random_(random),
      transport_(transport),
      directory_(directory),
      identity_(identity),
      gossip_(gossip) {}

void Founding::add_participants(const auto& addresses, Reason reason) {
  for (const std::string& address : addresses) {
    if (address.empty() || address == settings_.address) continue;
    if (poll_->participants.size() >= balance::kMaxServers) return;
    Participant& participant = poll_->participants[address];
    participant.reason = std::max(participant.reason, reason);
  }
}

void Founding::look_up_aliases() {
  for (auto& [address, alias] : poll_->aliases) {
    if (!alias.hosts.empty()) continue;
    if (!alias.lookup.valid()) alias.lookup = settings_.look_up_hosts(address);
    if (alias.lookup.wait_for(0s) != std::future_status::ready) continue;
    alias.hosts = alias.lookup.get();
    add_participants(alias.hosts, Reason::kHostOfAlias);
  }
}

// A silent host may hold a cluster. A name with just one host of each family, such as localhost,
// stands for one machine, whose server may listen on either.
std::string Founding::find_silent(const std::vector<std::string>& hosts) const {
  const auto is_ipv6 = [](const std::string& host) { return host.starts_with('['); };
  const auto is_silent = [&](const std::string& host) {
    const auto found = poll_->participants.find(host);
    return found == poll_->participants.end() ? host != settings_.address
                                              : !found->second.has_answered();
  };
  const bool is_one_machine = hosts.size() == 2 && is_ipv6(hosts[0]) != is_ipv6(hosts[1]);
  if (is_one_machine && !std::ranges::all_of(hosts, is_silent)) return "";
  const auto silent = std::ranges::find_if(hosts, is_silent);
  return silent == hosts.end() ? "" : *silent;
}

pb::Verdict Founding::request(const pb::InitRequest& request) {
  if (directory_.known()) return verdict(pb::Verdict::DONE);
  if (identity_.is_claimed()) {
    return verdict(pb::Verdict::PENDING, taken_by_a_cluster(settings_.address));
  }
  const int replicas = std::max(static_cast<int>(request.replicas()), balance::kUsualReplicas);
  if (request.replicas() != 0 && replicas != balance::kMostReplicas) {
    return verdict(pb::Verdict::REFUSED, "A group has three replicas, unless five are asked for.");
  }
  if (!poll_ || poll_->replicas != replicas) {
    poll_ = Poll{.nonce = random_.next(), .began = clock_.now(), .replicas = replicas};
    poll_->free[settings_.address] = settings_.self();
    poll_->named = {request.servers().begin(), request.servers().end()};
    poll_->joins[settings_.address] = gossip_.join();
    add_participants(gossip_.join());
    add_participants(request.servers());
    add_participants(identity_.founders(), Reason::kEarlierFounder);
  }
  pb::Verdict progress = evaluate();
  if (progress.kind() == pb::Verdict::REFUSED) poll_.reset();
  if (progress.kind() != pb::Verdict::DONE) return progress;
  const std::vector<std::string> slow = yet_to_store();
  return slow.empty() ? verdict(pb::Verdict::PENDING) : waiting_for_disk(slow.front());
}

void Founding::receive(PeerId from, const pb::RollCall& call) {
  if (server_id(call.caller()) != from) return;
  if (from != transport_.self()) {
    gossip_.note_heard(call.caller());
    if (poll_ && transport_.self() < from) return;
    poll_.reset();
  }
  pb::RollAnswer& answer = *transport_.to(from).add_control()->mutable_roll_answer();
  answer.set_nonce(call.nonce());
  answer.set_dialled(call.dialled());
  *answer.mutable_server() = settings_.self();
  answer.set_in_a_cluster(identity_.is_claimed());
  if (answer.in_a_cluster()) return;
  for (const auto& [address, when] : gossip_.heard()) answer.add_heard(address);
  for (const std::string& address : gossip_.join()) answer.add_join(address);
  for (const std::string& address : identity_.founders()) answer.add_founders(address);
  identity_.add_founders({call.founders().begin(), call.founders().end()});
}

void Founding::receive(PeerId from, const pb::RollAnswer& answer) {
  if (!poll_ || answer.nonce() != poll_->nonce || answer.server().address().empty()) return;
  const auto participant = poll_->participants.find(answer.dialled());
  if (participant == poll_->participants.end()) return;
  if (answer.in_a_cluster()) {
    poll_->taken = answer.server().address();
    poll_->taken_at = std::min(poll_->taken_at, clock_.now());
    // That server's cluster may have been founded with this server in it.
    return gossip_.catch_up(from, /*version=*/1);
  }
  participant->second.reached = answer.server().address();
  poll_->joins[answer.server().address()] = {answer.join().begin(), answer.join().end()};
  poll_->free[answer.server().address()] = answer.server();
  participant->second.founders_stored = std::ranges::count_if(
      answer.founders(), [&](const std::string& address) { return poll_->free.contains(address); });
  add_participants(answer.join());
  add_participants(answer.heard());
  add_participants(answer.founders(), Reason::kEarlierFounder);
  if (settings_.look_up_hosts && answer.dialled() != answer.server().address()) {
    poll_->aliases.try_emplace(answer.dialled());
  }
}

void Founding::tick() {
  if (!poll_) return;
  if (identity_.is_claimed() || clock_.now() - poll_->began > settings_.join_timeout * kPollLife) {
    poll_.reset();
    return;
  }
  add_participants(std::views::keys(gossip_.heard()));
  look_up_aliases();
  if (evaluate().kind() == pb::Verdict::DONE) {
    const std::vector<std::string> slow = yet_to_store();
    if (slow.empty()) return found();
    for (const std::string& address : slow) ask(address, /*with_founders=*/true);
    return;
  }
  // With too few machines, ask everybody again: a server that has answered may since have heard
  // from more.
  const bool too_few = count_machines() < poll_->replicas || !find_unvouched().empty();
  for (const auto& [address, participant] : poll_->participants) {
    if (!participant.has_answered() || too_few) ask(address, /*with_founders=*/false);
  }
}

void Founding::ask(const std::string& address, bool with_founders) {
  pb::RollCall& call =
      *transport_.to(transport_.introduce(address)).add_control()->mutable_roll_call();
  call.set_nonce(poll_->nonce);
  call.set_caller(settings_.address);
  call.set_dialled(address);
  if (!with_founders) return;
  for (const auto& [founder, server] : poll_->free) call.add_founders(founder);
}

std::vector<std::string> Founding::yet_to_store() const {
  std::vector<std::string> slow;
  for (const auto& [address, participant] : poll_->participants) {
    if (participant.has_answered() && participant.founders_stored < poll_->free.size()) {
      slow.push_back(address);
    }
  }
  return slow;
}

int Founding::count_machines() const {
  std::set<std::string_view> machines;
  for (const auto& [address, server] : poll_->free) machines.insert(server.machine());
  return static_cast<int>(machines.size());
}

void Founding::add_servers_at(const std::vector<std::string>& addresses,
                              std::vector<std::string>& servers) const {
  const auto add = [&](const std::string& server) {
    if (servers.size() < kFewestNamed && std::ranges::count(servers, server) == 0) {
      servers.push_back(server);
    }
  };
  const auto add_server_at = [&](const std::string& address) {
    if (address == settings_.address) add(address);
    const auto found = poll_->participants.find(address);
    if (found != poll_->participants.end() && found->second.has_answered()) {
      add(found->second.reached);
    }
  };
  for (const std::string& address : addresses) {
    if (servers.size() == kFewestNamed) return;
    add_server_at(address);
    const auto alias = poll_->aliases.find(address);
    if (alias != poll_->aliases.end()) std::ranges::for_each(alias->second.hosts, add_server_at);
  }
}

std::string Founding::find_unvouched() const {
  std::vector<std::string> servers;
  add_servers_at(poll_->named, servers);
  if (servers.size() == kFewestNamed) return "";
  for (const auto& [founder, join] : poll_->joins) {
    servers = {founder};
    for (size_t next = 0; next < servers.size(); next++) {
      add_servers_at(poll_->joins.at(servers[next]), servers);
    }
    if (servers.size() < kFewestNamed) return servers.back();
  }
  return "";
}

pb::Verdict Founding::evaluate() const {
  if (!poll_->taken.empty()) {
    // The cluster may be one that a rival coordinator has just founded, and that this server is
    // about to join.
    const bool sure = clock_.now() - poll_->taken_at >= settings_.join_timeout;
    return verdict(sure ? pb::Verdict::REFUSED : pb::Verdict::PENDING,
                   found_in_a_cluster(poll_->taken));
  }
  const Duration age = clock_.now() - poll_->began;
  const bool is_early = age < settings_.join_timeout;
  const int machines = count_machines();
  for (const auto& [address, participant] : poll_->participants) {
    if (participant.has_answered() || participant.reason == Reason::kHostOfAlias) continue;
    return participant.reason == Reason::kEarlierFounder ? waiting_for_founder(address)
                                                         : waiting_for(address);
  }
  for (const auto& [address, alias] : poll_->aliases) {
    if (alias.hosts.empty()) return waiting_for_lookup(address);
    const std::string silent = find_silent(alias.hosts);
    if (!silent.empty()) return waiting_for(fmt::format("{}, a host of {},", silent, address));
  }
  if (machines < poll_->replicas) {
    return verdict(
        is_early ? pb::Verdict::PENDING : pb::Verdict::REFUSED,
        fmt::format("A cluster needs servers on {} machines, and these are on {}; "
                    "start more with --join, or tell them apart with --machine.",
                    poll_->replicas == balance::kUsualReplicas ? "three" : "five", machines));
  }
  if (const std::string founder = find_unvouched(); !founder.empty()) {
    return verdict(is_early ? pb::Verdict::PENDING : pb::Verdict::REFUSED, names_too_few(founder));
  }
  return verdict(age < settings_.tick * kLeastTicks ? pb::Verdict::PENDING : pb::Verdict::DONE);
}

void Founding::found() {
  const auto founders = std::views::keys(poll_->free);
  identity_.set_founders({founders.begin(), founders.end()});
  std::vector<pb::Directory::Server> servers;
  for (auto& [address, server] : poll_->free) servers.push_back(std::move(server));
  const int replicas = poll_->replicas;
  poll_.reset();
  gossip_.adopt(balance::found_cluster(random_.nonzero(), std::move(servers),
                                       settings_.placement.groups_per_server, replicas));
}

}  // namespace roamtree::control
