// Sends on the flat calls that have come to the wrong server, because their keys have moved or
// their group has another leader.
//
// After a hot range has moved, thousands of such calls are waiting or on their way, and their old
// home has no time to spare. So they stay flat. They go straight to the right home, which answers
// by way of their caller's first server (net::CallHeader::relay), as if that had sent them.
//
// A flat answer corrects no route. So now and then one call of each sender is left to be inflated,
// and its reply brings the correction. A call is forwarded at most once. If it is wrong again it is
// inflated too, and its hops are then counted (walk/shipper.h).
#pragma once

#include <absl/container/flat_hash_set.h>

#include <string>
#include <tuple>
#include <vector>

#include "home/call_queue.h"
#include "walk/walker.h"

namespace roamtree::home {

class Forwarder {
 public:
  Forwarder(net::Transport& transport, const routing::Directory& directory, walk::Walker& walker,
            walk::LocalHomes& homes)
      : transport_(transport), directory_(directory), walker_(walker), homes_(homes) {}

  // `call` is one of those of `from`. These return false if it must be inflated instead.
  bool to_new_owner(const ArrivedCalls& from, std::string_view call, Instant now);
  bool to_leader(const ArrivedCalls& from, std::string_view call, Instant now);
  // Must follow the last of those.
  void send();

 private:
  struct Outgoing {
    net::CallHeader header;
    PeerId home = kNobody;
    std::string calls;
    uint16_t count = 0;
  };

  bool add(const ArrivedCalls& from, std::string_view call, routing::Owner owner, Instant now);
  bool is_way_open(PeerId home, const net::CallSection& section);
  bool is_due_correction(PeerId sender, routing::Owner owner, Instant now);

  net::Transport& transport_;
  const routing::Directory& directory_;
  walk::Walker& walker_;
  walk::LocalHomes& homes_;

  // All are of one caller.
  std::vector<Outgoing> outgoing_;
  // The senders that have lately been corrected, with the group and the epoch that they were told.
  absl::flat_hash_set<std::tuple<PeerId, GroupId, uint64_t>> corrected_;
  Instant forget_at_{};
};

}  // namespace roamtree::home
