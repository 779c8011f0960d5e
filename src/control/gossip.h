// How a server finds its cluster and keeps its directory fresh, with or without group 0.
//
// Servers greet each other with the version that they hold, and whoever is behind asks for the
// newer one. A directory is made only by a founding or by group 0's log, so the highest version is
// always right. A server belongs to a cluster only once its disk says so, and then for good.
// Until then its --join addresses decide which cluster it enters (routing/cluster_choice.h). That a
// cluster lists the server's own address counts for nothing, since addresses are used again.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/random.h"
#include "control/identity.h"
#include "control/settings.h"
#include "net/transport.h"
#include "replica/host.h"
#include "routing/cluster_choice.h"
#include "routing/directory.h"

namespace roamtree::control {

class Gossip {
 public:
  // Loads the identity from the disk, which blocks.
  Gossip(const ControlSettings& settings, const Clock& clock, Random& random, Identity& identity,
         net::Transport& transport, routing::Directory& directory, const replica::Host& replicas);

  void receive(PeerId from, const pb::Hello& hello);
  void receive(PeerId from, const pb::DirectoryQuery& query);
  void receive(PeerId from, const pb::DirectoryAnswer& answer);
  // `directory_is_current` says that the planner has lately confirmed this server's directory. If
  // it has not, more servers than the usual neighbours are asked for a newer one.
  void tick(bool directory_is_current);

  // Whether the rescues that this server knows of are all on its disk.
  bool lineage_is_saved() const;

  // Takes a directory if it is newer. The first that a server takes decides its cluster.
  void adopt(const pb::Directory& directory);
  // Asks `server` for its directory if `version`, which it holds, is newer than this server's.
  void catch_up(PeerId server, uint64_t version);

  // The --join addresses, without this server's own.
  const std::vector<std::string>& join() const { return join_; }
  // While this server is in no cluster: the others that it has lately heard from, and when.
  const std::map<std::string, Instant>& heard() const { return heard_; }
  void note_heard(const std::string& address);
  const store::Status& fatal_error() const;

 private:
  bool is_meant_for(const pb::Directory& offered);
  void warn_once(const std::string& warning);
  bool has_lineage_changed() const;
  bool recover_lineage(PeerId from, uint64_t cluster);
  std::optional<pb::Identity> find_copy_of_identity() const;
  void restore_identity();
  bool must_wait_to_join(const pb::Directory& directory);
  bool is_of_another_halted_era(uint64_t version) const;
  void use(const pb::Directory& directory);
  void note_where_it_led(const pb::Hello& hello);
  void check_join_server(const pb::Hello& answer);
  void greet_next_contact();
  void greet(const std::string& address);
  pb::Hello& hello_to(PeerId server);
  std::vector<std::string> neighbours() const;
  // The address of the server `steps` places after this one in the directory, taken as a ring.
  const std::string& address_after(size_t steps) const;

  const ControlSettings& settings_;
  const Clock& clock_;
  Random& random_;
  net::Transport& transport_;
  routing::Directory& directory_;
  Identity& identity_;
  const replica::Host& replicas_;

  const std::vector<std::string> join_;
  size_t next_join_ = 0;
  routing::ClusterChoice choice_;
  // Until this time, a server whose disk already belongs to a cluster greets its --join addresses,
  // unless one of that cluster answers.
  Instant check_join_until_{};
  std::set<std::string> warnings_;
  // The --join addresses that have led to this server, or to one of another name that is not in its
  // cluster. Each is soon dialled afresh.
  std::map<std::string, Instant> astray_since_;
  store::Status fatal_error_;

  std::map<std::string, Instant> heard_;
  // The first directory is on its way to the disk.
  bool joining_ = false;
  bool has_logged_wait_ = false;
  // Until then, a server that has lost its identity looks for one that knows of its last rescue.
  Instant seek_lineage_until_ = kNever;
  std::set<PeerId> unhelpful_;
  Instant await_peers_until_ = kNever;
  Instant may_ask_at_{};
  Instant gossip_at_{};
  size_t next_contact_ = 0;
};

}  // namespace roamtree::control
