// A logical clock by which a rescue can tell which of two copies has the newer rows of a key.
//
// Epochs cannot tell that. A rescue applies the whole log of a copy, whose last entries may never
// have been committed, and an adoption among those raises the epoch of the slice's neighbours too.
// So each key also has a *stamp*, which only its own moves and committed entries raise:
//
//   - A seal takes the clock's reading, and its slice carries that.
//   - Adopted keys are stamped one above their seal.
//   - Keys that were refused, and are served by their source again, are stamped two above it. That
//     outranks any copy of the target which ends in an adoption of them.
//   - Either is an *arrival*, and advances the clock to its stamp or beyond.
//   - The entry that logs an arrival states a reading that its home had applied, and which is
//     therefore committed. Earlier arrivals are then forgotten, and their keys take that reading as
//     their stamp. Sealed keys go no higher than their seal.
//
// Invariant: in any prefix of the group's log, committed or not, a key's stamp is below that of
// every later owner. Stamps are compared only within an era, and are all zero below feature
// level 8.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/keys.h"
#include "proto/group.pb.h"

namespace roamtree::group {

class MoveClock {
 public:
  struct StampedKeys {
    KeyRange keys;
    uint64_t stamp = 0;
  };

  MoveClock() = default;
  explicit MoveClock(const pb::SavedGroup& saved) : state_(saved.move_clock()) {}
  void save(pb::SavedGroup& saved) const;

  uint64_t now() const { return state_.now(); }
  uint64_t seal_stamp(GroupId target) const;
  // Divides keys of one branch by their stamps, in order.
  std::vector<StampedKeys> stamps_of(const KeyRange& keys, std::optional<GroupId> sealed_for) const;

  void note_committed(uint64_t reading);
  void note_seal(GroupId target);
  void note_adoption(const pb::Slice& slice);
  void note_refusal(GroupId target, const KeyRange& keys);
  void forget_seal(GroupId target);
  // A rescue has ended every move, and begun an era.
  void reset() { state_.Clear(); }

 private:
  void note_arrival(const KeyRange& keys, uint64_t stamp);

  pb::MoveClock state_;
};

}  // namespace roamtree::group
