#include "check/hints.h"

#include <gtest/gtest.h>

namespace roamtree::check::hints_test {
namespace {

using Interval = std::pair<Instant, Instant>;

// Of a delete-range's access to its one key. It runs from 10 s to 20 s.
Interval dated(Duration effect_at, Duration delay) {
  History history;
  Call& call = history.calls.emplace_back();
  call.kind = Kind::kDeleteRange;
  call.effects.emplace(1, Effect{{}, Instant(effect_at)});
  std::vector<Request> requests(1);
  requests.front().end = Instant(20s);
  JointHistory keys{.keys = {"seat"}};
  keys.accesses.push_back({Instant(10s), Instant(20s), {Part{0, {Action{Action::kSet}}}}});
  const JointHistory narrowed = with_bulk_writes_dated(history, requests, keys, delay).value();
  return {narrowed.accesses.front().start, narrowed.accesses.front().end};
}

Interval between(Duration start, Duration end) { return {Instant(start), Instant(end)}; }

TEST(Hints, ADeleteRangeIsDatedByItsEffect) { EXPECT_EQ(dated(15s, 1s), between(15s, 16s)); }

// An order that is found must be one of the whole history.
TEST(Hints, NoHintWidensAnAccess) {
  EXPECT_EQ(dated(5s, 1s), between(10s, 11s));
  EXPECT_EQ(dated(15s, 1min), between(15s, 20s));
  EXPECT_EQ(dated(25s, 1s), between(10s, 20s));
}

}  // namespace
}  // namespace roamtree::check::hints_test
