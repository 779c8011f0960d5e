#include "routing/detours.h"

#include "base/probes.h"

namespace roamtree::routing {
namespace {

// A detour costs one hop, so there is no hurry to end it.
constexpr Duration kProbePause = 1s;
// A home that is merely overworked is heard sooner. It cannot refuse probes as it can operations,
// and a crowd's would cost it its leases.
constexpr Duration kTimeout = 1s;
// Replies that go back the long way cost it nothing, so those wait for only one more attempt.
constexpr Duration kShortTimeout = 150ms;

}  // namespace

void Detours::prepare(pb::Continuation& continuation, PeerId server) {
  const PeerId home = directory_.avoided_leader_of(GroupId{continuation.group()});
  if (home == kNobody || home == server) return;
  const Instant now = clock_.now();
  Detour& detour = detours_.try_emplace(home, Detour{.began = now}).first->second;
  if (transport_.silence_of(home) < now - detour.began) detour.began = now;
  if (now - detour.began < kShortTimeout) return;
  if (now - detour.began >= kTimeout && now >= detour.probe_at) {
    detour.probe_at = now + kProbePause;
    transport_.to(home).add_control()->mutable_directory_query()->set_known_version(
        directory_.get().version());
  }
  RT_REACHED("walk: a client went around a home");
  continuation.set_relayed(true);
}

}  // namespace roamtree::routing
