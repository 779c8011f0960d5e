#include "net/permissions.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "net/aliases.h"
#include "net/parse_packet.h"
#include "net/schema.h"

namespace roamtree::net {
namespace {

using enum Role;
using ::testing::Optional;

void expect_all_listed(const std::string& type, const std::map<std::string, WireType>& types) {
  for (const WireType::Member& member : types.at(type).members) {
    const std::optional<Role> role = listed_role(type, member.name);
    EXPECT_TRUE(role) << "Say in permissions.cc who may send " << type << '.' << member.name
                      << ". If a client names itself in it, see aliases.cc too.";
    if (role.value_or(kServer) != kServer && !member.type.empty()) {
      expect_all_listed(member.type, types);
    }
  }
}

TEST(Permissions, EverythingWithinAClientsReachHasBeenDecided) {
  expect_all_listed("Packet", read_wire_types());
}

pb::Packet lookup() {
  pb::Packet packet;
  packet.set_sender(7);
  packet.add_continuations()->set_key("k");
  return packet;
}

TEST(Permissions, EachRoleMayDoWhatThoseBeforeItMay) {
  const auto expect_least = [](Role least, const pb::Packet& packet, const std::string& name) {
    for (const Role role : {kReadOnly, kReadWrite, kOperator, kServer}) {
      EXPECT_EQ(find_forbidden(role, packet.SerializeAsString()).value_or(""),
                role < least ? name : "");
    }
  };
  pb::Packet packet = lookup();
  expect_least(kReadOnly, packet, "");
  packet.add_continuations()->mutable_write();
  expect_least(kReadWrite, packet, "Continuation.write");
  packet = lookup();
  packet.add_control()->mutable_status_query();
  expect_least(kOperator, packet, "ControlMessage.status_query");
  packet = lookup();
  packet.add_replication();
  expect_least(kServer, packet, "Packet.replication");
}

std::string section_of(const CallHeader& header, FlatCall::Kind second_kind) {
  std::string calls;
  append_call(calls, {.key = "k"});
  append_call(calls, {.kind = second_kind, .key = "k"});
  std::string packet;
  append_section(packet, header, calls);
  return packet;
}

TEST(Permissions, ASectionHoldsOnlyWhatContinuationsCould) {
  using enum FlatCall::Kind;
  const CallHeader to_relay{.peer = PeerId{1}, .way = CallHeader::Way::kToRelay};
  EXPECT_EQ(find_forbidden(kReadOnly, section_of(to_relay, kReverseScan)), std::nullopt);
  for (const FlatCall::Kind kind : {kPut, kInsert, kDelete}) {
    EXPECT_EQ(find_forbidden(kReadOnly, section_of({}, kind)), "a section with a write");
    EXPECT_EQ(find_forbidden(kReadWrite, section_of({}, kind)), std::nullopt);
  }
  const CallHeader from_relay{.peer = PeerId{2}, .way = CallHeader::Way::kFromRelay};
  const CallHeader forwarded{
      .peer = PeerId{2}, .way = CallHeader::Way::kForwarded, .relay = PeerId{3}};
  for (const CallHeader& header : {from_relay, forwarded, CallHeader{.owner = 1}}) {
    EXPECT_EQ(find_forbidden(kOperator, section_of(header, kLookup)),
              "a section in another's name");
    EXPECT_EQ(find_forbidden(kServer, section_of(header, kLookup)), std::nullopt);
  }
  pb::Packet answers;
  answers.add_answer_sections();
  EXPECT_EQ(find_forbidden(kOperator, answers.SerializeAsString()), "Packet.answer_sections");
}

TEST(Aliases, ASessionHasTheSameOneInASectionAsInAContinuation) {
  const Principal alice{.role = kReadWrite, .name = "alice"};
  pb::Continuation continuation;
  continuation.mutable_write()->mutable_session_id()->set_session(7);
  Aliases().apply(alice, continuation);
  CallHeader header{.has_session = 1, .session = 7};
  Aliases().apply(alice, header);
  EXPECT_NE(header.session, 7);
  EXPECT_EQ(header.session, continuation.write().session_id().session());
}

// A newer server, to which this one passed it on, might know what it means.
TEST(Permissions, WhatIsUnknownIsForbidden) {
  pb::Packet packet = lookup();
  ASSERT_TRUE(packet.mutable_continuations(0)->MergeFromString("\xf8\x7f\x01"));
  EXPECT_THAT(find_forbidden(kOperator, packet.SerializeAsString()), Optional(testing::_));
  packet = lookup();
  packet.add_continuations()->mutable_write()->set_kind(static_cast<pb::Write::Kind>(99));
  EXPECT_THAT(find_forbidden(kOperator, packet.SerializeAsString()), Optional(testing::_));
}

bool is_harmless(const pb::Packet& packet) {
  const auto only_reads = [](const pb::Continuation& continuation) {
    return !continuation.has_write() && !continuation.has_inspect() && continuation.path().empty();
  };
  const auto only_asks = [](const pb::ControlMessage& message) {
    return message.has_directory_query() || message.body_case() == message.BODY_NOT_SET;
  };
  return std::ranges::all_of(packet.continuations(), only_reads) &&
         std::ranges::all_of(packet.control(), only_asks) && packet.replies().empty() &&
         packet.replication().empty() && packet.moves().empty() && packet.steady_ms() == 0;
}

// Bytes that the screen and the parser read differently would be a way in.
TEST(Permissions, NoSpellingGetsAWritePastTheCheck) {
  pb::Packet packet = lookup();
  packet.add_control()->mutable_directory_query();
  // Keys that are forbidden things, for a changed length to bring into the open.
  for (const char* key : {"\x22\x02\x12\x00", "\x22\x02\x22\x01", "\x68\x01\x18\x01"}) {
    packet.add_continuations()->set_key(key, 4);
  }
  const std::string honest = packet.SerializeAsString();
  Random random(1);
  int passed = 0;
  int stopped = 0;
  for (int round = 0; round < 500'000; round++) {
    std::string bytes = honest;
    for (uint64_t changes = 1 + random.below(3); changes > 0; changes--) {
      const size_t at = random.below(bytes.size());
      if (random.chance(0.3)) {
        // The same number in more bytes, or with bits that one reader might drop.
        bytes[at] |= '\x80';
        bytes.insert(at + 1, std::string(random.below(10), '\x80') + char(random.below(2) << 4));
      } else {
        bytes[at] = static_cast<char>(random.chance(0.5) ? random.next() : random.below(16));
      }
    }
    if (!packet.ParseFromString(bytes)) continue;
    const bool passes = !find_forbidden(kReadOnly, bytes);
    ASSERT_TRUE(!passes || is_harmless(packet)) << testing::PrintToString(bytes);
    passed += passes;
    stopped += !is_harmless(packet);
  }
  EXPECT_GT(passed, 1000);
  EXPECT_GT(stopped, 1000);
}

TEST(Aliases, DependOnTheClaimAndTheHolderAlone) {
  const auto alias = [](Aliases& aliases, const Principal& principal, uint64_t claim) {
    pb::Packet packet;
    packet.set_sender(claim);
    packet.add_continuations()->mutable_write()->mutable_session_id()->set_session(claim);
    aliases.apply(principal, packet);
    aliases.apply(principal, *packet.mutable_continuations(0));
    EXPECT_EQ(packet.sender() % 2, 0) << "A server could have this ID.";
    EXPECT_EQ(packet.continuations(0).write().session_id().session(), packet.sender());
    return packet.sender();
  };
  const Principal ann{kReadWrite, "ann"};
  std::array<Aliases, 4> links;
  const uint64_t first = alias(links[0], ann, 1);
  EXPECT_NE(alias(links[0], ann, 3), first);
  EXPECT_EQ(alias(links[0], ann, 1), first);
  EXPECT_EQ(alias(links[1], ann, 1), first);
  EXPECT_NE(alias(links[2], {kReadWrite, "bob"}, 1), first);
  EXPECT_NE(alias(links[3], {kReadOnly, "ann"}, 1), first);
}

TEST(Permissions, AFieldThatIsRepeatedWithoutEndIsForbidden) {
  pb::Packet number;
  number.set_number(1);
  std::string padded = lookup().SerializeAsString();
  for (const std::string field = number.SerializeAsString(); padded.size() < (2 << 20);) {
    padded += field;
  }
  EXPECT_THAT(find_forbidden(kReadOnly, padded), Optional(::testing::HasSubstr("too many fields")));
}

TEST(Permissions, AsManyWritesAsAClientEverPutsInAPacketAreNotTooManyFields) {
  pb::Continuation continuation;
  continuation.set_call(1);
  continuation.set_key("key");
  continuation.set_group(1);
  continuation.set_epoch(1);
  continuation.set_policy(1);
  continuation.set_timeout_ms(1);
  continuation.set_relay_to(1);
  continuation.set_relayed(true);
  continuation.set_demand(2);
  pb::Write& write = *continuation.mutable_write();
  write.set_kind(pb::Write::INSERT);
  write.set_value("value");
  write.set_if_value("old value");
  write.set_ttl_ms(1);
  write.set_if_present(true);
  write.set_return_previous(true);
  write.mutable_leaf()->set_id(1);
  write.mutable_leaf()->set_version(1);
  pb::SessionId& id = *write.mutable_session_id();
  id.set_session(1);
  id.set_sequence(1);
  id.set_acknowledged(1);
  id.set_created_ms(1);
  pb::Packet packet = lookup();
  while (packet.continuations_size() < kMaxContinuationsPerPacket) {
    *packet.add_continuations() = continuation;
  }
  EXPECT_EQ(find_forbidden(kReadWrite, packet.SerializeAsString()), std::nullopt);
}

}  // namespace
}  // namespace roamtree::net
