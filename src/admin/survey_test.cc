// A survey tells a server's silence from the slowness of the process that asks.
#include "admin/survey.h"

#include <gtest/gtest.h>

#include "balance/testing.h"

namespace roamtree::admin {
namespace {

struct FakeLoop : Clock, Network {
  Instant now() const override { return time; }
  WallTime wall() const override { return {}; }
  LinkId dial(const std::string& /*address*/) override { return LinkId{++links}; }
  void send(LinkId /*link*/, std::string_view /*packet*/) override {}
  size_t backlog(LinkId /*link*/) const override { return 0; }
  void close(LinkId /*link*/) override {}
  LoopTimes loop_times() const override { return times; }

  Instant time{1h};
  LoopTimes times;
  uint64_t links = 0;
};

// Three servers have just been asked.
struct SurveyTest : testing::Test {
  SurveyTest() {
    pb::ControlMessage message;
    message.mutable_directory_answer()->set_initialised(true);
    *message.mutable_directory_answer()->mutable_directory() = directory;
    pb::Packet packet;
    packet.set_sender(raw(server(0)));
    transport.open(transport.connect(transport.introduce(settings.cluster[0])),
                   packet.SerializeAsString());
    survey.receive(server(0), message);
  }

  PeerId server(int place) const { return server_id(directory.servers(place).address()); }
  void answer(int place) {
    pb::ControlMessage message;
    message.mutable_server_status();
    survey.receive(server(place), message);
  }
  void work_for(Duration time) {
    loop.time += time;
    loop.times.busy += time;
  }
  void lose_link(int place) { transport.link_closed(transport.connect(server(place))); }
  // How many servers it shows as up, or -1 if it goes on.
  ptrdiff_t conclusion() {
    const std::optional<ClusterStatus> status = survey.conclude();
    return status ? std::ranges::count(status->servers, true, &ClusterStatus::Server::up) : -1;
  }

  const pb::Directory directory = balance::found_cluster(0xabc, balance::make_servers(3), 1);
  const AdminSettings settings{.cluster = {directory.servers(0).address()}, .timeout = 10s};
  FakeLoop loop;
  net::Transport transport{loop, loop, PeerId{7}};
  Survey survey{settings, loop, loop, transport};
};

TEST_F(SurveyTest, AServerHasItsSecondHoweverLongThisProcessWorksOrOversleeps) {
  work_for(2s);
  EXPECT_EQ(conclusion(), -1);
  loop.time += 2s;
  loop.times.note_wake_up(2s);
  EXPECT_EQ(conclusion(), -1);
  loop.times.turn_began = loop.time;
  loop.time += 2s;
  EXPECT_EQ(conclusion(), -1);
  loop.times.busy += loop.time - std::exchange(loop.times.turn_began, kNever);
  answer(0);
  answer(1);
  loop.time += 999ms;
  EXPECT_EQ(conclusion(), -1);
  loop.time += 1ms;
  EXPECT_EQ(conclusion(), 2);
}

TEST_F(SurveyTest, ALostLinkEndsTheWaitForItsServer) {
  answer(0);
  answer(1);
  lose_link(2);
  EXPECT_EQ(conclusion(), 2);
}

TEST_F(SurveyTest, ALinkThatThisProcessWasTooSlowToMakeIsTriedAgain) {
  answer(0);
  answer(1);
  work_for(4s);
  lose_link(2);
  EXPECT_EQ(conclusion(), -1);
  answer(2);
  EXPECT_EQ(conclusion(), 3);
}

TEST_F(SurveyTest, ATimeoutThatThisProcessUsedUpShowsNoServerAsDown) {
  work_for(settings.timeout);
  EXPECT_EQ(conclusion(), -1);
  EXPECT_TRUE(survey.is_held_up());
}

}  // namespace
}  // namespace roamtree::admin
