#include <gmock/gmock.h>

#include <algorithm>

#include "balance/activity_recorder.h"

namespace roamtree::balance {
namespace {

using testing::ElementsAre;

TEST(Latencies, ABoundBelongsToTheBucketBelowIt) {
  pb::Latencies latencies;
  note(latencies, 50us);
  note(latencies, 50us + 1ns);
  EXPECT_THAT(latencies.counts(), ElementsAre(1, 1));
  note(latencies, 1h);
  EXPECT_EQ(latencies.counts_size(), kBounds.size() + 1);
  EXPECT_EQ(quantile(latencies, 1), kBounds.back());
}

TEST(Latencies, QuantilesAreInterpolated) {
  pb::Latencies latencies;
  EXPECT_EQ(quantile(latencies, 0.5), 0ms);
  for (int i = 0; i < 98; i++) note(latencies, 2500us);
  for (int i = 0; i < 2; i++) note(latencies, 45ms);
  EXPECT_EQ(quantile(latencies, 0.49), 2500us);
  EXPECT_EQ(quantile(latencies, 0.99), 40ms);
}

TEST(Latencies, AClientCannotMakeAHistogramGrow) {
  pb::Latencies hostile;
  hostile.mutable_counts()->Resize(100'000, 1);
  pb::Latencies sum;
  add(sum, hostile);
  EXPECT_EQ(count_of(sum), kBounds.size() + 1);
}

TEST(KeySample, EveryPartOfAStreamHasItsShare) {
  for (const int length : {100, 1000, 1'000'000}) {
    KeySample sample;
    for (int i = 0; i < length; i++) sample.note(Way::kShippedRead, i < length / 4 ? "a" : "b");
    sample.note(Way::kFetched, "c", length);
    const std::string packed = sample.take();
    const std::vector<SampledKey> keys = unpack(packed);
    EXPECT_GE(keys.size(), KeySample::kMostKeys / 2);
    EXPECT_LE(keys.size(), KeySample::kMostKeys);
    EXPECT_NEAR(std::ranges::count(keys, "a", &SampledKey::key), keys.size() / 8.0, 1.5);
    EXPECT_NEAR(std::ranges::count(keys, Way::kFetched, &SampledKey::way), keys.size() / 2.0, 1.5);
    EXPECT_EQ(sample.take(), "");
  }
}

TEST(KeySample, LongKeysAreCutAndBadBytesAreLeft) {
  KeySample sample;
  sample.note(Way::kRelayedWrite, std::string(1000, '\xff'));
  const std::string packed = sample.take();
  const std::string start(KeySample::kMostKeyBytes, '\xff');
  for (const char* rest : {"", "\1", "\1\5abc", "\77\1a"}) {
    EXPECT_THAT(unpack(packed + rest), ElementsAre(SampledKey{Way::kRelayedWrite, start}));
  }
}

class RecorderTest : public testing::Test, protected Clock {
 protected:
  RecorderTest() { pass(0ms); }

  Instant now() const override { return Instant{1h + elapsed_}; }
  WallTime wall() const override { return from_unix_ms(1'000'400 + elapsed_ / 1ms); }
  void pass(Duration time) {
    elapsed_ += time;
    recorder_.note_turn(*this, now(), 1ms);
  }
  pb::Activity ask(uint32_t seconds, uint32_t keys = 1000) {
    pb::ActivityQuery query;
    query.set_seconds(seconds);
    query.set_keys_per_second(keys);
    return recorder_.answer(query, wall());
  }

  Recorder recorder_;
  Duration elapsed_{};
};

TEST_F(RecorderTest, TellsTheWaysApart) {
  pb::Continuation continuation;
  recorder_.note_arrival(continuation);
  continuation.set_relayed(true);
  continuation.mutable_write();
  recorder_.note_arrival(continuation);
  continuation.mutable_check()->add_items()->set_reads(2);
  continuation.mutable_check()->add_items()->set_reads(5);
  recorder_.note_arrival(continuation);
  pass(1s);
  EXPECT_THAT(recorder_.totals().operations(), ElementsAre(7, 1, 0, 0, 1));
  EXPECT_EQ(unpack(ask(1).seconds(0).keys()).size(), 9);
  EXPECT_EQ(unpack(ask(1, 4).seconds(0).keys()).size(), 4);
}

TEST_F(RecorderTest, ASecondEndsWithTheWallClocks) {
  pass(599ms);
  EXPECT_EQ(ask(1).seconds_size(), 0);
  pass(1ms);
  EXPECT_EQ(ask(1).seconds(0).unix_time(), 1000);
}

TEST_F(RecorderTest, ForgetsDetailButNotTotals) {
  for (int second = 0; second < 1000; second++) {
    for (int i = 0; i < 100; i++) recorder_.note_handover({});
    pass(1s);
  }
  const pb::Activity all = ask(UINT32_MAX);
  ASSERT_EQ(all.seconds_size(), kSecondsKept);
  EXPECT_EQ(all.seconds(kSecondsKept - 1).unix_time(), 1999);
  EXPECT_LT(all.seconds(0).handovers_size(), 100);
  EXPECT_THAT(recorder_.totals().handovers(), ElementsAre(100'000));
}

TEST_F(RecorderTest, AFloodOfQueriesGetsFewAnswers) {
  for (uint32_t second = 0; second < kSecondsKept; second++) pass(1s);
  int answered = 0;
  for (int query = 0; query < 1000; query++) answered += ask(kSecondsKept).seconds_size() > 0;
  EXPECT_EQ(answered, 4);
  pass(1s);
  EXPECT_EQ(ask(kSecondsKept).seconds_size(), kSecondsKept);
}

}  // namespace
}  // namespace roamtree::balance
