// How handshakes share the worker, make way for each other, and are tried again. Time passes here
// only when a test says so.
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <poll.h>

#include <latch>
#include <list>

#include "net/handshake_worker.h"
#include "net/tcp_network.h"
#include "net/testing.h"

namespace roamtree::net {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Side = TlsSession::Side;

struct Handshakes : testing::Test {
  const std::shared_ptr<const TlsContext> tls = TestAuthority().context(Role::kServer);
};

// A worker that does nothing until it is asked in which order it did everything.
class HeldWorker {
 public:
  explicit HeldWorker(const TlsContext& tls) : tls_(tls) {
    begin("first", 0);
    is_held_.wait();
  }
  void begin(const std::string& host, uint64_t tag) {
    steps.emplace_back(worker_, host, tag, std::make_unique<TlsSession>(tls_, Side::kAcceptor),
                       TlsSession(tls_, Side::kDialler).output());
  }
  void go_on(const std::string& host, uint64_t tag) {
    TlsSession dialler(tls_, Side::kDialler);
    auto acceptor = std::make_unique<TlsSession>(tls_, Side::kAcceptor);
    carry(dialler, *acceptor, buffer_);
    carry(*acceptor, dialler, buffer_);
    steps.emplace_back(worker_, host, tag, std::move(acceptor), dialler.output());
  }
  std::vector<uint64_t> order() {
    worker_.take_done();
    may_go_.count_down();
    buffer_.resize(HandshakeWorker::kStepBytes + TlsSession::kRecordBytes);
    for (HandshakeWorker::Step& step : steps) {
      std::unique_ptr<TlsSession> session;
      step.finish(session, buffer_);
      EXPECT_EQ(session->fault(), "");
    }
    return worker_.take_done();
  }

 private:
  const TlsContext& tls_;
  std::string buffer_;
  std::latch is_held_{1};
  std::latch may_go_{1};
  HandshakeWorker worker_{[this] {
    if (!is_held_.try_wait()) is_held_.count_down();
    may_go_.wait();
  }};

 public:
  std::list<HandshakeWorker::Step> steps;
};

TEST_F(Handshakes, OneHostsFloodDoesNotHoldUpAnotherHost) {
  HeldWorker worker(*tls);
  for (int i = 0; i < 50; i++) worker.begin("greedy", 1);
  worker.begin("modest", 2);
  for (int i = 0; i < 50; i++) worker.begin("greedy", 1);
  const std::vector<uint64_t> order = worker.order();
  EXPECT_LE(std::ranges::find(order, 2) - order.begin(), 1);
}

TEST_F(Handshakes, ThoseThatHaveBegunEndBeforeOthersBeginAndThoseGivenUpCostNothing) {
  HeldWorker worker(*tls);
  worker.begin("a", 1);
  worker.begin("b", 2);
  worker.go_on("c", 3);
  worker.begin("d", 4);
  worker.begin("e", 5);
  worker.steps.pop_back();
  EXPECT_THAT(worker.order(), ElementsAre(3, 4, 2, 1));
}

// A network, and a process that records what it is told.
struct Driven : Clock, Process {
  explicit Driven(const LinkSettings& settings) : network(settings, *this, poller, turns) {}

  Instant now() const override { return time; }
  WallTime wall() const override { return {}; }
  void receive(LinkId /*from*/, std::string_view packet) override { packets.emplace_back(packet); }
  void link_closed(LinkId link, bool /*connected*/) override { closed.push_back(link); }
  Instant turn() override { return kNever; }
  void take_turn(Duration wait = 1ms) {
    network.note(poller.wait(wait));
    network.deliver(*this);
    network.flush();
  }

