// An operator's command gives up once it has made no progress for its timeout, however much of its
// work is undone and repeated meanwhile (admin/headway.h).
#include <set>

#include "base/known_issue.h"
#include "sim/damage_story.h"

namespace roamtree::sim {
namespace {

using testing::HasSubstr;

// The timeout of 30 s, and time for the progress that a command makes at first.
constexpr Duration kLongestCommand = 45s;

// For two seconds in every four, the operator hears nothing from this server.
void come_and_go(SimulatedServer& server, Cluster& cluster) {
  cluster.intercept([&, began = cluster.now()](const Message& message) {
    return message.from == server.address() && message.to == cluster.operators_host().address() &&
           (cluster.now() - began) % 4s >= 2s;
  });
}

TEST(AdminTimeout, EndsAVerifyThatAuditsTheSameGroupsAgainAndAgain) {
  Site site;
  site.servers[0].set_disk_behaviour({.scrubs_hang = true});
  come_and_go(site.servers[0], site.cluster);
  const Instant began = site.cluster.now();
  EXPECT_THAT(site.cluster.verify(), HasSubstr("The tree is sound"));
  EXPECT_LT(site.cluster.now() - began, kLongestCommand);
}

TEST(AdminTimeout, EndsAChangeOfReplicasWhoseCountOfGroupsSwings) {
  Site site(ClusterSettings{.servers = 6});
  SimulatedServer& unread = site.servers[0];
  unread.kill();
  unread.set_disk_behaviour({.scrubs_hang = true, .opens_stores_unread = true});
  unread.start();
  site.cluster.wait(5s);
  come_and_go(site.servers[5], site.cluster);
  const Instant began = site.cluster.now();
  EXPECT_THAT(site.cluster.set_replicas(3), HasSubstr("Not every group has 3 healthy replicas"));
  EXPECT_LT(site.cluster.now() - began, kLongestCommand);
}

// Each audit has a server drop the questions for its status for a while, and slows its disk.
TEST(AdminTimeout, AVerifyRepeatsNoAuditThatCrowdedOutItsSurvey) {
  Site site;
  SimulatedServer& busy = site.servers[0];
  Instant busy_until{};
  std::set<uint64_t> audits_of_top;
  const Trap& dropped = site.cluster.intercept([&](const Message& message) {
    if (message.to != busy.address()) return false;
    const pb::ControlMessage& control = message.control();
    if (control.has_audit_query() && !control.audit_query().has_read_within_ms()) {
      if (GroupId{control.audit_query().group()} == kTopGroup) {
        audits_of_top.insert(control.audit_query().nonce());
      }
      busy_until = site.cluster.now() + 2s;
      busy.set_disk_behaviour({.scrubs_hang = true});
    }
    if (site.cluster.now() < busy_until) return control.has_status_query();
    busy.set_disk_behaviour({});
    return false;
  });
  EXPECT_EQ(site.cluster.verify(), "");
  EXPECT_GT(dropped.caught(), 0);
  EXPECT_EQ(audits_of_top.size(), 1);
}

TEST(AdminTimeout, EndsARescueWhoseSalvageWaitsForAHungDisk) {
  DamagedSite site;
  site.kill_all();
  site.rot(site.servers[0], "k100");
  site.start_the_last();
  site.cluster.intercept([&](const Message& message) {
    if (message.control().has_salvage_request()) site.servers[0].set_disk_behaviour({.hung = true});
    return false;
  });
  const Instant began = site.cluster.now();
  const admin::AdminResult result = site.rescue();
  ASSERT_NE(result.outcome, Outcome::kDone);
  EXPECT_KNOWN_ISSUE("E43", site.cluster.now() - began < kLongestCommand);
}

}  // namespace
}  // namespace roamtree::sim
