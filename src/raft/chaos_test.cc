// A few replicas under every fault at once, watched by the safety checker. Afterwards they must
// recover by themselves. RAFT_SEEDS=first:count runs other seeds than the usual ones.
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>

#include "base/probes.h"
#include "raft/testing/group.h"

namespace roamtree::raft::testing {
namespace {

constexpr uint64_t kUsualSeeds = 300;
constexpr Duration kStormLength = 20s;

// Whether machines are also replaced at their addresses, and wake again.
enum class Twins { kNo, kYes };

Settings draw_settings(uint64_t seed, Twins twins) {
  Random random(seed);
  Settings settings;
  if (random.chance(0.5)) {
    // One or two entries an append, so that logs are often caught half copied.
    settings.max_append_bytes = 1 + random.below(200);
    settings.max_in_flight_bytes = 500 + random.below(3000);
  }
  if (random.chance(0.7)) settings.demote_after = random.between(100ms, 1s);
  // No rule of safety rests on this wait.
  settings.trust_after = seed % 3 * 50ms;
  if (twins == Twins::kYes) {
    settings.superseded_pause = random.between(0ms, settings.superseded_pause);
    settings.max_former_members = random.below(4);
  }
  return settings;
}

// Room for only a few entries, so that slow disks and lost quorums fill the queues.
Settings draw_short_queues(uint64_t seed) {
  Random random(~seed);
  Settings settings = draw_settings(seed, Twins::kNo);
  settings.max_unsynced_bytes = 200 + random.below(2000);
  settings.max_uncommitted_bytes = 200 + random.below(2000);
  return settings;
}

class Chaos {
 public:
  explicit Chaos(uint64_t seed, Twins twins = Twins::kNo)
      : group_(seed, draw_settings(seed, twins)), twins_(twins) {}
  // These runs have reads as well.
  Chaos(uint64_t seed, const Settings& settings)
      : group_(seed, settings), twins_(Twins::kNo), reads_(true) {}

  // Processes are also killed and started again with no reboot.
  std::string run_with_tokens() {
    tokens_ = true;
    return run();
  }

  // Followers also begin takeovers at any moment, and every voter believes them.
  std::string run_with_takeovers() {
    takeovers_ = true;
    group_.safety_checker.waive_leases();
    return run();
  }

  // What went wrong, or "".
  std::string run() {
    for (PeerId id : servers_) {
      group_[id].clock_rate =
          1 - group_.settings.drift_margin * static_cast<double>(random_.below(2));
    }
    if (!group_.found(directory_)) return "the group was not founded";
    // Some seeds are a steady drizzle of faults, and in others the faults come in bursts.
    const Duration longest_gap = random_.chance(0.5) ? 600ms : 150ms;
    for (const Instant end = group_.now() + kStormLength; group_.now() < end;) {
      disturb();
      if (twins_ == Twins::kYes && random_.chance(0.3)) disturb_twins();
      if (tokens_ && random_.chance(0.3)) restart_a_process();
      if (takeovers_ && random_.chance(0.5)) begin_takeovers();
      work_for(random_.between(0ms, random_.chance(0.3) ? 10ms : longest_gap));
      if (!group_.safety_checker.violation().empty()) return group_.safety_checker.violation();
    }
    const bool recovered = recovers();
    if (!group_.safety_checker.violation().empty()) return group_.safety_checker.violation();
    return recovered ? "" : "the group did not recover";
  }

  const SafetyChecker& safety_checker() const { return group_.safety_checker; }

 private:
  void work_for(Duration duration) {
    for (const Instant end = group_.now() + duration; group_.now() < end;) {
      for (PeerId id : servers_) {
        Server& server = group_[id];
        if (!server.raft || server.paused || !server.raft->is_leader()) continue;
        if (random_.chance(0.2)) server.raft->propose(std::to_string(++commands_));
        if (reads_) group_.safety_checker.begin_read(server);
        follow_directory(server);
      }
      if (awake_twin_ != kNobody && group_.twin(awake_twin_).raft && random_.chance(0.2)) {
        group_.twin(awake_twin_).raft->propose(std::to_string(++commands_));
      }
      group_.run_for(random_.between(1ms, 8ms));
      if (amnesiac_ != kNobody && has_made_up_for_old_disk(amnesiac_)) amnesiac_ = kNobody;
    }
  }

