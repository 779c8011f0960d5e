#include "bench/audit.h"

#include <gtest/gtest.h>

#include <thread>
#include <utility>

namespace roamtree::bench {
namespace {

// Refuses so many calls, and answers all later ones.
class Overloaded final : public Target {
 public:
  explicit Overloaded(size_t refusals) : refusals_(refusals) {}

  void start(Request&& /*request*/, Callback done) override { waiting_.push_back(std::move(done)); }
  void start_load(std::vector<Row> /*rows*/, Duration /*timeout*/, Callback /*done*/) override {}
  void run_until(Instant deadline) override {
    for (Callback& done : std::exchange(waiting_, {})) {
      done(calls_++ < refusals_ ? Result{.outcome = Outcome::kRefused, .message = "Overloaded."}
                                : Result{.outcome = Outcome::kDone, .value = "v"});
    }
    std::this_thread::sleep_until(deadline);
  }

 private:
  const size_t refusals_;
  size_t calls_ = 0;
  std::vector<Callback> waiting_;
};

TEST(Audit, AsksAgainWhenAFinalReadIsRefused) {
  Overloaded target(5);
  const std::vector<check::Call> reads = read_finally(target, {"a", "b"}, 0, 1h);
  ASSERT_EQ(reads.size(), 2);
  for (const check::Call& read : reads) EXPECT_EQ(read.result.value, "v");
}

TEST(Audit, GivesUpAtTheDeadlineWithTheTrueReason) {
  Overloaded target(SIZE_MAX);
  const std::vector<check::Call> reads = read_finally(target, {"a"}, 0, 200ms);
  ASSERT_EQ(reads.size(), 1);
  EXPECT_EQ(reads[0].result.message, "Overloaded.");
  EXPECT_GE(reads[0].end - reads[0].start, 200ms);
}

}  // namespace
}  // namespace roamtree::bench
