// The bytes to and from one client, through TLS or not. Nothing blocks, and a read takes one
// bounded piece from the socket. The first reads pass the handshake to a worker, a step at a time.
#pragma once

#include <absl/functional/function_ref.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <variant>

#include "gateway/presence.h"
#include "gateway/settings.h"
#include "net/credentials.h"
#include "net/handshake_worker.h"
#include "net/socket.h"

namespace roamtree::gateway {

// This is not net::TlsContext, which demands a certificate and TLS 1.3 of every peer.
using TlsContext = std::shared_ptr<SSL_CTX>;

// Returns the context, which is null if the settings ask for no TLS, or a sentence that says what
// is wrong with them.
std::variant<TlsContext, std::string> make_tls_context(const Settings& settings);

// What the kernel knows of a connection that has just been accepted.
struct Arrival {
  // At least the time since the client found itself connected.
  Duration age{};
  Duration round_trip{};

  // The earliest that the client can have found itself connected. The listener had no connection
  // waiting at `none_waited_at`.
  Instant connected_at(Instant now, Instant none_waited_at) const;
};
Arrival arrival_of(const net::Descriptor& socket);

// `ask` gets the socket's TCP_INFO.
Delivery delivery_of(int socket, absl::FunctionRef<tcp_info(int)> ask);

class Stream {
 public:
  // In the clear.
  explicit Stream(net::Descriptor socket) : socket_(std::move(socket)) {}
  // Read it again whenever `worker` reports `tag`.
  Stream(net::Descriptor socket, SSL_CTX& tls, net::HandshakeWorker& worker, std::string host,
         uint64_t tag);

  // The poller has reported the socket, and had nothing new to report at `came_after`.
  void note_event(uint32_t epoll_events, Instant came_after);
  // Reads once, at most `most_bytes`, and returns the data that this completes. The buffer must
  // hold twice that, and a record of TLS.
  std::string_view read(std::span<char> buffer, size_t most_bytes);
  // Returns how many bytes were taken. The next call must begin with the rest.
  size_t write(std::string_view bytes);
  // Tells the client that nothing more will be written. Reads then only throw bytes away.
  void end_output();
  // A sender that has lost packets holds its close back until its bytes are acknowledged, which the
  // kernel would put off for 40 ms.
  void acknowledge_now() const;
  // With TLS: sends the first byte of the next reply's record, which is always the same. A
  // client that has closed answers with a reset, and one that has only finished sending does not.
  void send_byte_ahead();
  // The same, but only once in all.
  void probe();
  // Whether the client's last packet, such as its close, came a while after its last data.
  bool has_waited_since_sending() const;
  // Returns whether the kernel holds bytes for which the client has no room yet. Meanwhile, keeps
  // the kernel from ending the connection after `silence`, which would cut a reply short.
  bool wait_for_room(Duration silence);
  // Returns a function, for any thread, that tells whether the client has closed. Its answer means
  // nothing once the stream has been destroyed.
  std::function<bool()> close_detector() const;
  // Likewise, what has become of the replies.
  std::function<Delivery()> acknowledgement_detector() const;

  bool may_read() const { return step_ ? step_->is_done() : may_read_; }
  // Nothing of the last read reached the kernel before this.
  Instant input_came_after() const { return input_came_after_; }
  bool has_hung_up() const { return hung_up_; }
  bool has_input_ended() const { return input_ended_; }
  bool has_output_ended() const { return output_ended_; }
  bool is_broken() const { return broken_; }
  bool is_established() const { return !step_ && (!tls_ || tls_->is_established()); }
  // Whether the client has shown a certificate whose role does not let it write.
  bool is_read_only() const;
  // The role and name in the client's certificate, or empty.
  std::string holder() const;

 private:
  std::string_view receive(std::span<char> buffer);
  std::string_view read_tls(std::span<char> buffer, size_t most_bytes);
  size_t transmit(std::string_view bytes);
  bool transmit_encrypted();
  size_t write_tls(std::string_view bytes);

  net::Descriptor socket_;
  // With TLS there is either a session, or the step for which the worker has it.
  std::unique_ptr<net::TlsSession> tls_;
  std::unique_ptr<net::HandshakeWorker::Step> step_;
  net::HandshakeWorker* worker_ = nullptr;
  std::string host_;
  uint64_t tag_ = 0;
  // The bytes that are in the session's output. They count as taken once that has all been sent.
  size_t encrypted_bytes_ = 0;
  Instant input_came_after_ = kNever;
  Instant unread_came_after_ = kNever;
  bool has_sent_ = false;
  bool has_probed_ = false;
  bool is_one_byte_ahead_ = false;
  bool may_have_unsent_ = false;
  bool waits_for_room_ = false;
  bool may_read_ = true;
  bool hung_up_ = false;
  bool input_ended_ = false;
  bool output_ended_ = false;
  bool broken_ = false;
};

}  // namespace roamtree::gateway
