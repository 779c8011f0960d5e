#include "monitor/connection.h"

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <poll.h>
#include <sys/socket.h>

#include <cerrno>
#include <vector>

namespace roamtree::monitor {
namespace {

// A browser's request is under a thousand bytes, apart from the cookies of other services on the
// same host.
constexpr size_t kMostRequestBytes = 16 << 10;
// With TLS there is also a handshake, and there may be records that hold no data.
constexpr size_t kMostSocketBytes = 64 << 10;
constexpr Duration kRequestTimeout = 5s;
// The longest answer is several megabytes, and may go down a tunnel.
constexpr Duration kAnswerTimeout = 60s;

}  // namespace

std::optional<std::string> screen_request(std::string_view received) {
  const size_t end = received.substr(0, kMostRequestBytes).find("\n\r\n");
  if (end == std::string_view::npos && received.size() < kMostRequestBytes) return std::nullopt;
  if (end == std::string_view::npos || end == 0) return "";
  std::string kept;
  for (const absl::string_view line :
       absl::StrSplit(absl::string_view(received.data(), end), '\n')) {
    if (kept.empty() || absl::StartsWithIgnoreCase(line, "host:")) {
      absl::StrAppend(&kept, line, "\n");
    }
  }
  return kept + "\r\n";
}

void Connection::use_tls(SSL_CTX& context, net::HandshakeWorker& worker, std::string host) {
  tls_ = std::make_unique<net::TlsSession>(context, net::TlsSession::Side::kAcceptor);
  worker_ = &worker;
  host_ = std::move(host);
}

const SSL* Connection::tls() const { return tls_ ? &tls_->ssl() : nullptr; }

// The library reads a byte at a time.
ssize_t Connection::read(char* bytes, size_t size) {
  if (!request_) request_ = read_request();
  const size_t count = request_->copy(bytes, size, taken_);
  taken_ += count;
  return count > 0 ? static_cast<ssize_t>(count) : -1;
}

std::string Connection::read_request() {
  std::vector<char> input(net::HandshakeWorker::kStepBytes);
  std::vector<char> buffer(input.size() + net::TlsSession::kRecordBytes);
  std::string received;
  for (size_t total = 0; total < kMostSocketBytes && wait(POLLIN, kRequestTimeout);) {
    const ssize_t count = recv(socket_, input.data(), input.size(), 0);
    if (count < 0 && errno == EAGAIN) continue;
    if (count <= 0) break;
    total += count;
    const std::string_view piece(input.data(), count);
    received += tls_ ? decrypt(piece, buffer) : piece;
    if (tls_ && !transmit_encrypted(kRequestTimeout)) break;
    if (std::optional<std::string> request = screen_request(received)) return *request;
    if (tls_ && !tls_->fault().empty()) break;
  }
  return "";
}

std::string_view Connection::decrypt(std::string_view input, std::span<char> buffer) {
  if (tls_->is_established()) return tls_->decrypt(input, buffer);
  net::HandshakeWorker::Step step(*worker_, host_, /*tag=*/0, std::move(tls_), input);
  is_busy_ = true;
  const std::string_view data = step.finish(tls_, buffer);
  is_busy_ = false;
  return data;
}

ssize_t Connection::write(const char* bytes, size_t size) {
  if (!tls_) return transmit({bytes, size}, kAnswerTimeout) ? static_cast<ssize_t>(size) : -1;
  for (size_t sent = 0; sent < size; sent += net::TlsSession::kRecordBytes) {
    const auto record = std::string_view(bytes, size).substr(sent, net::TlsSession::kRecordBytes);
    if (!tls_->is_established() || !tls_->encrypt(record) || !transmit_encrypted(kAnswerTimeout)) {
      return -1;
    }
  }
  return static_cast<ssize_t>(size);
}

void Connection::say_goodbye() {
  if (!tls_ || !tls_->is_established()) return;
  tls_->say_goodbye();
  transmit_encrypted(0s);
}

bool Connection::transmit(std::string_view bytes, Duration allowed) {
  while (!bytes.empty()) {
    if (const ssize_t sent = send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL); sent >= 0) {
      bytes.remove_prefix(sent);
    } else if (errno != EAGAIN || !wait(POLLOUT, allowed)) {
      return false;
    }
  }
  return true;
}

bool Connection::transmit_encrypted(Duration allowed) {
  const bool is_sent = transmit(tls_->output(), allowed);
  tls_->consume_output(tls_->output().size());
  return is_sent;
}

bool Connection::wait(short events, Duration allowed) const {
  const Duration left = opened_ + allowed - std::chrono::steady_clock::now();
  pollfd watched{.fd = socket_, .events = events};
  return left > 0s && poll(&watched, 1, static_cast<int>(left / 1ms)) != 0;
}

}  // namespace roamtree::monitor
