#include "home/call_queue.h"

#include <cstring>
#include <type_traits>

#include "base/prefetch.h"

namespace roamtree::home {
namespace {

static_assert(std::is_trivially_copyable_v<ArrivedCalls>);

// A queue keeps this much memory however short it is, so that steady traffic allocates nothing.
constexpr size_t kKeptQueueBytes = 256 << 10;
// Two usual writes.
constexpr size_t kPrefetchedBytes = 512;

}  // namespace

void CallQueue::push(const ArrivedCalls& from, std::string_view call) {
  // Each byte is thus moved at most once, on average.
  if (oldest_ >= bytes()) records_.erase(0, std::exchange(oldest_, 0));
  ArrivedCalls record = from;
  record.section.calls = call;
  records_.append(reinterpret_cast<const char*>(&record), sizeof record);
  records_.append(call);
  size_++;
  // A long queue has left the processor's cache by the time that its memory is used again.
  prefetch<kPrefetchedBytes>(records_.data() + records_.size());
}

ArrivedCalls CallQueue::front() const {
  ArrivedCalls record;
  std::memcpy(static_cast<void*>(&record), &records_[oldest_], sizeof record);
  record.section.calls = {&records_[oldest_ + sizeof record], record.section.calls.size()};
  return record;
}

void CallQueue::pop() {
  oldest_ += kOverheadBytes + front().section.calls.size();
  prefetch<kPrefetchedBytes>(records_.data() + oldest_);
  size_--;
}

void CallQueue::trim() {
  if (records_.capacity() <= kKeptQueueBytes || !empty()) return;
  std::string().swap(records_);
  oldest_ = 0;
}

}  // namespace roamtree::home
