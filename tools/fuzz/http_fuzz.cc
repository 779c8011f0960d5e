// Whatever a stranger sends to the HTTP port, it gets an answer in HTTP or none, and the port
// lives.
#include <fuzzer/FuzzedDataProvider.h>
#include <netinet/in.h>

#include <array>
#include <string>

#include "base/check.h"
#include "monitor/http_server.h"
#include "net/socket.h"

namespace roamtree::monitor {
namespace {

const net::Endpoint& port() {
  static HttpServer server([](const Request& request) {
    return Answer::text(kOk, request.path + request.seconds + request.denial + '\n');
  });
  static const net::Endpoint endpoint = [] {
    RT_CHECK(!server.listen("127.0.0.1:0", ""));
    return net::Endpoint::from_number({"127.0.0.1", server.port()}).value();
  }();
  return endpoint;
}

// The library that parses is built without coverage, so the fuzzer is given the words of a request.
// A piece may be repeated, since long runs are what overflow a stack.
std::string make_request(FuzzedDataProvider& input) {
  std::string request = input.PickValueInArray({"GET /", "HEAD /", "POST /", ""});
  while (input.remaining_bytes() > 0 && request.size() < 20'000) {
    const std::string piece =
        input.ConsumeBool() ? input.ConsumeRandomLengthString(64)
                            : input.PickValueInArray(
                                  {" HTTP/1.1\r\n", " HTTP/1.0\r\n", "Host: ", "localhost", ":80",
                                   "[::1]", "Range: bytes=", "0-1,", "Content-Length: ", "\r\n",
                                   "\r\n\r\n", "?seconds=", "&", "%2e", "%u0041", "/..", "#"});
    for (int count = input.PickValueInArray({1, 1, 1, 1, 3, 1000}); count > 0; count--) {
      request += piece;
    }
  }
  return request + " HTTP/1.1\r\n\r\n";
}

std::string answer_to(const std::string& request) {
  const net::Descriptor connection(socket(AF_INET, SOCK_STREAM, 0));
  RT_CHECK(connect(connection.get(), port().get(), port().size) == 0);
  send(connection.get(), request.data(), request.size(), MSG_NOSIGNAL);
  std::string answer;
  std::array<char, 4096> bytes;
  for (ssize_t count = 0; (count = recv(connection.get(), bytes.data(), bytes.size(), 0)) > 0;) {
    answer.append(bytes.data(), count);
  }
  // A reset leaves no port waiting.
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  setsockopt(connection.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof(at_once));
  return answer;
}

}  // namespace
}  // namespace roamtree::monitor

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace roamtree::monitor;
  FuzzedDataProvider input(data, size);
  const std::string answer = answer_to(make_request(input));
  RT_CHECK(answer.empty() || answer.starts_with("HTTP/1.1 "));
  return 0;
}
