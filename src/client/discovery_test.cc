#include "client/discovery.h"

#include <gtest/gtest.h>

#include "routing/testing.h"

namespace roamtree::client {
namespace {

class DiscoveryTest : public testing::Test {
 protected:
  void be_told(WallTime time) {
    pb::DirectoryAnswer answer;
    answer.set_initialised(true);
    answer.set_time_ms(to_unix_ms(time));
    discovery.receive(answer);
  }

  routing::ManualClock clock;
  routing::ScriptedNetwork network;
  net::Transport transport{network, clock, PeerId{77}};
  routing::Directory directory{transport};
  Random random{1};
  Discovery discovery{{"a:1"}, clock, random, transport, directory};
};

TEST_F(DiscoveryTest, AHomesWordSettlesADisputeOnlyUntilTheClocksAgreeAgain) {
  const WallTime earlier = clock.wall() - 17s;
  be_told(earlier);
  EXPECT_TRUE(discovery.is_time_disputed());
  discovery.note_home_time(earlier);
  be_told(earlier);
  EXPECT_FALSE(discovery.is_time_disputed());

  be_told(clock.wall());
  be_told(earlier);
  EXPECT_TRUE(discovery.is_time_disputed());
}

}  // namespace
}  // namespace roamtree::client
