// A server's census of the clients that call it, from which the planner chooses the topology
// (balance/topology.h). It also brings those clients the planner's decisions: that the topology has
// changed, or that a client should take another relay.
//
// Clients are counted by their links, since a client can give itself any number of IDs. They are
// also weighed by their packets, so that one busy client among many idle ones is no crowd.
#pragma once

#include <absl/container/btree_map.h>

#include "base/random.h"
#include "net/transport.h"
#include "routing/directory.h"

namespace roamtree::control {

// Joins the notice to one that ends the packet already, so that many groups' news is one message.
void add_notice(const pb::TopologyNotice& notice, pb::Packet& packet);

class Callers {
 public:
  Callers(Random& random, net::Transport& transport, const routing::Directory& directory)
      : random_(random), transport_(transport), directory_(directory) {}

  // A packet has brought this many operations, from a client or from a server.
  void note_operations(LinkId link, PeerId sender, size_t operations);
  void note_query(LinkId link, PeerId sender, const pb::DirectoryQuery& query);
  void link_closed(LinkId link) { clients_.erase(link); }

  // Ends a period of counting, and returns its figures.
  const pb::CallerCounts& count(Instant now);
  const pb::CallerCounts& last_counts() const { return counts_; }
  // Carries the transfers out, unless that has been done.
  void transfer(const pb::ClientTransfers& transfers);
  // Passes on a home's new routes to the clients whose relay this is.
  void announce(const pb::RouteAnswer& routes);
  void tell_all(const pb::TopologyNotice& notice);

 private:
  struct Client {
    PeerId id = kNobody;
    // The start of the period in which it was last heard.
    Instant heard_at{};
    // In this period.
    uint64_t packets = 0;
    // In the last several, the older ones counting less.
    double recent_packets = 0;
    uint64_t told_version = 0;
    bool is_attached = false;
  };

  Client& hear(LinkId link, PeerId sender);
  pb::TopologyNotice& notify(Client& client);

  Random& random_;
  net::Transport& transport_;
  const routing::Directory& directory_;

  absl::btree_map<LinkId, Client> clients_;
  Instant period_began_{};
  uint64_t operations_ = 0;
  uint64_t forwarded_ = 0;
  pb::CallerCounts counts_;
  uint64_t last_transfers_ = 0;
};

}  // namespace roamtree::control
