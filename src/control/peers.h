// A server's peers are the other voters of the groups that it is in.
#pragma once

#include <set>

#include "replica/host.h"

namespace roamtree::control {

inline std::set<PeerId> peers_of(PeerId self, const replica::Host& host) {
  std::set<PeerId> peers;
  for (const replica::Replica* replica : host.replicas()) {
    peers.insert(replica->members().begin(), replica->members().end());
  }
  peers.erase(self);
  return peers;
}

}  // namespace roamtree::control
