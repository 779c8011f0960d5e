// Tells whether a figure that a task watches shows progress, which puts off the task's timeout.
//
// Such a figure may fall back, as when a server restarts or misses a survey. To regain the lost
// ground can take long, so that counts as progress too, but only after the first few setbacks.
// Otherwise a figure that swings to and fro would keep its task from ever giving up.
#pragma once

#include <cstdint>
#include <optional>

namespace roamtree::admin {

class Headway {
 public:
  // Takes the latest figure of work done, and returns whether it shows progress.
  bool note_done(int64_t done);
  // The same for a figure of work left.
  bool note_left(int64_t left) { return note_done(-left); }

 private:
  // The figure to beat.
  std::optional<int64_t> best_;
  int setbacks_ = 0;
  // Falls with no progress between them are one setback.
  bool is_set_back_ = false;
};

}  // namespace roamtree::admin
