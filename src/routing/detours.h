// The way around a home that has fallen silent.
//
// A client may be unable to reach a home though the other servers can. It suspects the home, so its
// continuations go to another member of the group, which passes them on. A reply that names the
// home as leader does not end the suspicion; only a packet from the home itself does. If none has
// come for a while, the client asks for replies to come back the way that the continuation went,
// and probes the home now and then.
//
// A server that passes a continuation on never sees the reply, and hears nothing of the elections
// of a group that it is not in. So it probes a silent server to which it passes one, and turns to
// the group's other members if the probe goes unanswered.
//
// A server does see the replies to its own fetches and requests (walk::Walker::request). If one
// goes unanswered, it sends those that follow by way of another member for a while, whose replies
// come back that way.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/random.h"
#include "net/transport.h"
#include "routing/directory.h"

namespace roamtree::routing {

// Sends a small question, which any server answers in the turn that reads it.
void probe(PeerId server, const Directory& directory, net::Transport& transport);

class Detours {
 public:
  Detours(const Clock& clock, net::Transport& transport, const Directory& directory)
      : clock_(clock), transport_(transport), directory_(directory) {}

  // A client calls this for each continuation that it is about to ship to `server`. If that is a
  // detour, it may mark the continuation as relayed, and may probe the home.
  void prepare(pb::Continuation& continuation, PeerId server);
  // A server calls this instead. It may probe `server`, and says whether an earlier probe is
  // overdue.
  bool has_stopped_answering(PeerId server);

  // These are for a server's own requests. `server` is where one was, or would be, sent first.
  void note_answer(PeerId server) { requests_[server].answered_at = clock_.now(); }
  void note_timeout(PeerId server, Instant sent_at);
  PeerId way_to(GroupId group, PeerId server, Random& random) const;

 private:
  struct Requests {
    Instant answered_at{};
    Instant avoided_until{};
  };

  struct Detour {
    // The home has not been heard from since this time.
    Instant began{};
    Instant probe_at{};
  };

  void probe_if_due(PeerId server, Detour& detour, Instant now);

  const Clock& clock_;
  net::Transport& transport_;
  const Directory& directory_;
  absl::flat_hash_map<PeerId, Detour> detours_;
  absl::flat_hash_map<PeerId, Requests> requests_;
};

}  // namespace roamtree::routing
