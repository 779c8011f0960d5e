#include "control/founding.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "balance/layout.h"

namespace roamtree::control {
namespace {

// In units of join_timeout. Answers older than this are not acted on.
constexpr int kRollLife = 3;
// A roll call lasts at least this many ticks, in which a server that has only just started will
// have greeted the others.
constexpr int kLeastTicks = 3;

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

void Founding::add_callees(const auto& addresses, Reason reason) {
  for (const std::string& address : addresses) {
    if (address.empty() || address == settings_.address) continue;
    if (roll_->callees.size() >= balance::kMaxServers) return;
    Callee& callee = roll_->callees[address];
    callee.reason = std::max(callee.reason, reason);
  }
}

pb::Verdict Founding::request(const pb::InitRequest& request) {
  if (directory_.known()) return verdict(pb::Verdict::DONE);
  if (identity_.is_claimed()) {
    return verdict(pb::Verdict::PENDING, taken_by_a_cluster(settings_.address));
  }
  if (!roll_) {
    roll_ = Roll{.nonce = random_.next(), .began = clock_.now()};
    roll_->free[settings_.address] = settings_.self();
    add_callees(gossip_.join(), Reason::kListed);
    add_callees(request.servers(), Reason::kListed);
    add_callees(identity_.founders(), Reason::kEarlierFounder);
  }
  pb::Verdict standing = judge();
  if (standing.kind() == pb::Verdict::REFUSED) roll_.reset();
  if (standing.kind() != pb::Verdict::DONE) return standing;
  const std::vector<std::string> slow = yet_to_store();
  return slow.empty() ? verdict(pb::Verdict::PENDING) : waiting_for_disk(slow.front());
}

void Founding::receive(PeerId from, const pb::RollCall& call) {
  if (server_id(call.caller()) != from) return;
  if (from != transport_.self()) {
    gossip_.note_heard(call.caller());
    if (roll_ && transport_.self() < from) return;
    roll_.reset();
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
  if (!roll_ || answer.nonce() != roll_->nonce || answer.server().address().empty()) return;
  const auto callee = roll_->callees.find(answer.dialled());
  if (callee == roll_->callees.end()) return;
  if (answer.in_a_cluster()) {
    roll_->taken = answer.server().address();
    roll_->taken_at = std::min(roll_->taken_at, clock_.now());
    // Its cluster may have been founded with this server in it.
    return gossip_.catch_up(from, /*version=*/1);
  }
  callee->second.answered = true;
  roll_->free[answer.server().address()] = answer.server();
  callee->second.founders_stored = std::ranges::count_if(
      answer.founders(), [&](const std::string& address) { return roll_->free.contains(address); });
  add_callees(answer.join(), Reason::kListed);
  add_callees(answer.heard(), Reason::kHeardFrom);
  add_callees(answer.founders(), Reason::kEarlierFounder);
}

void Founding::tick() {
  if (!roll_) return;
  if (identity_.is_claimed() || clock_.now() - roll_->began > settings_.join_timeout * kRollLife) {
    roll_.reset();
    return;
  }
  add_callees(std::views::keys(gossip_.heard()), Reason::kHeardFrom);
  if (judge().kind() == pb::Verdict::DONE) {
    const std::vector<std::string> slow = yet_to_store();
    if (slow.empty()) return found();
    for (const std::string& address : slow) call(address, /*with_founders=*/true);
    return;
  }
  // Those that have answered may since have heard from the servers that are lacking.
  const bool too_few = count_machines() < balance::kReplicas;
  for (const auto& [address, callee] : roll_->callees) {
    if (!callee.answered || too_few) call(address, /*with_founders=*/false);
  }
}

void Founding::call(const std::string& address, bool with_founders) {
  pb::RollCall& call =
      *transport_.to(transport_.introduce(address)).add_control()->mutable_roll_call();
  call.set_nonce(roll_->nonce);
  call.set_caller(settings_.address);
  call.set_dialled(address);
  if (!with_founders) return;
  for (const auto& [founder, server] : roll_->free) call.add_founders(founder);
}

std::vector<std::string> Founding::yet_to_store() const {
  std::vector<std::string> slow;
  for (const auto& [address, callee] : roll_->callees) {
    if (callee.answered && callee.founders_stored < roll_->free.size()) slow.push_back(address);
  }
  return slow;
}

int Founding::count_machines() const {
  std::set<std::string_view> machines;
  for (const auto& [address, server] : roll_->free) machines.insert(server.machine());
  return static_cast<int>(machines.size());
}

pb::Verdict Founding::judge() const {
  if (!roll_->taken.empty()) {
    // It may be a cluster that a rival has just founded, and that this server is about to join.
    const bool sure = clock_.now() - roll_->taken_at >= settings_.join_timeout;
    return verdict(sure ? pb::Verdict::REFUSED : pb::Verdict::PENDING,
                   taken_by_a_cluster(roll_->taken));
  }
  const Duration age = clock_.now() - roll_->began;
  const bool patient = age < settings_.join_timeout;
  const int machines = count_machines();
  // A majority of the --join list, so that the two sides of a partition cannot both go ahead.
  const auto silent = std::ranges::count_if(
      gossip_.join(), [&](const auto& address) { return !roll_->callees.at(address).answered; });
  const bool enough = machines >= balance::kReplicas &&
                      static_cast<size_t>(silent) * 2 < std::max<size_t>(settings_.join.size(), 1);
  for (const auto& [address, callee] : roll_->callees) {
    if (callee.answered) continue;
    if (callee.reason == Reason::kEarlierFounder) return waiting_for_founder(address);
    if (callee.reason == Reason::kHeardFrom || patient || !enough) return waiting_for(address);
  }
  if (machines < balance::kReplicas) {
    return verdict(patient ? pb::Verdict::PENDING : pb::Verdict::REFUSED,
                   fmt::format("A cluster needs servers on three machines, and these are on {}; "
                               "start more with --join, or tell them apart with --machine.",
                               machines));
  }
  return verdict(age < settings_.tick * kLeastTicks ? pb::Verdict::PENDING : pb::Verdict::DONE);
}

void Founding::found() {
  std::vector<pb::Directory::Server> servers;
  for (auto& [address, server] : roll_->free) servers.push_back(std::move(server));
  roll_.reset();
  gossip_.adopt(balance::found_cluster(random_.nonzero(), std::move(servers),
                                       settings_.placement.groups_per_server));
}

}  // namespace roamtree::control