  void disturb() {
    Server& server = group_[draw_server()];
    const bool runs = server.raft && !server.paused;
    switch (random_.below(16)) {
      case 0:
        return server.crash(random_.below(4));
      case 1:
        server.crash(random_.below(4));
        return revive(server);
      case 2:
        return lose_disk(server);
      case 3:
        return old_disks_[server.id].push_back(server.disk);
      case 4:
        return group_.cut(server.id, draw_server());
      case 5:
        return random_.chance(0.5) ? group_.isolate(server.id)
                                   : group_.separate(server.id, draw_server());
      case 6:
        server.paused = server.raft != nullptr;
        return;
      case 7:
        server.sync_time = random_.chance(0.3) ? random_.between(1ms, 400ms) : 1ms;
        return;
      case 8:
        if (runs) server.checkpoint(random_.below(10));
        return;
      case 9:
        if (runs) server.raft->transfer_leadership(draw_server(), server.clock(group_.now()));
        return;
      case 10:
        return edit_directory();
      case 11:
        return change_weather();
      case 12:
        if (random_.chance(0.3)) cut_power();
        return;
      default:
        if (random_.chance(0.7)) group_.heal();
        for (PeerId id : servers_) {
          if (random_.chance(0.8)) revive(group_[id]);
        }
    }
  }

  void begin_takeovers() {
    for (PeerId id : servers_) {
      Server& server = group_[id];
      if (!server.raft || server.paused || random_.chance(0.5)) continue;
      server.raft->begin_takeover(1ms, server.clock(group_.now()));
    }
  }

  void restart_a_process() {
    const bool is_twin = awake_twin_ != kNobody && random_.chance(0.3);
    Server& server = is_twin ? group_.twin(awake_twin_) : group_[draw_server()];
    if (server.raft) server.restart_process(group_.now());
  }

  void disturb_twins() {
    const PeerId id = awake_twin_ != kNobody ? awake_twin_ : draw_server();
    if (!group_.has_twin(id) || (awake_twin_ == kNobody && random_.chance(0.3))) return replace(id);
    if (awake_twin_ != kNobody && random_.chance(0.3)) return silence_twin();
    // A twin's disk is an old one, and takes its turn with the others.
    if (amnesiac_ != kNobody && amnesiac_ != id) return;
    amnesiac_ = awake_twin_ = id;
    Server& twin = group_.twin(id);
    twin.paused = false;
    if (!twin.raft || random_.chance(0.2)) {
      twin.crash(random_.below(4));
      twin.start(group_.now());
    }
    for (PeerId peer : servers_) {
      const auto reach = static_cast<Reach>(random_.below(3));
      group_.route(peer, id, reach);
      // The worst case, in which each of the two machines has its own side of a partition.
      for (PeerId other : servers_) {
        if (reach == Reach::kTwin && other != id && random_.chance(0.5))
          group_.separate(peer, other);
      }
    }
  }

  // With an empty disk, an old image, or a clone of the disk as it is.
  void replace(PeerId id) {
    if (amnesiac_ != kNobody || !is_listed(id)) return;
    amnesiac_ = id;
    const bool is_frozen = random_.chance(0.5);
    group_.replace(id, random_.chance(0.5) ? group_[id].disk : draw_old_disk(id));
    group_.twin(id).paused = is_frozen;
  }

  void silence_twin() {
    if (awake_twin_ == kNobody) return;
    group_.route_all(std::exchange(awake_twin_, kNobody), Reach::kReplacement);
  }

  bool has_made_up_for_old_disk(PeerId id) {
    if (id == awake_twin_ || !is_recovered(id)) return false;
    // If its twin has taken the address since, its own disk is the old one.
    return !group_.has_twin(id) ||
           group_.raft(id).generation() >= group_.twin(id).disk.hard_state.generations.of(id);
  }

