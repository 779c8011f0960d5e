// What a replica asks before it lets go of rows that it may hold the last copy of
// (control/last_copies.h).
#pragma once

#include <optional>
#include <string_view>

#include "store/quarantine.h"

namespace roamtree::replica {

class Replica;

class CopyGuard {
 public:
  virtual ~CopyGuard() = default;

  // Asked of each command until the replica has applied its past. After a refusal it is asked again
  // when loads have completed, or after Replica::resume.
  virtual bool may_apply(Replica& replica, std::string_view command) = 0;
  // Asked before each checkpoint. A refusal counts as a lack of room on the disk.
  virtual bool may_checkpoint(const Replica& replica) const = 0;
  // Asked in each turn in which a snapshot could be installed. `saved` is its machine's state.
  virtual bool may_replace(const Replica& replica, std::string_view saved) = 0;
  // Asked of a quarantined copy that its group has replaced, until there is an answer.
  virtual std::optional<store::Quarantine::Fate> fate_of(store::QuarantineId id) = 0;
};

}  // namespace roamtree::replica
