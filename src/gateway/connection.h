// One client: a Conversation carried over a Stream, and the rules for giving up on it.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "gateway/conversation.h"
#include "gateway/stream.h"

namespace roamtree::gateway {

class Connection {
 public:
  Connection(Stream stream, std::string host, SharedState& shared_state, uint64_t id,
             StartCall start, Instant now);

  void note_event(uint32_t epoll_events);
  Conversation& conversation() { return conversation_; }

  // Reads once, runs what it can, and writes. Returns whether there is more to do at once.
  bool serve(std::span<char> buffer, Instant now);
  // Whether the client has taken too long to prove who it is, to read, or to leave.
  bool is_overdue(Instant now) const;
  // Closes the socket. Commands that have not started never will.
  void drop();

  // It counts against the limits until then, or a client could leave any number of calls behind.
  bool is_finished() const { return !stream_ && !conversation_.has_calls_in_flight(); }
  const std::string& host() const { return host_; }
  size_t buffered_bytes() const { return stream_ ? conversation_.buffered_bytes() : 0; }

  // For the gateway: what it last counted for this connection, and whether it is queued for the
  // budget.
  size_t counted_bytes = 0;
  bool is_queued = false;

 private:
  void read(std::span<char> buffer);
  void write(Instant now);

  std::optional<Stream> stream_;
  const std::string host_;
  Conversation conversation_;
  const Duration client_timeout_;
  const Instant opened_at_;
  bool role_known_ = false;
  // Since when the client has taken none of the replies that wait, or has been asked to leave.
  std::optional<Instant> waiting_since_;
};

}  // namespace roamtree::gateway
