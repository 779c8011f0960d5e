// What a group knows of its holds' *given ends*, by which a write of several steps tells which
// holds were made together (home/atomic/part_holds.h).
//
// A hold's given end is the expiry time that the group which decided its write chose. It is the
// same for holds that were made together, and never changes. The end in the row is usually that
// too. It differs if the row's group had another time, or if a move or a relabelling has shifted
// it.
//
// Invariants:
//
//  1. From the feature level kGivenEnds, whatever stores another end than the given one notes by
//     how much they differ, and says so in the row's origin (tree/encoding.h). So a hold's given
//     end is one of its *readings* (end_shifts.h), and most holds have just one. The notes are
//     replicated state, and move with their rows.
//  2. For kMostApartMs after a hold's end, the group can tell that its key may have had it. That is
//     kept only in memory, so after a start or a move it is said of every key.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <string_view>
#include <vector>

#include "group/end_shifts.h"
#include "group/group_time.h"
#include "group/owned_branches.h"
#include "tree/edit.h"

namespace roamtree::group {

// Holds that really end further apart than this are not taken to have been made together. It is
// more than a move may add (home/move/receiver.cc).
inline constexpr int64_t kMostApartMs = 3000;

class GivenEnds final : public tree::ExpiryObserver {
 public:
  // For each shift.
  static constexpr size_t kMostSpans = 128;

  GivenEnds(tree::NodeSource& nodes, const OwnedBranches& branches, const GroupTime& time,
            const FeatureLevel& level)
      : nodes_(nodes), branches_(branches), time_(time), level_(level) {}

  void save(pb::SavedGroup& saved) const { moved_.save(*saved.mutable_moved_ends()); }
  // The group's time must have been restored.
  void restore(const pb::SavedGroup& saved);
  // The slice must have its rows.
  void export_to(pb::Slice& slice) const;
  void import_from(const pb::Slice& slice);

  void note_moved(const std::vector<EndSpans::Span>& ends);
  // The time has been relabelled by this much. Each hold must be noted as it is shifted.
  void begin_relabelling(int64_t by_ms);
  void note_expiry(const tree::Node& leaf, size_t index) override;

  // What the packed steps would meet on the keys that this group serves, if they were run as of
  // this time. Empty if a leaf is not in memory.
  std::optional<pb::HoldsMet> met_by(std::string_view steps, uint64_t as_of_ms) const;
  // False if no steps could find holds half ended at this time within this group alone.
  bool may_be_out_of_order(uint64_t time_ms) const;

 private:
  // These go into an answer.
  static constexpr size_t kMostEndedSpans = 64;

  // Holds that ended from the first time to the last, which is zero if there are none.
  struct Ended {
    uint64_t first_ms = 0;
    uint64_t last_ms = 0;
    tree::Origin origin = tree::Origin::kUnknown;

    void cover(uint64_t end_ms, tree::Origin its_origin);
  };
  struct Generation {
    // By the hashes of their keys.
    absl::flat_hash_map<uint64_t, Ended> by_key;
    // Those for which that had no room.
    Ended on_any_key;
    uint64_t last_ms = 0;
  };

  uint64_t first_recent_ms() const;
  bool is_recent(uint64_t end_ms) const { return end_ms != 0 && end_ms >= first_recent_ms(); }
  // Appends the readings of those that are recent.
  void recall(const Ended& ended, std::vector<EndSpans::Span>& readings) const;
  std::vector<EndSpans::Span> recall_on_any_key() const;

  tree::NodeSource& nodes_;
  const OwnedBranches& branches_;
  const GroupTime& time_;
  const FeatureLevel& level_;

  EndShifts moved_{kMostSpans};
  // The newer is first. The older is dropped once nothing in it is recent.
  std::array<Generation, 2> ended_;
  // The readings of holds whose keys are not known.
  EndShifts ended_on_any_key_{kMostEndedSpans};
};

}  // namespace roamtree::group
