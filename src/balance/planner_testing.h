// Servers and groups that do as the planner says, taking their time, and whose reports lag.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <ranges>

#include "balance/planner.h"
#include "balance/testing.h"
#include "base/features.h"
#include "tree/node.h"

namespace roamtree::balance {

class PlannerTest : public testing::Test {
 protected:
  struct Group {
    Members voters;
    uint64_t pages = 0;
    Instant copied_at = kNever;
    pb::PlannerAdvice::Order order;
  };

  // Raises `longest` to its own lifetime. No test judges such a time.
  class Stopwatch {
   public:
    explicit Stopwatch(Duration& longest) : longest_(longest) {}
    ~Stopwatch() { longest_ = std::max(longest_, std::chrono::steady_clock::now() - began_); }

   private:
    Duration& longest_;
    const std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
  };

  void start(const std::vector<pb::Directory::Server>& servers) {
    directory = found_cluster(1, servers, settings.groups_per_server);
    directory.set_feature_level(raw(kNewestFeatureLevel));
    for (const auto& server : servers) up[server_id(server.address())] = server;
    run_for(5s);
    ASSERT_TRUE(is_at_rest());
  }

  void run_for(Duration time) {
    for (const Instant end = now + time; now < end;) step();
  }

  // Returns how long it took.
  Duration run_until(const std::function<bool()>& done) {
    const Instant began = now;
    while (!done() && now < began + 20min) step();
    EXPECT_TRUE(done());
    return now - began;
  }

  // Until the directory has stayed the same for a while.
  void settle(Duration quiet = 5s) {
    for (uint64_t version = 0;
         std::exchange(version, directory.version()) != directory.version();) {
      ASSERT_LT(now, Instant(3h));
      run_for(copy_time + quiet);
    }
    EXPECT_TRUE(is_at_rest());
  }

  bool is_at_rest() const {
    return std::ranges::all_of(directory.groups(), [](const auto& group) {
      return group.founded() && group.leaving().empty();
    });
  }

  bool holds_anything(PeerId server) const {
    return std::ranges::any_of(directory.groups(),
                               [&](const auto& group) { return names(group, server); });
  }

  PeerId server_at(int place) const { return server_id(directory.servers(place).address()); }
  pb::Directory::Server stop(PeerId server) { return up.extract(server).mapped(); }
  void run(const pb::Directory::Server& server) { up[server_id(server.address())] = server; }
  pb::Verdict::Kind drain(PeerId server) {
    return planner->requests().drain(find_server(directory, server)->address(), directory).kind();
  }

  // What `--memory-mib 192` allows.
  void give_the_least_memory(const std::vector<pb::Directory::Server>& servers) {
    for (const auto& server : servers) capacities[server_id(server.address())] = kLeastCapacity;
  }

  // The fullest server's pages over the mean.
  double imbalance() const {
    std::map<PeerId, double> held;
    double total = 0;
    for (const auto& [id, group] : groups) {
      for (const PeerId voter : group.voters) held[voter] += static_cast<double>(group.pages);
      total += static_cast<double>(group.pages * group.voters.size());
    }
    double most = 0;
    for (const auto& [server, pages] : held) most = std::max(most, pages);
    return most / (total / static_cast<double>(held.size()));
  }

  uint64_t pages_on(PeerId server) const {
    uint64_t pages = 0;
    for (const auto& [id, group] : groups)
      pages += std::ranges::count(group.voters, server) * group.pages;
    return pages;
  }

  void step() {
    now += settings.period_for(directory.servers_size());
    auto& reports = on_their_way.emplace_back();
    for (const auto& [id, server] : up) {
      *reports[id].mutable_server() = server;
      reports[id].set_directory_version(directory.version());
      reports[id].set_replica_capacity(capacities[id]);
      *reports[id].mutable_silences() = last_advice[id].silences();
      if (!disk_pages.contains(id)) continue;
      const uint64_t used = std::min(pages_on(id), disk_pages[id]);
      reports[id].set_free_bytes((disk_pages[id] - used) * tree::kPageBytes);
    }
    for (const auto& listed : directory.groups()) step_group(listed, reports);
    for (; on_their_way.size() > lag; on_their_way.pop_front()) {
      for (const auto& [id, report] : on_their_way.front()) {
        if (!unheard.contains(id)) obey(last_advice[id] = planner->hear(report, directory, now));
      }
    }
    if (auto next = plan()) {
      ASSERT_EQ(next->version(), directory.version() + 1);
      ASSERT_TRUE(is_well_formed(*next));
      directory = std::move(*next);
      std::erase_if(groups, [&](const auto& entry) {
        return find_group(directory, GroupId{entry.first}) == nullptr;
      });
    }
  }

