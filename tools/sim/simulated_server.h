// A production Server on a simulated machine, with a drive that outlives it.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "server/server.h"
#include "sim/world/world.h"
#include "store/simulated/simulated_disk.h"

namespace roamtree::sim {

class SimulatedServer final : private Process {
 public:
  SimulatedServer(World& world, Host& machine, server::ServerSettings initial_settings);

  const std::string& address() const { return host_.address(); }
  PeerId id() const { return server_id(address()); }
  Host& host() { return host_; }
  const Host& host() const { return host_; }
  const std::string& machine() const {
    return settings.control_plane.machine.empty() ? address() : settings.control_plane.machine;
  }
  bool running() const { return host_.running(); }
  // Only while it runs.
  server::Server& process() { return *server_; }

  // What its replica of a group says of itself. False or empty if there is none. An empty replica
  // waits for nobody.
  bool serves(GroupId group);
  bool has_caught_up(GroupId group);
  std::vector<PeerId> waiting_for(GroupId group);
  std::optional<replica::Status> status_of(GroupId group);
  // Whether a group that it leads has a row that will expire.
  bool has_holds();
  bool believes_it_is_home_of(const std::string& key);

  void start();
  void start_trusting_disk();
  // Whether the latest start was such.
  bool trusts_disk() const { return trusts_disk_; }
  // Begins a clean stop, which ends the process by itself.
  void stop();
  bool is_stopping() const { return stopping_; }
  // What the process had written stays in the kernel's cache, and may still be lost with the power.
  void kill();
  void cut_power();
  const store::DiskBehaviour& disk_behaviour() const { return disk_behaviour_; }
  void set_disk_behaviour(const store::DiskBehaviour& behaviour);

  // Read at each start.
  server::ServerSettings settings;
  // What the server measures as the share of its time that the host takes.
  float stolen_share = 0;
  // To be replaced only while the server is down.
  store::Drive drive;
  // In the machine's memory: a kill keeps them, and a power cut does not.
  std::string restart_token;
  std::string clock_note;
  // When a process first started here that could not carry on with the last one's steady clock.
  Instant lost_steady_clock_at = kNever;
  // Hears the last words of a server that has stopped of its own accord. By default they are fatal.
  std::function<void(const std::string&)> on_exit;
  // If set, is called at the end of each turn.
  std::function<void(SimulatedServer&)> after_turn;

 private:
  void receive(LinkId from, std::string_view packet) override { server_->receive(from, packet); }
  void link_closed(LinkId link, bool connected) override { server_->link_closed(link, connected); }
  void head_start() override { server_->head_start(); }
  Instant turn() override;
  const replica::Replica* find(GroupId group);

  Scheduler& scheduler_;
  Host& host_;
  Random random_;
  bool trusts_disk_ = false;
  bool stopping_ = false;
  bool has_started_ = false;
  store::DiskBehaviour disk_behaviour_;
  std::optional<store::SimulatedDisk> disk_;
  std::optional<server::Server> server_;
};

}  // namespace roamtree::sim
