#include "cli/change_loader.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>

#include "base/clock.h"
#include "net/socket.h"

namespace roamtree::cli {
namespace {

// The first load fails at once, and the second only at its timeout, since nothing answers it.
TEST(ChangeLoader, ReportsAFailureOnlyOnceItsOtherLoadsHaveEnded) {
  const net::Descriptor silent(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{};
  address.sin_family = AF_INET;
  address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
  socklen_t size = sizeof address;
  ASSERT_EQ(bind(silent.get(), reinterpret_cast<sockaddr*>(&address), size), 0);
  ASSERT_EQ(getsockname(silent.get(), reinterpret_cast<sockaddr*>(&address), &size), 0);
  ASSERT_EQ(listen(silent.get(), 1), 0);
  ClientOptions options;
  options.cluster = {fmt::format("127.0.0.1:{}", ntohs(address.sin_port))};
  options.timeout = 500ms;
  Client client(options);

  const auto began = std::chrono::steady_clock::now();
  const auto load = [&] {
    ChangeLoader loader(client);
    loader.put({"too large", std::string(kMaxValueBytes + 1, 'v')});
    for (int seat = 0; seat < 300; seat++) loader.put({std::to_string(seat), "free"});
    loader.finish();
  };
  EXPECT_THROW(load(), Failure);
  EXPECT_GE(std::chrono::steady_clock::now() - began, 400ms);
}

}  // namespace
}  // namespace roamtree::cli
