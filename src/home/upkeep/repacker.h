// Frees the pages that erased rows have left partly empty (tree/repack.h).
//
// A *pass* goes over the group's keys, one run of leaves at a time, and logs the repacking of each
// that is worth it. One begins early in each term, since nobody knows what the last home left
// undone, and another whenever erased or shortened rows have freed a share of the bytes.
#pragma once

#include <optional>
#include <string>

#include "home/leadership.h"

namespace roamtree::home {

class Repacker {
 public:
  explicit Repacker(Leadership& leadership) : leadership_(leadership) {}

  Instant turn(Instant now);

 private:
  bool may_log(Instant now) const;
  // Returns false if a node is not in memory.
  bool take_step();

  Leadership& leadership_;
  // Where the present pass has got to. Empty between passes.
  std::optional<std::string> cursor_ = "";
  // Group::thinned_bytes when the last pass began.
  uint64_t thinned_before_pass_ = 0;
  std::optional<Instant> due_;
  // Pager::loads_completed, if the last step found a node missing.
  std::optional<uint64_t> missed_at_;
  // The latest entry. Only one is in the log at a time.
  replica::LogIndex logged_at_{};
};

}  // namespace roamtree::home
