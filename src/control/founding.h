// Creates a cluster. The server that `roamtree init` asks becomes the coordinator of a poll
// (pb::RollCall): it asks every server that it knows of whether that server is free, meaning in no
// cluster yet. If all are free, it draws up the first directory. The cluster exists from the moment
// that this directory is on the coordinator's disk. Every one of them must answer, since a silent
// server may hold a cluster.
//
// A server whose disk was replaced is free too, and only its --join leads to its cluster. So the
// poll must have been *told* of three servers: `init` names them, or every founder's --join leads
// to them. Servers that have merely made themselves known show nothing about the one that they
// name.
//
// An *alias* is an address at which a server answers that advertises another. It may be a name for
// several, of which a dial reaches only one that runs. So the poll looks it up, and treats its
// hosts as if they had been written out.
//
// Two polls that share a server never both succeed. Each answer names the servers that its sender
// has heard from, including the coordinators of other polls, and those servers must answer too. So
// one of the two polls must ask the other's coordinator, and a coordinator never answers without
// giving up its own poll.
//
// The coordinator may die before the news of its cluster has spread, and the others may restart. So
// it founds the cluster only once every founder has all the founders' addresses on its disk, and a
// later poll needs an answer from each of those addresses. See journal/founding.md.
#pragma once

#include <future>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/gossip.h"
#include "control/identity.h"

namespace roamtree::control {

class Founding {
 public:
  Founding(const ControlSettings& settings, const Clock& clock, Random& random,
           net::Transport& transport, const routing::Directory& directory, Identity& identity,
           Gossip& gossip);

  // Begins a poll unless one is under way, and returns how far the founding has got.
  pb::Verdict request(const pb::InitRequest& request);
  void receive(PeerId from, const pb::RollCall& call);
  void receive(PeerId from, const pb::RollAnswer& answer);
  void tick();

 private:
  // Why an address is polled. Of several reasons, the last in this list counts.
  enum class Reason { kHostOfAlias, kKnown, kEarlierFounder };
  struct Participant {
    bool has_answered() const { return !reached.empty(); }

    Reason reason = Reason::kHostOfAlias;
    // How many of the poll's free servers this server has recorded on its disk as founders.
    size_t founders_stored = 0;
    // The server that last answered at this address.
    std::string reached;
  };
  struct Alias {
    std::future<std::vector<std::string>> lookup;
    // Empty until a lookup has succeeded.
    std::vector<std::string> hosts;
  };
  struct Poll {
    uint64_t nonce = 0;
    Instant began{};
    int replicas = 0;
    std::map<std::string, Participant> participants;
    std::map<std::string, Alias> aliases;
    // The servers that are in no cluster, by the address that each advertises.
    std::map<std::string, pb::Directory::Server> free;
    // The addresses that `init` was given, and the --join addresses of each free server.
    std::vector<std::string> named;
    std::map<std::string, std::vector<std::string>> joins;
    // The address of a polled server that already belongs to a cluster, if there is one.
    std::string taken;
    Instant taken_at = kNever;
  };

  void add_participants(const auto& addresses, Reason reason = Reason::kKnown);
  void look_up_aliases();
  // One of an alias's hosts that must still answer, or "".
  std::string find_silent(const std::vector<std::string>& hosts) const;
  void ask(const std::string& address, bool with_founders);
  // The servers that have answered, but do not yet have all the founders on their disks.
  std::vector<std::string> yet_to_store() const;
  int count_machines() const;
  // Adds the servers that have answered at these addresses, up to three distinct ones in all.
  void add_servers_at(const std::vector<std::string>& addresses,
                      std::vector<std::string>& servers) const;
  // A founder that may be of a cluster which the poll would not have found, or "".
  std::string find_unvouched() const;
  // Returns DONE if the poll is complete: every server that must answer has done so, and is free.
  pb::Verdict evaluate() const;
  void found();

  const ControlSettings& settings_;
  const Clock& clock_;
  Random& random_;
  net::Transport& transport_;
  const routing::Directory& directory_;
  Identity& identity_;
  Gossip& gossip_;
  std::optional<Poll> poll_;
};

}  // namespace roamtree::control
