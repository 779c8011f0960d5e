// `roamtree init`, on the server that was asked: it calls the roll, and if every server is free,
// draws up the first directory. The cluster exists from the moment that is on this server's disk.
//
// Each answer names the servers that its sender has heard from, callers of other rolls included,
// and those must answer too. So of two rolls that share a server, one must ask the other's caller,
// and a caller does not answer without giving up its own.
//
// The caller may die before its cluster has spread, and the others may restart. So it founds only
// once each of them has the founders' addresses on its disk, and a later roll needs an answer from
// all of those. See journal/founding.md.
#pragma once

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

  // Begins a roll call unless one is under way, and says how things stand.
  pb::Verdict request(const pb::InitRequest& request);
  void receive(PeerId from, const pb::RollCall& call);
  void receive(PeerId from, const pb::RollAnswer& answer);
  void tick();

 private:
  // Why an address is called, from the weakest reason to the strongest. Only the first may be left
  // out for its silence.
  enum class Reason : uint8_t { kListed, kHeardFrom, kEarlierFounder };
  struct Callee {
    Reason reason = Reason::kListed;
    bool answered = false;
    // How many of the roll's free servers it has on its disk.
    size_t founders_stored = 0;
  };
  struct Roll {
    uint64_t nonce = 0;
    Instant began{};
    std::map<std::string, Callee> callees;
    // By the address that each advertises.
    std::map<std::string, pb::Directory::Server> free;
    // A server that belongs to a cluster.
    std::string taken;
    Instant taken_at = kNever;
  };

  void add_callees(const auto& addresses, Reason reason);
  void call(const std::string& address, bool with_founders);
  // Those that have answered, but do not have all the founders on their disks.
  std::vector<std::string> yet_to_store() const;
  int count_machines() const;
  // Done if the roll is complete: all that had to answer have, and are free.
  pb::Verdict judge() const;
  void found();

  const ControlSettings& settings_;
  const Clock& clock_;
  Random& random_;
  net::Transport& transport_;
  const routing::Directory& directory_;
  Identity& identity_;
  Gossip& gossip_;
  std::optional<Roll> roll_;
};

}  // namespace roamtree::control
