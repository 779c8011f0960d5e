#include "home/leap_follower.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probes.h"

namespace roamtree::home {
namespace {

constexpr Duration kLookInterval = 50ms;
// One clock's leap passes for the majority's while the home has no fresh word from another member,
// so a leap or a lead is logged only once it has been seen for several heartbeats.
constexpr Duration kLeapWait = 250ms;
// This leaves room for an election within the longest advance that is no gap (hold_shift.cc).
constexpr uint64_t kTimeIntervalMs = 500;

}  // namespace

void LeapFollower::turn(Instant now) {
  const bool is_shifting = leadership_.is_shifting_holds();
  if (!is_shifting && now < look_at_) return;
  if (!leadership_.has_applied(logged_at_) || !leadership_.is_followed(now)) return;
  if (!is_shifting) {
    look_at_clocks(now);
  } else if (leadership_.group().hold_shift().is_under_way()) {
    pb::Command command;
    command.mutable_shift_holds();
    log(command);
  }
}

void LeapFollower::look_at_clocks(Instant now) {
  look_at_ = now + kLookInterval;
  leadership_.watch_for_standstill(now);
  const std::optional<Leap> leap = leadership_.clocks().leap();
  leap_seen_at_ = leap ? std::min(leap_seen_at_, now) : kNever;
  if (!leap) return look_at_leads(now);
  leads_seen_at_ = kNever;
  if (now - leap_seen_at_ < kLeapWait) return;
  const uint64_t passed_ms = leadership_.group().time().now_ms() + leadership_.stood_still_ms(now);
  pb::Command command;
  command.mutable_leap()->set_from_ms(
      std::clamp(passed_ms, to_unix_ms(leap->from), to_unix_ms(leap->to)));
  command.mutable_leap()->set_to_ms(to_unix_ms(leap->to));
  if (!log(command)) return;
  leap_seen_at_ = kNever;
  spdlog::warn("Group {}'s time leaps ahead by {} s, and so do the ends of its holds.",
               raw(leadership_.group().id()), (leap->to - leap->from) / 1s);
}

void LeapFollower::look_at_leads(Instant now) {
  const MemberClocks& clocks = leadership_.clocks();
  std::optional<pb::ClockLeads> leads = clocks.changed_leads(/*only_leaps=*/false);
  leads_seen_at_ = leads ? std::min(leads_seen_at_, now) : kNever;
  // A clock's own word needs no wait, during which the group's time would pass what it skipped.
  if (leads && now - leads_seen_at_ < kLeapWait) leads = clocks.changed_leads(/*only_leaps=*/true);
  pb::Command command;
  if (leads) {
    RT_REACHED("time: a group logged the leads of its members' clocks");
    *command.mutable_clock_leads() = std::move(*leads);
    if (log(command)) leads_seen_at_ = kNever;
  } else if (clocks.have_passed_a_leap() || is_time_due()) {
    // Any entry logs the time. Without one, the leaps that single members of an idle group make at
    // different times would add up to a leap of the majority.
    command.mutable_purge();
    log(command);
  }
}

// The logged time also shows a member that was the only slow one that it may follow its correction.
bool LeapFollower::is_time_due() const {
  const group::Group& group = leadership_.group();
  const MemberClocks& clocks = leadership_.clocks();
  return group.earliest_expiry_ms() != tree::kNoExpiry &&
         (group.hold_shift().can_go_back() || clocks.may_go_back() || clocks.may_leap_unlogged()) &&
         clocks.earliest_ms() >= group.time().now_ms() + kTimeIntervalMs;
}

bool LeapFollower::log(pb::Command& command) {
  const std::optional<replica::LogIndex> index = leadership_.propose(command);
  logged_at_ = index.value_or(logged_at_);
  return index.has_value();
}

}  // namespace roamtree::home
