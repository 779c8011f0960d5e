// How a group's latest writes ended. Only a salvage reads this (control/guided_replay.h).
//
// The log holds commands and not their results, and one row may decide what a write does to
// another. A write's *outcome* is just enough to cut that tie: whether it ran, whether its steps
// passed, and which keys it chose. Given that, each row's next value follows from the command and
// that row alone. The outcomes are part of the group's state, so a checkpoint has those of the
// writes that lie between it and an earlier checkpoint of another replica.
//
// The usual outcome takes no room, and a refusal about a byte. The oldest are forgotten.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "group/logged_write.h"
#include "group/visit.h"
#include "proto/group.pb.h"

namespace roamtree::group {

struct WriteOutcome {
  // These numbers are stored. A write of one key that runs counts as passed, whatever its result.
  enum Kind : uint8_t { kNotRun = 0, kFailed = 1, kPassed = 2 };

  Kind kind = kNotRun;
  // A pb::WriteOutcomes::Choice. Empty unless the write has passed.
  std::string choice;

  bool operator==(const WriteOutcome&) const = default;
};

// What a salvage applies in place of a write that it cannot judge. The first three replace the
// write's own fields, and a write that travels follows `plan`.
struct Redo {
  pb::Write::Kind kind = pb::Write::PUT;
  std::string value;
  std::string coordination;
  VisitPlan plan;
};

std::string choice_of_visit(const LoggedWrite& write, const VisitPlan& plan);
std::string choice_of_load(std::string_view end);

class WriteOutcomes {
 public:
  void restore(const pb::SavedGroup& saved) { outcomes_ = saved.write_outcomes(); }
  void save(pb::SavedGroup& saved) const;
  // Call it for every logged write, in order. `now_ms` is the group's time.
  void add(const WriteOutcome& outcome, uint64_t now_ms);

 private:
  void forget_oldest(uint64_t now_ms);

  pb::WriteOutcomes outcomes_;
};

// Safe on any message, which must outlive it.
class OutcomeReader {
 public:
  explicit OutcomeReader(const pb::WriteOutcomes& outcomes) : outcomes_(outcomes) { advance(); }

  // Nothing if the outcome is not known. The numbers must ascend from call to call.
  std::optional<WriteOutcome> find(uint64_t number);

 private:
  void advance();

  const pb::WriteOutcomes& outcomes_;
  int next_block_ = 0;
  std::string_view rest_;
  // The next outcome that is not the usual one, and its number.
  WriteOutcome next_;
  uint64_t next_number_ = 0;
  bool is_malformed_ = false;
};

}  // namespace roamtree::group
