// How a salvage replays a write on a tree that lacks some rows, if a later checkpoint of another
// copy says how that write ended (group/write_outcomes.h).
//
// The write is not judged again. One that did not run is left out. One that passed is carried out
// on the keys that it chose, without its conditions on the *unsure* keys: those that are lost, or
// in doubt. So every other row comes out as it did in the group, whatever is lost.
//
// The write's result may have told of an unsure row. Its retry record then says only that it ran,
// so that a retry is answered as unknown and does not run again.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <vector>

#include "group/group.h"

namespace roamtree::control {

// The outcomes that any other copy knows, in the order of the writes.
class KnownOutcomes {
 public:
  // `lent` must outlive this. `first` is the number of the first write that is replayed.
  KnownOutcomes(const std::map<uint64_t, pb::WriteOutcomes>& lent, uint64_t first);

  // Call it once for each write, with the group as it is before that.
  std::optional<group::WriteOutcome> next(const group::Group& group);

 private:
  std::vector<group::OutcomeReader> readers_;
  uint64_t number_;
};

struct GuidedWrite {
  // The keys that the write has read or changed.
  KeyRanges keys;
  // Empty if the write can be applied as it was logged.
  std::optional<group::Redo> redo;
};

struct RowKnowledge {
  absl::FunctionRef<bool(const KeyRanges&)> is_unsure;
  // An unsure key may have a row all the same: an old one, or one that the replay has written.
  absl::FunctionRef<bool(std::string_view)> is_lost;
};

// The write must have run. Nothing if the group is in no state to repeat it.
std::optional<GuidedWrite> guide(const group::Group& group, const pb::Command& command,
                                 const group::WriteOutcome& outcome, const RowKnowledge& rows);

// The packed rows of a load, up to `end`, without those whose conditions cannot be judged.
std::string rows_to_load(const group::LoggedWrite& load, std::string_view end,
                         absl::FunctionRef<bool(std::string_view)> is_lost);

}  // namespace roamtree::control
