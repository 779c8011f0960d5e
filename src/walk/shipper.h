// Sends continuations towards their homes, and their replies back. A continuation goes straight to
// the home, or through a relay: a server that gathers many clients' operations into few packets
// (routing/relays.h).
//
// Each server adds the sender to a continuation's path, so a reply can always retrace that path. A
// continuation that cannot be sent is refused: none is dropped here.
#pragma once

#include <google/protobuf/repeated_ptr_field.h>

#include <span>

#include "base/random.h"
#include "net/transport.h"
#include "routing/corrections.h"
#include "routing/detours.h"
#include "routing/directory.h"
#include "routing/relays.h"
#include "walk/environment.h"
#include "walk/fetches.h"

namespace roamtree::walk {

class Shipper {
 public:
  using Replies = google::protobuf::RepeatedPtrField<pb::Reply>;

  Shipper(const Clock& clock, Random& random, net::Transport& transport,
          routing::Directory& directory, Caller* caller, LocalHomes* local_homes, Fetches& fetches,
          WalkerCounters& counters);

  // Sends the continuation towards the home of its group. `why` goes into its trace.
  void ship(pb::Continuation& continuation, std::string_view why);
  // At a relay, passes the continuation on to the home that its caller has named. Returns false if
  // that home cannot be reached, and the walk must go on from here instead.
  bool relay(pb::Continuation& continuation);
  bool can_relay_to(PeerId home) const;

  // Begins a reply to the continuation's caller.
  pb::Reply& answer(const pb::Continuation& continuation);
  void refuse(const pb::Continuation& continuation, pb::Reply::Status status);
  // Forwards a reply that has not yet reached its caller.
  void pass_back(const pb::Reply& reply);
  // The same, unless its caller is this process. Then it returns false.
  bool pass_back(net::EncodedReply& reply);
  // Takes the replies to this process's own continuations, which are queued so that calls never
  // nest. `replies` must be empty. Returns false if there were none.
  bool take_own_replies(Replies& replies);

  // A client asks its relay for the nodes of the top branch, except while that keeps failing.
  void set_top_is_failing(bool is_failing) { top_is_failing_ = is_failing; }

  routing::Corrections& corrections() { return corrections_; }
  routing::Detours& detours() { return detours_; }
  routing::Relays& relays() { return relays_; }

 private:
  void post(PeerId server, pb::Continuation& continuation);
  PeerId next_server(const pb::Continuation& continuation);
  PeerId relay_for(const pb::Continuation& continuation);
  bool refuses_for_backlog(const pb::Continuation& continuation, PeerId server);
  bool note_departure(pb::Continuation& continuation, PeerId server);
  std::span<const uint64_t> way_back(std::span<const uint64_t> path, bool retraces) const;
  pb::Reply& reply_along(std::span<const uint64_t> path, bool retraces, flow::Urgency urgency);

  const Clock& clock_;
  Random& random_;
  net::Transport& transport_;
  routing::Directory& directory_;
  Caller* const caller_;
  LocalHomes* const local_homes_;
  Fetches& fetches_;
  WalkerCounters& counters_;

  routing::Relays relays_{random_, directory_, transport_};
  routing::Detours detours_{clock_, transport_, directory_};
  routing::Corrections corrections_;
  Replies own_replies_;
  bool top_is_failing_ = false;
};

}  // namespace roamtree::walk
