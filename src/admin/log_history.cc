#include "admin/log_history.h"

#include <algorithm>
#include <utility>

#include "base/era.h"

namespace roamtree::admin {

bool LogRun::holds(Position position) const {
  return position.term == last.term && before.index < position.index &&
         position.index <= last.index;
}

LogPath::LogPath(std::span<const LogRun> runs, Position end) : end_(end) {
  while (true) {
    const Position at = start();
    const auto run = std::ranges::find_if(runs, [&](const LogRun& each) { return each.holds(at); });
    if (run == runs.end()) return;
    steps_.push_back({run->before, at});
  }
}

// All that is in a checkpoint was committed, so the latest is used. But an earlier rescue may have
// given it up, and carried on from an older one.
LogPath LogPath::choose(std::span<const LogRun> runs, std::span<const Position> checkpoints) {
  const auto worth = [&](Position checkpoint) {
    return std::pair(era_of(best_through(runs, checkpoint).end().term), checkpoint);
  };
  return best_through(runs, std::ranges::max(checkpoints, {}, worth));
}

LogPath LogPath::best_through(std::span<const LogRun> runs, Position checkpoint) {
  const auto contradicts_checkpoint = [&](Position end) {
    const LogPath path(runs, end);
    return !path.passes(checkpoint) &&
           (path.start().index <= checkpoint.index || path.start().term < checkpoint.term);
  };
  // The earliest entry that is known to lead to the latest, once a gap has been met.
  Position beyond_gap{UINT64_MAX, UINT64_MAX};
  while (true) {
    Position best = checkpoint;
    for (const LogRun& run : runs) {
      const Position end{run.last.term, std::min(run.last.index, beyond_gap.index - 1)};
      if (end.term > beyond_gap.term || !run.holds(end)) continue;
      if (end > best && !contradicts_checkpoint(end)) best = end;
    }
    LogPath path(runs, best);
    if (path.passes(checkpoint)) return path;
    beyond_gap = path.start();
  }
}

bool LogPath::passes(Position position) const {
  return position == end_ ||
         std::ranges::any_of(steps_, [&](const LogRun& step) { return step.passes(position); });
}

std::optional<LogRun> LogPath::next_for(std::span<const LogRun> applied) const {
  if (applied.back().last == end_) return std::nullopt;
  Position shared = applied.front().before;
  for (const LogRun& own : applied) {
    for (const LogRun& step : steps_) {
      const Position both{own.last.term, std::min(own.last.index, step.last.index)};
      if (own.holds(both) && step.holds(both)) shared = std::max(shared, both);
    }
  }
  for (const LogRun& step : steps_) {
    if (step.passes(shared)) return LogRun{shared, step.last};
  }
  return LogRun{end_, end_};
}

}  // namespace roamtree::admin
