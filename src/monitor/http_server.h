// A read-only HTTP server that can be left facing strangers, and that sleeps while nobody asks.
//
// One thread accepts. Each connection carries one request, on a thread of its own, and there are
// never more than a few dozen. The host that has the most loses its oldest to make room, and the
// thread that accepts never waits for a handler. With credentials it speaks only TLS, and one more
// thread computes the handshakes. Whoever shows no certificate from the same authority, as an
// orchestrator's probe cannot, is told only the status codes of /healthz and /readyz.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace roamtree::monitor {

inline constexpr int kOk = 200;
inline constexpr int kBadRequest = 400;
inline constexpr int kForbidden = 403;
inline constexpr int kNotFound = 404;
inline constexpr int kUnavailable = 503;

struct Request {
  std::string path;
  // The value of ?seconds=, or "".
  std::string seconds;
  // Why the sender may not do what an operator may, as a sentence; "" if it may.
  std::string denial;
};

struct Answer {
  static Answer text(int status, std::string body) {
    return {status, "text/plain; charset=utf-8", std::make_shared<std::string>(std::move(body))};
  }

  int status = 0;
  std::string type;
  // Not empty.
  std::shared_ptr<const std::string> body;
};

class HttpServer {
 public:
  // Called on many threads at once. It must return within a few seconds.
  using Handler = std::function<Answer(const Request&)>;

  explicit HttpServer(Handler handler);
  // Closes every connection, and waits for the handlers.
  ~HttpServer();

  // Call it once. Port 0 is any that is free, and `credentials` may be "". Returns a sentence on
  // what is wrong, if anything is.
  [[nodiscard]] std::optional<std::string> listen(const std::string& address,
                                                  const std::string& credentials);
  uint16_t port() const;

 private:
  class Core;
  std::unique_ptr<Core> core_;
};

}  // namespace roamtree::monitor
