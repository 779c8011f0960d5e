// The bytes to and from one client, through TLS or not. Nothing blocks, and the handshake happens
// inside the first reads. A write to a closed socket raises SIGPIPE, so ignore that.
#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <variant>

#include "gateway/settings.h"
#include "net/credentials.h"
#include "net/socket.h"

namespace roamtree::gateway {

// This is not net::TlsContext, which demands a certificate and TLS 1.3 of every peer.
using TlsContext = std::shared_ptr<SSL_CTX>;

// Returns the context, which is null if the settings ask for no TLS, or a sentence that says what
// is wrong with them.
std::variant<TlsContext, std::string> make_tls_context(const Settings& settings);

class Stream {
 public:
  Stream(net::Descriptor socket, const TlsContext& tls);

  // The poller has reported the socket.
  void note_event(uint32_t epoll_events);
  // Reads once. Empty if nothing has come, the client has ended, or the stream is broken.
  std::string_view read(std::span<char> buffer);
  // Returns how many bytes were taken. The next call must begin with the rest.
  size_t write(std::string_view bytes);
  // Tells the client that nothing more will be written. Reads then only throw bytes away.
  void end_output();

  bool may_read() const { return may_read_; }
  bool has_input_ended() const { return input_ended_; }
  bool has_output_ended() const { return output_ended_; }
  bool is_broken() const { return broken_; }
  bool is_established() const { return !tls_ || SSL_is_init_finished(tls_.get()) == 1; }
  // Whether the client has shown a certificate whose role does not let it write.
  bool is_read_only() const;

 private:
  size_t read_plain(std::span<char> buffer);
  size_t read_tls(std::span<char> buffer);
  size_t write_tls(std::string_view bytes);

  net::Descriptor socket_;
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_{nullptr, SSL_free};
  bool may_read_ = true;
  bool hung_up_ = false;
  bool input_ended_ = false;
  bool output_ended_ = false;
  bool broken_ = false;
};

}  // namespace roamtree::gateway
