#include "gateway/connection.h"

namespace roamtree::gateway {
namespace {

// Closing a socket with input unread resets it, and the client may lose its last replies. So it
// gets this long to read them and close first.
constexpr Duration kLinger = 1s;

}  // namespace

Connection::Connection(Stream stream, std::string host, SharedState& shared_state, uint64_t id,
                       StartCall start, Instant now)
    : stream_(std::move(stream)),
      host_(std::move(host)),
      conversation_(shared_state, id, std::move(start)),
      client_timeout_(shared_state.settings.client_timeout),
      opened_at_(now) {}

void Connection::note_event(uint32_t epoll_events) {
  if (stream_) stream_->note_event(epoll_events);
}

bool Connection::serve(std::span<char> buffer, Instant now) {
  if (!stream_) return false;
  bool was_backed_up = false;
  if (stream_->has_output_ended()) {
    stream_->read(buffer);
  } else {
    if (conversation_.wants_input()) read(buffer);
    if (!stream_->is_broken()) conversation_.advance();
    was_backed_up = conversation_.is_backed_up();
    write(now);
  }
  if (stream_->is_broken() || (stream_->has_output_ended() && stream_->has_input_ended())) {
    drop();
    return false;
  }
  if (was_backed_up && !conversation_.is_backed_up()) return true;
  return stream_->may_read() && (conversation_.wants_input() || stream_->has_output_ended());
}

void Connection::read(std::span<char> buffer) {
  const std::string_view bytes = stream_->read(buffer);
  if (stream_->has_input_ended()) conversation_.end_input();
  if (bytes.empty()) return;
  if (!std::exchange(role_known_, true) && stream_->is_read_only()) conversation_.make_read_only();
  conversation_.receive(bytes);
}

void Connection::write(Instant now) {
  const size_t written = stream_->write(conversation_.output());
  conversation_.consume_output(written);
  if (conversation_.is_over()) {
    stream_->end_output();
    waiting_since_ = now;
  } else if (conversation_.output().empty()) {
    waiting_since_.reset();
  } else if (written > 0 || !waiting_since_) {
    waiting_since_ = now;
  }
}

bool Connection::is_overdue(Instant now) const {
  if (!stream_) return false;
  const bool is_stranger = !stream_->is_established() || !conversation_.is_authenticated();
  if (is_stranger && now - opened_at_ > client_timeout_) return true;
  if (!waiting_since_) return false;
  return now - *waiting_since_ > (stream_->has_output_ended() ? kLinger : client_timeout_);
}

void Connection::drop() {
  stream_.reset();
  conversation_.abandon();
}

}  // namespace roamtree::gateway
