#include "sim/simulated_server.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace roamtree::sim {

SimulatedServer::SimulatedServer(World& world, Host& machine,
                                 server::ServerSettings initial_settings)
    : settings(std::move(initial_settings)),
      scheduler_(world.scheduler),
      host_(machine),
      random_(world.random.next()) {
  settings.control_plane.cpu_seconds = [this] { return host_.clock().spent() / 1.0s; };
  settings.control_plane.stolen_share = [this] { return stolen_share; };
  on_exit = [this](const std::string& last_words) {
    fmt::print(stderr, "{} stopped by itself: {}\n", address(), last_words);
    std::abort();
  };
}

bool SimulatedServer::serves(GroupId group) {
  const replica::Replica* replica = find(group);
  return replica != nullptr && !host_.paused() && replica->can_serve();
}

bool SimulatedServer::has_caught_up(GroupId group) {
  const replica::Replica* replica = find(group);
  return replica != nullptr && replica->status().role != raft::Role::kRecovering;
}

std::vector<PeerId> SimulatedServer::waiting_for(GroupId group) {
  const replica::Replica* replica = find(group);
  if (replica == nullptr || replica->members().empty()) return {};
  return replica->status().waiting_for;
}

std::optional<replica::Status> SimulatedServer::status_of(GroupId group) {
  const replica::Replica* replica = find(group);
  if (replica == nullptr) return std::nullopt;
  return replica->status();
}

bool SimulatedServer::believes_it_is_home_of(const std::string& key) {
  const auto leads_key = [&](const replica::Replica* replica) {
    return replica->leads() &&
           home::group_of(*replica).owned_branches().find_served(key) != nullptr;
  };
  return running() && std::ranges::any_of(server_->replicas().replicas(), leads_key);
}

bool SimulatedServer::has_holds() {
  const auto leads_holds = [](const replica::Replica* replica) {
    return replica->leads() && home::group_of(*replica).earliest_expiry_ms() != tree::kNoExpiry;
  };
  return running() && std::ranges::any_of(server_->replicas().replicas(), leads_holds);
}

const replica::Replica* SimulatedServer::find(GroupId group) {
  return running() ? server_->replicas().find(group) : nullptr;
}

void SimulatedServer::start() {
  spdlog::info("{} starts", address());
  host_.start(*this);
  trusts_disk_ = settings.replica.trust_disk;
  const auto schedule = [this](Duration delay, Task task) {
    host_.post_after(delay, std::move(task));
  };
  disk_.emplace(drive, schedule, random_, disk_behaviour_, &restart_token);
  disk_->keep_clock_note_in(clock_note);
  if (std::exchange(has_started_, true) && (clock_note.empty() || !drive.identity)) {
    lost_steady_clock_at = std::min(lost_steady_clock_at, scheduler_.now());
  }
  server_.emplace(settings, host_, host_.clock(), random_, *disk_);
}

void SimulatedServer::start_trusting_disk() {
  settings.replica.trust_disk = true;
  start();
  settings.replica.trust_disk = false;
}

void SimulatedServer::stop() {
  spdlog::info("{} is asked to stop", address());
  stopping_ = true;
  host_.post([this] { server_->begin_stop(); });
}

void SimulatedServer::kill() {
  spdlog::info("{} {}", address(), host_.powered() ? "is killed" : "loses power");
  host_.kill();
  stopping_ = false;
  server_.reset();
  disk_.reset();
}

void SimulatedServer::cut_power() {
  host_.cut_power();
  kill();
  drive.cut_power(random_);
  restart_token.clear();
  clock_note.clear();
}

void SimulatedServer::set_disk_behaviour(const store::DiskBehaviour& behaviour) {
  disk_behaviour_ = behaviour;
  if (disk_) disk_->behaviour() = behaviour;
}

Instant SimulatedServer::turn() {
  if (random_.chance(0.5)) head_start();
  const Instant due = server_->turn();
  if (after_turn) after_turn(*this);
  if (server_->fatal_error()) {
    scheduler_.after(0s, [this] {
      const auto last_words = running() ? server_->fatal_error() : std::nullopt;
      if (!last_words) return;
      kill();
      on_exit(last_words->sentence);
    });
  }
  if (server_->has_stopped()) {
    scheduler_.after(0s, [this] {
      if (running() && server_->has_stopped()) kill();
    });
  }
  return due;
}

}  // namespace roamtree::sim
