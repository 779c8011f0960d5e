#include "gateway/connection.h"

#include <utility>

namespace roamtree::gateway {
namespace {

// Closing a socket with input unread resets it, and the client may lose its last replies. So a
// user keeps its socket until it closes it. A stranger, or any client of a gateway that is
// stopping, gets this long.
constexpr Duration kLinger = 1s;
// The pause before a failed scan ends its connection. If phpredis finds the connection closed when
// it begins to read, it opens another, and waits there for the reply until its read timeout.
constexpr Duration kPauseAfterFailedScan = 500ms;

// The most commands that a turn reads from one connection, since a short one can have a long reply.
constexpr size_t kCommandsPerTurn = 256;
// A stranger can have many connections, so each is read less.
constexpr size_t kStrangerReadBytes = 4 << 10;

}  // namespace

Connection::Connection(Stream stream, std::string host, SharedState& shared_state, Caller caller,
                       Sequencer& sequencer, Instant now)
    : stream_(std::move(stream)),
      host_(std::move(host)),
      owner_(host_),
      caller_(std::move(caller)),
      conversation_(shared_state, caller_.connection,
                    [this, &sequencer](Ticket ticket, Call call) {
                      sequencer.add(caller_, ticket, std::move(call));
                    },
                    {.take = [this, &sequencer](
                                 Ticket ticket,
                                 const Call& call) { sequencer.take_place(caller_, ticket, call); },
                     .give_up = [this, &sequencer](
                                    Ticket ticket) { sequencer.give_up_place(caller_, ticket); }}),
      client_timeout_(shared_state.settings.client_timeout),
      opened_at_(now) {}

void Connection::note_event(uint32_t epoll_events, Instant came_after) {
  if (!stream_) return;
  stream_->note_event(epoll_events, came_after);
  probe_if_hung_up();
}

void Connection::probe_if_hung_up() {
  if (conversation_.has_calls_in_flight() &&
      (stream_->has_hung_up() || stream_->has_input_ended())) {
    stream_->probe();
  }
}

bool Connection::serve(std::span<char> buffer, Instant now) {
  if (!stream_) return false;
  bool was_backed_up = false;
  bool has_commands_left = false;
  // Input is thrown away so that its sender is reading by the end, as after an oversized command.
  if (discards_input()) discard_input(buffer);
  if (!stream_->has_output_ended()) {
    has_commands_left = converse(buffer, now);
    was_backed_up = conversation_.is_backed_up();
    write(now);
    probe_if_hung_up();
  }
  // A client that sends more than sockets hold, without reading, is not merely paused.
  if (stream_->is_broken() || (stream_->has_output_ended() && stream_->has_input_ended()) ||
      (is_slow_reader_ && discarded_bytes_ > kBeyondSocketsBytes)) {
    drop();
    return false;
  }
  if (has_commands_left) return true;
  if (was_backed_up && !conversation_.is_backed_up()) return true;
  return stream_->may_read() && (wants_input(now) || discards_input());
}

bool Connection::wants_input(Instant now) const {
  return conversation_.wants_input() || caller_.presence.reads_ahead(now);
}

bool Connection::converse(std::span<char> buffer, Instant now) {
  const size_t bytes = wants_input(now) ? read(buffer) : 0;
  if (stream_->is_broken()) return false;
  if (bytes > 0 && caller_.presence.was_silent(now)) stream_->acknowledge_now();
  const bool has_unread = stream_->may_read();
  caller_.presence.note_input(now, bytes, has_unread, stream_->input_came_after());
  conversation_.note_unread_input(has_unread);
  const size_t output_before = conversation_.output().size();
  const bool has_commands_left = conversation_.advance(kCommandsPerTurn);
  if (conversation_.output().size() > output_before) caller_.presence.note_reply(now);
  if (conversation_.is_idle()) caller_.presence.note_idle();
  conversation_.take_places_if_waiting();
  return has_commands_left;
}

void Connection::discard_input(std::span<char> buffer) {
  discarded_bytes_ += stream_->read(buffer, kReadBytes).size();
}

void Connection::use_budget() {
  if (stream_ && !stream_->is_broken()) conversation_.start_ready();
}

size_t Connection::read(std::span<char> buffer) {
  const std::string_view bytes =
      stream_->read(buffer, is_stranger() ? kStrangerReadBytes : kReadBytes);
  if ((stream_->is_established() || !bytes.empty()) && !std::exchange(role_known_, true)) {
    if (stream_->is_read_only()) conversation_.make_read_only();
    owner_ += " " + stream_->holder();
  }
  if (!bytes.empty()) conversation_.receive(bytes);
  if (stream_->has_input_ended()) conversation_.end_input();
  return bytes.size();
}

void Connection::write(Instant now) {
  // A stream that has taken only a part of its bytes must not be offered fewer.
  if (const std::string_view first = conversation_.first_packet();
      !first.empty() && !waiting_since_) {
    conversation_.consume_output(stream_->write(first));
  }
  const size_t written = stream_->write(conversation_.output());
  conversation_.consume_output(written);
  if (conversation_.is_over()) {
    if (conversation_.is_broken_off() && !ends_at_) ends_at_ = now + kPauseAfterFailedScan;
    if (now >= ends_at_.value_or(now)) stream_->end_output();
    waiting_since_ = now;
  } else if (conversation_.output().empty()) {
    waiting_since_.reset();
  } else if (written > 0 || !waiting_since_) {
    waiting_since_ = now;
  }
}

bool Connection::is_stranger() const {
  return stream_ && (!stream_->is_established() || !conversation_.is_authenticated());
}

std::optional<Departure> Connection::departure() const {
  if (!stream_ || stream_->is_broken()) return Departure::kGone;
  if (!stream_->has_hung_up() && !stream_->has_input_ended()) return std::nullopt;
  const bool has_waited = !caller_.presence.has_departed() && stream_->has_waited_since_sending();
  return has_waited ? Departure::kHungUpAfterWaiting : Departure::kHungUp;
}

bool Connection::enforce_timeouts(Instant now, bool is_stopping) {
  if (!stream_) return false;
  // A client keeps its place behind guessers for as long as it cares to wait.
  const bool is_kept_waiting = conversation_.waits_to_log_in() && !stream_->has_hung_up();
  if (is_stranger() && !is_kept_waiting && now - opened_at_ > client_timeout_) return true;
  const bool has_unsent = !is_stranger() && stream_->wait_for_room(client_timeout_);
  if (!waiting_since_) return false;
  if (stream_->has_output_ended()) {
    // Nothing shows how much of what has reached the client's kernel is still unread.
    const bool may_be_reading =
        !is_stranger() && !is_stopping && discarded_bytes_ <= kBeyondSocketsBytes;
    if (has_unsent || may_be_reading) waiting_since_ = now;
    return now - *waiting_since_ > kLinger;
  }
  if (now - *waiting_since_ <= client_timeout_) return false;
  if (is_stranger()) return true;
  is_slow_reader_ = true;
  conversation_.wind_down("the replies before it were not read in time");
  return false;
}

void Connection::drop() {
  stream_.reset();
  conversation_.abandon();
}

}  // namespace roamtree::gateway
