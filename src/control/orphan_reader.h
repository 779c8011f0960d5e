// Reads a server's orphans for a rescue that has found no owner for some keys
// (admin/orphan_refill.h). The copies in quarantine count too, since they may be about to
// become orphans. Keys that no copy with a record holds come from the leaves of a checkpoint that
// has lost its record (unrecorded_leaves.h). Its calls block, and change no file.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/era.h"
#include "control/ended_moves.h"
#include "control/salvaged_group.h"
#include "control/unrecorded_leaves.h"
#include "replica/quarantined_replicas.h"
#include "routing/recency.h"

namespace roamtree::control {

// As SalvagedGroup::rows_in, with the ends of holds as a shift that was under way would have left
// them (group/hold_shift.h).
std::optional<pb::SalvagedRows> rows_of_orphan(SalvagedGroup& group, const KeyRange& range,
                                               size_t bytes);

// The keys that can be read from an orphan, and how lately it got them.
std::vector<std::pair<KeyRange, routing::Recency>> keys_of_orphan(SalvagedGroup& group);

class OrphanReader {
 public:
  OrphanReader(store::Quarantine& quarantine, uint64_t cluster)
      : quarantine_(quarantine), cluster_(cluster) {}

  // The rescue of `era` has found this copy in quarantine, so no earlier one had given it up.
  void note_examined(GroupId group, raft::LogPosition end, Era era) {
    examined_.try_emplace({group, end}, era);
  }
  // Forgets what it has read.
  void begin_anew();
  // The answer has about `bytes` of rows, or a read error. `newest_copy` is the highest serial
  // number in the quarantine, where a name may have passed to another copy since the last call.
  pb::SalvageAnswer read(const pb::Route& wanted, size_t bytes, uint64_t newest_copy);

 private:
  struct Source {
    bool operator==(const Source&) const = default;

    store::QuarantineId id;
    bool is_in_quarantine = false;
    // No more of its log is replayed.
    size_t most_entries = SIZE_MAX;
  };
  struct Holding {
    KeyRange keys;
    routing::Recency recency;
    raft::LogPosition end;
    Source orphan;
    bool is_unrecorded = false;
    // Only for those: no settlement of an earlier era than this has given the copy up.
    Era examined_in{};
  };

  store::Result<std::vector<Source>> list_sources() const;
  // Does nothing if the sources are those that it last read.
  store::Status update_holdings();
  store::Status list_holdings();
  void add_unrecorded_holdings();
  // Each ended move takes a replay of its own, so only those of wanted keys become holdings.
  store::Status add_ended_moves(const pb::Route& wanted);
  void sort_holdings();
  // Leaves `group_` empty if nothing can be made of the orphan.
  store::Status open(Source orphan);
  void close();
  std::optional<pb::SalvagedRows> rows_of(const Holding& holding, const KeyRange& range,
                                          size_t bytes);
  store::Status read_into(const pb::Route& wanted, size_t bytes, pb::SalvageAnswer& answer);

  store::Quarantine& quarantine_;
  const uint64_t cluster_;
  // The era of the first rescue that examined each copy, by its group and the end of its log.
  std::map<std::pair<GroupId, raft::LogPosition>, Era> examined_;
  std::vector<Source> sources_;
  uint64_t newest_copy_ = 0;
  // The latest first.
  std::optional<std::vector<Holding>> holdings_;
  // The keys that the orphans' logs give up, and that are not yet among the holdings.
  std::vector<std::pair<HeldKeys, Source>> ended_moves_;
  // Those of all the orphans, up to a limit.
  std::set<uint64_t> committed_intents_;
  // Only one orphan is in memory at a time.
  Source opened_;
  replica::QuarantinedData remains_;
  std::optional<SalvagedGroup> group_;
  std::optional<UnrecordedLeaves> unrecorded_;
};

}  // namespace roamtree::control
