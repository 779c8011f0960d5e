// What the engine does about attempts that go unanswered.
#include "client/engine.h"

#include <algorithm>
#include "base/probes.h"

namespace roamtree::client {
namespace {

// A link that drops packets may stand still for this long, while TCP sends one again.
constexpr Duration kLongestResend = 1500ms;

}  // namespace

bool Engine::may_be_in_transit(PeerId server, Instant sent_at) {
  return transit_.time_since_progress(server, sent_at, clock_.now()) <
         settings_.attempt_timeout * 3 / 4;
}

void Engine::timer_fired(PendingCall& pending) {
  if (clock_.now() >= pending.deadline) return stop_waiting(pending);
  if (!pending.backing_off) {
    if (extend_if_in_transit(pending)) return;
    RT_REACHED("client: an attempt went unanswered");
    pending.timeouts++;
    // An earlier refusal for overload does not explain this silence.
    pending.overloaded = false;
    // What was lost by way of a relay is not held against the home, which is tried directly next.
    if (pending.sent_to)
      blame(*pending.sent_to, pending.timeouts > 1 && !pending.sent_to->is_relay);
    discovery_.refresh();
  }
  attempt(pending);
}

bool Engine::extend_if_in_transit(PendingCall& pending) {
  PendingCall::Destination anywhere{.server = kNobody};
  PendingCall::Destination& to = pending.sent_to ? *pending.sent_to : anywhere;
  Duration patience = pending.attempt_timeout;
  if (pending.call->has_long_answers() && transit_.is_mid_packet(to.server)) {
    patience = std::max(patience, std::min(kLongestResend, pending.timeout / 4));
  }
  const Duration extension =
      std::min(extension_for(to, pending.awaited_since, patience), pending.attempt_timeout);
  if (extension <= 0ns) return false;
  pending_calls_.set_timer(pending, std::min(clock_.now() + extension, pending.deadline));
  return true;
}

Duration Engine::extension_for(PendingCall::Destination& to, Instant asked_at, Duration patience) {
  const Instant now = clock_.now();
  const Duration on_link = patience - transit_.time_since_progress(to.server, asked_at, now);
  if (RT_REACHED_IF("client: an attempt waited for a narrow link", on_link > 0ns)) {
    to.is_delayed = true;
    return on_link;
  }
  if (to.server == kNobody) return {};
  // This is no mark, since a slow disk makes writes late too.
  const Windows::Window& window = windows_.window_of({to.group, to.is_write});
  return patience - transit_.time_since_progress(window, asked_at, now);
}

// For an attempt that went unanswered. A server that answers other calls gets a second chance.
void Engine::blame(const PendingCall::Destination& to, bool has_failed_before) {
  if (transport_.silence_of(to.server) > settings_.attempt_timeout / 2) {
    directory_.suspect(to.server);
  } else if (has_failed_before && !to.is_relay) {
    // What a relay has lost says nothing of the home, which the next attempt may try directly.
    directory_.pass_over(to.group, to.home);
  }
}

// A call that has run out of time may have had too few attempts to doubt its route. It does so now,
// for the calls that follow, unless it is known what it was waiting for.
void Engine::doubt_hints(const PendingCall& pending) {
  const bool is_delayed = pending.sent_to && pending.sent_to->is_delayed;
  if (pending.overloaded || pending.queued || is_delayed || !directory_.known()) return;
  discovery_.doubt();
  continuation_.Clear();
  pending.call->describe(continuation_);
  doubt_route_of(pending);
}

void Engine::orphan_attempt(PendingCall& pending, bool has_failed) {
  if (!pending.sent_to || pending.sent_to->is_answered) return;
  const Orphan orphan{*pending.sent_to, pending.attempt_timeout, has_failed};
  if (!orphans_.try_emplace(pending.on_wire(), orphan).second) return;
  orphans_due_ = std::min(orphans_due_, orphan.to.at + orphan.timeout);
  pending.sent_to.reset();
}

void Engine::expire_orphans(Instant now) {
  orphans_due_ = kNever;
  for (auto entry = orphans_.begin(); entry != orphans_.end();) {
    auto& [to, timeout, has_failed] = entry->second;
    Duration waited = now - to.at;
    if (waited >= timeout) {
      waited = transit_.time_since_progress(to.server, to.at, now);
      to.is_delayed = true;
    }
    if (waited < timeout) {
      // Every orphan is looked at each time, so that is not done for each one's own moment.
      orphans_due_ = std::min(orphans_due_, now + std::max(timeout - waited, timeout / 16));
      ++entry;
      continue;
    }
    RT_REACHED("client: an attempt that had outlived its call went unanswered");
    // Its call will make no second attempt.
    if (has_failed) blame(to, /*has_failed_before=*/true);
    windows_.leave({to.group, to.is_write});
    entry = orphans_.erase(entry);
  }
}

}  // namespace roamtree::client
