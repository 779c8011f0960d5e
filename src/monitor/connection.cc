#include "monitor/connection.h"

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <poll.h>

#include <array>

#include "base/check.h"

namespace roamtree::monitor {
namespace {

// A browser's request is under a thousand bytes, apart from the cookies of other services on the
// same host.
constexpr size_t kMostRequestBytes = 16 << 10;
constexpr Duration kRequestTimeout = 5s;
// The longest answer is several megabytes, and may go down a tunnel.
constexpr Duration kAnswerTimeout = 60s;

BIO* open(int socket, SSL_CTX* tls) {
  BIO* plain = BIO_new_socket(socket, BIO_NOCLOSE);
  if (tls == nullptr) return plain;
  // Pushing onto nothing would leave the bare socket, whose caller is asked for no certificate.
  BIO* secure = BIO_new_ssl(tls, /*client=*/0);
  RT_CHECK(secure != nullptr);
  return BIO_push(secure, plain);
}

std::string keep_only_host(const std::string& head) {
  if (head.empty()) return "";
  std::string kept;
  for (const absl::string_view line : absl::StrSplit(head, '\n')) {
    if (kept.empty() || absl::StartsWithIgnoreCase(line, "host:")) {
      absl::StrAppend(&kept, line, "\n");
    }
  }
  return kept + "\r\n";
}

}  // namespace

Connection::Connection(int socket, SSL_CTX* tls)
    : socket_(socket), bio_(open(socket, tls), BIO_free_all) {}

const SSL* Connection::tls() const {
  SSL* tls = nullptr;
  BIO_get_ssl(bio_.get(), &tls);
  return tls;
}

// The library reads a byte at a time.
ssize_t Connection::read(char* bytes, size_t size) {
  if (!request_) request_ = keep_only_host(read_head());
  const size_t count = request_->copy(bytes, size, taken_);
  taken_ += count;
  return count > 0 ? static_cast<ssize_t>(count) : -1;
}

std::string Connection::read_head() {
  std::string received;
  while (received.size() < kMostRequestBytes) {
    std::array<char, 4096> more;
    if (const int count = BIO_read(bio_.get(), more.data(), more.size()); count > 0) {
      received.append(more.data(), count);
      if (const size_t end = received.find("\n\r\n"); end != std::string::npos) {
        return received.substr(0, end);
      }
    } else if (!wait(kRequestTimeout)) {
      break;
    }
  }
  return "";
}

ssize_t Connection::write(const char* bytes, size_t size) {
  for (size_t sent = 0; sent < size;) {
    if (size_t count = 0; BIO_write_ex(bio_.get(), bytes + sent, size - sent, &count) == 1) {
      sent += count;
    } else if (!wait(kAnswerTimeout)) {
      return -1;
    }
  }
  return static_cast<ssize_t>(size);
}

bool Connection::wait(Duration allowed) const {
  const Duration left = opened_ + allowed - std::chrono::steady_clock::now();
  if (!BIO_should_retry(bio_.get()) || left <= 0s) return false;
  pollfd watched{.fd = socket_,
                 .events = BIO_should_write(bio_.get()) ? short{POLLOUT} : short{POLLIN}};
  return poll(&watched, 1, static_cast<int>(left / 1ms)) != 0;
}

}  // namespace roamtree::monitor