  std::optional<pb::Directory> plan() {
    const Stopwatch stopwatch(longest_plan);
    return planner->plan(directory, now);
  }

  void step_group(const pb::Directory::Group& listed, std::map<PeerId, pb::Report>& reports) {
    Group& group = groups[listed.id()];
    const Members wanted = members_of(listed);
    const auto is_up = [&](PeerId server) { return up.contains(server); };
    const bool all_up = std::ranges::all_of(wanted, is_up);
    if (group.voters.empty() && all_up) group.voters = wanted;
    if (2 * std::ranges::count_if(group.voters, is_up) <= std::ssize(group.voters)) return;
    for (const PeerId voter : group.voters) ASSERT_TRUE(names(listed, voter));

    if (std::ranges::is_permutation(group.voters, wanted) || now >= group.copied_at) {
      for (const PeerId member : wanted) copies += std::ranges::count(group.voters, member) == 0;
      group.voters = wanted;
      group.copied_at = kNever;
    } else {
      group.copied_at = all_up ? std::min(group.copied_at, now + copy_time) : kNever;
    }
    const pb::Directory::Group* target = find_group(directory, GroupId{group.order.to_group()});
    if (target == nullptr || target->retiring()) group.order.Clear();
    const uint64_t moved = std::min({group.order.pages(), group.pages, slice_pages});
    group.order.set_pages(group.order.pages() - moved);
    group.pages -= moved;
    groups[group.order.to_group()].pages += moved;
    pages_moved += moved;

    pb::ReplicaReport& report = *reports[*std::ranges::find_if(group.voters, is_up)].add_groups();
    report.set_group(listed.id());
    report.set_pages(group.pages);
    report.set_settled(true);
    report.set_closed(listed.retiring() && group.pages == 0 && !is_watched);
    for (const PeerId voter : group.voters) {
      report.add_voters(raw(voter));
      if (is_up(voter)) report.add_in_step(raw(voter));
    }
    // While a voter is down, a newcomer gets its copy, but no vote.
    const auto is_voter = [&](PeerId server) {
      return std::ranges::count(group.voters, server) > 0;
    };
    if (std::ranges::all_of(wanted | std::views::filter(is_voter), is_up)) return;
    for (const PeerId member : wanted) {
      if (is_up(member) && !is_voter(member)) report.add_in_step(raw(member));
    }
  }

  void obey(pb::PlannerAdvice heard) {
    for (const auto& order : heard.orders()) {
      pb::PlannerAdvice::Order& current = groups[order.from_group()].order;
      if (order.serial() != current.serial()) current = order;
    }
    planner_advice = std::move(heard);
  }

  static constexpr int kLeastCapacity = 37;
  Settings settings;
  Random random{1};
  Instant now{};
  std::optional<Planner> planner{std::in_place, settings, random, now};
  pb::Directory directory;
  std::map<PeerId, pb::Directory::Server> up;
  std::map<PeerId, pb::PlannerAdvice> last_advice;
  Capacities capacities;
  std::map<PeerId, uint64_t> disk_pages;
  std::set<PeerId> unheard;
  std::map<uint32_t, Group> groups;
  std::deque<std::map<PeerId, pb::Report>> on_their_way;
  size_t lag = 1;
  bool is_watched = false;
  uint64_t slice_pages = 512;
  Duration copy_time = 2s;
  pb::PlannerAdvice planner_advice;
  int copies = 0;
  uint64_t pages_moved = 0;
  Duration longest_plan{};
};

}  // namespace roamtree::balance
