// One HTTP connection, as cpp-httplib reads and writes it, with or without TLS.
//
// The library's own streams would let a peer send an endless header, or a byte a second for ever,
// and they fail once the process has over 1,024 descriptors, as every busy server has. This one has
// a deadline and a limit on what it reads. It blocks, and so belongs to a thread of its own.
//
// The library is shown only a request's first line and its Host header, which is all that any
// answer depends on. It acts on other headers before it calls a handler, and not safely: it matches
// Range with a regular expression that recurses for every byte, until the stack overflows.
#pragma once

#include <httplib.h>
#include <openssl/ssl.h>

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "net/handshake_worker.h"

namespace roamtree::monitor {

// Takes the bytes of a request as they come, and returns the request as the library is to see it:
// empty if it is too long, and nullopt while its headers have not ended.
std::optional<std::string> screen_request(std::string_view received);

class Connection final : public httplib::Stream {
 public:
  // In the clear. The socket must not block, and stays the caller's. `is_busy` is true while it
  // waits for its turn at a handshake, which shutting the socket down would not end.
  Connection(int socket, std::atomic<bool>& is_busy) : socket_(socket), is_busy_(is_busy) {}
  // From now on it speaks TLS. `worker` computes the handshake, at the expense of `host`.
  void use_tls(SSL_CTX& context, net::HandshakeWorker& worker, std::string host);

  // Tells a client with TLS that the answer is whole. It does not wait.
  void say_goodbye();

  // Null without TLS.
  const SSL* tls() const;

  ssize_t read(char* bytes, size_t size) override;
  ssize_t write(const char* bytes, size_t size) override;
  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  // The library only checks that this would fit in a call to select.
  socket_t socket() const override { return 0; }

 private:
  // Reads as far as the empty line that ends the headers. Empty if that does not come.
  std::string read_request();
  std::string_view decrypt(std::string_view input, std::span<char> buffer);
  bool transmit(std::string_view bytes, Duration allowed);
  bool transmit_encrypted(Duration allowed);
  // Waits until the socket is ready. False once the connection is older than `allowed`.
  bool wait(short events, Duration allowed) const;

  const int socket_;
  std::atomic<bool>& is_busy_;
  const Instant opened_ = std::chrono::steady_clock::now();
  std::unique_ptr<net::TlsSession> tls_;
  net::HandshakeWorker* worker_ = nullptr;
  std::string host_;
  // The request as the library is to see it.
  std::optional<std::string> request_;
  size_t taken_ = 0;
};

}  // namespace roamtree::monitor
