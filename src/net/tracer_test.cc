#include "net/tracer.h"

#include <gtest/gtest.h>

#include "base/serialize.h"
#include "net/answer_section.h"

namespace roamtree::net::tracer_test {
namespace {

// Each process's clock begins somewhere else.
class OwnClock final : public Clock {
 public:
  OwnClock(const Duration& elapsed, Duration offset) : elapsed_(elapsed), offset_(offset) {}
  Instant now() const override { return Instant{} + offset_ + elapsed_; }
  WallTime wall() const override { return {}; }

 private:
  const Duration& elapsed_;
  const Duration offset_;
};

struct Party {
  Party(const Duration& elapsed, Duration offset, bool is_client)
      : clock(elapsed, offset), tracer(clock, kNobody, is_client) {}

  pb::Packet send(std::string_view fields) {
    pb::Packet packet;
    tracer.attach(fields, packet, clock.now());
    return packet;
  }
  void receive(const pb::Packet& packet) {
    for (const pb::CallWaits& trace : packet.traces()) tracer.receive(trace, clock.now());
  }

  OwnClock clock;
  Tracer tracer;
};

std::string lookups(uint64_t first, uint32_t count) {
  std::string calls;
  for (uint64_t call = first; call < first + count; call++) append_call(calls, {.call = call});
  return calls;
}

std::string section_with(uint64_t call) {
  std::string fields;
  append_section(fields, {.trace = 1}, lookups(call, 1));
  return fields;
}

std::string answer_to(uint64_t call) {
  std::string fields;
  AnswerWriter(fields, {.trace = 1}).add({.call = call});
  return fields;
}

std::string reply_to(uint64_t call) {
  pb::Packet packet;
  packet.add_replies()->set_call(call);
  return serialize(packet);
}

class Tracing : public testing::Test {
 protected:
  void carry(Party& from, std::string_view fields, Duration flight, Party& to) {
    const pb::Packet packet = from.send(fields);
    elapsed += flight;
    to.receive(packet);
  }

  Duration elapsed{};
  Party client{elapsed, 5h, true};
  Party relay{elapsed, 1h, false};
  Party home{elapsed, 9h, false};
};

TEST_F(Tracing, AccountsForEveryStageThroughARelayAndBack) {
  client.tracer.begin(7, /*is_write=*/true, client.clock.now() - 1ms);
  elapsed += 2ms;
  carry(client, section_with(7), 3ms, relay);
  elapsed += 4ms;
  carry(relay, section_with(7), 5ms, home);
  elapsed += 6ms;
  home.tracer.note(7, Stage::kLog);
  elapsed += 7ms;
  EXPECT_EQ(home.send(answer_to(8)).traces_size(), 0);
  home.tracer.note(7, Stage::kAnswerPacket);
  elapsed += 8ms;
  carry(home, reply_to(7), 9ms, relay);
  elapsed += 10ms;
  carry(relay, answer_to(7), 11ms, client);

  ASSERT_EQ(client.tracer.finished().size(), 1);
  const FinishedTrace& trace = client.tracer.finished().front();
  EXPECT_TRUE(trace.is_write);
  const Waits expected{{1ms, 2ms, 14ms, 4ms, 14ms, 6ms, 0ms, 0ms, 0ms, 7ms, 8ms, 10ms}};
  EXPECT_EQ(trace.waits, expected);
  EXPECT_EQ(home.tracer.totals().total(), 21ms);
  EXPECT_EQ(relay.tracer.totals().total(), 28ms);
  EXPECT_EQ(relay.send(answer_to(7)).traces_size(), 0);
}

TEST_F(Tracing, PicksEvenlyWhateverTheSectionsSizes) {
  uint64_t calls = 0;
  for (uint32_t size = 1; calls < 20 * Tracer::kAttemptsPerTrace; calls += size++) {
    CallHeader header;
    const uint64_t before = client.tracer.count();
    client.tracer.sample(header, lookups(calls, size), size, client.clock.now());
    EXPECT_EQ(header.trace, client.tracer.count() - before);
  }
  EXPECT_EQ(client.tracer.count(), 21);
  EXPECT_EQ(client.send(section_with(3 * Tracer::kAttemptsPerTrace)).traces_size(), 1);
  EXPECT_EQ(client.send(section_with(3 * Tracer::kAttemptsPerTrace + 1)).traces_size(), 0);
}

TEST_F(Tracing, KeepsFewTracesWhoseCallsNeverCome) {
  pb::Packet packet;
  for (uint64_t call = 1; call <= 2 * Tracer::kMostTraces; call++) {
    pb::CallWaits& trace = *packet.add_traces();
    trace.set_call(call);
    trace.mutable_microseconds()->Resize(100, UINT32_MAX);
  }
  home.receive(packet);
  client.receive(packet);
  EXPECT_EQ(home.tracer.count(), Tracer::kMostTraces);
  EXPECT_EQ(home.tracer.totals().total(), 0ms);
  EXPECT_TRUE(client.tracer.finished().empty());

  elapsed += 1min;
  client.tracer.begin(1 << 20, /*is_write=*/false, client.clock.now());
  carry(client, section_with(1 << 20), 1ms, home);
  EXPECT_EQ(home.send(answer_to(1 << 20)).traces_size(), 1);
  EXPECT_EQ(home.send(answer_to(1)).traces_size(), 0);
}

}  // namespace
}  // namespace roamtree::net::tracer_test