  PeerId draw_server() {
    if (group_.leader() != kNobody && random_.chance(0.3)) return group_.leader();
    return random_.chance(0.9) ? random_.pick(directory_) : random_.pick(servers_);
  }

  void revive(Server& server) {
    server.paused = false;
    const bool hosts_replica = is_listed(server.id) || !server.disk.entries.empty() ||
                               server.disk.snapshot != SnapshotInfo{};
    // A server that has been struck off does not hear of it, and carries on with its old replica.
    if (is_listed(server.id)) server.set_hint({directory_});
    if (!server.raft && hosts_replica) group_.start(server.id);
  }

  void cut_power() {
    for (PeerId id : servers_) group_[id].crash(random_.below(4));
    for (PeerId id : servers_) revive(group_[id]);
  }

  // One at a time: the next disk goes back only once the last has recovered.
  void lose_disk(Server& server) {
    if (amnesiac_ != kNobody || !is_listed(server.id)) return;
    amnesiac_ = server.id;
    server.crash();
    server.disk = draw_old_disk(server.id);
    revive(server);
  }

  Saved draw_old_disk(PeerId id) {
    const std::vector<Saved>& old = old_disks_[id];
    return old.empty() || random_.chance(0.3) ? Saved{} : random_.pick(old);
  }

  void change_weather() {
    if (random_.chance(0.4)) {
      group_.weather = {};
      return;
    }
    group_.weather = {.max_delay = random_.between(1ms, 40ms),
                      .loss = 0.2 * random_.fraction(),
                      .duplication = 0.2 * random_.fraction(),
                      .stragglers = 0.1 * random_.fraction(),
                      .straggler_delay = random_.between(0ms, 2s)};
  }

  // The planner's part: between two and five members are wanted.
  void edit_directory() {
    const PeerId id = random_.pick(servers_);
    if (!is_listed(id) && directory_.size() < 5) {
      directory_.push_back(id);
      revive(group_[id]);
    } else if (is_listed(id) && leaving_ == kNobody && directory_.size() > 2) {
      leaving_ = id;
    }
  }

  // The leader's part: one step towards what the directory wants.
  void follow_directory(Server& leader) {
    Raft& raft = *leader.raft;
    for (PeerId id : directory_) {
      if (id == leaving_) continue;
      raft.add_learner(id);
      if (raw(id) % 2 == raw(leaving_) % 2) raft.replace(leaving_, id, leader.clock(group_.now()));
      raft.promote(id, leader.clock(group_.now()));
    }
    raft.remove(leaving_);
    if (leaving_ != kNobody && leader.serves_reads(group_.now()) && raft.membership_is_settled() &&
        !raft.membership().contains(leaving_)) {
      strike_off(std::exchange(leaving_, kNobody));
    }
  }

  void strike_off(PeerId id) {
    std::erase(directory_, id);
    if (id != amnesiac_ && random_.chance(0.5)) return;
    group_[id].crash();
    group_[id].disk = {};
    if (id == amnesiac_ && id != awake_twin_) amnesiac_ = kNobody;
  }

  bool recovers() {
    group_.heal();
    group_.weather = {};
    silence_twin();
    for (const Instant end = group_.now() + 15s; group_.now() < end;) {
      for (PeerId id : servers_) {
        if (twins_ == Twins::kYes && needs_operator(id)) group_[id].crash();
        group_[id].sync_time = 1ms;
        revive(group_[id]);
      }
      work_for(200ms);
      if (leaving_ == kNobody && group_.commit("last") && all_voters_catch_up()) return true;
    }
    return false;
  }

  // It is superseded, and a member that it waits for is waiting too.
  bool needs_operator(PeerId id) {
    if (!group_[id].raft || !group_.raft(id).is_superseded()) return false;
    return std::ranges::any_of(group_.raft(id).waiting_for(), [&](PeerId other) {
      return group_[other].raft && !group_.raft(other).waiting_for().empty();
    });
  }

