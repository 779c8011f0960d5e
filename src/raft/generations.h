// Tells apart the processes that have run at one address.
//
// A PeerId names an address, and a machine that was given up for dead and replaced there may wake.
// So every start of a replica takes a new *generation*, and names it in every message. Each replica
// keeps this table of the latest generation at each address, on its disk, and ignores a sender that
// is *superseded*: one whose generation is lower than the table's. These are the crash vectors of
// Michael, Ports, Sharma and Szekeres (DISC 2017); journal/twins.md has the argument.
//
// The table is bounded, and yet `of` never falls for any address: forgetting an entry raises a
// floor, which stands for every address that is not listed. A replica that is still running below
// the floor has to recover once more. So the leader chooses which entries to forget, and never
// chooses a member's, or a hinted server's. raft/recovery.h tells how generations are used.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/era.h"
#include "base/ids.h"
#include "base/random.h"
#include "proto/raft.pb.h"

namespace roamtree::raft {

enum class Generation : uint64_t {};
// What a program of feature level 0 sends. It is never superseded, so that an upgrade can be rolled
// back; raising the cluster's level shuts such programs out.
inline constexpr Generation kNoGeneration{0};

// Keeps a table under 2 KiB, whatever messages claim. A leader trims it long before.
inline constexpr size_t kMaxGenerations = 64;

// No group has this many starts. Accepting such a generation would leave no room above it.
constexpr bool is_credible(Generation generation) { return raw(generation) < uint64_t{1} << 63; }

// The generation of a replica that begins an era with no table. Eras count seconds, so this is on
// the same scale as a generation that is drawn from the time.
constexpr Generation first_generation_of(Era era) { return Generation{first_of(era) / 4}; }

class Generations {
 public:
  // Supersedes every process of an earlier era, whose starts a rescue may have forgotten.
  static Generations at_start_of(Era era);

  Generation of(PeerId peer) const;
  bool empty() const { return *this == Generations{}; }
  // Draws a generation above all that this table has ever held. The step is random, so that two
  // clones of one disk do not draw the same. It is also above the time, so that it outranks earlier
  // starts that the table has lost. A wrong time can cost a wait, but never a write.
  Generation draw_next(Random& random, WallTime now = {}) const;

  // Each returns whether the table changed.
  bool raise(PeerId peer, Generation generation);
  bool merge(const Generations& other);
  // Forgets the earliest entries until only `most` are left, not counting those of `spared`,
  // whose generations stay as they are.
  void trim(size_t most, const std::vector<PeerId>& spared = {});
  // The same, but leaves the floor where it is, so that `of` falls. For HardState::claims.
  void forget_earliest(size_t most, const std::vector<PeerId>& spared);
  bool has_floor() const { return floor_ != kNoGeneration; }

  bool operator==(const Generations&) const = default;

  friend pb::Generations to_proto(const Generations& generations);
  friend std::optional<Generations> from_proto(const pb::Generations& message);

 private:
  std::map<PeerId, Generation> latest_;
  Generation floor_ = kNoGeneration;
};

pb::Generations to_proto(const Generations& generations);
// Empty if it is malformed, or a generation is not credible.
std::optional<Generations> from_proto(const pb::Generations& message);

}  // namespace roamtree::raft
