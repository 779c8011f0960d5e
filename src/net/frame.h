// How packets are laid out in a stream of bytes. See docs/formats/wire.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"

namespace roamtree::net {

inline constexpr uint32_t kWireVersion = 2;
inline constexpr size_t kGreetingBytes = 16;
inline constexpr size_t kFrameHeaderBytes = 8;
// The longest delay that a greeting may ask for.
inline constexpr Duration kMaxDelay = 5s;

// What each side says before its first frame.
struct Greeting {
  uint32_t version = kWireVersion;
  // For experiments: both sides hold every frame for the longer of their two delays.
  Duration delay{};
};

std::string encode(const Greeting& greeting);
// The packet may lie in two places.
void append_frame(std::string& stream, std::string_view start, std::string_view rest = {});

// Takes a stream in pieces of any size and gives back its packets. Only a frame that straddles
// pieces is copied, and memory grows with the bytes that have come, not with those announced.
class FrameReader {
 public:
  // For a stream that TLS has authenticated, which is a far stronger check.
  void trust_checksums() { trusts_checksums_ = true; }
  // `piece` must stay valid until `next` has returned empty, or `keep_rest` is called.
  void feed(std::string_view piece) { piece_ = piece; }
  // Copies what is left of the piece, so that its packets can be taken later. Nothing more may be
  // fed while there is a rest.
  void keep_rest();
  bool has_rest() const { return !piece_.empty(); }
  // The next packet, which lasts until the next call. Empty at a fault or when more must be fed.
  std::optional<std::string_view> next();

  const std::optional<Greeting>& greeting() const { return greeting_; }
  // Empty, or what was wrong and what to do, worded to follow "it sent". Nothing is read after it.
  const std::string& fault() const { return fault_; }
  // Whether the stream would be truncated if it ended here.
  bool is_mid_frame() const { return packet_bytes_.has_value() || !gathered_.empty(); }
  size_t gathered_bytes() const { return gathered_.size() + kept_.size(); }

 private:
  std::optional<std::string_view> read_packet();
  std::optional<std::string_view> take(size_t bytes);
  void read_greeting();
  void read_header();

  std::string_view piece_;
  // Holds the piece after `keep_rest`, and is otherwise empty.
  std::string kept_;
  std::string gathered_;
  // The bytes that `take` last returned, if they had to be gathered from several pieces.
  std::string taken_;
  std::optional<Greeting> greeting_;
  // From the header of the frame being read.
  std::optional<uint32_t> packet_bytes_;
  uint32_t checksum_ = 0;
  bool trusts_checksums_ = false;
  std::string fault_;
};

}  // namespace roamtree::net