  Instant time{1h};
  Poller poller;
  Turns turns{0ms};
  TcpNetwork network;
  std::vector<std::string> packets;
  std::vector<LinkId> closed;
};

// Dials every 50 ms for ten seconds, as a client's transport would. Returns how many of those
// reached a listener that hangs up at each hello.
int dials_that_arrive(Driven& client, const Descriptor& listener) {
  int arrived = 0;
  for (const Instant end = client.time + 10s; client.time < end; client.time += 50ms) {
    client.network.dial(local_address(listener).to_string());
    Descriptor accepted;
    for (client.closed.clear(); client.closed.empty(); client.take_turn(0ms)) {
      Endpoint from;
      if (!accepted) accepted = accept_from(listener, from, 1min);
      if (char byte = 0; accepted && recv(accepted.get(), &byte, 1, 0) == 1) {
        arrived++;
        accepted = Descriptor();
      }
    }
  }
  return arrived;
}

TEST_F(Handshakes, AClientBacksOffWhileTheyFail) {
  Driven client({.silence_timeout = 1min, .tls = tls});
  const int arrived = dials_that_arrive(client, std::get<Descriptor>(listen_on("127.0.0.1:0")));
  EXPECT_GE(arrived, 8);
  EXPECT_LE(arrived, 15);
}

TEST_F(Handshakes, AServerDoesNotBackOffFromItsPeers) {
  Driven server({.silence_timeout = 1min, .tls = tls});
  ASSERT_EQ(server.network.listen("127.0.0.1:0"), std::nullopt);
  EXPECT_EQ(dials_that_arrive(server, std::get<Descriptor>(listen_on("127.0.0.1:0"))), 200);
}

// Bound to an address, and so refuses connections until it listens.
Descriptor bound_to(const std::string& host) {
  Descriptor bound(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
  const Endpoint endpoint = Endpoint::from_number({host}).value();
  EXPECT_EQ(bind(bound.get(), endpoint.get(), endpoint.size), 0);
  return bound;
}

TEST_F(Handshakes, ARefusedConnectionIsTriedAgainAtOnce) {
  Driven client({.silence_timeout = 1min, .tls = tls});
  const Descriptor port = bound_to("127.0.0.1");
  ASSERT_EQ(dials_that_arrive(client, port), 0);
  ASSERT_EQ(listen(port.get(), 1), 0);
  client.closed.clear();
  client.network.dial(local_address(port).to_string());
  client.take_turn();
  EXPECT_THAT(client.closed, IsEmpty());
}

TEST_F(Handshakes, ADiallerThatWasSlowToReadAnAnswerStillFinishes) {
  Driven server({.silence_timeout = 1min, .tls = tls});
  ASSERT_EQ(server.network.listen("127.0.0.1:0"), std::nullopt);
  Driven client({.silence_timeout = 1min, .tls = tls});
  client.network.send(client.network.dial(server.network.address().to_string()), "hello");
  client.network.flush();
  // The client's only event with input is the server's answer to its hello.
  for (bool is_answered = false; !is_answered;) {
    server.take_turn();
    const std::span<const epoll_event> events = client.poller.wait(0ms);
    is_answered = !events.empty() && (events[0].events & EPOLLIN) != 0;
    client.network.note(events);
    client.network.flush();
  }
  client.time += 4s;
  while (server.packets.empty() && client.closed.empty()) {
    client.take_turn();
    server.take_turn();
  }
  EXPECT_THAT(server.packets, ElementsAre("hello"));
}

// Each side runs for ten seconds while the other stands still, so that is how far apart they seem.
TEST_F(Handshakes, AFarClientConnectsThoughEachOfItsDialsFailsOnTime) {
  for (const auto& context : {decltype(tls)(), tls}) {
    Driven server({.silence_timeout = 1min, .tls = context});
    ASSERT_EQ(server.network.listen("127.0.0.1:0"), std::nullopt);
    Driven client({.silence_timeout = 1min, .tls = context});
    size_t dials = 0;
    for (int round = 0; round < 6 && server.packets.empty(); round++) {
      for (const Instant end = client.time + 10s; client.time < end; client.time += 100ms) {
        if (client.closed.size() == dials) {
          client.network.send(client.network.dial(server.network.address().to_string()),
                              std::to_string(++dials));
        }
        client.take_turn(1ms);
      }
      // At first the server might as well be paused, and no dial may wait over 3 s for it.
      EXPECT_GE(client.closed.size(), 3);
      for (; server.time < client.time; server.time += 100ms) server.take_turn(5ms);
    }
    // Nothing arrives that was sent on a dial which the client was told had failed.
    EXPECT_THAT(server.packets, ElementsAre(std::to_string(client.closed.size() + 1)));
  }
}

TEST_F(Handshakes, AServerWaitsLongForOnlyAFewAndNotForEver) {
  Driven server({.silence_timeout = 1min, .per_host = {.max_handshakes = 16}});
  ASSERT_EQ(server.network.listen("127.0.0.1:0"), std::nullopt);
  std::vector<Descriptor> sockets;
  std::vector<pollfd> watched;
  for (int count = 0; count < 5; count++) {
    sockets.push_back(begin_connect(Endpoint::from_number(server.network.address()).value(), 1min));
    watched.push_back({.fd = sockets.back().get(), .events = POLLRDHUP});
    pollfd greeted{.fd = sockets.back().get(), .events = POLLIN};
    while (poll(&greeted, 1, 0) == 0) server.take_turn();
  }
  for (const auto& [wait, closed] : {std::pair(3s, 3), std::pair(87s, 5)}) {
    server.time += wait;
    while (poll(watched.data(), watched.size(), 0) < closed) server.take_turn();
    EXPECT_EQ(poll(watched.data(), watched.size(), 0), closed);
  }
}

TEST_F(Handshakes, TheHostThatHasTheMostMakesWay) {
  Driven server({.silence_timeout = 1min, .max_handshakes = 4, .tls = tls});
  ASSERT_EQ(server.network.listen("127.0.0.1:0"), std::nullopt);
  const Endpoint to = Endpoint::from_number(server.network.address()).value();
  std::vector<Descriptor> sockets;
  std::vector<pollfd> watched;
  for (const char* host : {"127.0.0.1", "127.0.0.9", "127.0.0.9", "127.0.0.9", "127.0.0.9"}) {
    sockets.push_back(bound_to(host));
    ASSERT_TRUE(connect(sockets.back().get(), to.get(), to.size) == 0 || errno == EINPROGRESS);
    watched.push_back({.fd = sockets.back().get(), .events = POLLRDHUP});
  }
  while (poll(watched.data(), watched.size(), 0) == 0) server.take_turn();
  EXPECT_EQ(watched[0].revents, 0);
}

}  // namespace
}  // namespace roamtree::net
