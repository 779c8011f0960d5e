#include "net/parse_packet.h"

#include <google/protobuf/arena.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

namespace roamtree::net {
namespace {

namespace protobuf = google::protobuf;

// What the messages of one packet may take in memory, besides the contents of their strings. The
// first is over 40,000 writes, which is twice what a server admits in a turn.
constexpr size_t kMostParsedFromClient = 16 << 20;
constexpr size_t kMostParsedFromServer = 128 << 20;
// No byte on the wire parses into more than this many.
constexpr size_t kMostGrowth = 128;
// A packet begins with its cluster and its sender, each a tag and eight bytes.
constexpr size_t kHeadBytes = 18;
// How much is parsed between looks at the memory.
constexpr int kStrideBytes = 64 << 10;

// Ends early once the arena has grown too large.
class BoundedStream final : public protobuf::io::ZeroCopyInputStream {
 public:
  BoundedStream(std::string_view bytes, const protobuf::Arena& arena, size_t limit)
      : bytes_(bytes.data(), static_cast<int>(bytes.size()), kStrideBytes),
        arena_(arena),
        limit_(limit) {}

  bool is_within_bounds() const { return arena_.SpaceAllocated() <= limit_; }

  bool Next(const void** data, int* size) override {
    return is_within_bounds() && bytes_.Next(data, size);
  }
  void BackUp(int count) override { bytes_.BackUp(count); }
  bool Skip(int count) override { return bytes_.Skip(count); }
  int64_t ByteCount() const override { return bytes_.ByteCount(); }

 private:
  protobuf::io::ArrayInputStream bytes_;
  const protobuf::Arena& arena_;
  const size_t limit_;
};

// A trial run, which needs to know nothing of what messages there are.
bool fits(std::string_view bytes, size_t limit) {
  if (bytes.size() <= limit / kMostGrowth) return true;
  protobuf::Arena arena;
  BoundedStream stream(bytes, arena, limit);
  return protobuf::Arena::CreateMessage<pb::Packet>(&arena)->ParseFromZeroCopyStream(&stream) &&
         stream.is_within_bounds();
}

PeerId sender_of(std::string_view bytes) {
  pb::Packet head;
  return head.ParseFromArray(bytes.data(), kHeadBytes) ? PeerId{head.sender()} : kNobody;
}

}  // namespace

bool parse_packet(std::string_view bytes, pb::Packet& packet,
                  absl::FunctionRef<bool(PeerId)> is_server) {
  if (bytes.size() > kMostParsedFromClient / kMostGrowth &&
      !fits(bytes, is_server(sender_of(bytes)) ? kMostParsedFromServer : kMostParsedFromClient)) {
    return false;
  }
  return packet.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

}  // namespace roamtree::net
