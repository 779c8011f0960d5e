#include "home/batch.h"

#include "home/batch_runner.h"

#include <sys/prctl.h>
#include <cstdlib>
#include <thread>
namespace roamtree::home {
static const long kSlowNs = getenv("RT_SLOW_NS") ? (prctl(PR_SET_TIMERSLACK, 1), atol(getenv("RT_SLOW_NS"))) : 0;
static long slow_debt = 0;

void Batch::add(BatchRunner& runner, std::span<const ArrivedCalls> calls, Instant now) {
  runner.begin(now);
  runners_.push_back(&runner);
  for (const ArrivedCalls& from : calls) {
    for (net::CallReader reader(from.section.calls); reader.next(calls_[count_].flat);) {
      BatchedCall& call = calls_[count_];
      call.bytes = reader.last();
      call.from = &from;
      call.runner = &runner;
      writes_ += call.flat.is_write() ? 1 : 0;
      if (++count_ == calls_.size()) run_calls();
    }
  }
}

// An inflated call may go on to another of these homes, whose answers must be complete by then.
void Batch::finish() {
  run_calls();
  for (BatchRunner* runner : runners_) runner->end();
  for (BatchRunner* runner : runners_) runner->inflate_others();
  runners_.clear();
}

// The descents are timed with the reads, if there are any.
void Batch::run_calls() {
  bool is_located = false;
  for (const bool is_write : {false, true}) {
    if ((is_write ? writes_ : count_ - writes_) == 0) continue;
    flow::Timing timing(meter_, is_write ? flow::Work::kWrite : flow::Work::kRead, 0);
    if (!std::exchange(is_located, true)) locate();
    // Reads and writes come in no order, so a branch here would often be mispredicted.
    std::array<uint8_t, tree::kMostDescents> chosen;
    size_t count = 0;
    for (size_t index = 0; index < count_; index++) {
      chosen[count] = index;
      count += static_cast<size_t>(calls_[index].flat.is_write() == is_write);
    }
    for (const size_t index : std::span(chosen).first(count)) {
      const BatchedCall& call = calls_[index];
      if (call.owned != nullptr && call.runner->run(call, descents_[index].place))
        timing.add_count(1);
    }
    if (kSlowNs && (slow_debt += count * kSlowNs * (is_write ? 2 : 1)) > 0) {
      const auto t0 = std::chrono::steady_clock::now();
      std::this_thread::sleep_for(std::chrono::nanoseconds(slow_debt));
      slow_debt = std::max<long>(slow_debt - (std::chrono::steady_clock::now() - t0).count(), -100000);
    }
  }
  count_ = writes_ = 0;
}

void Batch::locate() {
  for (size_t begin = 0, end = 0; begin < count_; begin = end) {
    BatchRunner* runner = calls_[begin].runner;
    while (end < count_ && calls_[end].runner == runner) end++;
    runner->find_branches(std::span(calls_).subspan(begin, end - begin), &descents_[begin]);
  }
  tree::locate(std::span(descents_).first(count_));
}

}  // namespace roamtree::home
