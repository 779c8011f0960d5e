#include "net/event_loop.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <poll.h>

#include <functional>
#include <thread>

#include "net/testing.h"

namespace roamtree::net {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Optional;
using ::testing::Pair;

// Records what happens to it, on a loop that runs in the test's thread.
struct Recorder : Process {
  explicit Recorder(const LoopSettings& settings = {}) : loop(settings) {}

  void receive(LinkId from, std::string_view packet) override {
    packets.emplace_back(packet);
    last_link = from;
  }
  void link_closed(LinkId link, bool connected) override { closed.emplace_back(link, connected); }
  Instant turn() override {
    if (is_done()) loop.stop();
    return kNever;
  }
  void run_until(std::function<bool()> done) {
    is_done = std::move(done);
    loop.post([] {});
    loop.run(*this);
  }

  EventLoop loop;
  TcpNetwork& network = loop.network();
  std::function<bool()> is_done;
  std::vector<std::string> packets;
  LinkId last_link = kNoLink;
  std::vector<std::pair<LinkId, bool>> closed;
};

// Sends every packet back, on a thread of its own. It hangs up at "bye".
class Echo : Process {
 public:
  explicit Echo(const LoopSettings& settings = {}) : loop_(settings) {
    EXPECT_EQ(loop_.network().listen("127.0.0.1:0"), std::nullopt);
    address = loop_.network().address();
    thread_ = std::jthread([this] { loop_.run(*this); });
  }
  ~Echo() override { loop_.stop(); }

  Address address;

 private:
  void receive(LinkId from, std::string_view packet) override {
    EXPECT_NE(packet, "after bye");
    if (packet == "bye") loop_.network().close(from);
    loop_.network().send(from, packet);
  }
  void link_closed(LinkId /*link*/, bool /*connected*/) override {}
  Instant turn() override { return kNever; }

