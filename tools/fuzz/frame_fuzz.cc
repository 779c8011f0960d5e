// Any stream is safe to read, however it is cut, and any packet in it is safe to open and answer.
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include <string>
#include <vector>

#include "base/check.h"
#include "net/answer_section.h"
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

// A packet must parse into the same, a message at a time and as a whole.
void compare_with_protobuf(const std::string& bytes) {
  PacketParser parser;
  if (!parser.parse(bytes, [](PeerId) { return true; })) return;
  pb::Packet joined = parser.packet();
  if (!parser.for_each_reply([&](pb::Reply& each) { *joined.add_replies() = each; }) ||
      !parser.for_each_continuation(
          [&](pb::Continuation& each) { *joined.add_continuations() = each; })) {
    return;
  }
  pb::Packet whole;
  if (!whole.ParseFromString(bytes)) return;
  pb::Packet sections;
  RT_CHECK(sections.ParseFromString(std::string(parser.call_sections())));
  *joined.mutable_call_sections() = sections.call_sections();
  RT_CHECK(sections.ParseFromString(std::string(parser.answer_sections())));
  *joined.mutable_answer_sections() = sections.answer_sections();
  RT_CHECK(whole.SerializeAsString() == joined.SerializeAsString());
}

void refuse_sections(Transport& transport, PeerId sender) {
  const auto refuse = [&](const auto& section) {
    transport.write_answers(sender, flow::Urgency::kAtOnce, [&](std::string& fields) {
      append_refusals(fields, section, pb::Reply::OVERLOADED);
    });
  };
  for_each_answer_section(transport.answer_sections(), refuse);
  transport.for_each_call_section(refuse);
}

void open_and_answer(const std::vector<std::string>& packets) {
  using enum flow::Urgency;
  NoNetwork network;
  const StoppedClock clock;
  Transport transport(network, clock, server_id("here:1"), "here:1");
  transport.set_cluster(1);
  for (const std::string& bytes : packets) {
    compare_with_protobuf(bytes);
    const pb::Packet* packet = transport.open(LinkId{2 + bytes.size() % 2}, bytes);
    if (packet != nullptr) {
      const PeerId sender{packet->sender()};
      transport.to(sender).MergeFrom(*packet);
      transport.for_each_reply(
          [&](pb::Reply& reply) { transport.reply_to(sender, kAtOnce) = reply; });
      transport.for_each_continuation(
          [&](pb::Continuation& each) { transport.post(sender, kAtOnce, each); });
      refuse_sections(transport, sender);
    }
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
