#include "net/parse_packet.h"

#include <gtest/gtest.h>

#include "base/network.h"

namespace roamtree::net {
namespace {

// Messages that follow each other on the wire are merged.
std::string repeated_to_fill_a_packet(const pb::Packet& packet) {
  const std::string once = packet.SerializeAsString();
  std::string bytes;
  while (bytes.size() + once.size() <= kMaxPacketBytes) bytes += once;
  return bytes;
}

bool is_server(PeerId sender) { return sender == PeerId{7}; }

std::string head_from(uint64_t sender) {
  pb::Packet head;
  head.set_cluster(1);
  head.set_sender(sender);
  return head.SerializeAsString();
}

TEST(ParsePacket, RefusesAFloodOfEmptyMessagesAtAnyDepth) {
  pb::Packet shallow;
  shallow.add_continuations();
  pb::Packet deep;
  pb::Slice& slice = *deep.add_moves()->mutable_offer();
  for (int session = 0; session < 10'000; session++) slice.add_sessions();

  PacketParser parser;
  EXPECT_FALSE(parser.parse(head_from(7) + repeated_to_fill_a_packet(shallow), is_server));
  EXPECT_FALSE(parser.parse(head_from(7) + repeated_to_fill_a_packet(deep), is_server));
  EXPECT_EQ(parser.packet().ByteSizeLong(), 0);
  EXPECT_FALSE(parser.has_continuations());
}

TEST(ParsePacket, TakesAFullPacketOfSmallWritesOnlyFromAServer) {
  pb::Packet one;
  pb::Continuation& write = *one.add_continuations();
  write.set_key(std::string(24, 'k'));
  write.mutable_write()->set_caller_id(std::string(16, 'i'));
  write.mutable_write()->set_value(std::string(16, 'v'));

  PacketParser parser;
  EXPECT_FALSE(parser.parse(head_from(8) + repeated_to_fill_a_packet(one), is_server));
  const std::string from_server = head_from(7) + repeated_to_fill_a_packet(one);
  ASSERT_TRUE(parser.parse(from_server, is_server));
  size_t count = 0;
  EXPECT_TRUE(parser.for_each_continuation([&](pb::Continuation& /*continuation*/) { count++; }));
  EXPECT_EQ(count, kMaxPacketBytes / one.ByteSizeLong());
}

TEST(ParsePacket, TakesAsManyWritesAsAClientEverPutsInAPacket) {
  pb::Packet packet;
  for (int count = 0; count < kMaxContinuationsPerPacket; count++) {
    pb::Continuation& continuation = *packet.add_continuations();
    continuation.set_key("key");
    pb::Write& write = *continuation.mutable_write();
    write.set_value("value");
    write.set_if_value("old value");
    write.mutable_session_id()->set_session(1);
    write.mutable_leaf()->set_id(1);
  }
  PacketParser parser;
  EXPECT_TRUE(parser.parse(head_from(8) + packet.SerializeAsString(), is_server));
}

TEST(ParsePacket, FindsEachKindOfMessageAmongTheOthers) {
  std::string bytes = head_from(7);
  for (uint64_t call = 1; call <= 3; call++) {
    pb::Packet part;
    part.add_continuations()->set_call(call);
    if (call == 1) part.mutable_continuations(0)->mutable_scan()->set_bound("z");
    part.add_replies()->set_call(10 * call);
    part.add_control();
    bytes += part.SerializeAsString();
  }
  PacketParser parser;
  ASSERT_TRUE(parser.parse(bytes, is_server));
  EXPECT_EQ(parser.packet().control_size(), 3);
  std::vector<uint64_t> calls;
  EXPECT_TRUE(parser.for_each_reply([&](pb::Reply& reply) { calls.push_back(reply.call()); }));
  EXPECT_TRUE(parser.for_each_continuation([&](pb::Continuation& continuation) {
    calls.push_back(continuation.call());
    EXPECT_EQ(continuation.has_scan(), continuation.call() == 1);
  }));
  EXPECT_EQ(calls, (std::vector<uint64_t>{10, 20, 30, 1, 2, 3}));
}

}  // namespace
}  // namespace roamtree::net
