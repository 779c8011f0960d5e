// Frees the pages that erased rows have left partly empty (tree/repack.h).
//
// A *pass* goes over the group's keys, one run of leaves at a time, and logs the repacking of each
// that is worth it. One begins early in each term, since nobody knows what the last home left
// undone, and another whenever a share of the rows has gone.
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
  void take_step();

  Leadership& leadership_;
  // Where the present pass has got to. Empty between passes.
  std::optional<std::string> cursor_ = "";
  uint64_t rows_ = 0;
  // Since the last pass began.
  uint64_t lost_rows_ = 0;
  std::optional<Instant> due_;
  // The latest entry. Only one is in the log at a time.
  replica::LogIndex logged_at_{};
};

}  // namespace roamtree::home
