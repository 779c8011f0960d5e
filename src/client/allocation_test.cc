// Counts what the engine allocates for a call, from its start to the end of its callback.
#include <gtest/gtest.h>

#include <cstdlib>

#include "client/engine.h"
#include "client/testing.h"
#include "tree/rows.h"

namespace {

thread_local bool is_counting = false;
thread_local size_t allocations = 0;

}  // namespace

// These replace the allocator of the whole test program.
void* operator new(size_t bytes, const std::nothrow_t& /*tag*/) noexcept {
  if (is_counting) allocations++;
  return std::malloc(bytes);
}
[[gnu::noinline]] void* operator new(size_t bytes) {
  if (void* memory = operator new(bytes, std::nothrow)) return memory;
  throw std::bad_alloc();
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, size_t /*bytes*/) noexcept {
  std::free(memory);
}

namespace roamtree::client {
namespace {

// What the test's network allocates is not the client's.
struct UncountedNetwork : InflatingNetwork {
  void send(LinkId link, std::string_view bytes) override {
    const bool was_counting = std::exchange(is_counting, false);
    InflatingNetwork::send(link, bytes);
    is_counting = was_counting;
  }
};

class Allocations : public ::testing::Test {
 protected:
  Allocations() {
    engine.turn();
    pb::Packet packet;
    pb::DirectoryAnswer& answer = *packet.add_control()->mutable_directory_answer();
    answer.set_initialised(true);
    answer.set_time_ms(to_unix_ms(clock.wall()));
    *answer.mutable_directory() = routing::directory_of({"a:1"});
    *packet.add_control()->mutable_route_answer()->add_routes() =
        routing::make_route({}, {kFirstGroup, 1});
    engine.receive(LinkId{1}, from_server(packet));
  }

  // The mean for a call, rounded, once the engine's buffers have grown. `start` is given a key and
  // a callback, and every attempt is answered with `answer`.
  size_t for_each_call(const auto& start, net::FlatAnswer answer) {
    constexpr size_t kCalls = 16;
    for (int round = 0; round < 8; round++) {
      std::vector<std::string> keys(kCalls, key);
      size_t succeeded = 0;
      clock.elapsed += 10ms;
      allocations = 0;
      is_counting = true;
      for (std::string& own_key : keys) {
        start(std::move(own_key), [&](const Result& result) { succeeded += result.ok() ? 1 : 0; });
      }
      engine.turn();
      is_counting = false;
      pb::Packet packet;
      std::string bytes = from_server(packet);
      net::AnswerWriter answers(bytes, {});
      for (const auto& attempt : network.take()) {
        answer.call = attempt.continuation.call();
        answers.add(answer);
      }
      answers.end();
      is_counting = true;
      engine.receive(LinkId{1}, bytes);
      is_counting = false;
      EXPECT_EQ(succeeded, kCalls);
    }
    return (allocations + kCalls / 2) / kCalls;
  }

  // Both are too long to lie inside a std::string.
  const std::string key = std::string(16, 'k');
  const std::string value = std::string(20, 'v');
  routing::ManualClock clock;
  Random random{1};
  UncountedNetwork network;
  Engine engine{
      {.options = {.cluster = {"a:1"}, .policy = Policy::kRoute}}, network, clock, random};

 private:
  static std::string from_server(pb::Packet& packet) {
    packet.set_sender(raw(server_id("a:1")));
    return packet.SerializeAsString();
  }
};

TEST_F(Allocations, ALookupAllocatesOnlyItsValue) {
  const auto get = [&](std::string own_key, auto done) {
    engine.get(std::move(own_key), {}, done);
  };
  EXPECT_LE(for_each_call(get, {.value = value}), 1);
}

TEST_F(Allocations, AScanAllocatesNothingForARow) {
  std::string packed;
  tree::RowWriter rows(packed);
  for (char seat = 0; seat < 20; seat++) rows.add({key + seat, value});
  const auto scan = [&](std::string from, auto done) {
    engine.scan({.from = std::move(from), .limit = 20}, done);
  };
  EXPECT_LE(for_each_call(scan, {.value = packed}), 2);
}

TEST_F(Allocations, AWriteAllocatesNothing) {
  const auto erase = [&](std::string own_key, auto done) {
    engine.erase(std::move(own_key), {}, done);
  };
  EXPECT_EQ(for_each_call(erase, {}), 0);
}

}  // namespace
}  // namespace roamtree::client
