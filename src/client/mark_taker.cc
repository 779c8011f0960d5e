#include "client/mark_taker.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace roamtree::client {
namespace {

// How long a query may go unanswered, and the pause after an answer that has no mark yet.
constexpr Duration kRepeatInterval = 200ms;
constexpr Duration kPollInterval = 50ms;

}  // namespace

void MarkTaker::take(Duration timeout, Callback done) {
  calls_[random_.nonzero()] = {.deadline = clock_.now() + timeout, .done = std::move(done)};
}

void MarkTaker::receive(PeerId from, const pb::MarkAnswer& answer) {
  const auto found = calls_.find(answer.nonce());
  if (found == calls_.end()) return;
  home_ = from;
  Call& call = found->second;
  call.is_unanswered = false;
  call.lagging_groups.assign(answer.lagging_groups().begin(), answer.lagging_groups().end());
  const pb::MarkRecord& record = answer.record();
  if (!call.wanted_after) {
    call.wanted_after = record.last_begun();
    call.send_at = clock_.now();
  } else if (record.last_counted() <= *call.wanted_after) {
    call.send_at = std::min(call.send_at, clock_.now() + kPollInterval);
  } else {
    calls_.extract(found).mapped().done(
        {.number = record.last_counted(), .time_ms = record.time_ms()});
  }
}

Instant MarkTaker::turn() {
  if (calls_.empty()) return kNever;
  const Instant now = clock_.now();
  Instant wake = kNever;
  for (auto& [nonce, call] : calls_) {
    if (now >= call.deadline) {
      const auto late = calls_.extract(nonce);
      late.mapped().done({.problem = problem_of(late.mapped())});
      // The callback may have started any call, which then needs a turn.
      return now;
    }
    if (now >= call.send_at) {
      send(nonce, call);
      call.send_at = now + kRepeatInterval;
    }
    wake = std::min({wake, call.deadline, call.send_at});
  }
  return wake;
}

void MarkTaker::send(uint64_t nonce, Call& call) {
  // An older server would close the link.
  if (FeatureLevel{directory_.get().feature_level()} < kMarks) return;
  const bool asks_all = std::exchange(call.is_unanswered, true) || home_ == kNobody;
  for (const PeerId server : asks_all ? directory_.members_of(kTopGroup) : std::vector{home_}) {
    pb::MarkQuery& query = *transport_.to(server).add_control()->mutable_mark_query();
    query.set_nonce(nonce);
    if (call.wanted_after) query.set_wanted_after(*call.wanted_after);
  }
}

std::string MarkTaker::problem_of(const Call& call) const {
  if (!directory_.known()) return "No server answered.";
  if (FeatureLevel{directory_.get().feature_level()} < kMarks) {
    return "Some servers have yet to be upgraded.";
  }
  if (call.lagging_groups.empty()) return "Group 0 did not answer in time.";
  return fmt::format("These groups did not answer in time: {}.",
                     fmt::join(call.lagging_groups, ", "));
}

}  // namespace roamtree::client
