// The plan: which ranges one server should cut off, move away or join to their neighbours.
//
// Everything here is a pure function of a Situation, and serves one objective: to spend the least
// time, where each server's time has a price that rises steeply as it runs short. Time is spent on
//
//   - operations, at their home and, if they write, at its followers;
//   - packets, by the home and by its callers. A home that has more work fits more in each, so a
//     hot range is cheapest on as few homes as can carry it;
//   - boundaries, where a scan must go on to another group.
//
// `spread` and `join` propose moves, `saving_of` says what those would save each second, and
// `cost_of` what they cost once. balance/rent_or_buy.h decides when they are worth making.
// See journal/one-plan.md.
//
// Work and load are shares of a server's time, so 0.5 is half a second in each second. Work is
// counted as the planning server would do it.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "balance/heat.h"
#include "base/clock.h"
#include "base/ids.h"

namespace roamtree::balance {

struct PlanSettings {
  // Up to this load, a server's time has the lowest price. The rest is slack, for surges. At 1, no
  // server is ever short of time.
  float comfortable_load = 0.5F;
  // What is gained by being rid of a boundary that serves no purpose pays for moving one leaf in
  // this time.
  Duration join_after = 4s;

  // The price of a server's time at this load, from 1 upwards.
  float price_at(float load) const;
};

// A server spends spare time on thin packets, and batches them when it runs short. So only this
// share of their time counts towards its load.
inline constexpr float kFirmPackets = 0.67F;

// What the packets of a home's operations cost.
struct PacketCost {
  // The time that an operation's packets take if it travels alone, for each unit of its own work.
  float alone = 0;
  // A packet holds 1 + `fill` * work operations.
  float fill = 0;

  float time_for(float work) const { return work * alone / (1 + fill * work); }
};

struct Situation {
  struct Server {
    PeerId id = kNobody;
    // Groups that it leads, and the other members of the first.
    std::vector<GroupId> groups;
    std::vector<PeerId> followers;
    // The load includes the demand that waits at callers, and so may exceed 1.
    float load = 0;
    float work = 0;
    // How many times as long as the planning server it takes for the same work.
    float slowness = 1;
  };
  // A group that might be given keys.
  struct Target {
    GroupId group = kTopGroup;
    PeerId server = kNobody;
  };
  // One of the planning server's branches.
  struct Branch {
    GroupId group = kTopGroup;
    KeyRange range;
    float pages = 0;
    // Only traffic could be a reason to keep it apart: it was cut off for that, or is nearly empty.
    bool is_loose = false;
    std::optional<Target> left;
    std::optional<Target> right;
  };
  // A piece of a branch that has traffic and is not to be divided. Most are one leaf.
  struct Piece {
    size_t branch = 0;
    KeyRange range;
    float pages = 0;
  };

  // The planning server, and then those that it knows of.
  std::vector<Server> servers;
  // Stands for any server that is not listed.
  Server typical;
  std::vector<Branch> branches;
  // Each branch's pieces are together, and in order.
  std::vector<Piece> pieces;
  Heat heat;
  PacketCost packets;
  // The share of the work that each follower must do too.
  float followed = 0;
  // The most that one move carries.
  float slice_pages = 0;

  const Server& self() const { return servers.front(); }
  const Server& server(PeerId id) const;
};

struct Move {
  // What becomes of the boundary at one end of the range.
  enum class End { kKept, kCut, kJoined };

  GroupId source = kTopGroup;
  KeyRange range;
  float pages = 0;
  Situation::Target target;
  End low = End::kKept;
  End high = End::kKept;
  bool is_loose = false;

  bool joins() const { return low == End::kJoined || high == End::kJoined; }
};

// Moves that are to be made at once, and that save more than any others that were tried. They may
// spread a server's work, or gather it on servers that are homes of hot keys already.
std::vector<Move> spread(const Situation& situation, const PlanSettings& settings);
// The move of a branch to whichever of its neighbours would pay sooner, if either has room.
std::optional<Move> join(const Situation& situation, const PlanSettings& settings,
                         const Situation::Branch& branch);

// In seconds at the lowest price: for each second, and once.
float saving_of(std::span<const Move> moves, const Situation& situation,
                const PlanSettings& settings);
float cost_of(std::span<const Move> moves, const Situation& situation,
              const PlanSettings& settings);
// The load that a server would have after the moves.
float load_after(std::span<const Move> moves, const Situation& situation, PeerId server);

}  // namespace roamtree::balance
