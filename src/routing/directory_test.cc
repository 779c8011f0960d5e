#include "routing/directory.h"

#include <gtest/gtest.h>

#include <set>

#include "routing/testing.h"

namespace roamtree::routing {
namespace {

class DirectoryTest : public ::testing::Test {
 protected:
  DirectoryTest() { directory.update(directory_of({"a:1", "b:1", "c:1"})); }
  PeerId leader() const { return directory.leader_of(kFirstGroup); }

  const PeerId a = server_id("a:1");
  const PeerId b = server_id("b:1");
  const PeerId c = server_id("c:1");
  ManualClock clock;
  ScriptedNetwork network;
  net::Transport transport{network, clock, PeerId{77}};
  Directory directory{transport};
};

TEST_F(DirectoryTest, BelievesTheLeaderOfTheHighestTermAlsoAcrossAnUpdate) {
  EXPECT_EQ(leader(), a);
  directory.note_leader(kFirstGroup, c, 5);
  EXPECT_FALSE(directory.update(directory_of({"b:1"})));
  EXPECT_TRUE(directory.update(directory_of({"a:1", "b:1", "c:1"}, 2)));
  directory.note_leader(kFirstGroup, b, 4);
  EXPECT_EQ(leader(), c);
  EXPECT_EQ(directory.leader_of(GroupId{99}), kNobody);
}

TEST_F(DirectoryTest, TriesSilentMembersInTurnUntilOneIsHeard) {
  for (const PeerId expected : {a, b, c, a, b}) {
    EXPECT_EQ(leader(), expected);
    directory.suspect(expected);
  }
  directory.heard_from(b);
  EXPECT_EQ(leader(), b);
  Random random(1);
  for (int draw = 0; draw < 20; draw++) EXPECT_EQ(directory.any_server(random), b);
}

TEST_F(DirectoryTest, AsksTheSameFewAboutAKeyAndOthersOnceThoseAreSilent) {
  pb::Directory large = directory_of({"a:1"}, 2);
  for (int i = 0; i < 1000; i++) large.add_servers()->set_address(std::to_string(i) + ":1");
  directory.update(large);
  Random random(1);
  std::set<PeerId> asked;
  for (int draw = 0; draw < 500; draw++) asked.insert(directory.server_for("key", random));
  EXPECT_GT(asked.size(), 8);
  EXPECT_LE(asked.size(), 16);
  EXPECT_FALSE(asked.contains(directory.server_for("another key", random)));
  for (const PeerId server : asked) directory.suspect(server);
  EXPECT_FALSE(asked.contains(directory.server_for("key", random)));
}

TEST_F(DirectoryTest, OnlyAServerGivesASuspectAnotherChanceWhenItIsNamedAsTheLeader) {
  net::Transport servers_transport(network, clock, server_id("d:1"), "d:1");
  Directory servers(servers_transport);
  servers.update(directory.get());
  for (Directory* each : {&servers, &directory}) {
    each->suspect(a);
    each->note_leader(kFirstGroup, a, 1);
  }
  EXPECT_EQ(servers.leader_of(kFirstGroup), a);
  EXPECT_EQ(leader(), b);
  EXPECT_EQ(directory.avoided_leader_of(kFirstGroup), a);
}

TEST_F(DirectoryTest, GoesBackToTheSuspectsWhenTheOnlyMemberThatAnswersCannotHelp) {
  directory.suspect(c);
  directory.suspect(b);
  directory.pass_over(kFirstGroup, a);
  EXPECT_EQ(leader(), c);
  directory.pass_over(kFirstGroup, a);
  EXPECT_FALSE(directory.seems_present(b));
}

TEST_F(DirectoryTest, PassesOverAMemberThatCouldNotHelpOrCannotBeReached) {
  directory.pass_over(kFirstGroup, a);
  EXPECT_EQ(leader(), b);
  EXPECT_EQ(directory.leader_of(kTopGroup), a);
  for (const PeerId expected : {b, c, a}) {
    EXPECT_EQ(leader(), expected);
    transport.link_closed(transport.connect(expected));
  }
  EXPECT_EQ(leader(), kNobody);
}

}  // namespace
}  // namespace roamtree::routing
