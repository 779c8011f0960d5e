// A few hosts of CellMachines in simulated time, on simulated disks and a network that misbehaves.
#pragma once

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "base/probes.h"
#include "replica/host.h"
#include "replica/test_machine.h"
#include "store/simulated/simulated_disk.h"

namespace roamtree::replica {

// So small that a few hundred commands reach every bound.
inline Settings tiny_settings() {
  Settings settings;
  settings.log = {.first_segment_bytes = 16 << 10, .max_segment_bytes = 64 << 10};
  settings.snapshot.chunk_bytes = 1000;
  settings.cache_bytes = 4000;
  settings.checkpoint_bytes = 12'000;
  settings.max_log_bytes = 256 << 10;
  settings.tail_bytes = 2000;
  return settings;
}

// Counts from its creation how often a probe is hit.
class Reached {
 public:
  explicit Reached(std::string name) : name_(std::move(name)), before_(Probe::counts().at(name_)) {}
  uint64_t times() const { return Probe::counts().at(name_) - before_; }

 private:
  std::string name_;
  uint64_t before_;
};

class TestCluster final : public Clock {
 public:
  explicit TestCluster(size_t servers, uint64_t seed = 1) : random(seed), servers_(servers) {
    spdlog::set_level(spdlog::level::err);
  }

  Instant now() const override { return now_; }
  WallTime wall() const override { return from_unix_ms(1); }

  static std::string address(size_t server) { return fmt::format("{}:1", server); }
  static PeerId id(size_t server) { return server_id(address(server)); }
  static std::vector<PeerId> ids(const std::vector<size_t>& servers) {
    std::vector<PeerId> all;
    for (const size_t server : servers) all.push_back(id(server));
    return all;
  }

  size_t size() const { return servers_.size(); }
  bool is_up(size_t server) const { return servers_[server].process != nullptr; }
  store::Drive& drive(size_t server) { return servers_[server].drive; }
  store::DiskBehaviour& disk(size_t server) { return servers_[server].process->disk.behaviour(); }
  // Gives the server a turn afterwards, as a server's own logic would.
  Host& host(size_t server) {
    wake(server, now_);
    return servers_[server].process->host;
  }
  Replica* replica(size_t server, GroupId group) const {
    return is_up(server) ? servers_[server].process->host.find(group) : nullptr;
  }
  CellModel& model(GroupId group) { return models_[group]; }

  void start(size_t server) {
    servers_[server].process = std::make_unique<Process>(*this, server);
    wake(server, now_);
  }
  void kill(size_t server) { servers_[server].process.reset(); }
  void cut_power(size_t server) {
    kill(server);
    drive(server).cut_power(random);
  }
  void found(GroupId group, const std::vector<size_t>& members) {
    for (const size_t server : members) host(server).create(group, ids(members), true);
    ASSERT_TRUE(run_until([&] { return leader(group).has_value(); }));
    for (const size_t server : members) host(server).create(group, ids(members), false);
  }

  std::optional<size_t> leader(GroupId group) const {
    for (size_t server = 0; server < size(); ++server) {
      if (replica(server, group) != nullptr && replica(server, group)->can_serve()) return server;
    }
    return std::nullopt;
  }
  bool propose(GroupId group, size_t bytes = 20) {
    const std::optional<size_t> server = leader(group);
    const std::string command = fmt::format("{:{}}", random.next(), bytes);
    return server && host(*server).find(group)->propose(command).has_value();
  }
  // Proposes a command each millisecond until so many more have been applied.
  bool write(GroupId group, size_t count) {
    const size_t goal = model(group).commands() + count;
    return run_until([&] {
      propose(group);
      return model(group).commands() >= goal;
    });
  }
  // Whether these replicas have recovered, and applied all that anybody has.
  bool agree(GroupId group, const std::vector<size_t>& servers) {
    return std::ranges::all_of(servers, [&](size_t server) {
      const Replica* each = replica(server, group);
      return each != nullptr && each->status().role != raft::Role::kRecovering &&
             static_cast<const CellMachine&>(each->machine()).hash() == model(group).hash();
    });
  }
  bool converges(GroupId group, const std::vector<size_t>& servers) {
    return run_until([&] { return leader(group) && agree(group, servers); });
  }

