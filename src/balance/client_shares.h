// Divides the clients among the relays.
//
// A call passes its relay twice, so it waits there for several of that relay's turns. The two or
// three relays whose machines are slow just now therefore have most of the cluster's slowest calls.
// They change every few seconds, which is too often to replace them in the directory. Instead they
// send their clients to the others, and get them back by degrees once they have recovered.
//
// See journal/slow-relays.md.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"

namespace roamtree::balance {

struct RelayShare {
  PeerId relay = kNobody;
  uint32_t clients = 0;
  // How long work waits there before it is begun.
  Duration wait{};
};

// For each relay that has too many clients, where to send them: one client to each that is named.
using ClientTransfers = std::map<PeerId, std::vector<PeerId>>;

ClientTransfers share_out_clients(const std::vector<RelayShare>& shares);

}  // namespace roamtree::balance
