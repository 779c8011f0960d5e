// The keys for which a replay on a repaired tree may have ended otherwise than the group did.
//
// The log holds commands, and not their results. A few results depend on more than the row that is
// written: on the size of a range, on the room for retry records, on a record that is now lost, or
// on where a load stopped. The lost nodes decided those, so a salvage cannot always repeat them
// (control/salvaged_group.h). It names the keys instead, and errs towards naming too many.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <set>
#include <string>
#include <tuple>

#include "base/key_ranges.h"
#include "group/group.h"

namespace roamtree::control {

class ReplayDoubts {
 public:
  // The request ID table has been rebuilt. `lost_rows` are ranges of its own keys.
  void note_repaired_table(const KeyRanges& lost_rows, uint64_t pages_before, uint64_t pages_after);
  // Nothing says whether this seal shut out the writes after it.
  void note_unsure_seal(const pb::Command::Seal& seal);
  // Call this before each write to a key whose leaf is lost.
  void note_write_to_lost_key(const pb::Command::KeyWrite& logged, bool is_skipped);
  // Call these with the group as it is before the command.
  void check_write(const group::Group& group, const pb::Command::KeyWrite& logged);
  void check_adoption(const group::Group& group, const pb::Slice& slice);

  // If the keys are many, neighbours are joined into ranges.
  KeyRanges keys() const;

 private:
  // A key, and a request ID of either kind.
  using Request = std::tuple<std::string, std::string, uint64_t, uint64_t>;

  static Request request_of(const group::LoggedWrite& write);
  bool may_have_lacked_room_in_table(const group::Group& group) const;
  bool may_have_lacked_room_for_sessions(const group::Group& group) const;
  bool may_have_another_result(const group::Group& group, const group::LoggedWrite& write) const;

  KeyRanges lost_records_;
  // How far the sizes of the two kinds of retry record may be from what they were in the group.
  uint64_t table_error_bytes_ = 0;
  uint64_t session_error_bytes_ = 0;
  KeyRanges unsure_seals_;
  std::set<Request> skipped_;
  absl::flat_hash_set<std::string> loaded_;
  absl::flat_hash_set<std::string> maybe_pinned_;

  std::set<std::string> doubtful_keys_;
  KeyRanges doubtful_ranges_;
};

// Whether the write's effect depends on the row that it finds.
bool is_conditional(const group::LoggedWrite& write);

}  // namespace roamtree::control
