// All that is said on one connection, with no I/O: bytes and results go in, and calls and bytes
// come out. It belongs to one thread.
//
// Its memory is bounded whatever the client does. While replies go unread it starts nothing, then
// its pipeline fills, and then it wants no more input.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "gateway/context.h"
#include "gateway/pipeline.h"
#include "gateway/request_reader.h"

namespace roamtree::gateway {

class Conversation {
 public:
  Conversation(SharedState& shared_state, uint64_t id, StartCall start);
  // Its jobs point to its context.
  Conversation(const Conversation&) = delete;

  // These only take note. Follow them with `advance`.
  void receive(std::string_view bytes);
  void complete(Ticket ticket, Result result);
  void consume_output(size_t bytes);
  // The client will send nothing more. What it has sent is still answered.
  void end_input() { input_ended_ = true; }
  // Starts nothing more, and refuses what waits. The reason follows "because".
  void wind_down(std::string_view reason);
  // The client has gone. Lets go of all but the calls in flight.
  void abandon();
  void make_read_only() { context_.read_only = true; }

  // Reads commands, starts those that may run, and moves replies to the output.
  void advance();

  bool wants_input() const { return is_reading() && starved_ && !input_ended_ && !is_backed_up(); }
  std::string_view output() const { return std::string_view(output_).substr(consumed_); }
  // So much output waits that `advance` does nothing.
  bool is_backed_up() const;
  // Everything that will ever be said has been consumed.
  bool is_over() const;
  bool is_authenticated() const { return context_.authenticated; }
  bool has_calls_in_flight() const { return pipeline_.has_calls_in_flight(); }
  // If so, `advance` must be called again when the budget of rows has room.
  bool waits_for_budget() const { return pipeline_.waits_for_budget(); }
  // The memory that its commands and replies take.
  size_t buffered_bytes() const { return reader_.bytes() + pipeline_.bytes() + output_.capacity(); }

 private:
  bool is_closing() const { return context_.closing || pipeline_.is_in_doubt(); }
  bool is_reading() const { return !is_closing() && !pipeline_.is_full(); }
  void read_commands();

  Context context_;
  const StartCall start_;
  RequestReader reader_;
  // The reader holds no whole command.
  bool starved_ = true;
  bool input_ended_ = false;
  Pipeline pipeline_{context_.shared_state.rows};
  std::string output_;
  size_t consumed_ = 0;
};

}  // namespace roamtree::gateway
