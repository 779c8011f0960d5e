// Sends continuations on, straight or through a relay, and their replies back.
//
// Each server adds its sender to a continuation's path, so a reply can always retrace it. A
// continuation that cannot be sent is refused: none is dropped here.
#pragma once

#include <google/protobuf/repeated_ptr_field.h>

#include <span>

#include "base/random.h"
#include "net/transport.h"
#include "routing/detours.h"
#include "routing/directory.h"
#include "routing/relays.h"
#include "walk/counters.h"
#include "walk/fetches.h"
#include "walk/roles.h"

namespace roamtree::walk {

class Shipper {
 public:
  using Replies = google::protobuf::RepeatedPtrField<pb::Reply>;

  Shipper(const Clock& clock, Random& random, net::Transport& transport,
          routing::Directory& directory, Caller* caller, LocalHomes* local_homes, Fetches& fetches,
          WalkerCounters& counters);

  // Towards the home of its group. `why` is for a trace.
  void ship(pb::Continuation& continuation, std::string_view why);
  // Passes it on to the home that its caller has named. False if it must go on from here instead.
  bool relay(pb::Continuation& continuation);
  bool can_relay_to(PeerId home) const;

  pb::Reply& answer(const pb::Continuation& continuation);
  void refuse(const pb::Continuation& continuation, pb::Reply::Status status);
  // For a reply that has further to go.
  void pass_back(pb::Reply& reply);
  // Answers to this process's own continuations wait for this, so that no call nests. `replies`
  // must be empty. False if it still is.
  bool take_own_replies(Replies& replies);

  routing::Relays& relays() { return relays_; }

 private:
  PeerId next_server(const pb::Continuation& continuation);
  PeerId relay_for(const pb::Continuation& continuation);
  bool must_go_direct(const pb::Continuation& continuation) const;
  bool refuses_for_backlog(const pb::Continuation& continuation, PeerId server);
  bool note_departure(const pb::Continuation& continuation, PeerId server);
  pb::Reply& reply_along(std::span<const uint64_t> path, bool retraces, Duration gap);

  const Clock& clock_;
  Random& random_;
  net::Transport& transport_;
  routing::Directory& directory_;
  Caller* const caller_;
  LocalHomes* const local_homes_;
  Fetches& fetches_;
  WalkerCounters& counters_;

  routing::Relays relays_{random_, directory_};
  routing::Detours detours_{clock_, transport_, directory_};
  Replies own_replies_;
};

}  // namespace roamtree::walk
