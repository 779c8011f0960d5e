// What the stories of watchers share. Alice watches the keys that begin with "a", "b" and "c",
// which are in three groups.
#pragma once

#include "sim/travel_story.h"

namespace roamtree::sim {

inline constexpr size_t kServersStreamBytes = 256 << 10;

class WatchingStory : public TravelStory {
 protected:
  WatchingStory() : TravelStory(settings()) {}

  static ClusterSettings settings() {
    ClusterSettings settings;
    settings.server.home.tidy_interval = 1h;
    settings.server.home.max_stream_bytes = kServersStreamBytes;
    return settings;
  }

  void SetUp() override {
    TravelStory::SetUp();
    ASSERT_TRUE(next().in_force);
  }

  // Alice's next call.
  Watched next() {
    std::optional<Watched> watched;
    alice.host().post(
        [&] { alice.engine().watch(options, [&](Watched ended) { watched = std::move(ended); }); });
    RT_CHECK(cluster.wait_until([&] { return watched.has_value(); }, 10min));
    Watched ended = std::move(watched).value_or(Watched{});
    if (ended.result.ok()) options.resume = ended.token;
    return ended;
  }

  // The changes of the next few seconds, as "KEY PREVIOUS>VALUE".
  Keys changes() {
    Keys seen;
    for (const Instant end = cluster.now() + 3s; cluster.now() < end;) {
      const Watched watched = next();
      EXPECT_TRUE(watched.result.ok()) << watched.result.message;
      for (const KeyChange& change : watched.changes) {
        seen.push_back(
            fmt::format("{} {}>{}", change.key, change.previous.value_or(""),
                        change.kind == KeyChange::Kind::kExpire ? "ended" : change.value));
      }
    }
    return seen;
  }

  WatchOptions options{.from = "a", .to = "d", .wait = 2s};
};

}  // namespace roamtree::sim
