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

  pb::Packet parsed;
  EXPECT_FALSE(parse_packet(head_from(7) + repeated_to_fill_a_packet(shallow), parsed, is_server));
  EXPECT_FALSE(parse_packet(head_from(7) + repeated_to_fill_a_packet(deep), parsed, is_server));
  EXPECT_EQ(parsed.ByteSizeLong(), 0);
}

TEST(ParsePacket, TakesAFullPacketOfSmallWritesOnlyFromAServer) {
  pb::Packet one;
  pb::Continuation& write = *one.add_continuations();
  write.set_key(std::string(24, 'k'));
  write.mutable_write()->set_caller_id(std::string(16, 'i'));
  write.mutable_write()->set_value(std::string(16, 'v'));

  pb::Packet parsed;
  EXPECT_FALSE(parse_packet(head_from(8) + repeated_to_fill_a_packet(one), parsed, is_server));
  ASSERT_TRUE(parse_packet(head_from(7) + repeated_to_fill_a_packet(one), parsed, is_server));
  EXPECT_EQ(parsed.continuations_size(), kMaxPacketBytes / one.ByteSizeLong());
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
  pb::Packet parsed;
  EXPECT_TRUE(parse_packet(head_from(8) + packet.SerializeAsString(), parsed, is_server));
}

}  // namespace
}  // namespace roamtree::net
