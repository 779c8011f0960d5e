#include "routing/locator.h"

#include <algorithm>

#include "routing/routes.h"

namespace roamtree::routing {
namespace {

// About as long as an attempt takes to fail.
constexpr Duration kRoundPause = 250ms;
// A round asks this many servers, or more if it would otherwise take over so many rounds to ask
// all. Three servers know each answer.
constexpr size_t kLeastServersPerRound = 8;
constexpr size_t kMostRounds = 8;

}  // namespace

void Locator::want(Position at) {
  auto& places = *query_.mutable_places();
  const auto is_same = [&](const auto& place) {
    return place.key() == at.key && place.before() == at.before;
  };
  if (std::ranges::any_of(places, is_same)) return;
  // Keys that nobody knows of must not keep the others out.
  pb::RouteQuery::Place& place = places.size() < kMaxPlacesPerRouteQuery
                                     ? *places.Add()
                                     : places[static_cast<int>(random_.below(places.size()))];
  place.mutable_key()->assign(at.key);
  place.set_before(at.before);
}

Instant Locator::turn() {
  const std::vector<PeerId>& servers = directory_.servers();
  if (query_.places().empty() || servers.empty()) return kNever;
  const Instant now = clock_.now();
  if (now < next_round_at_) return next_round_at_;
  next_round_at_ = now + kRoundPause;
  if (next_server_ == 0) next_server_ = random_.below(servers.size());
  const size_t width = std::max(kLeastServersPerRound, servers.size() / kMostRounds);
  for (size_t asked = 0; asked < std::min(width, servers.size()); asked++) {
    const PeerId server = servers[next_server_++ % servers.size()];
    if (server == transport_.self()) continue;
    *transport_.to(server).add_control()->mutable_route_query() = query_;
  }
  query_.Clear();
  return kNever;
}

}  // namespace roamtree::routing
