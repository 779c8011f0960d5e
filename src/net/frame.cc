#include "net/frame.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "base/checksum.h"
#include "base/network.h"

namespace roamtree::net {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::string_view kMagic = "roamtree";
constexpr size_t kGatheringGrowth = 4;

void append_number(std::string& stream, uint32_t number) {
  stream.append(reinterpret_cast<const char*>(&number), sizeof(number));
}

uint32_t pop_number(std::string_view& bytes) {
  uint32_t number = 0;
  std::memcpy(&number, bytes.data(), sizeof(number));
  bytes.remove_prefix(sizeof(number));
  return number;
}

uint32_t checksum_of(std::string_view packet) { return static_cast<uint32_t>(xxh3_of(packet)); }

}  // namespace

std::string encode(const Greeting& greeting) {
  std::string stream(kMagic);
  append_number(stream, greeting.version);
  append_number(stream, static_cast<uint32_t>(greeting.delay / 1us));
  return stream;
}

void append_frame(std::string& stream, std::string_view start, std::string_view rest) {
  const size_t bytes = start.size() + rest.size();
  const size_t packet_at = stream.size() + kFrameHeaderBytes;
  stream.reserve(packet_at + bytes);
  append_number(stream, static_cast<uint32_t>(bytes));
  append_number(stream, 0);
  stream.append(start).append(rest);
  const uint32_t checksum = checksum_of(std::string_view(stream).substr(packet_at));
  std::memcpy(stream.data() + packet_at - sizeof checksum, &checksum, sizeof checksum);
}

void FrameReader::keep_rest() {
  if (kept_.empty()) piece_ = kept_.assign(piece_);
}

std::optional<std::string_view> FrameReader::next() {
  const std::optional<std::string_view> packet = read_packet();
  if (!packet && !kept_.empty()) {
    piece_ = {};
    std::string().swap(kept_);
  }
  return packet;
}

std::optional<std::string_view> FrameReader::read_packet() {
  if (fault_.empty() && !greeting_) read_greeting();
  if (fault_.empty() && greeting_ && !packet_bytes_) read_header();
  if (!packet_bytes_) return std::nullopt;

  const std::optional<std::string_view> packet = take(*packet_bytes_);
  if (!packet) return std::nullopt;
  packet_bytes_.reset();
  if (trusts_checksums_ || checksum_of(*packet) == checksum_) return packet;
  fault_ = "a frame with a wrong checksum; check that program and the network on the way";
  return std::nullopt;
}

std::optional<std::string_view> FrameReader::take(size_t bytes) {
  const std::string_view part = piece_.substr(0, bytes - gathered_.size());
  piece_.remove_prefix(part.size());
  // Swapping gives the memory back, which clear would not.
  if (!taken_.empty()) std::string().swap(taken_);
  if (part.size() == bytes) return part;

  // A frame that grew by doubling would be copied once more.
  if (const size_t have = gathered_.size() + part.size(); have > gathered_.capacity()) {
    gathered_.reserve(std::min(bytes, kGatheringGrowth * have));
  }
  gathered_.append(part);
  if (gathered_.size() < bytes) return std::nullopt;
  taken_.swap(gathered_);
  return taken_;
}

void FrameReader::read_greeting() {
  std::optional<std::string_view> bytes = take(kGreetingBytes);
  // Another protocol's first words may be shorter than a greeting.
  if (!kMagic.starts_with(bytes.value_or(gathered_).substr(0, kMagic.size()))) {
    fault_ = "something other than roamtree's protocol; check the address and the port";
    return;
  }
  if (!bytes) return;
  bytes->remove_prefix(kMagic.size());
  const Greeting greeting{.version = pop_number(*bytes), .delay = pop_number(*bytes) * 1us};
  if (greeting.version > kWireVersion) {
    fault_ = fmt::format("wire version {}, which is newer than {}; upgrade roamtree here",
                         greeting.version, kWireVersion);
  } else if (greeting.version == 0 || greeting.delay > kMaxDelay) {
    fault_ = "a malformed greeting; check that program";
  } else if (greeting.version < kWireVersion) {
    // The older program would ignore the fields that it does not know, and so never expire a row.
    fault_ = fmt::format("wire version {}, which is older than {}; upgrade roamtree there",
                         greeting.version, kWireVersion);
  } else {
    greeting_ = greeting;
  }
}

void FrameReader::read_header() {
  std::optional<std::string_view> header = take(kFrameHeaderBytes);
  if (!header) return;
  const uint32_t bytes = pop_number(*header);
  if (bytes > kMaxPacketBytes) {
    fault_ = fmt::format("a frame of {} bytes, over the limit of {}; check that program", bytes,
                         kMaxPacketBytes);
    return;
  }
  packet_bytes_ = bytes;
  checksum_ = pop_number(*header);
}

}  // namespace roamtree::net
