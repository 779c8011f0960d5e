// One connection: its greeting and the frames each way. TcpNetwork decides when to read and write.
//
// The side that accepted greets first, and the dialler says nothing until it has heard that. So a
// link counts as connected only if a running roamtree process is at the other end. With TLS, the
// greetings follow the handshake, so a connected link has also been accepted by both sides.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "net/frame.h"
#include "net/handshake_worker.h"
#include "net/socket.h"
#include "net/tls.h"

namespace roamtree::net {

// The frames that one link has yet to write, in order, each held until its time has come.
class Outbox {
 public:
  // The packet may lie in two places.
  void add(std::string_view start, std::string_view rest = {});
  // Lets the frames added since the last call leave at `time`, which must not go back.
  void release_at(Instant time);
  // The bytes that may leave by `now`.
  std::string_view due(Instant now);
  // Drops the first `bytes` of the due bytes, which have been written.
  void consume(size_t bytes);

  // When more will fall due, or kNever.
  Instant next_release() const { return holds_.empty() ? kNever : holds_.front().until; }
  size_t size() const { return buffer_.size() - written_; }
  // The part of that which has been released, and was not yet due at the last look.
  size_t delayed() const { return size() - due_ - unreleased_; }

 private:
  struct Hold {
    Instant until;
    size_t bytes = 0;
  };

  // Bytes written, then those due, then those held, then those not yet released.
  std::string buffer_;
  size_t written_ = 0;
  size_t due_ = 0;
  std::vector<Hold> holds_;
  size_t unreleased_ = 0;
};

class Link {
 public:
  // `peer` is the other end's address. `delay` is how long this side wants each frame held.
  Link(std::string peer, Duration delay) : peer_(std::move(peer)), delay_(delay) {}

  // `tls` is null for a link in the clear.
  void attach_dialled(Descriptor socket, const TlsContext* tls);
  void attach_accepted(Descriptor socket, const TlsContext* tls);
  // Leaves the computing of the handshake to `worker`, at the expense of `host`. Read the link
  // again whenever the worker reports `tag`.
  void use_worker(HandshakeWorker& worker, std::string host, uint64_t tag);

  // Reads once into `buffer`, which must last until next_packet returns empty. Returns whether
  // there may be more to read.
  bool read(std::span<char> buffer);
  // The packet lasts until the next call.
  std::optional<std::string_view> next_packet();
  // Whether more has been read than next_packet has returned.
  bool has_rest() const { return reader_.has_rest(); }
  // Keeps that for a later turn, and so frees the buffer. Until it is all taken, `read` reads
  // nothing.
  void keep_rest() { reader_.keep_rest(); }
  // The peer has stopped sending, so the socket must be read until it says so.
  void note_hang_up() { hung_up_ = true; }

  void enqueue(std::string_view start, std::string_view rest) { outbox_.add(start, rest); }
  // Only before the first packet has been written.
  Outbox exchange_outbox(Outbox outbox) { return std::exchange(outbox_, std::move(outbox)); }
  // Writes what is due. Returns when more falls due, or kNever.
  Instant write(Instant now);
  size_t arriving_bytes() const { return reader_.gathered_bytes(); }
  size_t backlog() const { return outbox_.size() + (tls_ ? tls_->output().size() : 0); }
  // The part of the backlog that only awaits the link's delay, and so stands for bytes on the wire.
  size_t delayed_bytes() const { return delay_ > 0ns ? outbox_.delayed() : 0; }
  // The memory that the peer makes this side keep, by not reading or by not finishing a frame.
  size_t held_bytes() const { return backlog() + reader_.gathered_bytes(); }

  // Logs that the link is being given up, and why. The reason follows "because".
  void abandon(std::string_view reason);
  bool is_broken() const { return broken_; }
  bool is_connected() const { return connected_; }
  bool is_mid_frame() const { return reader_.is_mid_frame(); }
  Duration time_since_upload_moved() const { return net::time_since_upload_moved(socket_); }
  const Descriptor& socket() const { return socket_; }
  bool awaits_machine() const { return socket_ && is_connecting(socket_); }
  bool has_socket() const { return static_cast<bool>(socket_); }
  // Whether the socket has taken any bytes, which shows that somebody accepted the connection.
  bool has_sent() const { return has_sent_; }
  const std::string& peer() const { return peer_; }
  // Null for a link in the clear, and while a worker has the session.
  const TlsSession* tls() const { return tls_.get(); }

 private:
  std::optional<std::string_view> receive(std::span<char> buffer);
  bool read_encrypted(std::span<char> buffer);
  void note_decrypted(std::string_view bytes);
  void write_encrypted(Instant now);
  bool transmit_encrypted();
  void greet();
  void note_greeting(const Greeting& greeting);
  size_t transmit(std::string_view bytes);

  const std::string peer_;
  Duration delay_;
  Descriptor socket_;
  std::unique_ptr<TlsSession> tls_;
  HandshakeWorker* worker_ = nullptr;
  std::string host_;
  uint64_t tag_ = 0;
  std::unique_ptr<HandshakeWorker::Step> step_;
  FrameReader reader_;
  Outbox outbox_;
  bool accepted_ = false;
  bool has_sent_ = false;
  bool greeted_ = false;
  bool connected_ = false;
  bool hung_up_ = false;
  bool broken_ = false;
};

}  // namespace roamtree::net
