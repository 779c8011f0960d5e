// Scans and takes that cross many empty branches (src/client/scouts.h).
#include "sim/travel_story.h"

namespace roamtree::sim::empty_branches_test {
namespace {

constexpr int kBranches = 80;

std::string key_in(int branch) { return fmt::format("q{:03}", branch); }

// The keys from key_in(0) on are in branches of two groups by turns, and have no rows.
class EmptyBranches : public TravelStory {
 protected:
  EmptyBranches() : TravelStory(settings()) {}

  static ClusterSettings settings() {
    ClusterSettings settings;
    settings.server.home.tidy_interval = 1h;
    return settings;
  }

  void SetUp() override {
    TravelStory::SetUp();
    for (int branch = 1; branch < kBranches; branch += 2) {
      ASSERT_EQ(cluster.move({key_in(branch), key_in(branch + 1)}, cluster.owner_of("b")), "");
    }
    cluster.world().fabric.conditions().least_delay = 900us;
    cluster.world().fabric.conditions().most_delay = 1100us;
    cluster.wait(2s);
    for (int branch = 0; branch <= kBranches; branch++) alice.get(key_in(branch));
    ASSERT_NE(cluster.owner_of(key_in(kBranches - 1)), cluster.owner_of(key_in(kBranches)));
  }

  // In round trips.
  Keys scan_within(int most, const ScanOptions& options) {
    const Instant began = cluster.now();
    const Result result = alice.scan(options);
    EXPECT_TRUE(result.ok()) << result.message;
    EXPECT_LT((cluster.now() - began) / 2ms, most);
    return keys_in(result);
  }
};

INSTANTIATE_TEST_SUITE_P(, EmptyBranches, testing::Values(Policy::kAdaptive, Policy::kRoute),
                         [](const auto& tested) { return std::string(name_of(tested.param)); });

TEST_P(EmptyBranches, AreCrossedByAScanInAFewRoundTripsEitherWay) {
  EXPECT_EQ(scan_within(16, {.from = key_in(0)}), Keys{});
  fill({"p", "r"});
  EXPECT_EQ(scan_within(16, {.from = key_in(0), .limit = 1}), Keys{"r"});
  EXPECT_EQ(scan_within(16, {.to = key_in(kBranches), .limit = 1, .reverse = true}), Keys{"p"});
  EXPECT_EQ(scan_within(16, {.from = key_in(0), .to = key_in(60) + "x"}), Keys{});
}

TEST_P(EmptyBranches, HideNoRowAmongThem) {
  Keys keys{key_in(17), key_in(18), key_in(40) + "x", key_in(kBranches - 1) + "\xff"};
  fill(keys);
  EXPECT_EQ(keys_in(alice.scan({.from = key_in(0)})), keys);
  for (const std::string& key : keys) {
    const Keys last = keys_in(alice.scan({.from = "q", .limit = 1, .reverse = true}));
    EXPECT_EQ(last, Keys{keys.back()});
    EXPECT_EQ(keys_in(take(alice, {key_in(0), end_of_keys()})), Keys{key});
  }
  EXPECT_EQ(take(alice, {key_in(0), end_of_keys()}).outcome, Outcome::kNo);
}

TEST_P(EmptyBranches, AreSkippedByATakeAndByItsRetryAlike) {
  fill({"r1", "r2"});
  const TakeOptions options{.request_id = cluster.new_request_id()};
  const double visits = total_of("takes", cluster);
  EXPECT_EQ(keys_in(take(alice, {key_in(0), "s"}, options)), Keys{"r1"});
  EXPECT_LT(total_of("takes", cluster) - visits, 12);

  fill({key_in(50)});
  EXPECT_EQ(keys_in(take(bob, {key_in(0), "s"}, options)), Keys{"r1"});
  EXPECT_EQ(all_keys(), (Keys{key_in(50), "r2"}));
}

}  // namespace
}  // namespace roamtree::sim::empty_branches_test
