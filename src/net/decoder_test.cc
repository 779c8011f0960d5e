// The decoder and the encoded reply, against the library's own parser.
#include "net/decoder.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "base/serialize.h"
#include "net/encoded_reply.h"
#include "net/fields.h"
#include "net/schema.h"

namespace roamtree::net {
namespace {

constexpr int kRounds = 100'000;

// Draws messages from the schema, so that new fields are covered too. Fields come in any order and
// form, and may repeat.
class Forger {
 public:
  std::string draw(const std::string& type) {
    std::string bytes = draw_whole(type);
    if (!bytes.empty() && random_.chance(0.1)) {
      bytes[random_.below(bytes.size())] = static_cast<char>(random_.next());
    }
    return bytes;
  }

 private:
  std::string draw_whole(const std::string& type) {
    const std::vector<WireType::Member>& members = types_.at(type).members;
    std::string bytes;
    for (uint64_t count = members.empty() ? 0 : random_.below(5); count > 0; count--) {
      const size_t choices = random_.chance(0.5) ? members.size() : 5;
      bytes += draw_field(members[random_.below(std::min(choices, members.size()))]);
    }
    return bytes;
  }

  std::string draw_field(const WireType::Member& member) {
    const auto sized = [&](const std::string& contents) {
      return spell(bytes_tag(member.number)) + spell(contents.size()) + contents;
    };
    if (!member.type.empty() && !types_.at(member.type).is_enum)
      return sized(draw_whole(member.type));
    switch (random_.below(4)) {
      case 0:
        return spell(fixed32_tag(member.number)) + draw_text(4);
      case 1:
        return spell(fixed64_tag(member.number)) + draw_text(8);
      case 2:
        return sized(draw_text(8 * random_.below(4)));
      default:
        return spell(varint_tag(member.number)) + spell(random_.next() >> random_.below(64));
    }
  }

  std::string draw_text(size_t size) {
    std::string text(size, '\0');
    for (char& letter : text) letter = static_cast<char>('a' + random_.below(26));
    return text;
  }

  // Now and then in more bytes than it needs.
  std::string spell(uint64_t number) {
    const size_t padded_size = random_.chance(0.02) ? random_.below(12) : 0;
    std::string bytes;
    for (; number >= 0x80 || bytes.size() < padded_size; number >>= 7) {
      bytes += static_cast<char>(number | 0x80);
    }
    return bytes + static_cast<char>(number);
  }

  const std::map<std::string, WireType> types_ = read_wire_types();
  Random random_{1};
  const google::protobuf::LogSilencer silencer_;
};

template <typename Message>
void compare_with_library(const std::string& type, Message* (Decoder::*decode)(std::string_view)) {
  Forger forger;
  Decoder decoder;
  int malformed = 0;
  for (int round = 0; round < kRounds; round++) {
    const std::string bytes = forger.draw(type);
    Message expected;
    const Message* decoded = (decoder.*decode)(bytes);
    ASSERT_EQ(decoded != nullptr, expected.ParseFromString(bytes)) << testing::PrintToString(bytes);
    malformed += decoded == nullptr ? 1 : 0;
    if (decoded == nullptr) continue;
    ASSERT_EQ(serialize(*decoded), serialize(expected)) << testing::PrintToString(bytes);
  }
  EXPECT_GT(malformed, kRounds / 100);
  EXPECT_LT(malformed, kRounds / 2);
}

TEST(Decoder, ReadsAnyContinuationAsTheLibraryDoes) {
  compare_with_library("Continuation", &Decoder::decode_continuation);
}

TEST(Decoder, ReadsAnyReplyAsTheLibraryDoes) {
  compare_with_library("Reply", &Decoder::decode_reply);
}

TEST(EncodedReply, ChangesNothingButThePath) {
  Forger forger;
  EncodedReply encoded;
  int shortened = 0;
  for (int round = 0; round < kRounds; round++) {
    pb::Reply expected;
    for (int hop = 0; hop < round % 7; hop++) expected.add_path(hop);
    const std::string bytes = forger.draw("Reply") + serialize(expected) + forger.draw("Reply");
    if (!expected.ParseFromString(bytes) || !encoded.read(bytes)) continue;
    ASSERT_TRUE(std::ranges::equal(encoded.path(), expected.path()));
    if (expected.path().empty()) continue;
    shortened++;
    expected.mutable_path()->RemoveLast();
    encoded.shorten_path(expected.path_size());
    std::vector<uint8_t> written(encoded.size());
    encoded.write(written.data());
    pb::Reply passed;
    ASSERT_TRUE(passed.ParseFromArray(written.data(), static_cast<int>(written.size())));
    ASSERT_EQ(serialize(passed), serialize(expected));
  }
  EXPECT_GT(shortened, kRounds / 4);
}

}  // namespace
}  // namespace roamtree::net
