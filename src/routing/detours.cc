#include "routing/detours.h"

#include <algorithm>

#include "base/probes.h"

namespace roamtree::routing {
namespace {

// A detour costs one hop, so there is no hurry to end it.
constexpr Duration kProbeInterval = 1s;
// A home is probed only after this much silence. A home that is merely overloaded is heard from
// sooner, and must not be probed: it cannot refuse probes as it can operations, and probes from
// many clients would cost it its leadership.
constexpr Duration kSilenceBeforeProbing = 1s;
// After this much silence, replies are asked to come back by the detour. That costs the home
// nothing, so the client waits only for about one more attempt.
constexpr Duration kSilenceBeforeRelaying = 150ms;
// A server suspects another that has left its probe unanswered for this long. That is less than an
// attempt's timeout, so the caller's retry already takes another way.
constexpr Duration kProbeTimeout = 150ms;
// How long a server's own requests avoid another that has left one unanswered.
constexpr Duration kAvoidance = 10s;

}  // namespace

void probe(PeerId server, const Directory& directory, net::Transport& transport) {
  transport.to(server).add_control()->mutable_directory_query()->set_known_version(
      directory.get().version());
}

void Detours::prepare(pb::Continuation& continuation, PeerId server) {
  const PeerId home = directory_.avoided_leader_of(GroupId{continuation.group()});
  if (home == kNobody || home == server) return;
  const Instant now = clock_.now();
  Detour& detour = detours_.try_emplace(home, Detour{.began = now}).first->second;
  if (transport_.silence_of(home) < now - detour.began) detour.began = now;
  if (now - detour.began < kSilenceBeforeRelaying) return;
  if (now - detour.began >= kSilenceBeforeProbing) probe_if_due(home, detour, now);
  RT_REACHED("walk: a client went around a home");
  continuation.set_relayed(true);
}

bool Detours::has_stopped_answering(PeerId server) {
  // A relay asks this for each operation.
  if (transport_.was_heard_within(server, kProbeTimeout)) return false;
  const Duration silence = transport_.silence_of(server);
  if (silence < kProbeTimeout) return false;
  const Instant now = clock_.now();
  Detour& detour = detours_.try_emplace(server, Detour{.began = now}).first->second;
  if (silence < now - detour.began) detour = {.began = now};
  probe_if_due(server, detour, now);
  return now - detour.began >= kProbeTimeout;
}

// A server that has answered others meanwhile is only busy, and a detour would make that worse.
void Detours::note_timeout(PeerId server, Instant sent_at) {
  Requests& requests = requests_[server];
  if (requests.answered_at <= sent_at) requests.avoided_until = clock_.now() + kAvoidance;
}

// A member that is cut off from its leader knows of none, and asks another member too. If all the
// members are avoided, they take turns.
PeerId Detours::way_to(GroupId group, PeerId server, Random& random) const {
  const Instant now = clock_.now();
  const auto usable_at = [&](PeerId member) {
    const auto found = requests_.find(member);
    return found == requests_.end() ? now : std::max(now, found->second.avoided_until);
  };
  if (usable_at(server) == now && !transport_.is_down(server)) return server;
  std::vector<PeerId> members = directory_.members_of(group);
  std::erase_if(members, [&](PeerId member) {
    return member == transport_.self() || transport_.is_down(member);
  });
  if (members.empty()) return server;
  RT_REACHED("walk: a server's own request went around a home");
  std::swap(members.front(), members[random.below(members.size())]);
  return std::ranges::min(members, {}, usable_at);
}

void Detours::probe_if_due(PeerId server, Detour& detour, Instant now) {
  if (now < detour.probe_at) return;
  detour.probe_at = now + kProbeInterval;
  probe(server, directory_, transport_);
}

}  // namespace roamtree::routing
