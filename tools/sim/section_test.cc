// Sections of flat calls (src/net/section.h), as a program other than the library might send them.
#include <gtest/gtest.h>

#include <map>

#include "net/section.h"
#include "sim/testing.h"

namespace roamtree::sim::section_test {
namespace {

using net::CallHeader;
using net::FlatCall;
using Kind = FlatCall::Kind;

std::string bytes_of_calls(std::initializer_list<FlatCall> calls) {
  std::string bytes;
  for (const FlatCall& call : calls) net::append_call(bytes, call);
  return bytes;
}

// The parameter says whether the sections go through a relay.
class Sections : public testing::TestWithParam<bool>, private Process {
 protected:
  void SetUp() override {
    found(cluster);
    ASSERT_TRUE(alice.put("seat", "alice").ok());
    SimulatedServer* first = &cluster.home_of("seat");
    header.group = cluster.owner_of("seat");
    if (GetParam()) {
      header.peer = first->id();
      header.way = CallHeader::Way::kToRelay;
      first = &cluster.servers()[first == &cluster.servers()[0] ? 1 : 0];
      relay = first->id();
    }
    host_.start(*this);
    link_ = host_.dial(first->address());
  }
  void TearDown() override {
    host_.kill();
    EXPECT_EQ(cluster.verify(), "");
  }

  std::string section(std::initializer_list<FlatCall> calls, std::string_view more = "") const {
    std::string field;
    net::append_section(field, header, bytes_of_calls(calls).append(more));
    return field;
  }

  void send(const std::string& fields) {
    pb::Packet packet;
    packet.set_cluster(cluster.directory().cluster());
    packet.set_sender(98);
    host_.send(link_, packet.SerializeAsString() + fields);
    cluster.wait(500ms);
  }

  FlatCall write(uint64_t call, Kind kind, std::string_view key, std::string_view value) {
    return {.call = call,
            .kind = kind,
            .key = key,
            .value = value,
            .nonce = call,
            .sequence = call,
            .created_ms = to_unix_ms(cluster.right_time())};
  }

  Cluster cluster{{.servers = 3}};
  SimulatedClient& alice = cluster.add_client();
  CallHeader header{.timeout_ms = 1000, .has_session = 1, .session = 77};
  std::map<uint64_t, pb::Reply> replies;
  bool is_closed = false;
  PeerId relay = kNobody;

 private:
  void receive(LinkId /*from*/, std::string_view bytes) override {
    pb::Packet packet;
    ASSERT_TRUE(packet.ParseFromString(std::string(bytes)));
    const pb::Packet shown = calls_and_replies_in(packet);
    for (const pb::Reply& reply : shown.replies()) replies[reply.call()] = reply;
  }
  void link_closed(LinkId /*link*/, bool /*connected*/) override { is_closed = true; }
  Instant turn() override { return kNever; }

