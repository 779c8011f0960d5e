// What the stories of watchers share. Alice watches the keys that begin with "a", "b" and "c",
// which are in three groups.
#pragma once

#include "sim/travel_story.h"

namespace roamtree::sim {

inline constexpr size_t kServersStreamBytes = 256 << 10;

inline Keys keys_of(const Watched& watched) {
  EXPECT_TRUE(watched.result.ok()) << watched.result.message;
  Keys keys;
  for (const KeyChange& change : watched.changes) keys.push_back(change.key);
  return keys;
}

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

  // Alice's next call, which she gives up after `patience`.
  Watched next(std::optional<Duration> patience = {}) {
    std::optional<Watched> watched;
    const GivingUp::Label label{this, 1};
    alice.host().post([&] {
      alice.engine().label_next_call(label);
      alice.engine().watch(options, [&](Watched ended) { watched = std::move(ended); });
    });
    if (patience && !cluster.wait_until([&] { return watched.has_value(); }, *patience)) {
      alice.host().post([this, label] { alice.engine().give_up_labelled(label); });
    }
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

  // "b1" is written two seconds after "a1".
  void write_half_of_an_atomic() {
    Trap& resolutions = hold_resolutions();
    const std::vector steps = {AtomicStep::put("a1", "order"), AtomicStep::put("b1", "seat")};
    ASSERT_TRUE(end_of(begin(bob, &client::Engine::atomic, steps, AtomicOptions{})).ok());
    cluster.world().scheduler.after(2s, [&resolutions] { resolutions.release(); });
  }

  WatchOptions options{.from = "a", .to = "d", .wait = 2s};
};

}  // namespace roamtree::sim
