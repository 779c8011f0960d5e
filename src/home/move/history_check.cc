#include "home/move/history_check.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probes.h"
#include "base/serialize.h"
#include "home/eras.h"
#include "routing/routes.h"

namespace roamtree::home {
namespace {

// Servers that start together answer within a few short intervals. After that each interval is
// longer, since a large cluster may have very many questions open in an outage.
constexpr Duration kShortestInterval = 50ms;
constexpr Duration kLongestInterval = 1s;
// A majority of a group's replicas misses a move if two of them are old too. So the rest, which may
// only be slower to start, are waited for this long.
constexpr Duration kWaitForAllReplicas = 1s;
// A group with very many branches asks a few servers at a time, with a pause in between.
constexpr size_t kMostQuestionBytesPerTurn = 1 << 20;
constexpr Duration kPauseWithinSweep = 10ms;
// Later than any move that a group has sent, for when only an epoch shows that it forgot one.
constexpr uint64_t kUnknownMove = UINT64_MAX;

void ask_for_directory(PeerId server, const HistoryCheck::ServerParts& parts) {
  parts.transport.to(server).add_control()->mutable_directory_query()->set_known_version(
      parts.move_channel.directory().version());
}

}  // namespace

std::string went_back_command() {
  pb::Command command;
  command.mutable_forgotten_move()->set_number(kUnknownMove);
  return serialize(command);
}

Instant HistoryCheck::turn(const ServerParts& server, Instant now) {
  if (group_.id() == kTopGroup) return kNever;
  if (planted(Bug::kServeUncheckedKeys)) replica_.set_warm();
  if (group_.is_frozen() && !std::exchange(was_rescued_, true)) reviewed_for_.reset();
  if (nonce_ == 0) begin_round(server.random);
  if (std::exchange(led_last_turn_, replica_.leads()) != replica_.leads()) {
    sweeps_ = 0;
    sweep_at_ = now;
  }
  if (!replica_.leads()) return ask_fellows(server.transport, now);
  if (!may_judge()) return kNever;
  if (group_.owned_branches().all().empty()) {
    replica_.set_warm();
    return kNever;
  }
  if (refutation_ && is_refuted_by(*refutation_)) {
    if (now >= sweep_at_) {
      stop_group();
      put_off_next_sweep(now);
    }
    return sweep_at_;
  }
  refutation_.reset();
  review(server, now);
  return ask_servers(server, now);
}

bool HistoryCheck::may_judge() const {
  return group_.has_begun() && !group_.may_hold_others_keys() && replica_.is_followed();
}

void HistoryCheck::receive(PeerId from, const pb::HistoryAnswer& answer,
                           const ServerParts& server) {
  if (answer.nonce() != nonce_) return;
  const bool is_from_voter = std::ranges::count(replica_.members(), from) != 0;
  if (may_judge() && is_refuted_by(answer)) {
    if (!std::exchange(refutation_, answer)) sweep_at_ = {};
    return;
  }
  if (answer.is_warm() && is_from_voter && replica_.is_healthy() && !refutation_) {
    replica_.set_warm();
  }
  // Keys that are held later but are not this group's have left since it asked, and may hide
  // others. An answer with no directory is to a follower's question.
  if (!may_judge() || answer.has_held_later() || answer.directory_version() == 0) return;
  // A later directory may list groups that this server does not know of.
  if (answer.directory_version() > server.move_channel.directory().version()) {
    return ask_for_directory(from, server);
  }
  answers_.add(from, answer);
  reviewed_for_.reset();
}

bool HistoryCheck::receive(const pb::MoveMessage& message) {
  if (!message.has_last_received()) return true;
  const GroupId target{message.sender().group()};
  if (group_.has_forgotten(target, message.last_received())) {
    if (may_judge()) stop_group();
    return false;
  }
  return true;
}

// A copy that a rescue gave up may know of moves by a group that had this ID before.
bool HistoryCheck::is_forgotten(GroupId target, uint64_t move) const {
  return group_.has_forgotten(target, move) && era_of(move) >= era_of_group(group_);
}

bool HistoryCheck::is_held_later(const pb::Route& route) const {
  const KeyRange range{route.low(), route.high()};
  return std::ranges::any_of(group_.owned_branches().all(), [&](const auto& each) {
    const group::OwnedBranch& owned = each.second;
    return !owned.sealed_for && is_later_epoch(route.epoch(), owned.epoch) &&
           owned.branch.range.overlaps(range);
  });
}

bool HistoryCheck::is_refuted_by(const pb::HistoryAnswer& answer) const {
  const auto knows_more = [&](const pb::HistoryAnswer::Replica& replica) {
    return is_forgotten(GroupId{replica.group()}, replica.last_received());
  };
  return std::ranges::any_of(answer.replicas(), knows_more) ||
         (answer.has_held_later() && is_held_later(answer.held_later()));
}

// During a rescue the entry could land behind the settlement, which makes it wrong.
void HistoryCheck::stop_group() {
  if (group_.is_frozen() || group_.level() < kForgottenMoves) return;
  spdlog::error(
      "Group {} is stopping, since its disks are from before it moved keys to another group. See "
      "`roamtree status`.",
      raw(group_.id()));
  replica_.propose(went_back_command());
}

void HistoryCheck::begin_round(Random& random) {
  nonce_ = random.next() | 1;
  answers_ = {};
  reviewed_for_.reset();
  to_ask_.clear();
  sweeps_ = 0;
  sweep_at_ = {};
}

// Judges the answers so far, and ends the round or the check if they are enough.
void HistoryCheck::review(const ServerParts& server, Instant now) {
  majority_counts_at_ = std::min(majority_counts_at_, now + kWaitForAllReplicas);
  const pb::Directory& directory = server.move_channel.directory();
  const bool majority_counts = now >= majority_counts_at_;
  const std::pair conditions(directory.version(), majority_counts);
  if (std::exchange(reviewed_for_, conditions) == conditions) return;
  coverage_ = answers_.coverage(directory, group_.id(), majority_counts);
  if (!was_rescued_) coverage_.await_spare_servers(directory);
  if (began_cold_) coverage_.open.insert(coverage_.unheard.begin(), coverage_.unheard.end());
  if (replica_.is_warm() || !coverage_.is_enough) return;
  RT_REACHED_IF("history: a cold group did without some answers", !coverage_.open.empty());
  if (std::exchange(has_passed_first_round_, true)) return replica_.set_warm();
  begin_round(server.random);
  review(server, now);
}

Instant HistoryCheck::ask_fellows(net::Transport& transport, Instant now) {
  if (replica_.is_warm() || !replica_.is_healthy()) return kNever;
  if (now < sweep_at_) return sweep_at_;
  for (const PeerId member : replica_.members()) {
    if (member == transport.self()) continue;
    pb::HistoryQuestion& question = *transport.to(member).add_control()->mutable_history_question();
    question.set_group(raw(group_.id()));
    question.set_nonce(nonce_);
    question.set_only_if_warm(true);
  }
  put_off_next_sweep(now);
  return sweep_at_;
}

Instant HistoryCheck::ask_servers(const ServerParts& server, Instant now) {
  if (coverage_.open.empty()) return kNever;
  if (now < sweep_at_) return sweep_at_;
  if (to_ask_.empty()) begin_sweep(now);
  const pb::HistoryQuestion asked = question();
  const size_t bytes = asked.ByteSizeLong();
  for (size_t sent = 0; !to_ask_.empty() && sent < kMostQuestionBytesPerTurn; sent += bytes) {
    const PeerId next = to_ask_.back();
    to_ask_.pop_back();
    if (next == server.transport.self()) {
      receive(next, server.ask_self(asked), server);
      continue;
    }
    *server.transport.to(next).add_control()->mutable_history_question() = asked;
  }
  if (to_ask_.empty()) {
    put_off_next_sweep(now);
  } else {
    sweep_at_ = now + kPauseWithinSweep;
  }
  return reviewed_for_ && !refutation_ ? sweep_at_ : now;
}

void HistoryCheck::begin_sweep(Instant now) {
  std::set<PeerId> servers;
  for (const PeerId member : coverage_.open) {
    // A group that keeps the check from passing may have changed since its members answered.
    const bool is_due = !replica_.is_warm() && now >= majority_counts_at_;
    if (is_due || !answers_.has_all_from(member)) servers.insert(member);
  }
  if (!replica_.is_warm()) servers.insert(replica_.members().begin(), replica_.members().end());
  to_ask_.assign(servers.begin(), servers.end());
  reviewed_for_.reset();
}

pb::HistoryQuestion HistoryCheck::question() const {
  pb::HistoryQuestion question;
  question.set_group(raw(group_.id()));
  question.set_nonce(nonce_);
  for (const auto& [low, owned] : group_.owned_branches().all()) {
    if (owned.sealed_for) continue;
    *question.add_branches() = routing::make_route(owned.branch.range, {group_.id(), owned.epoch});
  }
  return question;
}

void HistoryCheck::put_off_next_sweep(Instant now) {
  sweep_at_ = now + std::min(kShortestInterval * ++sweeps_, kLongestInterval);
}

}  // namespace roamtree::home
