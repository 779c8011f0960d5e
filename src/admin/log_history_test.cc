#include "admin/log_history.h"

#include <gtest/gtest.h>

#include "base/era.h"
#include "base/random.h"

namespace roamtree::admin {
namespace {

using Position = LogPath::Position;
using Runs = std::vector<LogRun>;

Position best_end(const Runs& runs, const std::vector<Position>& checkpoints) {
  return LogPath::choose(runs, checkpoints).end();
}

// Term 2 forks off after entry 5, and its leader's predecessor then commits up to 9 in term 3.
TEST(LogPath, BeforeAGapKeepsTheBranchThatLeadsToTheLatestEntry) {
  const Runs runs = {{{1, 1}, {1, 7}}, {{1, 5}, {2, 6}}, {{1, 8}, {3, 9}}};
  EXPECT_EQ(best_end(runs, {{1, 1}}), (Position{1, 7}));
}

TEST(LogPath, IgnoresALaterEntryThatACheckpointHasReplaced) {
  const Runs runs = {{{1, 1}, {1, 9}}, {{1, 5}, {2, 6}}};
  EXPECT_EQ(best_end(runs, {{1, 1}, {1, 7}}), (Position{1, 9}));
}

TEST(LogPath, IgnoresACheckpointThatAnEarlierRescueGaveUp) {
  const Position revived{first_of(Era{1}), 6};
  const Runs runs = {{{1, 1}, {1, 9}}, {{1, 5}, revived}};
  EXPECT_EQ(best_end(runs, {{1, 1}, {1, 7}}), revived);
}

// Each term's leader begins from any part of any earlier log. A copy of each log is then led to the
// latest entry, with each entry in a run of its own or joined to the one before.
TEST(LogPath, LeadsEveryBranchToTheLatestEntry) {
  Random random(1);
  const Position checkpoint{1, 1};
  for (int trial = 0; trial < 500; trial++) {
    std::vector<Runs> logs = {{{checkpoint, checkpoint}}};
    Runs all;
    for (uint64_t term = 2; term < 8; term++) {
      Runs log = logs[random.below(logs.size())];
      log.resize(1 + random.below(log.size()));
      for (uint64_t count = 1 + random.below(4); count > 0; count--) {
        const LogRun entry{log.back().last, {term, log.back().last.index + 1}};
        const bool joins = entry.before.term == term && random.chance(0.5);
        all.push_back({joins ? all.back().before : entry.before, entry.last});
        log.push_back(entry);
      }
      logs.push_back(log);
    }
    const LogPath path = LogPath::choose(all, {&checkpoint, 1});
    for (Runs copy : logs) {
      for (int step = 0; const std::optional<LogRun> next = path.next_for(copy); step++) {
        ASSERT_LT(step, 30);
        ASSERT_EQ(copy.at(next->before.index - 1).last, next->before);
        copy.resize(next->before.index);
        copy.push_back({next->before, {next->last.term, next->before.index + 1}});
      }
      ASSERT_TRUE(std::ranges::equal(copy, logs.back(), {}, &LogRun::last, &LogRun::last));
    }
  }
}

}  // namespace
}  // namespace roamtree::admin
