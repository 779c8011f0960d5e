#include "gateway/conversation.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include "gateway/commands.h"

namespace roamtree::gateway {
namespace {

struct Allowance {
  size_t command_bytes;
  size_t output_bytes;
};

// A command may name kMaxRows of the longest keys. The output is generous because many clients send
// a whole pipeline before they read any of it, and would never finish sending if it backed up.
constexpr Allowance kUsersAllowance = {.command_bytes = 1100 << 10, .output_bytes = 16 << 20};
// Enough for HELLO with a password and a name.
constexpr Allowance kStrangersAllowance = {.command_bytes = 4 << 10, .output_bytes = 4 << 10};
// An idle connection keeps no larger buffer than this.
constexpr size_t kKeptOutputBytes = 8 << 10;

const Allowance& allowance(const Context& context) {
  return context.authenticated ? kUsersAllowance : kStrangersAllowance;
}

WrongGuess hash_of(const Words& words) {
  std::string encoded;
  for (const std::string& word : words) encoded += reply::bulk(word);
  WrongGuess hash{};
  SHA256(reinterpret_cast<const unsigned char*>(encoded.data()), encoded.size(), hash.data());
  return hash;
}

}  // namespace

Conversation::Conversation(SharedState& shared_state, uint64_t id, StartCall start, Places places)
    : context_{.shared_state = shared_state, .id = id},
      start_(std::move(start)),
      pipeline_(shared_state.rows, std::move(places)) {}

void Conversation::receive(std::string_view bytes) {
  reader_.feed(bytes);
  starved_ = false;
}

void Conversation::complete(Ticket ticket, Result result) {
  context_.shared_state.counters.calls_refused += result.outcome == Outcome::kRefused;
  context_.shared_state.counters.calls_unknown += result.outcome == Outcome::kUnknown;
  if (pipeline_.complete(ticket, std::move(result), start_)) refuse_all_that_wait();
}

// Otherwise others would see a pipeline's end without its start. And with the cluster down, each
// command would wait out the timeout in its turn.
void Conversation::refuse_all_that_wait() {
  read_commands(SIZE_MAX);
  // Nothing shows where a pipeline ends that has not all been read, so the connection ends.
  context_.closing |= reader_.has_more() || has_unread_input_;
  pipeline_.refuse_waiting("it waited behind a command that was refused");
}

std::string_view Conversation::first_packet() const {
  if (!pipeline_.runs_a_job_alone() || output().size() <= pipeline_.last_reply_bytes()) return {};
  return output().substr(0, output().size() - pipeline_.last_reply_bytes());
}

void Conversation::consume_output(size_t bytes) {
  consumed_ += bytes;
  // Only when half is gone, so that a slow reader does not have the rest copied again and again.
  if (consumed_ < output_.size() / 2) return;
  output_.erase(0, std::exchange(consumed_, 0));
  if (output_.empty() && output_.capacity() > kKeptOutputBytes) output_.shrink_to_fit();
}

void Conversation::wind_down(std::string_view reason) {
  context_.closing = true;
  pipeline_.refuse_waiting(reason);
  if (std::exchange(login_, std::nullopt) && !pipeline_.is_broken_off()) {
    pipeline_.add({.reply = reply::error(fmt::format("REFUSED Not run, because {}.", reason))}, 0);
  }
}

void Conversation::abandon() {
  wind_down("the client has gone");
  pipeline_.discard_replies();
  // Assigning an empty string would keep the memory.
  const RequestReader reader = std::exchange(reader_, {});
  const std::string output = std::exchange(output_, {});
  consumed_ = 0;
  context_.multi = {};
}

std::optional<WrongGuess> Conversation::log_in() {
  const WrongGuess hash = hash_of(login_.value());
  add(*std::exchange(login_, std::nullopt));
  return context_.authenticated ? std::nullopt : std::optional(hash);
}

bool Conversation::advance(size_t enough_commands) {
  // Each reply that leaves may allow another command to be read, or to start.
  for (bool replied = true; replied && !is_backed_up();) {
    enough_commands -= read_commands(enough_commands);
    pipeline_.start_ready(start_);
    replied = pipeline_.take_replies(output_);
    if (enough_commands == 0) return true;
  }
  return false;
}

size_t Conversation::read_commands(size_t most) {
  size_t count = 0;
  for (; count < most && is_reading(); count++) {
    std::optional<Words> words = reader_.next(allowance(context_).command_bytes);
    starved_ = !words && !must_skip_fault();
    if (starved_) break;
    context_.shared_state.counters.commands++;
    if (!words) {
      pipeline_.add(plan_for_fault(reader_, context_), 0);
      reader_.skip_command();
    } else if (!context_.authenticated && may_log_in(*words)) {
      login_ = std::move(words);
    } else {
      add(std::move(*words));
    }
  }
  if (is_closing()) return count;
  if (!reader_.fault().empty()) {
    pipeline_.add(plan_for_fault(reader_, context_), 0);
  }
  context_.closing = !reader_.fault().empty() || (starved_ && input_ended_);
  return count;
}

// A client such as redis-cli would connect again, and its next commands would then be run.
bool Conversation::must_skip_fault() const {
  return reader_.is_beyond_limits() && context_.authenticated &&
         (context_.wants_other_database || context_.multi.is_open());
}

void Conversation::add(Words words) {
  const size_t bytes = bytes_of(words);
  context_.has_input_behind = reader_.has_more();
  pipeline_.add(plan(std::move(words), context_), bytes);
}

size_t Conversation::buffered_bytes() const {
  return reader_.bytes() + (login_ ? bytes_of(*login_) : 0) + pipeline_.bytes() +
         context_.multi.bytes() + output_.capacity();
}

bool Conversation::is_backed_up() const {
  return output().size() >= allowance(context_).output_bytes;
}

bool Conversation::is_over() const {
  return is_closing() && pipeline_.is_empty() && output().empty();
}

}  // namespace roamtree::gateway
