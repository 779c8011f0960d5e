// The keys for which a replay on a repaired tree may have ended otherwise than the group did.
//
// The log holds commands, and not their results. A few results depend on more than the row that is
// written: on the size of a range, on the room for retry records, on a record that is now lost, or
// on where a load stopped. The lost nodes decided those, so a salvage cannot always repeat them
// (control/salvaged_group.h). Unless a later checkpoint says how such a write ended
// (control/guided_replay.h), it names the keys instead, and errs towards naming too many.
//
// Worse than those are the *guessed* keys: all those of a write that read a lost row, or a guessed
// one. No other copy is mended with their rows (control/mending.h).
#pragma once

#include <set>
#include <string>

#include "base/key_ranges.h"
#include "group/group.h"

namespace roamtree::control {

class ReplayDoubts {
 public:
  // The request ID table has been rebuilt, and no other copy has given these ranges of its keys.
  void note_repaired_table(uint64_t pages_before, uint64_t pages_after);
  void note_lost_records(const KeyRanges& rows) { lost_records_ = union_of(lost_records_, rows); }
  // A write to these keys could not be made to end as it did in the group.
  void note_guess(const KeyRanges& keys);
  // Nothing says whether this seal shut out the writes after it.
  void note_unsure_seal(const pb::Command::Seal& seal);
  // Rows have come from another copy, which had these doubts.
  void inherit(const KeyRanges& doubtful) { doubtful_.add(doubtful); }
  // Call these with the group as it is before the command. `holes` are the keys whose rows the
  // checkpoint lacked.
  void check_write(const group::Group& group, const pb::Command::KeyWrite& logged,
                   const KeyRanges& holes, bool is_skipped);
  void check_adoption(const group::Group& group, const pb::Slice& slice);

  bool doubts_any_of(const KeyRanges& keys) const { return doubtful_.meets(keys); }
  // If the keys are many, neighbours are joined into ranges.
  KeyRanges keys() const;
  KeyRanges guessed() const { return guessed_.ranges(SIZE_MAX); }

 private:
  // Unlike KeyRanges, it takes one more key in logarithmic time.
  class KeySet {
   public:
    void add(const KeyRanges& ranges);
    bool meets(const KeyRanges& ranges) const;
    // Single keys are joined with their neighbours, until they make at most so many ranges.
    KeyRanges ranges(size_t most) const;

   private:
    std::set<std::string> single_;
    KeyRanges wide_;
  };

  bool may_have_lacked_room_in_table(const group::Group& group) const;
  bool may_have_lacked_room_for_sessions(const group::Group& group) const;
  bool may_have_another_result(const group::Group& group, const group::LoggedWrite& write) const;

  KeyRanges lost_records_;
  // How far the sizes of the two kinds of retry record may be from what they were in the group.
  uint64_t table_error_bytes_ = 0;
  uint64_t session_error_bytes_ = 0;
  KeyRanges unsure_seals_;
  KeySet loaded_;
  KeySet maybe_pinned_;

  KeySet guessed_;
  // Includes the guessed keys.
  KeySet doubtful_;
};

KeyRanges keys_of(const group::LoggedWrite& write);
// Whether the write's effect depends on the row that it finds.
bool is_conditional(const group::LoggedWrite& write);

}  // namespace roamtree::control
