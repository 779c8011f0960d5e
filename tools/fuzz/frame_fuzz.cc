// Any stream is safe to read, however it is cut, and any packet in it is safe to open and answer.
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include <string>
#include <vector>

#include "base/check.h"
#include "net/frame.h"
#include "net/transport.h"

namespace roamtree::net {
namespace {

struct StoppedClock : Clock {
  Instant now() const override { return Instant(1h); }
  WallTime wall() const override { return from_unix_ms(1); }
};

struct NoNetwork : Network {
  LinkId dial(const std::string& /*address*/) override { return LinkId{1}; }
  void send(LinkId /*link*/, std::string_view /*packet*/) override {}
  size_t backlog(LinkId /*link*/) const override { return 0; }
  void close(LinkId /*link*/) override {}
};

// Mostly good frames, since the fuzzer cannot guess a checksum, with raw bytes between them.
std::string make_stream(FuzzedDataProvider& input) {
  std::string stream = input.ConsumeBool() ? encode(Greeting()) : "";
  while (input.remaining_bytes() > 0) {
    if (input.ConsumeBool()) {
      append_frame(stream, input.ConsumeRandomLengthString());
    } else {
      stream += input.ConsumeRandomLengthString();
    }
  }
  return stream;
}

std::vector<std::string> read_packets(std::string_view stream, size_t piece_bytes) {
  FrameReader reader;
  std::vector<std::string> packets;
  for (size_t at = 0; at < stream.size(); at += piece_bytes) {
    // A copy, so that the sanitizer sees any use of a piece beyond its end or its life.
    const std::string piece(stream.substr(at, piece_bytes));
    reader.feed(piece);
    while (const auto packet = reader.next()) packets.emplace_back(*packet);
  }
  return packets;
}

void open_and_answer(const std::vector<std::string>& packets) {
  NoNetwork network;
  const StoppedClock clock;
  Transport transport(network, clock, server_id("here:1"), "here:1");
  transport.set_cluster(1);
  for (const std::string& bytes : packets) {
    const pb::Packet* packet = transport.open(LinkId{2 + bytes.size() % 2}, bytes);
    if (packet != nullptr) transport.to(PeerId{packet->sender()}).MergeFrom(*packet);
    transport.median_wall_clock();
    transport.flush();
  }
}

}  // namespace
}  // namespace roamtree::net

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace roamtree::net;
  spdlog::set_level(spdlog::level::off);
  const google::protobuf::LogSilencer silencer;
  FuzzedDataProvider input(data, size);
  const auto piece_bytes = input.ConsumeIntegralInRange<size_t>(1, 64);
  const std::string stream = make_stream(input);
  const std::vector<std::string> packets = read_packets(stream, piece_bytes);
  RT_CHECK(packets == read_packets(stream, stream.size()));
  open_and_answer(packets);
  return 0;
}
