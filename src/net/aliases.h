// Keeps clients from posing as each other, or as servers.
//
// A client draws its peer ID and its retry session at random, and could as well claim somebody
// else's. So servers never use what it claims, but an alias: a hash of the claim and of the name in
// its certificate. The same claim has the same alias at every server and after a renewal, and
// nobody can choose a claim to fit an alias. The client never learns of any of this.
#pragma once

#include <cstdint>

#include "base/roles.h"
#include "net/section.h"
#include "proto/packet.pb.h"

namespace roamtree::net {

// Each link has its own Aliases.
class Aliases {
 public:
  // These replace the IDs by which a sender names itself: in its packet, and in each continuation
  // or section.
  void apply(const Principal& principal, pb::Packet& packet);
  void apply(const Principal& principal, pb::Continuation& continuation);
  void apply(const Principal& principal, CallHeader& header);

 private:
  // An honest client makes only one claim of each kind, so one hash lasts as long as its link.
  struct Latest {
    uint64_t alias_of(const Principal& principal, uint64_t claimed);

    uint64_t claim = 0;
    uint64_t alias = 0;
  };

  Latest peer_;
  Latest session_;
};

}  // namespace roamtree::net