  Host& host_ = cluster.world().fabric.add_host("stranger:1");
  LinkId link_{};
};
INSTANTIATE_TEST_SUITE_P(, Sections, testing::Bool());

TEST_P(Sections, CarryReadsConditionsAndHolds) {
  FlatCall hold = write(3, Kind::kPut, "seat2", "bob");
  hold.ttl_ms = 60'000;
  FlatCall unmet = write(4, Kind::kDelete, "seat", "");
  unmet.if_value = "bob";
  send(section({{.call = 1, .key = "seat"}, write(2, Kind::kInsert, "seat", "bob"), hold, unmet}));
  send(section({{.call = 5, .key = "seat2"}, {.call = 6, .key = "seat3"}}));
  ASSERT_EQ(replies.size(), 6);
  EXPECT_EQ(replies[1].value(), "alice");
  EXPECT_EQ(replies[2].status(), pb::Reply::NO);
  EXPECT_EQ(replies[2].value(), "alice");
  EXPECT_EQ(replies[3].status(), pb::Reply::DONE);
  EXPECT_EQ(replies[4].status(), pb::Reply::NO);
  EXPECT_EQ(replies[5].value(), "bob");
  EXPECT_GT(replies[5].expiry_ms(), replies[5].rows_time_ms());
  EXPECT_EQ(replies[6].status(), pb::Reply::NO);
}

TEST_P(Sections, ARepeatedWriteGetsItsFirstResult) {
  FlatCall insert = write(1, Kind::kInsert, "seat2", "bob");
  send(section({insert}));
  ASSERT_TRUE(alice.erase("seat2").ok());
  insert.call = 2;
  send(section({insert}));
  ASSERT_EQ(replies.size(), 2);
  EXPECT_EQ(replies[2].status(), pb::Reply::DONE);
  EXPECT_EQ(alice.get("seat2").outcome, Outcome::kNo);
}

TEST_P(Sections, ACallWithAStaleRouteIsAnsweredAndCorrected) {
  const GroupId target = group_other_than({header.group}, cluster);
  ASSERT_EQ(cluster.move({"s", ""}, target), "");
  send(section({{.call = 1, .key = "seat"}}));
  EXPECT_EQ(replies[1].value(), "alice");
  EXPECT_EQ(GroupId{replies[1].route().group()}, target);
}

TEST_P(Sections, ACallBeyondALimitIsRefusedAlone) {
  const std::string long_key(kMaxKeyBytes + 1, 'k');
  const std::string long_value(kMaxValueBytes + 1, 'v');
  send(section({{.call = 1, .key = long_key},
                {.call = 2, .key = ""},
                write(3, Kind::kPut, "seat", long_value),
                {.call = 4, .kind = Kind::kScan, .key = "b", .value = "a"},
                {.call = 5, .key = "seat"}}));
  header.has_session = 0;
  send(section({write(6, Kind::kPut, "seat", "bob")}));
  for (const uint64_t call : {1, 2, 3, 4, 6}) {
    EXPECT_EQ(replies[call].status(), pb::Reply::MALFORMED) << call;
  }
  EXPECT_EQ(replies[5].value(), "alice");
}

TEST_P(Sections, OneThatIsCutShortIsRefusedWholeAndHarmsNoOther) {
  send(section({write(1, Kind::kPut, "seat", "bob")}, "half a call") +
       section({{.call = 2, .key = "seat"}}));
  EXPECT_EQ(replies[1].status(), pb::Reply::MALFORMED);
  EXPECT_EQ(replies[2].value(), "alice");
  EXPECT_EQ(alice.get("seat").value, "alice");
  EXPECT_FALSE(is_closed);
}

TEST_P(Sections, OneWithTooManyCallsIsRefused) {
  std::string more;
  for (uint32_t index = 0; index < net::kMostCallsInSection; index++) {
    net::append_call(more, {.call = 2, .key = "seat"});
  }
  send(section({{.call = 1, .key = "seat"}}, more));
  EXPECT_EQ(replies[1].status(), pb::Reply::MALFORMED);
}

TEST_P(Sections, OneWithoutAHeaderCostsItsSenderTheLink) {
  pb::Packet packet;
  packet.add_call_sections("short");
  send(packet.SerializeAsString());
  EXPECT_TRUE(is_closed);
  EXPECT_EQ(alice.get("seat").value, "alice");
}

using RelayedSections = Sections;
INSTANTIATE_TEST_SUITE_P(, RelayedSections, testing::Values(true));

TEST_P(RelayedSections, ForAHomeThatHangsHoldUpNoneForAnother) {
  const PeerId hung = header.peer;
  const std::vector<GroupId> groups = cluster.data_groups();
  const auto other = std::ranges::find_if(groups, [&](GroupId group) {
    const PeerId leader = cluster.leader_of(group).id();
    return leader != hung && leader != relay;
  });
  ASSERT_NE(other, groups.end());
  ASSERT_EQ(cluster.move({"t", ""}, *other), "");
  ASSERT_TRUE(alice.put("ticket", "bob").ok());

  const std::string large(kMaxValueBytes, 'v');
  std::string fields;
  for (uint64_t call = 2; call < 600; call++) {
    fields += section({write(call, Kind::kPut, "seat", large)});
  }
  header.group = *other;
  header.peer = cluster.leader_of(*other).id();
  cluster.server(hung).host().pause();
  send(fields + section({{.call = 1, .key = "ticket"}}));
  EXPECT_EQ(replies[1].value(), "bob");
  cluster.server(hung).host().resume();
  EXPECT_EQ(cluster.wait_until_healthy(), "");
}

}  // namespace
}  // namespace roamtree::sim::section_test
