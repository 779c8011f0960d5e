// One client: a Conversation carried over a Stream, and the rules for giving up on that client.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "gateway/conversation.h"
#include "gateway/sequencer.h"
#include "gateway/stream.h"

namespace roamtree::gateway {

// The most that a turn reads from one connection, so that it cannot starve the others.
inline constexpr size_t kReadBytes = 64 << 10;

class Connection {
 public:
  Connection(Stream stream, std::string host, SharedState& shared_state, Caller caller,
             Sequencer& sequencer, Instant now);

  void note_event(uint32_t epoll_events, Instant came_after);
  void send_byte_ahead() {
    if (stream_) stream_->send_byte_ahead();
  }
  Conversation& conversation() { return conversation_; }
  Caller& caller() { return caller_; }

  // Reads once, runs what it can, and writes. Returns whether there is more to do at once.
  bool serve(std::span<char> buffer, Instant now);
  // Starts the commands that waited for the budget of rows. Follow it with `serve`.
  void use_budget();
  bool is_stranger() const;
  // Empty while the client may yet send more.
  std::optional<Departure> departure() const;
  // Returns whether to drop a client that has taken too long to prove who it is, or to leave. One
  // that has taken too long to read only runs nothing more. It may still take its replies, since
  // some clients would carry half of one over to their next connection.
  bool enforce_timeouts(Instant now, bool is_stopping);
  bool is_slow_reader() const { return is_slow_reader_; }
  // Set once a scan has failed by closing. Serve the connection at that time, and it ends.
  std::optional<Instant> ends_at() const { return ends_at_; }
  // Closes the socket. Commands that have not started never will.
  void drop();

  // A connection counts against the limits until it is finished. Otherwise a client could
  // disconnect and leave any number of calls behind.
  bool is_finished() const { return !stream_ && !conversation_.has_calls_in_flight(); }
  const std::string& host() const { return host_; }
  // It is the host alone until the handshake is over.
  const std::string& owner() const { return owner_; }
  size_t buffered_bytes() const { return stream_ ? conversation_.buffered_bytes() : 0; }

  // Kept by the Gateway: the bytes that it last counted for this connection, and whether it is
  // queued for the budget of rows, for time, for the check of its password, and to end.
  size_t counted_bytes = 0;
  bool is_queued = false;
  bool waits_for_time = false;
  bool waits_for_login = false;
  bool waits_to_end = false;

 private:
  bool wants_input(Instant now) const;
  // Returns how many bytes it read.
  size_t read(std::span<char> buffer);
  // Returns whether commands are left to read at once.
  bool converse(std::span<char> buffer, Instant now);
  bool discards_input() const { return stream_->has_output_ended() || ends_at_ || is_slow_reader_; }
  void discard_input(std::span<char> buffer);
  void probe_if_hung_up();
  void write(Instant now);

  std::optional<Stream> stream_;
  const std::string host_;
  std::string owner_;
  Caller caller_;
  Conversation conversation_;
  const Duration client_timeout_;
  const Instant opened_at_;
  bool role_known_ = false;
  bool is_slow_reader_ = false;
  size_t discarded_bytes_ = 0;
  // Since when the client has taken none of the replies that wait, or has been asked to leave.
  std::optional<Instant> waiting_since_;
  std::optional<Instant> ends_at_;
};

}  // namespace roamtree::gateway
