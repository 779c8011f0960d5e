// A client's first contact with the cluster, and its later questions about who is in it.
//
// The answer also tells the cluster's time. Request IDs are dated by that, so a client's own wall
// clock changes no answer. It is a second opinion: while the two differ, the time is asked for
// often, and is disputed until a home has borne out the difference.
#pragma once

#include <string>
#include <vector>

#include "base/random.h"
#include "net/transport.h"
#include "routing/directory.h"

namespace roamtree::client {

class Discovery {
 public:
  Discovery(const std::vector<std::string>& addresses, const Clock& clock, Random& random,
            net::Transport& transport, routing::Directory& directory);

  // Something suggests that the directory or the time is out of date.
  void refresh() { wanted_ = true; }
  // A client in use must hear of new servers before the old ones go, even if all goes well.
  void keep_fresh() { in_use_ = true; }
  void receive(pb::DirectoryAnswer& answer);
  Instant turn();

  WallTime cluster_time() const;
  // Counts from the later of that and the wall clock, if they roughly agree: a server's word is
  // always old.
  std::chrono::milliseconds time_until(WallTime time) const;
  // False, and asks again, if the cluster's time is neither recent nor borne out by the wall clock.
  bool is_sure_of_time();
  // Whether it differs from the wall clock, and no home has confirmed that. A server goes by old
  // readings of its peers' clocks, so even its fresh word may be wrong.
  bool is_time_disputed() const;
  void home_said(WallTime time) { home_ahead_by_ = time - clock_.wall(); }
  // Why there is no directory yet.
  std::string trouble() const;

 private:
  PeerId choose_server();
  void ask(PeerId server, Instant now);
  void remember_those_gone(const std::vector<PeerId>& servers);

  const std::vector<std::string> addresses_;
  const Clock& clock_;
  Random& random_;
  net::Transport& transport_;
  routing::Directory& directory_;

  bool wanted_ = true;
  bool in_use_ = false;
  bool heard_uninitialised_ = false;
  bool time_in_doubt_ = false;
  // Counts through the given addresses, from a random start.
  size_t next_address_;
  size_t unanswered_ = 0;
  // Servers that have left the directory, oldest first. One may be back when all the rest are gone.
  std::vector<PeerId> former_servers_;
  PeerId last_asked_ = kNobody;
  Instant asked_at_{};
  WallTime time_when_answered_{};
  Instant answered_at_{};
  // How far a home was ahead of this wall clock, when one told its time in the present dispute.
  WallTime::duration home_ahead_by_{};
};

}  // namespace roamtree::client