  EventLoop loop_;
  std::jthread thread_;
};

// So that a loaded machine cannot fail a test that is not about time-outs.
LoopSettings long_timeouts() {
  return {.links = {.connect_timeout = 1min, .silence_timeout = 1min}};
}

// For a test that is run in the clear and with TLS.
struct EitherWay : testing::TestWithParam<bool> {
  EitherWay() {
    if (GetParam()) settings.links.tls = TestAuthority().context(Role::kServer);
  }
  LoopSettings settings = long_timeouts();
};
INSTANTIATE_TEST_SUITE_P(Tls, EitherWay, testing::Bool());

TEST_P(EitherWay, CarriesPacketsOfEverySizeInOrder) {
  const Echo echo(settings);
  Recorder client(settings);
  const LinkId link = client.network.dial(echo.address.to_string());
  std::vector<std::string> sent;
  for (const size_t size : {size_t{0}, size_t{1}, kMaxPacketBytes, size_t{300'000}, size_t{7}}) {
    sent.emplace_back(size, static_cast<char>('a' + sent.size()));
    client.network.send(link, sent.back());
  }
  EXPECT_GT(client.network.backlog(link), kMaxPacketBytes);
  client.run_until([&] { return client.packets.size() == sent.size(); });
  EXPECT_TRUE(client.packets == sent);
  EXPECT_EQ(client.network.backlog(link), 0);
}

TEST_P(EitherWay, CarriesPacketsInOrderWhenTheSocketFills) {
  const Echo echo(settings);
  Recorder client(settings);
  const LinkId link = client.network.dial(echo.address.to_string());
  const Instant end = client.loop.clock().now() + 300ms;
  for (size_t round = 0; round < 20 || client.loop.clock().now() < end; round++) {
    // One of them is too large for the socket.
    std::vector<std::string> sent;
    for (size_t count = 0; count < 50; count++) {
      sent.emplace_back(count == round % 200 ? 8 << 20 : count * 500, static_cast<char>(count));
      client.network.send(link, sent.back());
      client.network.flush();
    }
    client.run_until([&] { return client.packets.size() == sent.size(); });
    ASSERT_TRUE(std::exchange(client.packets, {}) == sent);
  }
}

// The two ends take turns, and the sockets between them hold far less than the packet.
TEST_P(EitherWay, TellsOfAPacketThatHasPartlyArrived) {
  Recorder server(settings);
  ASSERT_EQ(server.network.listen("127.0.0.1:0"), std::nullopt);
  Recorder client(settings);
  client.is_done = server.is_done = [] { return false; };
  const LinkId link = client.network.dial(server.network.address().to_string());
  client.network.send(link, "hello");
  bool has_told = false;
  while (client.packets.empty()) {
    const bool was_greeted = !server.packets.empty();
    server.loop.run_until(server, Instant{});
    if (!was_greeted && !server.packets.empty()) {
      server.network.send(server.last_link, std::string(kMaxPacketBytes, 'x'));
    }
    client.loop.run_until(client, Instant{});
    has_told |= client.network.arriving_bytes(link) > 0 &&
                client.network.time_since_transfer(link) != Duration::max();
  }
  EXPECT_TRUE(has_told);
  EXPECT_EQ(client.network.arriving_bytes(link), 0);
}

// Takes longer over a "costly" packet than clients have in a whole turn.
struct Laggard : Recorder {
  using Recorder::Recorder;
  void receive(LinkId from, std::string_view packet) override {
    if (packet == "costly") std::this_thread::sleep_for(LinkSettings().client_time_per_turn);
    Recorder::receive(from, packet);
  }
};

TEST(EventLoop, CostlyClientsGetATurnEachAndACheapOneGoesAheadOfThem) {
  Laggard server(long_timeouts());
  ASSERT_EQ(server.network.listen("127.0.0.1:0"), std::nullopt);
  Recorder clients(long_timeouts());
  clients.is_done = server.is_done = [] { return false; };
  std::vector<LinkId> links(7);
  for (LinkId& link : links) {
    link = clients.network.dial(server.network.address().to_string());
    clients.network.send(link, "hello");
  }
  while (server.packets.size() < links.size()) {
    clients.loop.run_until(clients, Instant{});
    server.loop.run_until(server, Instant{});
  }
  const auto send = [&](std::span<const LinkId> some, std::string_view packet) {
    for (const LinkId link : some) clients.network.send(link, packet);
    clients.network.flush();
    // Until the other end can read it.
    std::this_thread::sleep_for(100ms);
  };
  const auto take_turn = [&] {
    server.packets.clear();
    server.run_until([] { return true; });
    return server.packets;
  };

  // The last of these keeps the turns contended while the others come round again.
  const std::span<const LinkId> costly = std::span(links).first(6);
  send(costly, "costly");
  for (int turn = 0; turn < 5; turn++) EXPECT_THAT(take_turn(), ElementsAre("costly"));
  send(costly.subspan(1, 4), "costly");
  send(std::span(links).last(1), "cheap");
  EXPECT_THAT(take_turn(), ElementsAre("costly"));
  EXPECT_THAT(take_turn(), ElementsAre("cheap", "costly"));
}

TEST(EventLoop, ACostlyClientGainsNothingByHavingManyLinks) {
  const TestAuthority authority;
  const auto settings_of = [&](Role role) {
    LoopSettings settings = long_timeouts();
    settings.links.tls = authority.context(role);
    return settings;
  };
  Laggard server(settings_of(Role::kServer));
  ASSERT_EQ(server.network.listen("127.0.0.1:0"), std::nullopt);
  Recorder hoarder(settings_of(Role::kReadOnly));
  Recorder honest(settings_of(Role::kReadWrite));
  hoarder.is_done = honest.is_done = server.is_done = [] { return false; };
  const auto take_turns_until = [&](const auto& is_enough) {
    while (!is_enough()) {
      for (Recorder* process : std::initializer_list<Recorder*>{&hoarder, &honest, &server}) {
        process->loop.run_until(*process, Instant{});
      }
    }
  };
  const auto dial = [&](Recorder& client) {
    const LinkId link = client.network.dial(server.network.address().to_string());
    client.network.send(link, "hello");
    return link;
  };
  const LinkId cheap = dial(honest);
  std::vector<LinkId> costly(40);
  for (LinkId& link : costly) link = dial(hoarder);
  take_turns_until([&] { return server.packets.size() == costly.size() + 1; });

  server.packets.clear();
  for (const LinkId link : costly) hoarder.network.send(link, "costly");
  take_turns_until([&] { return server.packets.size() >= 3; });
  for (int call = 1; call <= 3; call++) {
    honest.network.send(cheap, "cheap");
    take_turns_until([&] { return std::ranges::count(server.packets, "cheap") == call; });
  }
  EXPECT_LT(std::ranges::count(server.packets, "costly"), costly.size() / 2);
}

TEST_P(EitherWay, OneClientsPacketsWaitForTheNextTurnOnceItsTimeIsUp) {
  Laggard server(settings);
  ASSERT_EQ(server.network.listen("127.0.0.1:0"), std::nullopt);
  Recorder clients(settings);
  clients.is_done = server.is_done = [] { return false; };
  const LinkId costly = clients.network.dial(server.network.address().to_string());
  const LinkId other = clients.network.dial(server.network.address().to_string());
  // Returns the most costly packets that one turn took.
  const auto run_until_received = [&](size_t packets) {
    std::ptrdiff_t most = 0;
    while (server.packets.size() < packets) {
      const auto before = std::ranges::count(server.packets, "costly");
      clients.loop.run_until(clients, Instant{});
      server.loop.run_until(server, Instant{});
      most = std::max(most, std::ranges::count(server.packets, "costly") - before);
    }
    return most;
  };
  for (const LinkId link : {costly, other}) clients.network.send(link, "hello");
  run_until_received(2);

  server.packets.clear();
  const std::vector<std::string> sent = {"costly", "a", "costly", "b", "costly", "c", "costly"};
  for (const std::string& packet : sent) clients.network.send(costly, packet);
  EXPECT_EQ(run_until_received(1), 1);
  // This overwrites the buffer that the waiting packets were read into.
  const std::string large(1000, 'x');
  clients.network.send(other, large);
  EXPECT_EQ(run_until_received(sent.size() + 1), 1);
  std::erase(server.packets, large);
  EXPECT_EQ(server.packets, sent);
}

// Favours the link that "server" comes over. Keeps its loop busy, and notes the order of events.
struct Favourer : Recorder {
  using Recorder::Recorder;
  void receive(LinkId from, std::string_view packet) override {
    if (packet == "server") network.favour(from);
    Recorder::receive(from, packet);
  }
  void head_start() override {
    packets.emplace_back("head start");
    in_head_start();
  }
  Instant turn() override {
    for (int task = 0; task < 100; task++) loop.post([] {});
    return Recorder::turn();
  }
  std::function<void()> in_head_start = [] {};
};

TEST(EventLoop, ABusyTurnReadsFavouredLinksFirstAndLast) {
  Favourer busy(long_timeouts());
  busy.network.set_pace(1ms);
  ASSERT_EQ(busy.network.listen("127.0.0.1:0"), std::nullopt);
  Recorder others(long_timeouts());
  const LinkId client = others.network.dial(busy.network.address().to_string());
  const LinkId server = others.network.dial(busy.network.address().to_string());
  others.network.send(client, "client");
  others.network.send(server, "server");
  others.is_done = busy.is_done = [] { return false; };
  while (std::ranges::count(busy.packets, "client") == 0 || busy.packets.back() != "head start") {
    others.loop.run_until(others, Instant{});
    busy.loop.run_until(busy, Instant{});
  }

  const auto send = [&](LinkId link, std::string_view packet) {
    others.network.send(link, packet);
    others.network.flush();
    // Until the other end can read it.
    std::this_thread::sleep_for(100ms);
  };
  send(client, "request");
  send(server, "early");
  busy.in_head_start = [&] { send(server, "late"); };
  busy.packets.clear();
  busy.run_until([] { return true; });
  EXPECT_THAT(busy.packets, ElementsAre("early", "head start", "request", "late"));

  busy.in_head_start = [&] { send(client, "request"); };
  busy.packets.clear();
  busy.run_until([] { return true; });
  EXPECT_THAT(busy.packets, ElementsAre("head start", "request"));
}

TEST(EventLoop, DialsByName) {
  const Echo echo(long_timeouts());
  Recorder client(long_timeouts());
  const std::string name = Address{"localhost", echo.address.port}.to_string();
  client.network.send(client.network.dial(name), "one");
  client.network.send(client.network.dial(name), "one");
  client.run_until([&] { return client.packets.size() + client.closed.size() == 2; });
  EXPECT_THAT(client.packets, ElementsAre("one", "one"));
}

TEST(EventLoop, WritesWhatWasSentBetweenRunsWithoutWaitingForATurn) {
  const Echo echo(long_timeouts());
  Recorder client(long_timeouts());
  const LinkId link = client.network.dial(echo.address.to_string());
  client.network.send(link, "one");
  client.run_until([&] { return !client.packets.empty(); });
  client.network.send(link, "two");
  client.loop.run(client);
  EXPECT_THAT(client.packets, ElementsAre("one", "two"));
}

TEST_P(EitherWay, ServesManyLinks) {
  const Echo echo(settings);
  Recorder client(settings);
  for (int i = 0; i < 300; i++) {
    client.network.send(client.network.dial(echo.address.to_string()), "hello");
  }
  client.run_until([&] { return client.packets.size() + client.closed.size() == 300; });
  EXPECT_THAT(client.closed, IsEmpty());
}

TEST_P(EitherWay, AHostHasOnlySoManyLinksAndGetsThemBack) {
  settings.links.per_host.max_links = 3;
  const Echo echo(settings);
  Recorder client(settings);
  const auto dial = [&] {
    const size_t before = client.packets.size() + client.closed.size();
    const LinkId link = client.network.dial(echo.address.to_string());
    client.network.send(link, "hello");
    client.run_until([&] { return client.packets.size() + client.closed.size() > before; });
    return link;
  };
  const std::array links = {dial(), dial(), dial(), dial()};
  EXPECT_THAT(client.closed, ElementsAre(Pair(links[3], false)));
  client.network.send(links[0], "bye");
  client.run_until([&] { return client.closed.size() == 2; });
  dial();
  EXPECT_EQ(client.packets.size(), 4);
}

TEST_P(EitherWay, TheOldestHandshakeMakesWayForANewOne) {
  settings.links.max_handshakes = 2;
  const Echo echo(settings);
  const Endpoint endpoint = Endpoint::from_number(echo.address).value();
  const std::array silent = {begin_connect(endpoint, 1min), begin_connect(endpoint, 1min)};
  Recorder client(settings);
  client.network.send(client.network.dial(echo.address.to_string()), "hello");
  client.run_until([&] { return client.packets.size() + client.closed.size() == 1; });
  EXPECT_THAT(client.closed, IsEmpty());
  const auto is_closed = [](const Descriptor& socket) {
    pollfd watched{.fd = socket.get(), .events = POLLRDHUP};
    return poll(&watched, 1, 0) == 1;
  };
  EXPECT_TRUE(is_closed(silent[0]));
  EXPECT_FALSE(is_closed(silent[1]));
}

TEST(EventLoop, ReportsThatNobodyListens) {
  Recorder client;
  const LinkId malformed = client.network.dial("no port");
  const LinkId refused = client.network.dial("127.0.0.1:1");
  client.run_until([&] { return client.closed.size() == 2; });
  EXPECT_THAT(client.closed, ElementsAre(Pair(malformed, false), Pair(refused, false)));
}

TEST(EventLoop, APausedServerIsNeverConnectedAndGetsNothing) {
  Recorder paused;
  ASSERT_EQ(paused.network.listen("127.0.0.1:0"), std::nullopt);
  Recorder client({.links = {.connect_timeout = 20ms}});
  const LinkId link = client.network.dial(paused.network.address().to_string());
  client.network.send(link, "write");
  client.run_until([&] { return !client.closed.empty(); });
  EXPECT_THAT(client.closed, ElementsAre(Pair(link, false)));

  paused.is_done = [] { return false; };
  paused.loop.run_until(paused, paused.loop.clock().now() + 20ms);
  EXPECT_THAT(paused.packets, IsEmpty());
  EXPECT_THAT(paused.closed, IsEmpty());
}

// Whether a dial succeeds if the server's greeting comes only after the client's usual timeout.
bool waits_for_a_late_greeting(Recorder& client) {
  Recorder server(long_timeouts());
  EXPECT_EQ(server.network.listen("127.0.0.1:0"), std::nullopt);
  const LinkId link = client.network.dial(server.network.address().to_string());
  client.network.send(link, "write");
  client.closed.clear();
  const Instant greets_at = client.loop.clock().now() + 500ms;
  client.is_done = server.is_done = [] { return false; };
  while (client.closed.empty() && server.packets.empty()) {
    const Instant now = client.loop.clock().now();
    client.loop.run_until(client, now + 5ms);
    if (now > greets_at) server.loop.run_until(server, server.loop.clock().now() + 5ms);
  }
  client.network.close(link);
  return client.closed.empty();
}

TEST(EventLoop, AClientThatReachesNoServerInTimeWaitsLonger) {
  Recorder client({.links = {.connect_timeout = 100ms, .far_timeout = 1min}});
  EXPECT_FALSE(waits_for_a_late_greeting(client));
  EXPECT_TRUE(waits_for_a_late_greeting(client));
  EXPECT_TRUE(waits_for_a_late_greeting(client));
}

TEST(EventLoop, AClientThatHasALinkWaitsNoLonger) {
  const Echo echo(long_timeouts());
  Recorder client({.links = {.connect_timeout = 100ms, .far_timeout = 1min}});
  // On a busy machine, a dial may be too slow to show that the servers are near.
  for (bool was_quick = false; !was_quick;) {
    const Instant began = client.loop.clock().now();
    client.packets.clear();
    client.closed.clear();
    client.network.send(client.network.dial(echo.address.to_string()), "hello");
    client.run_until([&] { return !client.packets.empty() || !client.closed.empty(); });
    was_quick = client.loop.clock().now() - began < 50ms;
  }
  EXPECT_FALSE(waits_for_a_late_greeting(client));
  EXPECT_FALSE(waits_for_a_late_greeting(client));
}

TEST(EventLoop, AServerWaitsForTheGreetingOfAClientThatIsVeryFar) {
  Recorder server({.links = {.far_timeout = 1min}});
  ASSERT_EQ(server.network.listen("127.0.0.1:0"), std::nullopt);
  Recorder client(long_timeouts());
  client.network.send(client.network.dial(server.network.address().to_string()), "write");
  client.is_done = server.is_done = [] { return false; };
  const auto run = [](Recorder& one, Duration time) {
    one.loop.run_until(one, one.loop.clock().now() + time);
  };
  run(server, 100ms);
  run(server, 1200ms);
  run(server, 20ms);
  while (client.closed.empty() && server.packets.empty()) {
    run(client, 5ms);
    run(server, 5ms);
  }
  EXPECT_FALSE(server.packets.empty());
}

TEST(EventLoop, AClosedLinkDeliversNoMoreAndItsPeerIsTold) {
  const Echo echo(long_timeouts());
  Recorder client(long_timeouts());
  const LinkId link = client.network.dial(echo.address.to_string());
  client.network.send(link, "bye");
  client.network.send(link, "after bye");
  client.run_until([&] { return !client.closed.empty(); });
  EXPECT_THAT(client.closed, ElementsAre(Pair(link, true)));
  EXPECT_THAT(client.packets, IsEmpty());
}

TEST(EventLoop, ClosesALinkWhoseBacklogPassesTheBound) {
  const Echo echo(long_timeouts());
  Recorder client({.links = {.max_backlog_bytes = 1000}});
  const LinkId link = client.network.dial(echo.address.to_string());
  for (int i = 0; i < 3; i++) client.network.send(link, std::string(400, 'x'));
  client.run_until([&] { return !client.closed.empty() || !client.packets.empty(); });
  EXPECT_THAT(client.closed, ElementsAre(Pair(link, false)));
}

TEST(EventLoop, ADelaySetOnTheServerHoldsBothDirections) {
  LoopSettings distant = long_timeouts();
  distant.links.round_trip = 40ms;
  const Echo echo(distant);
  Recorder client(long_timeouts());
  const Instant start = client.loop.clock().now();
  client.network.send(client.network.dial(echo.address.to_string()), "ping");
  client.run_until([&] { return !client.packets.empty(); });
  EXPECT_GE(client.loop.clock().now() - start, 40ms);
}

TEST(EventLoop, WhatOnlyAwaitsALinksDelayIsNoBacklog) {
  LoopSettings distant = long_timeouts();
  distant.links.round_trip = 40ms;
  const Echo echo(distant);
  Recorder client(long_timeouts());
  const LinkId link = client.network.dial(echo.address.to_string());
  client.network.send(link, "ping");
  client.run_until([&] { return !client.packets.empty(); });

  client.network.send(link, "pong");
  EXPECT_GT(client.network.backlog(link), 0);
  // With a deadline that has passed, the loop flushes once. That only starts the delay.
  client.loop.run_until(client, client.loop.clock().now());
  EXPECT_EQ(client.network.backlog(link), 0);
}

TEST(EventLoop, RunsEveryPostedTaskInItsPostersOrder) {
  constexpr int kTasks = 20'000;
  Recorder process;
  std::array<int, 4> counts{};
  std::vector<std::jthread> posters;
  for (int& count : counts) {
    posters.emplace_back([&] {
      for (int i = 0; i < kTasks; i++) process.loop.post([&count, i] { EXPECT_EQ(count++, i); });
    });
  }
  process.run_until([&] { return counts == std::array{kTasks, kTasks, kTasks, kTasks}; });
}

TEST(EventLoop, SaysWhyItCannotListen) {
  const Echo echo;
  EventLoop loop;
  EXPECT_THAT(loop.network().listen(echo.address.to_string()), Optional(HasSubstr("in use")));
  EXPECT_THAT(loop.network().listen("7400"), Optional(HasSubstr("HOST:PORT")));
  EXPECT_THAT(loop.network().listen("192.0.2.1:7400"), Optional(HasSubstr("of this machine")));
}

}  // namespace
}  // namespace roamtree::net
