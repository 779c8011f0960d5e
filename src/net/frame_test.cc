#include "net/frame.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <xxhash.h>

#include "base/network.h"

namespace roamtree::net {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

std::string stream_of(const std::vector<std::string>& packets) {
  std::string stream = encode(Greeting{.delay = 250us});
  for (const std::string& packet : packets) append_frame(stream, packet);
  return stream;
}

std::vector<std::string> read_all(FrameReader& reader, std::string_view stream,
                                  size_t piece_bytes = 1 << 20) {
  std::vector<std::string> packets;
  for (size_t at = 0; at < stream.size(); at += piece_bytes) {
    reader.feed(stream.substr(at, piece_bytes));
    while (const auto packet = reader.next()) packets.emplace_back(*packet);
  }
  return packets;
}

TEST(FrameReader, GivesTheSamePacketsHoweverTheStreamIsCut) {
  const std::vector<std::string> packets = {"first", "", std::string(100, 'x'), ""};
  const std::string stream = stream_of(packets);
  for (size_t piece_bytes = 1; piece_bytes <= stream.size(); piece_bytes++) {
    FrameReader reader;
    EXPECT_EQ(read_all(reader, stream, piece_bytes), packets) << piece_bytes;
    EXPECT_EQ(reader.greeting()->delay, 250us);
    EXPECT_FALSE(reader.is_mid_frame());
  }
}

// Frames are hashed with whatever instructions the processor has, and this test with the plain
// ones.
TEST(Frame, HasTheSameChecksumOnEveryProcessor) {
  for (std::string packet = "a"; packet.size() < 100'000;
       packet += packet + std::to_string(packet.size())) {
    std::string frame;
    append_frame(frame, packet);
    const uint64_t hash = XXH3_64bits(packet.data(), packet.size());
    EXPECT_EQ(frame.substr(4, 4), std::string(reinterpret_cast<const char*>(&hash), 4));
  }
}

TEST(FrameReader, NeverDeliversAFrameWithAFlippedBit) {
  const std::string stream = stream_of({"hold seat 12"});
  for (size_t bit = kGreetingBytes * 8; bit < stream.size() * 8; bit++) {
    std::string damaged = stream;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    FrameReader reader;
    EXPECT_THAT(read_all(reader, damaged), IsEmpty());
    EXPECT_TRUE(!reader.fault().empty() || reader.is_mid_frame());
  }
}

TEST(FrameReader, ReadsNothingAfterAFault) {
  std::string stream = stream_of({"good", "bad"});
  stream.back() = '!';
  append_frame(stream, "late");
  FrameReader reader;
  EXPECT_THAT(read_all(reader, stream, 5), ElementsAre("good"));
  EXPECT_THAT(reader.fault(), HasSubstr("checksum"));
}

TEST(FrameReader, KnowsATruncatedStream) {
  const std::string stream = stream_of({"packet"});
  for (size_t size = 1; size < stream.size(); size++) {
    FrameReader reader;
    read_all(reader, stream.substr(0, size));
    EXPECT_EQ(reader.is_mid_frame(), size != kGreetingBytes) << size;
  }
}

TEST(FrameReader, RefusesAnOversizedFrameFromItsHeaderAlone) {
  const std::string stream = stream_of({std::string(kMaxPacketBytes + 1, 'x')});
  FrameReader reader;
  read_all(reader, stream.substr(0, kGreetingBytes + kFrameHeaderBytes));
  EXPECT_THAT(reader.fault(), HasSubstr("over the limit"));
}

TEST(FrameReader, RefusesAnotherProtocolAtItsFirstBytes) {
  FrameReader reader;
  read_all(reader, "PING\r\n");
  EXPECT_THAT(reader.fault(), HasSubstr("other than roamtree"));
}

TEST(FrameReader, RefusesAnOlderVersion) {
  FrameReader reader;
  read_all(reader, encode(Greeting{.version = kWireVersion - 1}));
  EXPECT_THAT(reader.fault(), HasSubstr("upgrade roamtree there"));
  EXPECT_FALSE(reader.greeting());
}

TEST(FrameReader, RefusesANewerVersion) {
  FrameReader reader;
  read_all(reader, encode(Greeting{.version = kWireVersion + 1}));
  EXPECT_THAT(reader.fault(), HasSubstr("upgrade"));
  EXPECT_FALSE(reader.greeting());
}

}  // namespace
}  // namespace roamtree::net