  bool all_voters_catch_up() {
    const Server& leader = group_[group_.leader() == kNobody ? A : group_.leader()];
    const Index wanted = leader.applied;
    group_.run_for(200ms);
    return std::ranges::all_of(directory_, [&](PeerId id) {
      return is_recovered(id) && group_[id].applied >= wanted &&
             group_.raft(id).membership().is_voter(id);
    });
  }

  bool is_listed(PeerId id) const { return std::ranges::count(directory_, id) > 0; }
  bool is_recovered(PeerId id) {
    return group_[id].raft && group_.raft(id).role() != Role::kRecovering;
  }

  Group group_;
  const Twins twins_;
  const bool reads_ = false;
  bool tokens_ = false;
  bool takeovers_ = false;
  Random& random_ = group_.random;
  const std::vector<PeerId> servers_{A, B, C, D, E, PeerId{6}};
  std::vector<PeerId> directory_{A, B, C};
  PeerId leaving_ = kNobody;
  PeerId amnesiac_ = kNobody;
  PeerId awake_twin_ = kNobody;
  std::map<PeerId, std::vector<Saved>> old_disks_;
  uint64_t commands_ = 0;
};

TEST(Chaos, BreaksNothingAndIsRecoveredFrom) {
  uint64_t first = 0;
  uint64_t count = kUsualSeeds;
  if (const char* seeds = std::getenv("RAFT_SEEDS")) {
    char* colon = nullptr;
    first = std::strtoull(seeds, &colon, 10);
    count = *colon == ':' ? std::strtoull(colon + 1, nullptr, 10) : 1;
  }
  size_t commits = 0;
  size_t elections = 0;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    for (const Twins twins : {Twins::kNo, Twins::kYes}) {
      Chaos chaos(seed, twins);
      EXPECT_EQ(chaos.run(), "") << "seed " << seed << (twins == Twins::kYes ? ", with twins" : "");
      commits += chaos.safety_checker().committed_commands().size();
      elections += chaos.safety_checker().elections();
    }
    EXPECT_EQ(Chaos(seed, draw_short_queues(seed)).run(), "")
        << "seed " << seed << ", with short queues";
    EXPECT_EQ(Chaos(seed, Twins::kYes).run_with_tokens(), "") << "seed " << seed << ", with tokens";
  }
  std::cout << count << " seeds: " << commits << " commands, " << elections << " leaders\n";

  if (count < kUsualSeeds) return;
  for (const auto& [name, hits] : Probe::counts()) EXPECT_GT(hits, 0) << name;
}

TEST(Chaos, NorDoNeedlessTakeovers) {
  for (uint64_t seed = 0; seed < kUsualSeeds; ++seed) {
    EXPECT_EQ(Chaos(seed, draw_settings(seed, Twins::kNo)).run_with_takeovers(), "") << seed;
    EXPECT_EQ(Chaos(seed, Twins::kYes).run_with_takeovers(), "") << seed << ", with twins";
  }
}

TEST(Chaos, SeedsThatOnceFailed) {
  for (uint64_t seed : {37047, 38472}) EXPECT_EQ(Chaos(seed).run(), "") << "seed " << seed;
}

#ifdef ROAMTREE_PLANTED_BUGS
TEST(Chaos, CatchesPlantedBugs) {
  for (Bug bug : {Bug::kAcknowledgeBeforeReplication, Bug::kIgnoreLeaseEnd, Bug::kVoteWithOldDisk,
                  Bug::kHeedSupersededProcess}) {
    planted_bug = bug;
    uint64_t caught = 0;
    for (uint64_t seed = 0; seed < kUsualSeeds; ++seed) {
      Chaos chaos(seed, bug == Bug::kHeedSupersededProcess ? Twins::kYes : Twins::kNo);
      chaos.run();
      caught += chaos.safety_checker().violation().empty() ? 0 : 1;
    }
    std::cout << "bug " << raw(bug) << " was caught by " << caught << " seeds\n";
    EXPECT_GT(caught, 0);
  }
  planted_bug = Bug::kNone;
}
#endif

}  // namespace
}  // namespace roamtree::raft::testing
