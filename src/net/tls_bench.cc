// What each part of security costs. journal/security.md has the figures.
#include <benchmark/benchmark.h>

#include "net/aliases.h"
#include "net/parse_packet.h"
#include "net/permissions.h"
#include "net/testing.h"

namespace roamtree::net {
namespace {

bool parse(std::string_view bytes, PacketParser& parser,
           absl::FunctionRef<void(pb::Continuation&)> take) {
  return parser.parse(bytes, [](PeerId) { return false; }) && parser.for_each_continuation(take);
}

// Both sides' work, as in all of these.
void handshake(benchmark::State& state) {
  const TestAuthority authority;
  const auto client = authority.context(Role::kReadWrite);
  const auto server = authority.context(Role::kServer);
  for ([[maybe_unused]] auto round : state) SessionPair link(*client, *server);
}
BENCHMARK(handshake);

void encrypt_and_decrypt(benchmark::State& state) {
  const TestAuthority authority;
  SessionPair link(*authority.context(Role::kReadWrite), *authority.context(Role::kServer));
  const std::string packet(state.range(0), 'x');
  for ([[maybe_unused]] auto round : state) {
    benchmark::DoNotOptimize(link.dialler.encrypt(packet));
    benchmark::DoNotOptimize(carry(link.dialler, link.acceptor, link.buffer));
  }
}
BENCHMARK(encrypt_and_decrypt)->Arg(100)->Arg(1000)->Arg(16'000);

// Four lookups and a write.
std::string typical_packet() {
  pb::Packet packet;
  packet.set_cluster(1);
  packet.set_sender(1);
  for (uint64_t i = 0; i < 5; i++) {
    pb::Continuation& continuation = *packet.add_continuations();
    continuation.set_call(i << 30);
    continuation.set_key("event7/seat12");
    continuation.set_group(17);
    continuation.set_epoch(300);
    continuation.set_timeout_ms(200);
  }
  pb::Write& write = *packet.mutable_continuations(0)->mutable_write();
  write.set_kind(pb::Write::INSERT);
  write.set_value("a holder");
  write.mutable_session_id()->set_session(1);
  write.mutable_session_id()->set_sequence(100'000);
  write.mutable_session_id()->set_acknowledged(99'990);
  write.mutable_session_id()->set_created_ms(uint64_t{1} << 40);
  return packet.SerializeAsString();
}

void parse(benchmark::State& state) {
  const std::string bytes = typical_packet();
  PacketParser parser;
  for ([[maybe_unused]] auto round : state) {
    benchmark::DoNotOptimize(parse(bytes, parser, [](pb::Continuation&) {}));
  }
}
BENCHMARK(parse);

void screen_parse_and_alias(benchmark::State& state) {
  const std::string bytes = typical_packet();
  const Principal principal{Role::kReadWrite, "ann"};
  PacketParser parser;
  Aliases aliases;
  const auto alias = [&](pb::Continuation& continuation) {
    aliases.apply(principal, continuation);
  };
  for ([[maybe_unused]] auto round : state) {
    if (find_forbidden(principal.role, bytes) || !parse(bytes, parser, alias)) std::abort();
    aliases.apply(principal, parser.packet());
  }
}
BENCHMARK(screen_parse_and_alias);

}  // namespace
}  // namespace roamtree::net
