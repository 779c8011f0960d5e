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

#include <memory>
#include <optional>
#include <string>

#include "base/clock.h"

namespace roamtree::monitor {

class Connection final : public httplib::Stream {
 public:
  // The socket must not block, and stays the caller's. `tls` may be null.
  Connection(int socket, SSL_CTX* tls);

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
  std::string read_head();
  // Call it after a read or a write made no progress. Waits until that is worth repeating, and
  // returns false if the time allowed runs out.
  bool wait(Duration allowed) const;

  const int socket_;
  const Instant opened_ = std::chrono::steady_clock::now();
  std::unique_ptr<BIO, decltype(&BIO_free_all)> bio_;
  // The request as the library is to see it.
  std::optional<std::string> request_;
  size_t taken_ = 0;
};

}  // namespace roamtree::monitor
