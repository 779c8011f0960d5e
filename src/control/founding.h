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
// Two polls that share a server never both succeed. Each answer names the servers that its sender
// has heard from, including the coordinators of other polls, and those servers must answer too. So
// one of the two polls must ask the other's coordinator, and a coordinator never answers without
// giving up its own poll.
//
// The coordinator may die before the news of its cluster has spread, and the others may restart. So
// it founds the cluster only once every founder has all the founders' addresses on its disk, and a
// later poll needs an answer from each of those addresses. See journal/founding.md.
#pragma once

#include <map>
#include <optional>
#include <set>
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
  struct Participant {
    bool is_earlier_founder = false;
    bool answered = false;
    // How many of the poll's free servers this server has recorded on its disk as founders.
    size_t founders_stored = 0;
    // The servers that have answered at this address, which may be a name for several.
    std::set<std::string> reached;
    // A server of another name has answered on the present link. The next link may reach another.
    bool may_redial = false;
  };
  struct Poll {
    uint64_t nonce = 0;
    Instant began{};
    int replicas = 0;
    std::map<std::string, Participant> participants;
    // The servers that are in no cluster, by the address that each advertises.
    std::map<std::string, pb::Directory::Server> free;
    // The addresses that `init` was given, and the --join addresses of each free server.
    std::vector<std::string> named;
    std::map<std::string, std::vector<std::string>> joins;
    // The address of a polled server that already belongs to a cluster, if there is one.
    std::string taken;
    Instant taken_at = kNever;
  };

  void add_participants(const auto& addresses, bool are_earlier_founders = false);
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
