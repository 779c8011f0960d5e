#include "sim/joint_holds.h"

#include <fmt/format.h>

#include <algorithm>

#include "check/checker.h"

namespace roamtree::sim {
namespace {

using check::Call;
using check::CallStep;
using check::Kind;

constexpr size_t kMostSeats = 5;
// The reads begin this long before the end.
constexpr Duration kLead = 20ms;
// An outage that nobody measured may lengthen one group's holds by any time. The promise is for
// those that end within three seconds of each other, as far as a round trip can tell.
constexpr Duration kMostApart = 2500ms;

}  // namespace

void JointHolds::keep_calling() {
  if (has_stopped_) return;
  if (idle() && (reads_.empty() || cluster_.now() + kLead >= ends_at_)) {
    const auto alive = std::make_shared<bool>();
    call_ = alive;
    random_.pick(cluster_.clients())
        .begin(reads_.empty() ? draw_holds() : Call{.kind = Kind::kAtomic, .steps = reads_},
               [this, alive](const Call& call) { returned(call); });
  }
  cluster_.world().scheduler.after(random_.between(1ms, 10ms), [this] { keep_calling(); });
}

Call JointHolds::draw_holds() {
  const auto ttl = std::chrono::ceil<std::chrono::milliseconds>(random_.between(100ms, 1500ms));
  Call holds{.kind = Kind::kAtomic};
  for (size_t left = 2 + random_.below(kMostSeats - 1); left > 0; left--) {
    const std::string name = fmt::format("seat{}", ++seats_made_);
    const std::string key = random_.pick(keys_).substr(0, kMaxKeyBytes - name.size()) + name;
    holds.steps.push_back({CallStep::kPut, key, name, ttl});
  }
  held_at_ = cluster_.now();
  ends_at_ = held_at_ + ttl;
  return holds;
}

void JointHolds::returned(const Call& call) {
  if (!call.result.ok()) return;
  if (reads_.empty()) {
    for (const CallStep& step : call.steps) reads_.push_back({CallStep::kGet, step.key});
  } else if (call.result.rows.empty()) {
    if (!suspect_.empty() && call.end < ends_at_ + kMostApart && !may_others_have_erased_a_seat()) {
      finding_ = fmt::format("Holds that were made together were seen half ended: {}\n", suspect_);
    }
    reads_.clear();
    suspect_.clear();
  } else if (call.result.rows.size() < reads_.size()) {
    suspect_ = describe(call);
  }
}

bool JointHolds::may_others_have_erased_a_seat() const {
  return std::ranges::any_of(cluster_.history().calls, [this](const Call& call) {
    if (call.kind != Kind::kTake && call.kind != Kind::kDeleteRange) return false;
    if (call.result.outcome <= Outcome::kNo && call.end < held_at_) return false;
    const KeyRange range{call.scan.from, call.scan.to};
    return std::ranges::any_of(reads_,
                               [&](const CallStep& read) { return range.contains(read.key); });
  });
}

}  // namespace roamtree::sim
