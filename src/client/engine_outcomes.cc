// How the engine ends a call, and what it tells the caller.
#include "client/engine.h"

#include <fmt/format.h>

namespace roamtree::client {
namespace {

// A cluster that is merely busy is never silent for this long.
constexpr Duration kLongestBusySilence = 1s;

}  // namespace

void Engine::give_up_labelled(GivingUp::Label label) {
  given_up_[label] = pending_calls_.next_serial();
  watches_.give_up(label);
}

// This comes before each batch of calls is launched, so those find the writes abandoned.
void Engine::give_up_unwanted(bool is_launching) {
  if (!given_up_.empty()) {
    const auto labels = std::exchange(given_up_, {});
    pending_calls_.for_each_flat([&](FlatSlot& slot, GivingUp::Label label) {
      if (labels.contains(label)) flat_calls_.inflate(slot);
    });
    for (const uint64_t serial : pending_calls_.serials()) {
      PendingCall& pending = *pending_calls_.find(serial);
      const auto label = labels.find(pending.label);
      if (label != labels.end() && serial < label->second) stop_waiting(pending);
    }
  }
  if (!is_launching) return;
  std::vector<uint64_t> unwanted;
  // Each question may start calls, which adds to the list.
  for (size_t index = 0, count = polled_.size(); index < count; index++) {
    const uint64_t serial = polled_[index];
    const PendingCall* pending = pending_calls_.find(serial);
    if (pending != nullptr ? pending->call->should_give_up() : flat_calls_.should_give_up(serial)) {
      unwanted.push_back(serial);
    }
  }
  for (const uint64_t serial : unwanted) {
    FlatSlot* slot = pending_calls_.find_open(serial);
    stop_waiting(slot != nullptr ? flat_calls_.inflate(*slot) : *pending_calls_.find(serial));
  }
  std::erase_if(polled_, [&](uint64_t serial) {
    return pending_calls_.find(serial) == nullptr && pending_calls_.find_open(serial) == nullptr;
  });
}

// However soon its callers give up, the client must come to learn of a bad server or route.
void Engine::stop_waiting(PendingCall& pending) {
  if (pending.is_named()) doubt_hints(pending);
  orphan_attempt(pending, /*has_failed=*/true);
  give_up(pending);
}

void Engine::give_up(PendingCall& pending) {
  const std::string contention =
      pending.contended_key.empty()
          ? ""
          : fmt::format(
                "The write waited in vain for the key \"{}\", which other writes had pinned",
                escape(pending.contended_key));
  if (!pending.write.in_doubt.empty()) {
    return fail(pending, Outcome::kUnknown,
                "No answer came in time, so the write may or may not have taken effect." +
                    (contention.empty() ? "" : ' ' + contention + '.'));
  }
  if (!contention.empty()) return fail(pending, Outcome::kRefused, contention + "; try again.");
  if (!directory_.known()) return finish(pending, Outcome::kRefused, discovery_.failure_message());
  fail(pending, Outcome::kRefused, explain_refusal(pending.overloaded, clock_.now()));
}

const char* Engine::explain_refusal(bool is_overloaded, Instant now) const {
  // The client's own queues also fill when the cluster is down, which must not be reported as
  // overload.
  const bool hears_cluster = now - heard_at_ < kLongestBusySilence;
  return is_overloaded && hears_cluster
             ? "The cluster is overloaded; try again later."
             : "The key's home is unavailable; see `roamtree status`, and try again.";
}

void Engine::finish_below_level(PendingCall& pending, FeatureLevel level) {
  // The directory may be from a server that cannot save a higher level.
  discovery_.ask_every_server();
  // Or it may be from before an upgrade, which a client does not hear of while it is idle.
  if (!discovery_.has_heard_since(pending.began_at())) return back_off(pending);
  if (pending.call->is_optional()) return finish(pending, Outcome::kNo, "");
  finish(pending, Outcome::kRefused,
         fmt::format("This operation needs feature level {}; upgrade every server, and try again.",
                     raw(level)));
}

void Engine::add_circumstances(std::string& message, Position at, bool is_write,
                               Instant began_at) const {
  if (const std::string outage = outages_.describe_for(at, is_write, began_at); !outage.empty()) {
    message += ' ' + outage;
  }
  if (discovery_.finds_other_cluster()) message += ' ' + discovery_.failure_message();
  if (earlier_era_heard_at_ > began_at) {
    message +=
        " Some servers have data from before a rescue; if all were restored to that on purpose, "
        "restart this program.";
  }
}

void Engine::fail(PendingCall& pending, Outcome outcome, std::string message) {
  pb::Continuation request;
  if (outages_.has_any_since(pending.began_at())) pending.call->describe(request);
  add_circumstances(message, walk::position_of(request), walk::changes_state(request),
                    pending.began_at());
  finish(pending, outcome, std::move(message));
}

void Engine::abandon_write(PendingCall& pending) {
  if (pending.nonce == 0 || pending.write.in_doubt.empty() || pending.call->seeks_record()) return;
  pb::Continuation attempt;
  pending.call->describe(attempt);
  pb::Write& write = *attempt.mutable_write();
  write.set_nonce(pending.nonce);
  if (pending.write.uses_session) Sessions::restate(pending.write, *write.mutable_session_id());
  abandoned_writes_.add(std::move(attempt), pending.write);
}

void Engine::finish(PendingCall& pending, Outcome outcome, std::string message) {
  if (outcome == Outcome::kUnknown) abandon_write(pending);
  // The callback may take long.
  clock_.end_batch();
  report_.note(pending.kind, outcome, time_of_ending() - pending.began_at());
  leave_window(pending);
  sessions_.close(pending.write);
  std::unique_ptr<Call> call = pending_calls_.remove(pending);
  // The callback is the user's code, and so is its destructor.
  callback_guard_.run([&] { std::exchange(call, nullptr)->finish(outcome, std::move(message)); });
}

}  // namespace roamtree::client
