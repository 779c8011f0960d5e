#include "traffic/recorder.h"

#include <gtest/gtest.h>

#include "check/checker.h"

namespace roamtree::traffic {
namespace {

class AuditTest : public testing::Test {
 protected:
  static constexpr uint32_t kWriter = 1;

  Row row(Key key) const { return {records_.encode(key), records_.make_value(key, kWriter, 0)}; }
  void record(const Operation& operation, const Result& result = {}) {
    time_ += 2s;
    Recorder recorder({}, sample_, 0);
    recorder.record(operation, kWriter, 0, time_, time_ + 1s, result);
    for (check::Call& call : recorder.take()) history_.calls.push_back(std::move(call));
  }
  bool holds() const { return check::check_history(history_).ok(); }

  double sample_ = 0;
  const Records records_{Format::kSmall};
  check::History history_{.preloaded = true};
  const Key audited_ = Seating::key_of(Seating::audit_seat(0));
  Instant time_;
};

TEST_F(AuditTest, CatchesAStaleReadThatLooksRightByItself) {
  record({Verb::kInsert, audited_});
  record({Verb::kScan, audited_, 2}, {.rows = {row(audited_), row(audited_.next_seat())}});
  record({Verb::kDelete, audited_});
  record({Verb::kDelete, audited_.next_seat()});
  EXPECT_EQ(history_.calls.size(), 3);
  EXPECT_TRUE(holds());
  record({Verb::kLookup, audited_}, {Outcome::kDone, row(audited_).value});
  EXPECT_FALSE(holds());
}

TEST_F(AuditTest, AScanSpeaksForTheKeysThatItPassedAndNoMore) {
  sample_ = 1;
  record({Verb::kInsert, {0, 10}});
  record({Verb::kScan, {0, 5}, 1}, {.rows = {row({0, 9})}});
  EXPECT_TRUE(holds());
  record({Verb::kScan, {0, 10}, 1}, {.rows = {row({0, 11})}});
  EXPECT_FALSE(holds());
}

}  // namespace
}  // namespace roamtree::traffic
