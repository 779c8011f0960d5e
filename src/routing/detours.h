// A client's way around a home that it cannot reach, though the other servers can.
//
// The client suspects the home, so its continuations go to another member of the group, which
// passes them on. A reply that names the home as leader does not end the suspicion; only a packet
// from the home itself does. If none has come for a while, the client asks for replies to come back
// the way that the continuation went, and probes the home now and then.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "net/transport.h"
#include "routing/directory.h"

namespace roamtree::routing {

class Detours {
 public:
  Detours(const Clock& clock, net::Transport& transport, const Directory& directory)
      : clock_(clock), transport_(transport), directory_(directory) {}

  // Call this for each continuation that is about to be shipped to `server`. If that is a detour,
  // it may mark the continuation as relayed, and may probe the home.
  void prepare(pb::Continuation& continuation, PeerId server);

 private:
  struct Detour {
    // The home has not been heard from since this time.
    Instant began{};
    Instant probe_at{};
  };

  const Clock& clock_;
  net::Transport& transport_;
  const Directory& directory_;
  absl::flat_hash_map<PeerId, Detour> detours_;
};

}  // namespace roamtree::routing
