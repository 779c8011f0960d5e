// The protocol state of one connection, with no I/O: bytes and results go in, and calls and bytes
// come out. A Conversation belongs to one thread.
//
// Its memory is bounded whatever the client does. While replies go unread it starts no command, so
// its pipeline fills, and then it asks for no more input.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "gateway/commands.h"
#include "gateway/login_queue.h"
#include "gateway/pipeline.h"
#include "gateway/resp.h"

namespace roamtree::gateway {

class Conversation {
 public:
  Conversation(SharedState& shared_state, uint64_t id, StartCall start, Places places = {});
  // A Conversation cannot be copied or moved, because its jobs point to its context.
  Conversation(const Conversation&) = delete;

  // The methods down to `make_read_only` only record an event, though `complete` may start a job's
  // next wave. Follow them with `advance`.
  void receive(std::string_view bytes);
  // Whether more input has arrived than `receive` has been given.
  void note_unread_input(bool has_some) { has_unread_input_ = has_some; }
  void complete(Ticket ticket, Result result);
  void consume_output(size_t bytes);
  // The client will send nothing more. What it has sent is still answered.
  void end_input() { input_ended_ = true; }
  // Starts nothing more, and refuses the commands that wait. In their error, `reason` follows
  // "because".
  void wind_down(std::string_view reason);
  // The client has gone. Frees everything but the calls in flight.
  void abandon();
  // Runs the command that `waits_to_log_in`. Empty if that had the right password.
  std::optional<WrongGuess> log_in();
  void make_read_only() { context_.read_only = true; }

  // Reads commands, starts those that may run, and moves replies to the output. Returns true if it
  // broke off because it had read `enough_commands`, and must then be called again.
  bool advance(size_t enough_commands = SIZE_MAX);
  // Only starts the commands that have been read and may run. Follow it with `advance`.
  void start_ready() {
    if (!is_backed_up()) pipeline_.start_ready(start_);
  }
  // Call it after `advance`, once the replies have been noted.
  void take_places_if_waiting() {
    if (!is_backed_up()) pipeline_.take_places_if_waiting();
  }
  // Follow it with `advance`.
  void note_place_awaited() { pipeline_.note_place_awaited(); }

  bool wants_input() const { return is_reading() && starved_ && !input_ended_ && !is_backed_up(); }
  std::string_view output() const { return std::string_view(output_).substr(consumed_); }
  // The part of that to send in a packet of its own, which may be empty. A write that has just
  // started may wait until these replies are acknowledged (presence.h). Linux puts that off for
  // 40 ms after one short packet, but not after two.
  std::string_view first_packet() const;
  // Whether so much output is waiting that `advance` does nothing.
  bool is_backed_up() const;
  // Whether every command that has arrived has been answered.
  bool is_idle() const { return starved_ && !has_unread_input_ && !login_ && pipeline_.is_empty(); }
  // Whether all the output that there will ever be has been consumed.
  bool is_over() const;
  // Whether a scan has failed by closing, so that the end of the connection is its only answer.
  bool is_broken_off() const { return pipeline_.is_broken_off(); }
  bool is_authenticated() const { return context_.authenticated; }
  // Whether a stranger has sent a password. If so, no more is read until `log_in` is called.
  bool waits_to_log_in() const { return login_ && !is_closing(); }
  bool has_calls_in_flight() const { return pipeline_.has_calls_in_flight(); }
  // If so, `advance` must be called again when the budget of rows has room.
  bool waits_for_budget() const { return pipeline_.waits_for_budget(); }
  std::vector<std::string> keys_to_write() const { return pipeline_.keys_to_write(); }
  // The memory that its commands and replies take.
  size_t buffered_bytes() const;

 private:
  bool is_closing() const {
    return context_.closing || pipeline_.is_in_doubt() || pipeline_.is_broken_off();
  }
  bool is_reading() const { return !is_closing() && !login_ && !pipeline_.is_full(); }
  // Returns how many it read.
  size_t read_commands(size_t most);
  bool must_skip_fault() const;
  void add(Words words);
  void refuse_all_that_wait();

  Context context_;
  const StartCall start_;
  RequestReader reader_;
  // The reader holds no whole command.
  bool starved_ = true;
  bool has_unread_input_ = false;
  bool input_ended_ = false;
  std::optional<Words> login_;
  Pipeline pipeline_;
  std::string output_;
  size_t consumed_ = 0;
};

}  // namespace roamtree::gateway