  void run_for(Duration time) {
    const Instant end = now_ + time;
    while (!events_.empty() && events_.begin()->first <= end) {
      auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    now_ = end;
  }
  // Asks once a millisecond.
  bool run_until(const std::function<bool()>& done, Duration limit = 30s) {
    for (const Instant end = now_ + limit; now_ < end; run_for(1ms)) {
      if (done()) return true;
    }
    return false;
  }

  Random random;
  // For servers started from now on.
  Settings settings = tiny_settings();
  double loss = 0;
  double duplication = 0;
  Duration max_delay = 300us;
  // For each server with a slow link: how many bytes a second reach it. They arrive in order.
  std::map<size_t, size_t> bytes_per_s_to;
  // From, to.
  std::set<std::pair<size_t, size_t>> cuts;
  uint64_t turns = 0;

 private:
  // A link is numbered after the server at its other end.
  struct Process final : Network {
    Process(TestCluster& owner, size_t server)
        : cluster(owner),
          self(server),
          disk(owner.drive(server), std::bind_front(&Process::after, this), owner.random),
          transport(*this, owner, id(server), address(server)),
          host(owner.settings, owner, owner.random, disk, transport,
               [&owner](Replica& replica, std::string_view saved) {
                 return std::make_unique<CellMachine>(replica, saved, owner.model(replica.group()));
               }) {
      transport.set_cluster(1);
      for (size_t other = 0; other < owner.size(); ++other) transport.introduce(address(other));
    }

    void after(Duration delay, store::Task task) {
      cluster.events_.emplace(cluster.now_ + delay,
                              lifetime.guard([this, task = std::move(task)]() mutable {
                                task();
                                cluster.wake(self, cluster.now_);
                              }));
    }
    LinkId dial(const std::string& to) override { return LinkId{std::stoul(to) + 1}; }
    void send(LinkId link, std::string_view packet) override {
      cluster.carry(self, raw(link) - 1, std::string(packet));
    }
    size_t backlog(LinkId /*link*/) const override { return 0; }
    void close(LinkId /*link*/) override {}

    TestCluster& cluster;
    const size_t self;
    Instant next_turn = kNever;
    store::Lifetime lifetime;
    store::SimulatedDisk disk;
    net::Transport transport;
    Host host;
  };
  struct Server {
    store::Drive drive;
    std::unique_ptr<Process> process;
    Instant link_busy_until{};
  };

  void carry(size_t from, size_t to, const std::string& bytes) {
    if (random.chance(duplication)) carry(from, to, bytes);
    if (random.chance(loss) || cuts.contains({from, to})) return;
    Instant arrival = now_ + random.between(50us, max_delay);
    if (const auto rate = bytes_per_s_to.find(to); rate != bytes_per_s_to.end()) {
      Instant& busy_until = servers_[to].link_busy_until;
      busy_until = std::max(busy_until, arrival) + Duration(1s) * bytes.size() / rate->second;
      arrival = busy_until;
    }
    events_.emplace(arrival, [=, this] {
      if (!is_up(to)) return;
      pb::Packet* packet = servers_[to].process->transport.open(LinkId{from + 1}, bytes);
      for (auto& message : *packet->mutable_replication()) host(to).receive(id(from), message);
    });
  }

  void wake(size_t server, Instant at) {
    Process& process = *servers_[server].process;
    at = std::max(at, now_ + 10us);
    if (at >= process.next_turn) return;
    process.next_turn = at;
    events_.emplace(at, process.lifetime.guard([this, &process, at] {
      if (process.next_turn != at) return;
      process.next_turn = kNever;
      turns++;
      process.host.apply();
      wake(process.self, process.host.flush());
      process.transport.flush();
    }));
  }

  Instant now_{1h};
  std::multimap<Instant, store::Task> events_;
  std::map<GroupId, CellModel> models_;
  std::deque<Server> servers_;
};

}  // namespace roamtree::replica
