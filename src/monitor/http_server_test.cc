#include "monitor/http_server.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <poll.h>

#include <array>
#include <atomic>
#include <latch>
#include <thread>
#include <vector>

#include "net/socket.h"

namespace roamtree::monitor {
namespace {

using ::testing::StartsWith;

constexpr const char* kProber = "127.0.0.1";
constexpr const char* kStranger = "127.0.0.9";

struct HttpPort : testing::Test {
  HttpPort() { EXPECT_EQ(server.listen("127.0.0.1:0", ""), std::nullopt); }
  ~HttpPort() override { may_return.count_down(); }

  net::Descriptor connect_from(const char* host) const {
    net::Descriptor connection(socket(AF_INET, SOCK_STREAM, 0));
    const net::Endpoint from = net::Endpoint::from_number({host}).value();
    const net::Endpoint to = net::Endpoint::from_number({"127.0.0.1", server.port()}).value();
    EXPECT_EQ(bind(connection.get(), from.get(), from.size), 0);
    EXPECT_EQ(connect(connection.get(), to.get(), to.size), 0);
    return connection;
  }
  static void ask(const net::Descriptor& connection, const std::string& path) {
    const std::string request = "GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n";
    send(connection.get(), request.data(), request.size(), MSG_NOSIGNAL);
  }
  // Empty if the connection is closed, or stays silent for half a minute.
  static std::string answer_on(const net::Descriptor& connection) {
    pollfd watched{.fd = connection.get(), .events = POLLIN};
    poll(&watched, 1, 30'000);
    std::array<char, 100> bytes{};
    recv(connection.get(), bytes.data(), bytes.size() - 1, MSG_DONTWAIT);
    return bytes.data();
  }

  std::atomic<int> blocked = 0;
  std::latch may_return{1};
  HttpServer server{[this](const Request& request) {
    if (request.path == "/slow") {
      blocked++;
      may_return.wait();
    }
    return Answer::text(kOk, "Yes.\n");
  }};
};

TEST_F(HttpPort, AStrangersIdleConnectionsCloseOnlyEachOther) {
  const net::Descriptor probe = connect_from(kProber);
  std::vector<net::Descriptor> idle(40);
  for (net::Descriptor& connection : idle) connection = connect_from(kStranger);
  ASSERT_EQ(answer_on(idle.front()), "");
  ask(probe, "/healthz");
  EXPECT_THAT(answer_on(probe), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpPort, AStrangersSlowRequestsDelayNoProbeAndTakeFewThreads) {
  std::vector<net::Descriptor> slow(100);
  for (int count = 0; net::Descriptor & connection : slow) {
    connection = connect_from(kStranger);
    ask(connection, "/slow");
    if (++count > 32) continue;
    while (blocked < count) std::this_thread::sleep_for(1ms);
  }
  const net::Descriptor probe = connect_from(kProber);
  ask(probe, "/healthz");
  EXPECT_THAT(answer_on(probe), StartsWith("HTTP/1.1 200"));
  EXPECT_LE(blocked, 40);
}

TEST_F(HttpPort, AFewStrangersTogetherCannotTakeAllTheThreads) {
  for (int count = 0; count < 160; count++) {
    const std::string host = "127.0.0." + std::to_string(10 + count % 8);
    const net::Descriptor connection = connect_from(host.c_str());
    const int before = blocked;
    ask(connection, "/slow");
    pollfd watched{.fd = connection.get(), .events = POLLIN};
    while (blocked == before && poll(&watched, 1, 1) == 0) continue;
  }
  const net::Descriptor probe = connect_from(kProber);
  ask(probe, "/healthz");
  EXPECT_THAT(answer_on(probe), StartsWith("HTTP/1.1 200"));
}

}  // namespace
}  // namespace roamtree::monitor
