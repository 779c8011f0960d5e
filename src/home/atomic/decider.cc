#include "home/atomic/decider.h"

#include <algorithm>

#include "base/probes.h"

namespace roamtree::home {

bool Decider::may_decide(MarkGate::Ticket ticket, Instant now) const {
  return (ticket <= home_.mark_gate.cleared() || planted(Bug::kDecideWithoutAsking)) &&
         home_.leadership.is_followed(now);
}

const group::OwnedBranch* Decider::branch_since(uint64_t epoch, std::string_view key) const {
  const group::OwnedBranch* owned = home_.leadership.group().owned_branches().find_served(key);
  if (owned != nullptr && owned->epoch == epoch) return owned;
  RT_REACHED("atomic: a deciding key moved during an attempt");
  return nullptr;
}

std::optional<Instant> Decider::confirmed_now(Attempt& attempt) const {
  Leadership& leadership = home_.leadership;
  if (!attempt.asked_time) attempt.asked_time = leadership.take_read_ticket();
  if (leadership.confirmed_reads() < *attempt.asked_time) return std::nullopt;
  leadership.reread_clocks();
  const Instant now = home_.clock.now();
  const int64_t paused_ms =
      static_cast<int64_t>(leadership.clocks().latest_ms() - attempt.began_ms) -
      (now - attempt.began_at) / 1ms;
  return now + std::clamp<int64_t>(paused_ms, 0, kLongestUnseenPause / 1ms) * 1ms;
}

std::vector<PartView> Decider::views_of(const Attempt& attempt, Instant now) const {
  std::vector<PartView> views;
  add_views(attempt.intents, home_.leadership, now, views);
  return views;
}

Decider::Verdict Decider::judge(Attempt& attempt, const JointAttempt* joint, Instant now) const {
  Verdict verdict = joint != nullptr ? judge_fetched_rows(attempt, *joint) : Verdict::kLog;
  if (verdict == Verdict::kLog) verdict = judge_holds(attempt, joint, now);
  if (verdict != Verdict::kLog) return verdict;

  const bool is_older = attempt.lessons.way == Way::kWaitDie;
  const PinGate::Asker asker{&attempt.name,
                             is_older ? pb::Prepare::FOR_LATER_ATTEMPTS : pb::Prepare::IN_ORDER};
  const PinGate::Passage passage = home_.gate.admit(
      attempt.write, home_.gate.identify(attempt.write, attempt.name.began_ms()), asker, now);
  if (passage != PinGate::Passage::kGo) {
    return passage == PinGate::Passage::kWait ? Verdict::kAwaitPin : Verdict::kGiveWay;
  }
  const uint64_t end_ms = home_.hold_ends.first_end_under(attempt.write, home_.writer.logged());
  return home_.hold_ends.may_be_overtaken(attempt.write, end_ms, now) ? Verdict::kAwaitTime
                                                                      : Verdict::kLog;
}

Decider::Verdict Decider::judge_fetched_rows(const Attempt& attempt,
                                             const JointAttempt& joint) const {
  const auto write = group::LoggedWrite::of(attempt.write.key(), attempt.write.write());
  if (write.has_caller_id() && group::request_date_ms(write) <= joint.barred_through_ms) {
    return Verdict::kGoAlone;
  }
  for (walk::StepReader steps(write.ttl_ms != 0 ? walk::steps_of(attempt.write) : "");
       const auto step = steps.next();) {
    const pb::FetchedRow* row = group::find_fetched(joint.decision.record(), step->key);
    if (row != nullptr && step->ttl_ms != 0 && !row->has_value()) return Verdict::kOneGoesAlone;
  }
  return Verdict::kLog;
}

Decider::Verdict Decider::judge_holds(Attempt& attempt, const JointAttempt* joint,
                                      Instant now) const {
  const Instant fetched_end_at = joint != nullptr ? joint->holds_end_at : kNever;
  const Instant end_at = std::min(attempt.holds_end_at, fetched_end_at);
  Instant present = home_.clock.now();
  if (present < end_at && present + kLongestUnseenPause >= end_at) {
    const std::optional<Instant> confirmed = confirmed_now(attempt);
    if (!confirmed) return Verdict::kAwaitTime;
    present = *confirmed;
  }
  if (present >= attempt.holds_end_at) return Verdict::kPinOwnKeys;
  if (present >= fetched_end_at) return Verdict::kOneGoesAlone;
  std::vector<PartView> views = views_of(attempt, now);
  if (joint != nullptr) add_views(joint->intents, home_.leadership, now, views);
  const HoldEnds::Doubt doubt = home_.hold_ends.doubt_about(attempt.write, std::move(views));
  if (doubt == HoldEnds::Doubt::kRecurring) return Verdict::kPinOwnKeys;
  return doubt == HoldEnds::Doubt::kNone ? Verdict::kLog : Verdict::kWait;
}

}  // namespace roamtree::home
