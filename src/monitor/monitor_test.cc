#include "monitor/monitor.h"

#include <gmock/gmock.h>
#include <httplib.h>

#include <nlohmann/json.hpp>

#include "monitor/overview.h"
#include "store/directory.h"

namespace roamtree::monitor {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(Health, MeansThatTheLoopTakesTurnsOrHasYetToBegin) {
  const std::string directory = testing::TempDir() + "monitor-" + std::to_string(getpid());
  Monitor monitor({.listen = "127.0.0.1:0", .address = "127.0.0.1:1", .timeout = 500ms});
  ASSERT_EQ(monitor.listen(), std::nullopt);
  httplib::Client client(monitor.url().substr(0, monitor.url().size() - 1));
  EXPECT_EQ(client.Get("/healthz")->status, 200);
  EXPECT_EQ(client.Get("/readyz")->status, 503);

  net::EventLoop loop;
  const auto disk =
      store::open_directory(directory, [&loop](store::Task task) { loop.post(std::move(task)); });
  Random random(1);
  server::Server server({.control_plane = {.address = "127.0.0.1:1"}}, loop.network(), loop.clock(),
                        random, *disk.value);
  monitor.attach(loop, server);
  for (const char* path : {"/healthz", "/metrics"}) {
    EXPECT_THAT(client.Get(path)->body, HasSubstr("no turn"));
  }
  EXPECT_EQ(client.Get("/healthz")->status, 503);
  // However many have asked, a stuck loop has one request waiting for it.
  EXPECT_EQ(loop.run_posted(), 1);

  std::jthread running([&] { loop.run(server); });
  while (client.Get("/healthz")->status != 200) continue;
  loop.stop();
  running.join();
  monitor.detach();
  std::filesystem::remove_all(directory);
}

TEST(Readiness, NeedsEveryReplicaSound) {
  ServerSnapshot snapshot;
  EXPECT_THAT(snapshot.obstacles(), ElementsAre(HasSubstr("no cluster")));
  snapshot.is_listed = true;
  const Soundness sound{true, true, true, true, true};
  snapshot.replicas = {{.group = GroupId{1}, .soundness = sound},
                       {.group = GroupId{2}, .soundness = sound}};
  EXPECT_THAT(snapshot.obstacles(), IsEmpty());
  for (const auto& [part, words] : {std::pair(&Soundness::votes, "does not vote"),
                                    std::pair(&Soundness::is_in_step, "is behind"),
                                    std::pair(&Soundness::has_read_store, "yet to read")}) {
    snapshot.replicas[0].soundness.*part = false;
    EXPECT_THAT(snapshot.obstacles(), ElementsAre(HasSubstr(words)));
    snapshot.replicas[0].soundness = sound;
  }

  snapshot.draining = true;
  snapshot.unopened = {GroupId{3}};
  snapshot.replicas[0].soundness.is_led = false;
  snapshot.replicas[1].soundness.has_recovered = false;
  EXPECT_THAT(snapshot.obstacles(),
              ElementsAre(HasSubstr("drained"), HasSubstr("3 is being opened"),
                          HasSubstr("no leader in group 1"), HasSubstr("2 is catching up")));
}

class Overview : public testing::Test {
 protected:
  static constexpr uint64_t kNow = 1'000'000;

  // A server that did so many reads in the second that has just ended, by its own clock.
  pb::Activity& add_server(int reads, int64_t clock_error_s = 0) {
    pb::Activity& activity = status_.servers.emplace_back().activity;
    activity.set_wall_ms((kNow + clock_error_s) * 1000);
    pb::Second& second = *activity.add_seconds();
    second.set_unix_time(kNow + clock_error_s - 1);
    balance::count_at(*second.mutable_tally()->mutable_operations(), 1) = reads;
    balance::KeySample sample;
    sample.note(balance::Way::kShippedRead, "<\xff", reads);
    second.set_keys(sample.take());
    return activity;
  }

  nlohmann::json json() const {
    return nlohmann::json::parse(overview_of(status_, "self", from_unix_ms(kNow * 1000)));
  }

  admin::ClusterStatus status_;
};

TEST_F(Overview, LinesUpServersWhoseClocksAreWrong) {
  for (const int64_t error_s : {0, 3600, -10}) add_server(1, error_s);
  const nlohmann::json seconds = json()["seconds"];
  ASSERT_EQ(seconds.size(), 1);
  EXPECT_EQ(seconds[0]["time"], kNow - 1);
  EXPECT_EQ(seconds[0]["servers"].size(), 3);
  EXPECT_EQ(seconds[0]["servers"][0]["keys"][1][0], "3cff");
}

TEST_F(Overview, SpendsItsKeysOnTheBusyServers) {
  for (int server = 0; server < 120; server++) add_server(server < 20 ? 100'000 : 1000);
  const nlohmann::json servers = json()["seconds"][0]["servers"];
  EXPECT_EQ(servers[0]["keys"][1].size(), 57);
  EXPECT_EQ(servers[119]["keys"][1].size(), 3);
}

TEST_F(Overview, TakesQuantilesOverAllServersTogether) {
  for (const auto& [count, took] : {std::pair(98, 1ms), {2, 50ms}}) {
    pb::Calls& calls = *add_server(1).mutable_seconds(0)->mutable_tally()->mutable_calls();
    for (int call = 0; call < count; call++) balance::note(*calls.mutable_scans(), took);
  }
  EXPECT_EQ(json()["seconds"][0]["scan"]["p99_ms"], 40);
}

TEST_F(Overview, SpacesLandmarksByData) {
  for (const auto& [key, pages] : {std::pair("b", 100), {"a", 300}}) {
    pb::Landmark& landmark = *add_server(1).add_landmarks();
    landmark.set_key(key);
    landmark.set_pages(pages);
  }
  const std::vector<std::string> keys = json()["landmarks"];
  EXPECT_TRUE(std::ranges::is_sorted(keys));
  EXPECT_EQ(std::ranges::count(keys, "61"), 3 * std::ranges::count(keys, "62"));
}

}  // namespace
}  // namespace roamtree::monitor
