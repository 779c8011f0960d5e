#include "client/contact.h"

#include <gtest/gtest.h>

#include "walk/testing.h"

namespace roamtree::client {
namespace {

class ContactTest : public testing::Test {
 protected:
  void be_told(WallTime time) {
    pb::DirectoryAnswer answer;
    answer.set_initialised(true);
    answer.set_time_ms(to_unix_ms(time));
    contact.receive(answer);
  }

  walk::ManualClock clock;
  walk::ScriptedNetwork network;
  net::Mailroom mailroom{network, clock, PeerId{77}};
  walk::Directory directory{mailroom};
  Random random{1};
  Contact contact{{"a:1"}, clock, random, mailroom, directory};
};

TEST_F(ContactTest, AHomesWordSettlesADisputeOnlyUntilTheClocksAgreeAgain) {
  const WallTime earlier = clock.wall() - 17s;
  be_told(earlier);
  EXPECT_TRUE(contact.is_time_disputed());
  contact.home_said(earlier);
  be_told(earlier);
  EXPECT_FALSE(contact.is_time_disputed());

  be_told(clock.wall());
  be_told(earlier);
  EXPECT_TRUE(contact.is_time_disputed());
}

}  // namespace
}  // namespace roamtree::client
