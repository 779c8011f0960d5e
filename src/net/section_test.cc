#include "net/section.h"

#include <gmock/gmock.h>

#include <cstddef>
#include <vector>

#include "net/answer_section.h"

namespace roamtree::net {
namespace {

using Kind = FlatCall::Kind;
using testing::ElementsAre;

std::vector<FlatCall> calls_in(std::string_view bytes, std::string_view* rest = nullptr) {
  std::vector<FlatCall> calls;
  CallReader reader(bytes);
  for (FlatCall call; reader.next(call);) calls.push_back(call);
  if (rest != nullptr) *rest = reader.rest();
  return calls;
}

std::vector<FlatAnswer> answers_in(std::string_view fields) {
  std::vector<FlatAnswer> answers;
  EXPECT_TRUE(for_each_answer_section(fields, [&](const AnswerSection& section) {
    AnswerReader reader(section.answers);
    for (FlatAnswer answer; reader.next(answer);) answers.push_back(answer);
    EXPECT_EQ(reader.rest(), "");
  }));
  return answers;
}

std::string a_lookup_and_a_hold() {
  std::string calls;
  append_call(calls, {.call = 1, .key = "seat"});
  append_call(calls, {.call = 2,
                      .kind = Kind::kPut,
                      .key = "seat",
                      .value = "held",
                      .if_value = "free",
                      .ttl_ms = 5000,
                      .nonce = 7,
                      .caller_id = "0123456789abcdef"});
  return calls;
}

TEST(Section, IsAFieldOfAPacket) {
  for (const uint8_t has_session : {0, 1}) {
    const CallHeader header{.peer = PeerId{5},
                            .epoch = 6,
                            .group = GroupId{7},
                            .way = CallHeader::Way::kToRelay,
                            .has_session = has_session,
                            .session = has_session * 8U,
                            .acknowledged = has_session * 9U};
    std::string fields;
    append_section(fields, header, a_lookup_and_a_hold());
    pb::Packet packet;
    ASSERT_TRUE(packet.ParseFromString(fields));
    ASSERT_EQ(packet.call_sections_size(), 1);
    CallSection section;
    ASSERT_TRUE(read_section(packet.call_sections(0), section));
    EXPECT_EQ(bytes_of(section.header), bytes_of(header));
    EXPECT_EQ(section.calls, a_lookup_and_a_hold());
  }
}

TEST(Section, ThatIsForwardedIsAnsweredByWayOfItsFirstServer) {
  constexpr PeerId kCaller{5};
  constexpr PeerId kRelay{6};
  for (const uint8_t has_session : {0, 1}) {
    const CallHeader header{.peer = kCaller,
                            .way = CallHeader::Way::kForwarded,
                            .has_session = has_session,
                            .relay = kRelay};
    std::string fields;
    append_section(fields, header, a_lookup_and_a_hold());
    pb::Packet packet;
    ASSERT_TRUE(packet.ParseFromString(fields));
    CallSection elsewhere;
    ASSERT_TRUE(read_section(packet.call_sections(0), elsewhere));
    EXPECT_EQ(elsewhere.header, header);
    EXPECT_EQ(elsewhere.calls, a_lookup_and_a_hold());

    CallSection at_relay = elsewhere;
    take_as_sent_here(PeerId{7}, elsewhere);
    EXPECT_EQ(elsewhere.sender, kRelay);
    EXPECT_EQ(AnswerHeader::of(elsewhere).peer, kCaller);
    take_as_sent_here(kRelay, at_relay);
    EXPECT_EQ(at_relay.sender, kCaller);
    EXPECT_EQ(AnswerHeader::of(at_relay).peer, kNobody);
  }
}

TEST(Section, AHeaderMustBeWholeAndValid) {
  const auto is_read = [](const CallHeader& header, size_t size = sizeof(CallHeader)) {
    CallSection section;
    return read_section(bytes_of(header).substr(0, size), section);
  };
  EXPECT_TRUE(is_read({}, offsetof(CallHeader, session)));
  EXPECT_FALSE(is_read({}, offsetof(CallHeader, session) - 1));
  EXPECT_FALSE(is_read({.has_session = 1}, offsetof(CallHeader, relay) - 1));
  EXPECT_FALSE(is_read({.has_session = 2}));
  EXPECT_FALSE(is_read({.peer = PeerId{1}}));
  EXPECT_FALSE(is_read({.way = CallHeader::Way::kToRelay}));
  EXPECT_FALSE(is_read({.peer = PeerId{1}, .way = CallHeader::Way{4}}));
  EXPECT_FALSE(is_read({.peer = PeerId{1}, .way = CallHeader::Way::kForwarded}));
  EXPECT_FALSE(is_read({.priority = CallPriority{3}}));
}

TEST(Section, CallsAreReadAsTheyWereWritten) {
  const std::string bytes = a_lookup_and_a_hold();
  const std::vector<FlatCall> calls = calls_in(bytes);
  ASSERT_EQ(calls.size(), 2);
  EXPECT_EQ(calls[0].kind, Kind::kLookup);
  EXPECT_EQ(calls[0].key, "seat");
  EXPECT_EQ(calls[1].call, 2);
  EXPECT_EQ(calls[1].write_kind(), pb::Write::PUT);
  EXPECT_EQ(calls[1].value, "held");
  EXPECT_EQ(calls[1].if_value, "free");
  EXPECT_EQ(calls[1].ttl_ms, 5000);
  EXPECT_EQ(calls[1].nonce, 7);
  EXPECT_EQ(calls[1].caller_id, "0123456789abcdef");
}

TEST(Section, AWriteKeepsNothingOfTheOneBefore) {
  std::string bytes = a_lookup_and_a_hold();
  append_call(bytes, {.kind = Kind::kDelete, .key = "seat", .sequence = 3});
  const FlatCall last = calls_in(bytes).back();
  EXPECT_EQ(last.if_value, std::nullopt);
  EXPECT_EQ(last.ttl_ms, 0);
  EXPECT_EQ(last.caller_id, "");
  EXPECT_EQ(last.sequence, 3);
}

TEST(Section, ACallThatIsCutShortIsLeftUnread) {
  const std::string bytes = a_lookup_and_a_hold();
  const size_t first = sizeof(layout::CallHead) + 4;
  for (size_t size = 1; size < bytes.size(); size++) {
    const std::vector<char> cut(bytes.data(), bytes.data() + size);
    std::string_view rest;
    EXPECT_EQ(calls_in({cut.data(), size}, &rest).size(), size < first ? 0 : 1);
    EXPECT_EQ(rest.empty(), size == first);
  }
}

TEST(Section, UnknownKindsAndFlagsAreMalformed) {
  const auto count_with = [](size_t offset, char byte) {
    std::string bytes;
    append_call(bytes, {.kind = Kind::kPut, .key = "k"});
    bytes[offset] = byte;
    return calls_in(bytes).size();
  };
  EXPECT_EQ(count_with(offsetof(layout::CallHead, kind), 5), 1);
  EXPECT_EQ(count_with(offsetof(layout::CallHead, kind), 6), 0);
  EXPECT_EQ(count_with(offsetof(layout::CallHead, flags), 1 << 5), 0);
}

TEST(AnswerSection, AnswersAreReadAsTheyWereWritten) {
  const FlatAnswer absent{.call = 1, .status = pb::Reply::NO};
  const FlatAnswer empty{.call = 2, .value = ""};
  const FlatAnswer held{.call = 3, .value = "held", .hold = {10, 9, 8, -7}, .stamp = 6};
  std::string fields;
  AnswerWriter writer(fields, {});
  for (const FlatAnswer& answer : {absent, held, empty}) writer.add(answer);
  writer.begin_value(4) += "unwanted";
  writer.take_back_value();
  writer.begin_value(5) += "rows";
  writer.end_value();
  writer.end();
  EXPECT_THAT(answers_in(fields),
              ElementsAre(absent, held, empty, FlatAnswer{.call = 5, .value = "rows"}));
  EXPECT_TRUE(pb::Packet().ParseFromString(fields));
}

TEST(AnswerSection, OneWithoutAnswersLeavesNothing) {
  std::string fields = "before";
  AnswerWriter(fields, {}).end();
  EXPECT_EQ(fields, "before");
}

TEST(AnswerSection, RefusalsGoTheWayOfTheCalls) {
  const std::string calls = a_lookup_and_a_hold();
  std::string fields;
  append_refusals(fields,
                  CallSection{.header = {.peer = PeerId{4}, .way = CallHeader::Way::kFromRelay},
                              .calls = calls},
                  pb::Reply::OVERLOADED);
  std::string again;
  for_each_answer_section(fields, [&](const AnswerSection& section) {
    EXPECT_EQ(section.header.peer, PeerId{4});
    append_refusals(again, section, pb::Reply::OVERLOADED);
  });
  EXPECT_EQ(again, fields);
  EXPECT_THAT(answers_in(fields),
              ElementsAre(FlatAnswer{.call = 1, .status = pb::Reply::OVERLOADED},
                          FlatAnswer{.call = 2, .status = pb::Reply::OVERLOADED}));
}

}  // namespace
}  // namespace roamtree::net
