#include "routing/cluster_choice.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "net/transport.h"
#include "routing/testing.h"

namespace roamtree::routing {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

constexpr uint64_t kOwn = 0xaaaa;
constexpr uint64_t kStranger = 0xbbbb;

class ClusterChoiceTest : public testing::Test {
 protected:
  // An empty address stands for a cluster that offers itself.
  void hear(const std::string& address, uint64_t cluster, const std::vector<std::string>& servers) {
    pb::Directory directory = directory_of(servers);
    directory.set_cluster(cluster);
    choice.note_answer(address, cluster);
    choice.note_directory(directory);
  }

  void fail_to_reach(const std::string& address) {
    transport.link_closed(transport.connect(transport.introduce(address)));
    choice.note_failed_links(transport);
  }

  ManualClock clock;
  ScriptedNetwork network;
  net::Transport transport{network, clock, PeerId{78}};
  ClusterChoice choice{{"a:1", "b:1", "c:1"}, clock};
};

TEST_F(ClusterChoiceTest, OneAnswerIsEnoughFromAClusterThatListsEveryAddress) {
  hear("c:1", kStranger, {"c:1", "x:1", "y:1"});
  EXPECT_EQ(choice.chosen(), 0);
  hear("a:1", kOwn, {"a:1", "b:1", "c:1"});
  EXPECT_EQ(choice.chosen(), kOwn);
}

TEST_F(ClusterChoiceTest, NeitherOfTwoClustersIsChosenThoughOneHasMostAddressesOrFallsSilent) {
  hear("c:1", kStranger, {"b:1", "c:1", "x:1"});
  EXPECT_EQ(choice.chosen(), 0);
  EXPECT_THAT(choice.worth_asking(), testing::Contains("a:1"));
  hear("a:1", kOwn, {"a:1", "d:1", "e:1"});
  fail_to_reach("a:1");
  clock.elapsed += 1h;
  EXPECT_EQ(choice.chosen(), 0);
  EXPECT_TRUE(choice.is_disputed());
  EXPECT_THAT(choice.obstacle(), AllOf(HasSubstr("aaaa at a:1"), HasSubstr("bbbb at c:1")));
}

TEST_F(ClusterChoiceTest, AFormerAddressThatRefusesCostsNoTime) {
  hear("a:1", kOwn, {"a:1", "b:1", "d:1"});
  fail_to_reach("c:1");
  EXPECT_EQ(choice.chosen(), kOwn);
}

TEST_F(ClusterChoiceTest, SilentAddressesAreAwaitedLongerIfTheyAreMost) {
  hear("a:1", kOwn, {"a:1", "d:1", "e:1"});
  clock.elapsed += ChoiceTimeouts{}.with_majority;
  EXPECT_EQ(choice.chosen(), 0);
  clock.elapsed += ChoiceTimeouts{}.without_majority;
  EXPECT_EQ(choice.chosen(), kOwn);
}

TEST_F(ClusterChoiceTest, AliasesCountForWhoeverAnswersThere) {
  for (const char* alias : {"a:1", "b:1", "c:1"}) {
    EXPECT_EQ(choice.chosen(), 0);
    hear(alias, kOwn, {"x:1", "y:1", "z:1"});
  }
  EXPECT_EQ(choice.chosen(), kOwn);
}

TEST_F(ClusterChoiceTest, AnOfferIsTakenOnlyIfItListsEveryAddress) {
  hear("", kOwn, {"a:1", "b:1", "d:1"});
  clock.elapsed += 1h;
  EXPECT_EQ(choice.chosen(), 0);
  hear("", kOwn, {"a:1", "b:1", "c:1", "d:1"});
  EXPECT_EQ(choice.chosen(), kOwn);
}

TEST_F(ClusterChoiceTest, InitIsAdvisedOnlyOnceEveryAddressHasAnswered) {
  choice.note_answer("a:1", 0);
  choice.note_answer("b:1", 0);
  fail_to_reach("c:1");
  EXPECT_THAT(choice.obstacle(), AllOf(HasSubstr("c:1"), Not(HasSubstr("init"))));
  choice.note_answer("c:1", 0);
  EXPECT_THAT(choice.obstacle(), HasSubstr("roamtree init"));
}

}  // namespace
}  // namespace roamtree::routing
