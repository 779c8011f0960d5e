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
#include "walk/witnesses.h"

namespace roamtree::walk {

// Whether a home may answer this before a majority has confirmed it (home/provisional_answers.h).
inline bool may_be_answered_on_arrival(const pb::Continuation& continuation) {
  return !continuation.detoured() && !continuation.has_trace() &&
         (is_read(continuation) || continuation.has_check());
}

// The client or relay that shipped the continuation straight to this server, and takes its reply.
// kNobody if it came by any other way.
inline PeerId last_hop(const pb::Continuation& continuation) {
  const int hops = continuation.relayed() ? 2 : 1;
  return continuation.path_size() == hops || continuation.path_size() == 1
             ? PeerId{*continuation.path().rbegin()}
             : kNobody;
}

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
  // Whether a relay should believe a caller that names this home for the group.
  bool is_way_open(PeerId home, GroupId group);
  // Passes on a section for which that is so.
  void relay(const net::CallSection& section);
  // Forwards the sections of answers that are among a packet's fields.
  void pass_back_answers(std::string_view fields);

  // For a client's sections of first attempts: where `ship` would send such an attempt. Empty if
  // it would do anything else with it.
  struct UsualWay {
    // The home, or a relay.
    PeerId server;
    PeerId home;
  };
  std::optional<UsualWay> usual_way_to(GroupId group) const;
  // Takes note that such a section has been posted.
  void note_shipped(PeerId server, const net::CallHeader& header, uint32_t reads, uint32_t writes);

  // Begins a reply to the continuation's caller.
  pb::Reply& answer(const pb::Continuation& continuation);
  // The same for a continuation that has a `last_hop`. The reply is appended to `replies`, which
  // must later be sent there.
  pb::Reply& answer_into(std::string& replies, const pb::Continuation& continuation);
  void refuse(const pb::Continuation& continuation, pb::Reply::Status status);
  void refuse(const net::CallSection& section, pb::Reply::Status status);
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
  Witnesses& witnesses() { return witnesses_; }
  routing::Detours& detours() { return detours_; }
  routing::Relays& relays() { return relays_; }

 private:
  void post(PeerId server, pb::Continuation& continuation);
  PeerId next_server(const pb::Continuation& continuation);
  PeerId relay_for(const pb::Continuation& continuation);
  // `calls` is a continuation or a section.
  bool refuses_for_backlog(const auto& calls, PeerId server);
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
  Witnesses witnesses_{clock_, random_, transport_, directory_, local_homes_};
  Replies own_replies_;
  bool top_is_failing_ = false;
};

}  // namespace roamtree::walk
