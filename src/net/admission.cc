#include "net/admission.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/probes.h"

namespace roamtree::net {
namespace {

constexpr size_t kOperationsPerClockReading = 32;
// Longer than a turn can be, so that a flood is remembered from one to the next.
constexpr Duration kHalfLife = 200ms;
// An owner that has asked for fewer has the top priority, even where nobody asks for more. Each
// priority below that allows this many times more rows, and the lowest any number.
constexpr uint64_t kFewRows = 32;
constexpr uint64_t kRowsFactor = 16;

Priority priority_of_modest(uint64_t rows) {
  Priority priority = kTopPriority;
  for (uint64_t most = kFewRows; priority > 1 && rows >= most; most *= kRowsFactor) priority--;
  return priority;
}

}  // namespace

// Owners that ask alike are at the mean, so the line is drawn a little below it. Then a caller that
// is alone never takes the reserve.
Priority RecentDemand::add(uint32_t owner, uint64_t rows) {
  uint64_t& asked = rows_by_owner_[owner];
  const bool is_modest = asked < kFewRows || asked * (rows_by_owner_.size() + 1) <= rows_;
  const Priority priority = is_modest ? priority_of_modest(asked) : 0;
  asked += rows;
  rows_ += rows;
  return priority;
}

void RecentDemand::decay(Instant now) {
  const int64_t halvings = (now - halved_at_) / kHalfLife;
  if (halvings <= 0) return;
  halved_at_ = now;
  rows_ = 0;
  for (auto& [owner, rows] : rows_by_owner_) {
    rows >>= std::min<int64_t>(halvings, std::numeric_limits<uint64_t>::digits - 1);
    rows_ += rows;
  }
  absl::erase_if(rows_by_owner_, [](const auto& entry) { return entry.second == 0; });
}

bool OperationAdmission::try_admit(bool is_costly, size_t count) {
  if (admitted_ == 0) {
    admit_until_ = clock_.now() + max_time_;
    admitted_at_reading_ = 0;
    out_of_time_ = false;
  } else if ((is_costly || admitted_ >= admitted_at_reading_ + kOperationsPerClockReading) &&
             !out_of_time_) {
    admitted_at_reading_ = admitted_ - admitted_ % kOperationsPerClockReading;
    out_of_time_ = RT_REACHED_IF("bound: time for admitting operations in a turn",
                                 clock_.now() >= admit_until_);
  }
  if (out_of_time_ || RT_REACHED_IF("bound: operations in a turn", admitted_ >= max_operations_)) {
    return false;
  }
  admitted_ += count;
  return true;
}

PriorityAdmission::PriorityAdmission(const Clock& clock, size_t max_operations, Duration max_time) {
  parts_.emplace_back(clock, max_operations, max_time);
  for (Priority priority = 1; priority <= kTopPriority; priority++) {
    parts_.emplace_back(clock, part_of_reserve(max_operations), part_of_reserve(max_time));
  }
}

bool PriorityAdmission::try_admit(Priority priority, bool is_costly, size_t count) {
  for (Priority part = 0; part <= std::min(priority, kTopPriority); part++) {
    if (parts_[part].try_admit(is_costly, count)) return true;
  }
  return false;
}

void PriorityAdmission::end_turn() {
  for (OperationAdmission& part : parts_) part.end_turn();
}

// A sender that repeats a batch of messages repeats it in the same order, perhaps in several
// packets, so the same messages could be ignored every time. To prevent that, each packet is begun
// at a random place, and a link's nth packet in a turn has one chance in n of having a message
// handled whatever the time.
void ControlAdmission::admit(LinkId link, int count, absl::FunctionRef<void(int)> handle) {
  const auto first = static_cast<int>(random_.below(count));
  const auto take = [&](int step) { handle((first + step) % count); };
  // A link's packets arrive together, so one sum is enough to keep each link to its share.
  if (std::exchange(link_, link) != link) {
    time_spent_ = {};
    packets_ = 0;
  }
  int step = 0;
  // A link's first message is usually its only one, and is handled without reading the clock.
  if (random_.below(++packets_) == 0) take(step++);
  for (; step < count; step++) {
    if (time_spent_ >= max_time_) {
      RT_REACHED("bound: time for a link's control messages in a turn");
      return;
    }
    const Instant began = clock_.now();
    take(step);
    time_spent_ += clock_.now() - began;
  }
}

}  // namespace roamtree::net
