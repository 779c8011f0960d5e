#include "admin/status.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "balance/testing.h"

namespace roamtree::admin {
namespace {

using testing::Contains;
using testing::HasSubstr;

// Two teams of three, where every replica holds ten keys and the wanted leaders lead.
class StatusTest : public testing::Test {
 protected:
  StatusTest() : directory(balance::found_cluster(0xabc, balance::make_servers(6), 1)) {
    for (pb::Directory::Group& group : *directory.mutable_groups()) {
      group.set_founded(true);
      for (const PeerId member : balance::members_of(group)) {
        pb::ReplicaReport& replica = *answers[member].add_replicas();
        replica.set_group(group.id());
        replica.set_rows(10);
        replica.set_serving(raw(member) == group.members(0));
        *replica.mutable_voters() = group.members();
        *replica.mutable_in_step() = group.members();
      }
    }
  }

  pb::ServerStatus& answer(int place) { return answers[server_id(address(place))]; }
  std::string address(int place) const { return directory.servers(place).address(); }
  std::vector<bool> safe_to_stop() const {
    std::vector<bool> safe;
    for (const auto& server : summarise(directory, answers).servers) {
      safe.push_back(server.safe_to_stop);
    }
    return safe;
  }

  pb::Directory directory;
  std::map<PeerId, pb::ServerStatus> answers;
};

TEST_F(StatusTest, ANewGroupThatWaitsForAMemberKeepsNoKeyFromBeingServed) {
  pb::Directory::Group& added = *directory.add_groups();
  added.set_id(directory.groups_size() - 1);
  *added.mutable_members() = directory.groups(1).members();
  EXPECT_TRUE(summarise(directory, answers).serving());
  EXPECT_FALSE(summarise(directory, answers).healthy());
}

TEST_F(StatusTest, AServerThatDoesNotAnswerIsNotSafeToStopIfItsGroupsNeedIt) {
  const auto& members = directory.groups(1).members();
  answers.erase(PeerId{members[1]});
  answers.erase(PeerId{members[2]});
  for (const auto& server : summarise(directory, answers).servers) {
    EXPECT_TRUE(server.up || !server.safe_to_stop) << server.address;
  }
}

TEST_F(StatusTest, IsNotHealthyWhileTwoVotersShareAMachine) {
  const auto& members = directory.groups(1).members();
  for (pb::Directory::Server& server : *directory.mutable_servers()) {
    const uint64_t id = raw(server_id(server.address()));
    if (id == members[0] || id == members[1]) server.set_machine("shared");
  }
  const ClusterStatus status = summarise(directory, answers);
  EXPECT_TRUE(status.serving());
  EXPECT_FALSE(status.healthy());
  EXPECT_THAT(status.notes, Contains(HasSubstr("share a machine")));
}

TEST_F(StatusTest, NamesAnAwaitedMemberThatHasNotOpenedItsReplica) {
  const PeerId hung = server_id(address(0));
  answer(0).clear_replicas();
  for (auto& [server, its] : answers) {
    for (pb::ReplicaReport& replica : *its.mutable_replicas()) {
      if (std::ranges::count(replica.voters(), raw(hung)) == 0) continue;
      replica.set_serving(false);
      replica.set_recovering(true);
      replica.set_last_index(5);
      replica.add_waiting_for(raw(hung));
    }
  }
  EXPECT_THAT(summarise(directory, answers).notes,
              Contains(HasSubstr(address(0) + " has not opened its replica")));
}

// All three members wait for the former member, which has deleted its replica and never answers.
TEST_F(StatusTest, SaysThatAGroupHasStoppedIfItsBestLogNamesAServerThatHasLeft) {
  const pb::Directory::Group& listed = directory.groups(1);
  const auto stranger = std::ranges::find_if(
      answers, [&](const auto& each) { return !balance::names(listed, each.first); });
  for (const PeerId member : balance::members_of(listed)) {
    for (pb::ReplicaReport& replica : *answers[member].mutable_replicas()) {
      if (replica.group() != listed.id()) continue;
      replica.set_serving(false);
      replica.set_recovering(true);
      replica.add_waiting_for(raw(stranger->first));
      if (raw(member) == listed.members(0)) {
        replica.set_last_index(5);
        replica.set_voters(2, raw(stranger->first));
      } else {
        replica.clear_voters();
        replica.set_refilling(true);
      }
    }
  }
  const ClusterStatus status = summarise(directory, answers);
  EXPECT_TRUE(status.groups[1].may_lack_commits);
  EXPECT_THAT(status.to_text(), HasSubstr("roamtree rescue"));
}

TEST(Status, SaysWhenTheNumbersForGroupsHaveRunOut) {
  pb::Directory directory = balance::found_cluster(1, balance::make_servers(3, 1, 3), 1);
  std::map<PeerId, pb::ServerStatus> answers;
  for (const auto& listed : directory.servers()) answers[server_id(listed.address())];
  const auto says_so = Contains(HasSubstr("all the numbers for groups"));
  EXPECT_THAT(summarise(directory, answers).notes, testing::Not(says_so));
  directory.set_last_group((1 << 20) - 2);
  EXPECT_THAT(summarise(directory, answers).notes, says_so);
}

TEST(Status, SaysWhenOnlyFullServersCouldReplaceThoseThatAreDown) {
  const pb::Directory directory = balance::found_cluster(1, balance::make_servers(60, 1, 3), 4);
  pb::Directory repaired = directory;
  const auto is_up = [&](PeerId server) {
    const pb::Directory::Server& listed = *balance::find_server(directory, server);
    return listed.zone() != "z0" || listed.machine() == "m0";
  };
  std::map<PeerId, pb::ServerStatus> answers;
  for (const pb::Directory::Server& listed : directory.servers()) {
    if (is_up(server_id(listed.address()))) answers[server_id(listed.address())];
  }
  const auto says_so = Contains(HasSubstr("three times its share"));
  EXPECT_THAT(summarise(directory, answers).notes, testing::Not(says_so));

  balance::Layout layout(repaired, 4, is_up);
  for (pb::Directory::Group& group : *repaired.mutable_groups()) {
    for (const PeerId member : balance::members_of(group)) {
      if (is_up(member)) continue;
      if (const auto move = layout.move_from(group, member, is_up)) layout.apply(*move);
    }
  }
  EXPECT_THAT(summarise(repaired, answers).notes, says_so);
}

TEST(Status, SaysWhenAServerLacksTheMemoryForMoreReplicasOrHasTooMany) {
  const pb::Directory directory = balance::found_cluster(1, balance::make_servers(6, 1, 3), 4);
  const auto notes_with = [&](uint32_t capacity) {
    std::map<PeerId, pb::ServerStatus> answers;
    for (const pb::Directory::Server& listed : directory.servers()) {
      answers[server_id(listed.address())].set_replica_capacity(capacity);
    }
    answers.erase(answers.begin());
    return summarise(directory, answers).notes;
  };
  EXPECT_THAT(notes_with(13), testing::Not(Contains(HasSubstr("--memory-mib"))));
  EXPECT_THAT(notes_with(12), Contains(HasSubstr("cannot all be replaced")));
  EXPECT_THAT(notes_with(12), testing::Not(Contains(HasSubstr("too many replicas"))));
  EXPECT_THAT(notes_with(11), Contains(HasSubstr("too many replicas")));
}

TEST_F(StatusTest, CountsEachKeyOnceAndNoneOfGroupZeros) {
  pb::ServerStatus::Counter& counter = *answer(5).add_counters();
  counter.set_name("cpu_seconds");
  counter.set_value(1.5);
  const ClusterStatus status = summarise(directory, answers);
  const auto json = nlohmann::json::parse(status.to_json());
  EXPECT_EQ(json["keys"], 60);
  EXPECT_EQ(json["servers"][5]["keys"], 30);
  EXPECT_EQ(json["servers"][5]["counters"]["cpu_seconds"], 1.5);
  EXPECT_EQ(json["groups"][1]["leader"], address(0));
  EXPECT_THAT(status.to_text(), HasSubstr("holds 60 keys and is healthy."));
  EXPECT_TRUE(status.notes.empty());
}

TEST_F(StatusTest, ALeaderThatHasNotMissedItsFollowerYetDoesNotMakeItHealthy) {
  answers.erase(server_id(address(2)));
  const ClusterStatus status = summarise(directory, answers);
  EXPECT_EQ(status.under_replicated, std::vector({GroupId{1}, GroupId{2}, GroupId{3}}));
  // The silent server may still be leading its own group.
  EXPECT_EQ(safe_to_stop(), std::vector({false, false, false, true, true, true}));
}

TEST_F(StatusTest, SpeaksOfARescueOnlyWhenNoElectionCanSucceed) {
  answers.erase(server_id(address(2)));
  const std::string electing = summarise(directory, answers).to_text();
  EXPECT_THAT(electing, HasSubstr("in group 3. A majority is up"));
  EXPECT_THAT(electing, testing::Not(HasSubstr("rescue")));

  answers.erase(server_id(address(1)));
  const std::string stopped = summarise(directory, answers).to_text();
  EXPECT_THAT(stopped,
              HasSubstr("in groups 2 and 3, for want of " + address(1) + " and " + address(2)));
  EXPECT_THAT(stopped, HasSubstr("rescue"));
}

TEST_F(StatusTest, AdvisesTheRestartOfASupersededServerAlsoInAGroupThatIsStillStarting) {
  directory.mutable_groups(1)->set_founded(false);
  answer(1).mutable_replicas(0)->set_superseded(true);
  EXPECT_THAT(summarise(directory, answers).notes, Contains(HasSubstr("restart " + address(1))));
}

TEST_F(StatusTest, DoesNotSayThatAServerIsCatchingUpInAGroupThatItHasLeft) {
  const auto former = std::ranges::find_if(
      answers, [&](const auto& each) { return !balance::names(directory.groups(1), each.first); });
  pb::ReplicaReport& left_over = *former->second.add_replicas();
  left_over.set_group(directory.groups(1).id());
  left_over.set_recovering(true);
  EXPECT_THAT(summarise(directory, answers).notes,
              testing::Not(Contains(HasSubstr("catching up"))));
}

TEST_F(StatusTest, ARecoveringReplicaDoesNotCount) {
  answer(1).mutable_replicas(0)->set_recovering(true);
  EXPECT_EQ(safe_to_stop(), std::vector({false, true, false, true, true, true}));
  EXPECT_THAT(summarise(directory, answers).notes,
              Contains(HasSubstr(address(1) + " is catching up in group 1")));
}

}  // namespace
}  // namespace roamtree::admin
