// Chooses which links carry the clients' calls. These are pure functions of what servers report.
//
// While packets are cheap, every client goes straight to every home, and nothing waits. But many
// clients then each send each home packets of one or two operations, and the packets cost more
// than the work in them. So about the square root of their number of servers become *relays*. Each
// client sends everything to one of them (routing/relays.h), leaders are gathered on few servers,
// and every link keeps a *gap* between its packets. The cluster's packets in a second are then its
// links divided by the gap, whatever the rate of operations. A cluster that has no more servers
// than that makes all of them relays, and all lead too. Servers that run short of time first get a
// longer gap, and only then more relays.
//
// Relays hide the clients and their packets from the homes. So the way back depends only on what
// relays do not change, which is the number of clients and of operations.
//
// See journal/topology.md and journal/every-server-relays.md.
#pragma once

#include <array>
#include <span>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "proto/topology.pb.h"

namespace roamtree::balance {

// The longest gap that an operator may fix. A relayed write waits for several, and must end well
// within an attempt's timeout.
inline constexpr Duration kLongestFixedGap = 20ms;

struct TopologySettings {
  // Relays are worth their hop only with this many clients, and only if those send some server at
  // least this many packets in a second.
  uint32_t many_clients = 72;
  uint32_t many_packets_per_s = 1000;
  // Unless that server is full or its machine shows delay, the cluster must also be unable to bear
  // as many packets at every server. This is what it can bear in all.
  uint64_t bearable_packets_per_s = 600'000;
  // A change that is not urgent is made only this long after the last. Demand counts as fallen once
  // it has stayed low for as long, or up to twice that.
  Duration settling_time = 10s;
};

// A server that reports, and is not being drained.
struct TopologyServer {
  PeerId id = kNobody;
  std::string_view machine;
  std::string_view zone;
  // The servers with which it shares a group.
  std::vector<PeerId> fellows;
  bool leads = false;
  pb::CallerCounts callers;
  // The share of its time that it is busy, and that it would be if packets cost nothing.
  float busy = 0;
  float work = 0;
  // The first of those as its last two reports had it, and not smoothed.
  std::array<float, 2> latest_busy{};
  // How long work waits outside its process, for a core or in the machine's network.
  Duration delay{};
  // The share of its machine's processor time that the host takes.
  float stolen = 0;
  Duration packet_cost{};
};

// What is asked of the cluster, whichever way it comes.
struct Demand {
  uint64_t clients = 0;
  // At least as many as any one server would get if there were no relays.
  uint64_t busiest_operations_per_s = 0;
  // The share of its time that the median leader is busy, or the median relay if that is more.
  float busy = 0;
};

Demand demand_on(std::span<const TopologyServer> servers);
bool is_short_of_packets(const TopologyServer& server, size_t cluster_size,
                         const TopologySettings& settings);

// How long the topology has stood, and so what may change.
enum class Stillness : uint8_t {
  // Only what the operator asks for, more relays for more clients, and a lost one's replacement.
  kJustChanged,
  // The servers' figures now describe it, so relays that are short of time get company.
  kMeasured,
  // Anything.
  kSettled,
};

// `demand` is the highest of late.
pb::Topology choose_topology(const pb::Topology& current, std::span<const TopologyServer> servers,
                             Demand demand, Stillness stillness, const TopologySettings& settings);

}  // namespace roamtree::balance
