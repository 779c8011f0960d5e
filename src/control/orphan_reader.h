// Reads a server's orphans for a rescue that has found no owner for some keys
// (admin/orphan_refill.h). Its calls block, and change no file.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "control/salvaged_group.h"
#include "replica/quarantined_replicas.h"

namespace roamtree::control {

// As SalvagedGroup::rows_in, with the ends of holds as a shift that was under way would have left
// them (group/hold_shift.h).
std::optional<pb::SalvagedRows> rows_of_orphan(SalvagedGroup& group, const KeyRange& range,
                                               size_t bytes);

class OrphanReader {
 public:
  OrphanReader(store::Quarantine& quarantine, uint64_t cluster)
      : quarantine_(quarantine), cluster_(cluster) {}

  // The answer has about `bytes` of rows, or a read error.
  pb::SalvageAnswer read(const pb::Route& wanted, size_t bytes);

 private:
  struct Holding {
    KeyRange keys;
    uint64_t epoch;
    raft::LogPosition end;
    store::QuarantineId orphan;
  };

  store::Status list_holdings();
  // Leaves `group_` empty if nothing can be made of the orphan.
  store::Status open(store::QuarantineId orphan);
  void close();
  store::Status read_into(const pb::Route& wanted, size_t bytes, pb::SalvageAnswer& answer);

  store::Quarantine& quarantine_;
  const uint64_t cluster_;
  // The latest first.
  std::optional<std::vector<Holding>> holdings_;
  // Those of all the orphans, up to a limit.
  std::set<uint64_t> committed_intents_;
  // Only one orphan is in memory at a time.
  store::QuarantineId opened_;
  replica::QuarantinedData remains_;
  std::optional<SalvagedGroup> group_;
};

}  // namespace roamtree::control
