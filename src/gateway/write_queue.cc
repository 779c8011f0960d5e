#include "gateway/write_queue.h"

#include <algorithm>
#include <iterator>

namespace roamtree::gateway {
namespace {

constexpr int kRoundsPerWindow = 2;
// So few run one at a time however long a round is. More would keep a far key's clients waiting
// until they counted as stalled (presence.h).
constexpr int kFewWrites = 3;
// Rounds that take longer than this are slow for a fault, and clients do give up during those.
constexpr Duration kLongestWindow = 500ms;

}  // namespace

bool WriteQueue::add(const Member& write) {
  by_earliest_.emplace(std::pair(write.date.earliest, write.number), write.connection);
  return by_latest_.emplace(std::pair(write.date.latest, write.number), write.connection).second;
}

void WriteQueue::erase(const Member& write) {
  by_earliest_.erase({write.date.earliest, write.number});
  by_latest_.erase({write.date.latest, write.number});
  blocking_.erase(write.number);
}

void WriteQueue::note_answer(Instant started_at, Instant now) {
  if (started_at < last_round_ended_at_) return;
  last_round_ended_at_ = now;
  round_ = std::min<Duration>(last_round_, now - started_at);
  last_round_ = now - started_at;
}

std::optional<uint64_t> WriteQueue::write_to_wait_for(const Member& call, Instant now) const {
  // The last of several is the likeliest to end last.
  const auto later = blocking_.lower_bound(call.number);
  if (later != blocking_.begin()) return *std::prev(later);
  const Duration window = std::clamp(kRoundsPerWindow * round_, kLateAfter, kLongestWindow);
  if (const auto write = first_until(call.date.latest - window, by_latest_, call)) return write;
  const auto writes = std::ssize(by_latest_);
  if (writes > kFewWrites && round_ * writes > kLateAfter) return std::nullopt;
  return first_until(now - kLateAfter, by_earliest_, call);
}

std::optional<uint64_t> WriteQueue::first_until(Instant time, const DatedWrites& writes,
                                                const Member& call) {
  // One write of each date is enough, since a command's writes have consecutive numbers.
  for (auto write = writes.begin(); write != writes.end() && write->first.first <= time;
       write = writes.upper_bound({write->first.first, UINT64_MAX})) {
    const uint64_t number = write->first.second;
    if (number < call.number && write->second != call.connection) return number;
  }
  return std::nullopt;
}

}  // namespace roamtree::gateway
