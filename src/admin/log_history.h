// Which of a group's log entries a salvage should apply, when they are scattered over damaged
// copies, and some were written by leaders whose entries were later replaced.
//
// Two logs that hold an entry of the same index and term agree up to there. So all entries form a
// tree, in which each has one predecessor, and a leader's log is a path from the root. The log that
// ends in the latest entry holds every committed one. That path is therefore followed *backwards*.
// Going forwards would meet forks, and as figure 8 of the Raft paper shows, the branch with the
// later term at a fork need not be the one that was committed.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "admin/status.h"

namespace roamtree::admin {

// Consecutive entries of one term, and the position of the one before them.
struct LogRun {
  using Position = ClusterStatus::LogEnd;

  // Whether `position` is one of the entries.
  bool holds(Position position) const;
  bool passes(Position position) const { return position == before || holds(position); }

  Position before;
  Position last;
};

// A stretch of one leader's log.
class LogPath {
 public:
  using Position = LogRun::Position;

  // The longest path to `end` whose entries are all in `runs`.
  LogPath(std::span<const LogRun> runs, Position end);
  // The best path that passes through one of the checkpoints, of which there must be one at least.
  // If the latest entry lies beyond a gap, the path holds nothing that is known not to lead there.
  static LogPath choose(std::span<const LogRun> runs, std::span<const Position> checkpoints);

  Position start() const { return steps_.empty() ? end_ : steps_.back().before; }
  Position end() const { return end_; }
  bool passes(Position position) const;
  // The next entries to give to a copy whose own are `applied`, in order, from a checkpoint on this
  // path. They begin where it leaves the path, and some run holds them all. They may be none, if it
  // only has to give up entries. Nothing if the copy ends where the path does.
  std::optional<LogRun> next_for(std::span<const LogRun> applied) const;

 private:
  static LogPath best_through(std::span<const LogRun> runs, Position checkpoint);

  Position end_;
  // The latest first.
  std::vector<LogRun> steps_;
};

}  // namespace roamtree::admin
