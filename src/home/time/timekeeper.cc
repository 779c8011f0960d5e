#include "home/time/timekeeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>
#include <vector>

#include "base/probes.h"
#include "base/serialize.h"
#include "home/group_state_machine.h"
#include "home/time/anchoring.h"
#include "home/time/first_anchors.h"

namespace roamtree::home {
namespace {

constexpr Duration kLookInterval = 50ms;
constexpr uint64_t kTimeIntervalMs = 1000;
// On full disks, each entry takes a block of the little room that is kept for reads.
constexpr uint64_t kTimeIntervalWhenFullMs = 60'000;
// Of two votes that differ a little, the later stays for this long, in case the third returns, or
// until a hold needs a date.
constexpr Duration kPatience = 2s;
// Each new hold gains any rise of the wall clocks' lead, but waits while that is being logged.
constexpr Duration kSmallRiseInterval = 500ms;
// What `reset-time` allows, and a margin for the delays of its request and of the clocks.
constexpr int64_t kMostFromOperatorMs = 12'000;

// The logged lead stays true of the holds that were dated under it. So it is dropped only when the
// clocks can no longer bear it out, and it is in the way of a new hold.
void note_synchronised_lead(std::optional<int64_t> lead_ms, bool is_in_the_way, bool is_exact,
                            pb::Timekeeping& wanted) {
  const int64_t rise_ms = lead_ms.value_or(0) - wanted.synchronised_lead_ms();
  if (!lead_ms) {
    if (is_in_the_way) wanted.clear_synchronised_lead_ms();
  } else if (!wanted.has_synchronised_lead_ms() || std::abs(rise_ms) > kClockToleranceMs ||
             (is_exact && rise_ms > 0)) {
    wanted.set_synchronised_lead_ms(*lead_ms);
  }
}

// Returns false if the outage counts as nothing, and the time goes on from the last stamp.
bool vouch_for_outage(Anchoring& anchoring, pb::Timekeeping& wanted) {
  std::optional<int64_t> lead_ms;
  if (wanted.has_synchronised_lead_ms()) lead_ms = wanted.synchronised_lead_ms();
  if (anchoring.begin_anew(lead_ms, planted(Bug::kTrustUnsynchronisedClocks))) {
    RT_REACHED("time: synchronised clocks vouched for an outage");
    return true;
  }
  RT_REACHED("time: an outage counted as nothing");
  wanted.clear_synchronised_lead_ms();
  wanted.set_walls(pb::Timekeeping::UNCOMPARED);
  return false;
}

void relabel(int64_t by_ms, pb::Timekeeping& wanted) {
  for (pb::Timekeeping::Anchor& anchor : *wanted.mutable_anchors()) {
    anchor.set_offset_ms(anchor.offset_ms() + by_ms);
  }
  if (wanted.has_synchronised_lead_ms()) {
    wanted.set_synchronised_lead_ms(wanted.synchronised_lead_ms() - by_ms);
  }
  wanted.clear_walls();
  wanted.clear_walls_since_ms();
}

}  // namespace

bool Timekeeper::may_log(Instant now) const {
  return leadership_.has_applied(logged_at_) && leadership_.is_followed(now);
}

void Timekeeper::turn(Instant now) {
  const bool is_shifting = leadership_.is_shifting_holds();
  if ((!is_shifting && now < look_at_ && !leadership_.is_date_wanted()) || !may_log(now)) return;
  if (!is_shifting) {
    look_at_clocks(now, /*follows_at_once=*/false);
  } else if (leadership_.group().hold_shift().is_under_way()) {
    pb::Command command;
    command.mutable_shift_holds();
    log(command);
  }
}

void Timekeeper::follow_wall_clocks(Instant now) {
  if (may_log(now) && !leadership_.is_shifting_holds()) {
    look_at_clocks(now, /*follows_at_once=*/true);
  }
}

bool Timekeeper::are_wall_clocks_near(uint64_t operators_ms) const {
  const auto wanted_ms = static_cast<int64_t>(std::min<uint64_t>(operators_ms, net::kFarthestMs));
  return std::ranges::all_of(leadership_.clocks().heard(), [&](const HeardMember& member) {
    const SteadyTime& stamp = member.clock.stamp;
    return std::abs(stamp.ms + stamp.wall_lead_ms - wanted_ms) <= kMostFromOperatorMs;
  });
}

void Timekeeper::look_at_clocks(Instant now, bool follows_at_once) {
  look_at_ = now + kLookInterval;
  const group::Group& group = leadership_.group();
  if (group.level() < kOldestFeatureLevel) return;
  const raft::Membership& members = leadership_.replica().latest_membership();
  const pb::Timekeeping* logged = leadership_.clocks().timekeeping();
  pb::Timekeeping wanted = logged != nullptr ? *logged : pb::Timekeeping();
  HeardMembers heard = leadership_.clocks().heard();
  if (logged == nullptr && group.time().now_ms() != 0)
    wanted = first_anchors(members.voters, heard);
  mend_anchors(heard, wanted, now);
  if (logged == nullptr && round_) return;
  const bool is_date_wanted = leadership_.is_date_wanted();
  if (!round_) leadership_.forget_wanted_date();
  const Votes votes(members, heard, &wanted);
  if (!votes.has_majority()) return;
  // Until the round has ended, the logged lead may be needed to vouch for a vote.
  if (const std::optional<int64_t> lead_ms = votes.synchronised_lead_ms(); !lead_ms || !round_) {
    note_synchronised_lead(lead_ms, is_date_wanted, now >= small_rise_at_, wanted);
  }
  int64_t by_ms = judge_wall_clocks(votes, wanted);
  if (follows_at_once) by_ms = votes.plain_wall_lead_ms(settings_.least_relabelling);
  // The same clocks may yet vouch for a later vote by the old lead, and the time would move twice.
  if (round_ && wanted.has_synchronised_lead_ms()) by_ms = std::min<int64_t>(by_ms, 0);
  if (by_ms > 0) {
    // New anchors, and the votes of members that were paused, are behind the last stamp. That
    // moves with them, and must not pass the wall clocks.
    const int64_t voted_ms =
        clock_.steady().ms + votes.reached_by_most(&Votes::Vote::least_ahead_ms);
    by_ms -= std::clamp<int64_t>(leadership_.present_ms() - voted_ms, 0, by_ms);
  }
  if (by_ms != 0) relabel(by_ms, wanted);

  if (!group.time().has_logged_timekeeping() || by_ms != 0 ||
      serialize(wanted) != serialize(*logged)) {
    if (!log_timekeeping(wanted, by_ms)) return;
    look_at_ = now;
    small_rise_at_ = now + kSmallRiseInterval;
    round_.reset();
    if (by_ms / 1000 == 0) return;
    spdlog::warn("Group {}'s time moves by {:+} s, to its wall clocks', and so do its holds' ends.",
                 raw(group.id()), by_ms / 1000);
  } else if (group.has_holds() &&
             leadership_.present_ms() >= group.time().now_ms() + kTimeIntervalMs) {
    if (leadership_.present_ms() < group.time().now_ms() + kTimeIntervalWhenFullMs &&
        !leadership_.replica().full_voters().empty()) {
      return;
    }
    // Any entry logs the time.
    pb::Command command;
    command.mutable_purge();
    log(command);
  }
}

// Forgets the round trips of the members that have not answered. Returns false while one that is in
// touch may yet do so.
bool Timekeeper::keep_only_answers(const Round& round, HeardMembers& heard, Instant now) const {
  const auto has_answered = [&](PeerId member) {
    return member == transport_.self() || leadership_.replica().answered_by(member) >= round.ticket;
  };
  const auto is_awaited = [&](PeerId member) {
    return !has_answered(member) && transport_.silence_of(member) < MemberClocks::kVoteLife;
  };
  // While the group has a time, a member that lacks a vote need not wait for the others to get one.
  const auto can_be_anchored = [&](const HeardMember& member) {
    return has_answered(member.id) &&
           !offset_of(member.id, member.clock.stamp, leadership_.clocks().timekeeping());
  };
  // But if all are to be anchored anew, a round without their answers is of no use.
  const Votes votes = leadership_.clocks().votes_of(heard);
  const pb::Timekeeping* logged = leadership_.clocks().timekeeping();
  const bool needs_all = votes.counts_former_voters() ||
                         (logged != nullptr &&
                          must_shed_an_anchor(leadership_.replica().latest_membership(), *logged));
  const bool can_hurry =
      std::ranges::any_of(heard, can_be_anchored) && votes.has_majority() && !needs_all;
  if (!can_hurry && now < round.began_at + MemberClocks::kVoteLife &&
      std::ranges::any_of(leadership_.replica().members(), is_awaited)) {
    return false;
  }
  for (auto& [id, clock] : heard) {
    if (has_answered(id)) continue;
    clock.echoed_ms = 0;
    clock.most_ahead_ms = net::HeardClock().most_ahead_ms;
  }
  return true;
}

void Timekeeper::mend_anchors(HeardMembers& heard, pb::Timekeeping& wanted, Instant now) {
  const group::GroupTime& time = leadership_.group().time();
  const raft::Membership& members = leadership_.replica().latest_membership();
  const SteadyTime own = clock_.steady();
  const bool has_votes = Votes(members, heard, &wanted).has_majority();
  const bool is_new = time.now_ms() == 0 && !has_votes;
  const uint64_t first_ms = is_new ? first_time_ms(own) : 0;
  Anchoring anchoring(members, heard, time.now_ms() + first_ms, own, wanted);
  if (!anchoring.is_needed()) {
    needy_since_ = kNever;
    return round_.reset();
  }
  needy_since_ = std::min(needy_since_, now);
  if (!round_) round_ = {now, leadership_.ask_all_voters(), anchoring.least_ms()};
  const Round round = *round_;
  if (!keep_only_answers(round, heard, now)) {
    look_at_ = now;
    return;
  }
  round_.reset();
  if (heard.size() <= members.voters.size() / 2) return;

  // Anchors that need no round trip are mended in the next round, if they must be.
  if (is_new) {
    wanted.set_walls(first_ms == 0 ? pb::Timekeeping::UNCOMPARED : pb::Timekeeping::AGREE);
    if (first_ms == 0 && anchoring.begin_anew(0, /*trusts_any_clock=*/true)) return;
  } else if (!has_votes && vouch_for_outage(anchoring, wanted)) {
    return;
  }
  const bool is_patient = now < needy_since_ + kPatience && !leadership_.is_date_wanted();
  anchoring.mend(is_patient, round.least_before_ms);
}

// A new group begins at its members' wall clocks, and this is then zero. But if this server's wall
// clock has jumped, and its other groups have not followed, it begins at their time.
uint64_t Timekeeper::first_time_ms(const SteadyTime& own) const {
  const int64_t wall_ms = own.ms + own.wall_lead_ms;
  const int64_t first_ms =
      std::clamp<int64_t>(transport_.groups_time().time_since_epoch().count(),
                          std::min(own.ms, wall_ms), std::max(own.ms, wall_ms));
  return std::abs(first_ms - wall_ms) > settings_.least_relabelling / 1ms ? first_ms : 0;
}

// Notes where the wall clocks are. Returns by how much the time is due to be relabelled.
int64_t Timekeeper::judge_wall_clocks(const Votes& votes, pb::Timekeeping& wanted) const {
  using Walls = pb::Timekeeping;
  const int64_t lead_ms = votes.plain_wall_lead_ms(settings_.least_relabelling);
  if (lead_ms == 0) {
    const int64_t off_ms = -votes.reached_by_most(
        [](const Votes::Vote& vote) { return -std::abs(vote.wall_lead_ms()); });
    if (off_ms <= settings_.least_relabelling / 1ms) relabel(0, wanted);
    return 0;
  }
  if (wanted.walls() == Walls::UNCOMPARED) return std::max<int64_t>(lead_ms, 0);
  if (wanted.walls() == Walls::STAYED_BEHIND && lead_ms < 0) return 0;
  const Walls::Walls side = lead_ms > 0 ? Walls::AHEAD : Walls::BEHIND;
  if (wanted.walls() != side || wanted.walls_since_ms() == 0) {
    RT_REACHED("time: most of a group's wall clocks differed from its time");
    wanted.set_walls(side);
    wanted.set_walls_since_ms(leadership_.present_ms());
  }
  if (leadership_.present_ms() < wanted.walls_since_ms() + settings_.jump_wait / 1ms) return 0;
  if (lead_ms < 0) wanted.set_walls(Walls::STAYED_BEHIND);
  return std::max<int64_t>(lead_ms, 0);
}

bool Timekeeper::log_timekeeping(const pb::Timekeeping& wanted, int64_t relabel_ms) {
  pb::Command command;
  *command.mutable_keep_time()->mutable_timekeeping() = wanted;
  command.mutable_keep_time()->set_relabel_ms(relabel_ms);
  return log(command);
}

bool Timekeeper::log(pb::Command& command) {
  const std::optional<replica::LogIndex> index = leadership_.propose(command);
  logged_at_ = index.value_or(logged_at_);
  return index.has_value();
}

std::optional<int64_t> median_offset_ms(const replica::Host& replicas, PeerId self,
                                        const SteadyTime& own) {
  std::vector<int64_t> offsets_ms;
  for (const replica::Replica* replica : replicas.replicas()) {
    const pb::Timekeeping* timekeeping = group_of(*replica).time().timekeeping();
    const std::optional<int64_t> offset_ms = offset_of(self, own, timekeeping);
    if (timekeeping != nullptr && offset_ms) offsets_ms.push_back(*offset_ms);
  }
  if (offsets_ms.empty()) return std::nullopt;
  std::ranges::sort(offsets_ms);
  return offsets_ms[(offsets_ms.size() - 1) / 2];
}

}  // namespace roamtree::home
