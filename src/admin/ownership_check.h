// Asks every group's home which keys it holds, to see that each key has exactly one owner.
//
// The homes answer at different moments, so a slice that is moving may seem to have two owners or
// none. Keys count as disputed only if that is so in several rounds in a row.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "admin/task.h"
#include "base/key_ranges.h"

namespace roamtree::admin {

inline constexpr const char* kOwnershipUnknown =
    "Not every group said which keys it holds; see `roamtree status`, and run this again.";

class OwnershipCheck {
 public:
  explicit OwnershipCheck(const AdminTask::Context& context) : context_(context) {}

  // Begins a round, or repeats its questions. Below the feature level that has them, the check
  // ends at once and finds nothing.
  void surveyed(const ClusterStatus& status);
  void receive(const pb::RescueAnswer& answer);

  bool is_done() const { return is_done_; }
  // Once done: a line for each of the first few disputed ranges, or "".
  std::string disputes() const;
  // Whether a group answered in the middle of a rescue, which has yet to give each key one owner.
  bool has_met_a_rescue() const { return has_met_a_rescue_; }

 private:
  void end_round();

  const AdminTask::Context context_;
  // Zero between rounds.
  uint64_t nonce_ = 0;
  std::set<GroupId> asked_;
  std::map<GroupId, pb::RescueAnswer> answers_;
  int rounds_ = 0;
  int rounds_served_twice_ = 0;
  // The keys that every round so far has found with several owners, and with none.
  KeyRanges shared_{KeyRange{}};
  KeyRanges unowned_{KeyRange{}};
  bool is_done_ = false;
  bool has_met_a_rescue_ = false;
};

// "from "a" to "b"", or "to the end".
std::string in_words(const KeyRange& range);
// A line with the command that restores the range, quoted for a shell.
std::string how_to_refill(const KeyRange& range);
// The command in that line, for a shell, whatever bytes the keys hold.
std::string restore_command(const KeyRange& range, std::string_view mode = "--only-absent");

}  // namespace roamtree::admin
