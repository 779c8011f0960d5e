#include "control/guarded_clock.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/probes.h"
#include "store/bytes.h"

namespace roamtree::control {
namespace {

using std::chrono::milliseconds;

// The largest step that is followed at once. It covers a leap second, and the steps that a time
// daemon makes in its ordinary work.
constexpr milliseconds kLargestStep = 1s;
// The two clocks may drift apart by one part in this many, which covers the lease's margin.
constexpr int kDriftDivisor = 8;
// The wall clock is read far more often than it needs to be checked.
constexpr milliseconds kCheckInterval = 100ms;
// If reading both clocks took longer than this, the process was paused in between.
constexpr Duration kLongestReading = 10ms;
// A starting server that has heard from one other, and of a leader, waits this long for the rest.
constexpr Duration kLongestSettling = 2s;
// It waits this long for a second witness before it takes the time of one, which may be the only
// wrong clock. That is short, since the first witness may itself be about to restart.
constexpr Duration kWaitForSecondWitness = 500ms;
// A confirmed clock is compared with the others again this often.
constexpr Duration kRecheckInterval = 1s;
// One that awaits word of its leaps looks this often, since an election follows that word.
constexpr milliseconds kAskInterval = 5ms;
// A longer round trip cannot show that two clocks agree.
constexpr milliseconds kLongestCloseRoundTrip = 200ms;
// Stamps and echoes are in whole milliseconds.
constexpr milliseconds kRounding = 2ms;
// A group that is beyond a leap may be about to be set back, by a home that has not heard of it.
constexpr milliseconds kLeastLeapLife = 10s;

// A stored jump is brought up to date this often.
constexpr milliseconds kStoreInterval = 2s;

// A leap as a note holds it, with no padding.
struct NotedLeap {
  WallTime from;
  WallTime to;
  uint64_t is_presumed = 0;
};

int64_t in_seconds(auto length) { return std::chrono::round<std::chrono::seconds>(length).count(); }

// This server's own clock is the one in question, so it only breaks a tie.
WallTime median_of(std::vector<WallTime> others, WallTime own) {
  if (others.size() % 2 == 0) others.push_back(own);
  std::ranges::sort(others);
  return others[others.size() / 2];
}

bool agrees_with(const std::vector<WallTime>& others, WallTime own) {
  const auto is_close = [&](WallTime time) { return std::chrono::abs(time - own) < kLargestStep; };
  return std::ranges::any_of(others, is_close) && is_close(median_of(others, own));
}

// Bounds on the time by a witness's clock, had no clock lost any by being taken from another.
struct TimeBounds {
  WallTime at_least;
  WallTime at_most;
};

// A round trip leaves that in doubt by its length. But clocks mostly jump alike, and if the round
// trip bears that out, this server's own clock less the witness's jump tells the time exactly.
TimeBounds bounds_from(const GuardedClock::Witness& witness, WallTime system) {
  const WallTime exact = system - witness.doubts.ignored_jump;
  const bool have_jumped_alike = witness.latest - witness.earliest <= kLongestCloseRoundTrip &&
                                 witness.earliest - kRounding <= exact &&
                                 exact <= witness.latest + kRounding;
  if (have_jumped_alike) return {exact, exact + witness.doubts.most_lag};
  return {witness.earliest, witness.latest + witness.doubts.most_lag};
}

// One other server may be the only wrong one, so it outvotes a clock that is confirmed, or has
// carried on from a note, only if it is confirmed too.
bool can_be_outvoted(const GuardedClock::TimeSources& sources, bool is_own_trusted) {
  return sources.servers.size() > 1 || !is_own_trusted ||
         std::ranges::any_of(sources.witnesses, &GuardedClock::Witness::is_confirmed);
}

// A clock can fall behind with no jump: by small steps, or in a pause of its whole machine. No
// delay of a packet can make it seem so.
bool has_fallen_behind(const std::vector<GuardedClock::Witness>& witnesses, WallTime own) {
  std::vector<WallTime> earliest;
  for (const GuardedClock::Witness& witness : witnesses) {
    if (witness.is_confirmed) earliest.push_back(witness.earliest);
  }
  return earliest.size() >= 2 && own + kLargestStep < median_of(earliest, own);
}

// The leaps by which a witness's clock has come to `time`, or will if it follows its jump.
std::vector<Leap> leaps_to(WallTime time, const GuardedClock::Witness& witness) {
  const auto is_there_after = [&](milliseconds jump) {
    return witness.earliest + jump - kLargestStep < time &&
           time < witness.latest + jump + kLargestStep;
  };
  std::vector<Leap> leaps = witness.doubts.leaps;
  if (is_there_after(0ms)) return leaps;
  const milliseconds jump = witness.doubts.ignored_jump;
  if (jump <= 0ms || !is_there_after(jump)) return {};
  leaps.push_back({time - jump, time});
  return leaps;
}

// Whether a fellow member tells the time `own` with no sign of a jump, its own or this clock's.
bool vouches_for(WallTime own, const GuardedClock::Witness& witness) {
  return witness.shares_a_group && witness.is_confirmed && witness.doubts.are_told &&
         witness.skipped_ms == 0 && witness.doubts.leaps.empty() &&
         witness.earliest - kLargestStep < own && own < witness.latest + kLargestStep;
}

// A fellow member that still ignores a jump ahead to `own`, which a rebooted clock says. It may
// have been the only slow one, so it must be confirmed, or this clock seen to have jumped too.
// Both also hold if its machine was paused, so it does not prevail alone over one that vouches.
const GuardedClock::Witness* one_that_ignores_jump_to(
    WallTime own, const std::vector<GuardedClock::Witness>& witnesses) {
  const bool has_skipped = std::ranges::any_of(witnesses, &GuardedClock::Witness::skipped_ms);
  const auto ignores = [&](const GuardedClock::Witness& witness) {
    return witness.shares_a_group && (witness.is_confirmed || has_skipped) &&
           witness.doubts.standing != ClockStanding::kStarting &&
           witness.latest + kLargestStep < own && !leaps_to(own, witness).empty();
  };
  const bool is_vouched_for = std::ranges::any_of(
      witnesses, [&](const GuardedClock::Witness& witness) { return vouches_for(own, witness); });
  if (std::ranges::count_if(witnesses, ignores) < (is_vouched_for ? 2 : 1)) return nullptr;
  return &*std::ranges::find_if(witnesses, ignores);
}

uint64_t length_ms_of(const std::vector<Leap>& leaps) {
  uint64_t sum_ms = 0;
  for (const Leap& leap : leaps) sum_ms += to_unix_ms(leap.to) - to_unix_ms(leap.from);
  return sum_ms;
}

// One group may have logged a wrong time, so only a clock that is behind them all counts as slow.
// That excuses no jump which goes further beyond the logged time than the clock was behind it.
bool catches_up_with(const std::vector<WallTime>& groups, WallTime from, WallTime to) {
  if (groups.empty()) return false;
  const WallTime earliest = std::ranges::min(groups);
  return from + kLargestStep < earliest && earliest < to + kLargestStep &&
         to - earliest < earliest - from;
}

}  // namespace

GuardedClock::GuardedClock(const Clock& system, Duration timeout)
    : system_(system),
      timeout_(timeout),
      followed_(read_both()),
      standing_(timeout == 0s ? ClockStanding::kConfirmed : ClockStanding::kStarting),
      started_at_(followed_.wall) {}

void GuardedClock::resume(std::string_view note) {
  Reading last{};
  uint64_t knows_its_leaps = 0;
  milliseconds most_lag{};
  if (timeout_ == 0s || !store::take(note, last) || !store::take(note, knows_its_leaps) ||
      !store::take(note, most_lag) || last.at > followed_.at) {
    return;
  }
  followed_ = last;
  has_resumed_ = carries_on_ = true;
  knows_its_leaps_ = knows_its_leaps != 0;
  most_lag_ = most_lag;
  for (NotedLeap noted{}; leaps_.size() < kMostLeaps && store::take(note, noted);) {
    leaps_.push_back({noted.from, noted.to, noted.is_presumed != 0});
  }
  started_at_ = wall();
}

void GuardedClock::save_note() const {
  if (!save_note_) return;
  std::string note;
  store::put(note, followed_);
  store::put(note, uint64_t{knows_its_leaps_});
  store::put(note, most_lag_);
  for (const Leap& leap : leaps_) {
    store::put(note, NotedLeap{leap.from, leap.to, uint64_t{leap.is_presumed}});
  }
  save_note_(note);
}

WallTime GuardedClock::wall() const {
  const WallTime wall = system_.wall();
  const bool is_checked = wall >= followed_.wall && wall < followed_.wall + kCheckInterval;
  if (timeout_ == 0s || (is_checked && !jumped_at_)) return wall;

  const Reading reading = read_both();
  const WallTime expected = expected_at(reading.at);
  note_step(reading);
  if (jumped_at_ && has_unshiftable_holds_ && reading.wall > expected + kLargestStep)
    return expected;
  if (std::chrono::abs(reading.wall - expected) > tolerance_at(reading.at)) {
    if (!jumped_at_) {
      RT_REACHED("time: a server ignored a jump of its clock");
      spdlog::warn("The wall clock has jumped by {:+} s. It is ignored unless it lasts {} s.",
                   in_seconds(reading.wall - expected), in_seconds(timeout_));
      jumped_at_ = reading.at;
    }
    if (reading.at - *jumped_at_ < timeout_) return expected;
  }
  follow(reading);
  return reading.wall;
}

// This follows no jump, so the doubts are those of the time that was told last.
ClockDoubts GuardedClock::doubts() const {
  ClockDoubts doubts{.standing = standing_, .leaps = leaps_, .most_lag = most_lag_};
  if (jumped_at_) {
    const Reading reading = read_both();
    if (!is_jump_a_lone_error(reading))
      doubts.ignored_jump = reading.wall - expected_at(reading.at);
  }
  return doubts;
}

// Homes refuse holds while a member tells of a jump that older programs may have made too. Once
// those would have followed it and none has, it is this clock's alone, and is not about to be
// followed.
bool GuardedClock::is_jump_a_lone_error(const Reading& reading) const {
  const milliseconds jump = reading.wall - expected_at(reading.at);
  if (!jumped_at_ || !has_unshiftable_holds_ || has_a_fellow_jumped_ || jump <= kLargestStep)
    return false;
  const Duration lasted = reading.at - *jumped_at_ - kLongestSettling;
  return lasted > timeout_ || std::chrono::floor<milliseconds>(lasted) / kDriftDivisor > jump;
}

milliseconds GuardedClock::ignored_jump() const {
  const WallTime guarded = wall();
  return jumped_at_ ? system_.wall() - guarded : 0ms;
}

void GuardedClock::follow_jump() {
  if (ignored_jump() != 0ms) follow(read_both());
}

void GuardedClock::compare_with_others(absl::FunctionRef<TimeSources()> ask) {
  if (timeout_ == 0s) return;
  const bool is_quiet =
      standing_ == ClockStanding::kConfirmed && !jumped_at_ && knows_its_leaps_ && !stored_jump_;
  const Instant due = compare_at_ + (is_quiet ? kRecheckInterval : Duration{});
  if (standing_ != ClockStanding::kStarting && now() < due) return;
  compare_at_ = now() + (knows_its_leaps_ ? kCheckInterval : kAskInterval);
  const TimeSources sources = ask();
  has_unshiftable_holds_ = sources.has_unshiftable_holds;
  has_a_fellow_jumped_ = sources.has_a_fellow_jumped;
  // A server that has just started may not have opened all its groups.
  const bool is_new = now() - kLeastLeapLife < first_heard_at_;
  std::erase_if(leaps_, [&](const Leap& leap) {
    if (is_new && (has_resumed_ || leap.is_presumed)) return false;
    return followed_.wall >= leap.to + kLeastLeapLife && !sources.has_group_without_time &&
           std::ranges::all_of(sources.groups, [&](WallTime logged) { return logged >= leap.to; });
  });
  if (standing_ == ClockStanding::kStarting) settle(sources);
  if (standing_ != ClockStanding::kStarting && !knows_its_leaps_) take_witnesses_leaps(sources);
  if (jumped_at_) {
    const Reading reading = read_both();
    const WallTime former = expected_at(reading.at);
    // Others may have followed only because they have no holds to lose.
    const bool would_end_holds = has_unshiftable_holds_ && reading.wall > former;
    const bool is_trusted = standing_ == ClockStanding::kConfirmed || carries_on_;
    const WallTime told = can_be_outvoted(sources, is_trusted) && !would_end_holds
                              ? median_of(sources.servers, former)
                              : former;
    if (std::chrono::abs(reading.wall - told) < kLargestStep ||
        catches_up_with(sources.groups, former, reading.wall)) {
      follow(reading);
    }
  }
  if (standing_ == ClockStanding::kUnconfirmed && agrees_with(sources.servers, wall())) {
    standing_ = ClockStanding::kConfirmed;
  }
  if (standing_ == ClockStanding::kConfirmed && has_fallen_behind(sources.witnesses, wall())) {
    standing_ = ClockStanding::kUnconfirmed;
  }
  if (standing_ != ClockStanding::kStarting) update_stored_jump(sources);
}

// A jump that this clock alone has made moves no group's time, and is not stored. One that has been
// followed is kept until the groups have logged it, or have had time to.
void GuardedClock::update_stored_jump(const TimeSources& sources) {
  const Reading reading = read_both();
  const WallTime own = expected_at(reading.at);
  const auto may_hold_for_a_fellow = [&](const auto& holds) -> bool {
    if (sources.fellows.empty()) return stored_jump_ || !sources.has_fellows;
    return std::ranges::any_of(sources.fellows, holds);
  };
  const WallTime latest = sources.groups.empty() ? own : std::ranges::max(sources.groups);
  const auto is_slow = [&](const Fellow& each) { return each.time + kLargestStep < latest; };
  if (own + kLargestStep < latest && may_hold_for_a_fellow(is_slow)) {
    if (!stored_jump_ || stored_jump_->from < stored_jump_->to ||
        std::chrono::abs(own - stored_jump_->to) > kStoreInterval) {
      stored_jump_ = {latest, own};
    }
    return;
  }
  const auto has_jumped_too = [&](const Fellow& each) {
    return std::chrono::abs(each.time + each.ignored_jump - reading.wall) < kLargestStep;
  };
  if (jumped_at_ && reading.wall > own + kLargestStep && may_hold_for_a_fellow(has_jumped_too)) {
    if (!stored_jump_ || own > stored_jump_->from + kStoreInterval ||
        std::chrono::abs((reading.wall - own) - (stored_jump_->to - stored_jump_->from)) >
            kLargestStep / 4) {
      stored_jump_ = {own, reading.wall};
    }
    return;
  }
  const auto is_behind = [&](WallTime logged) { return logged < leaps_.back().to; };
  const bool is_unlogged =
      !leaps_.empty() &&
      (sources.has_group_without_time || sources.groups.empty() ||
       std::ranges::any_of(sources.groups, is_behind)) &&
      (sources.is_leaderless || sources.awaits_a_member || own < leaps_.back().to + kLeastLeapLife);
  if (!is_unlogged) stored_jump_.reset();
}

// The safe guess is that the jump has outlasted the reboot, unless the clock is nearer to the time
// before it. A group counts only what lies beyond its logged time.
void GuardedClock::presume_stored_jump(const TimeSources& sources) {
  const WallTime own = wall();
  if (!stored_jump_ || jumped_at_) return;
  const milliseconds length = stored_jump_->to - stored_jump_->from;
  // A standstill must end by a leap, and none of the time since can be shown to have passed.
  if (length < 0ms) {
    if (leaps_.empty() && own > stored_jump_->from) note_leap(stored_jump_->to, own);
    return;
  }
  if (own < stored_jump_->from + length / 2 || milliseconds(length_ms_of(leaps_)) >= length / 2) {
    return;
  }
  const WallTime former = std::max(stored_jump_->from, own - length);
  const auto agrees = [](const Witness& each) { return each.shares_a_group && each.is_confirmed; };
  if (sources.has_unshiftable_holds && std::ranges::none_of(sources.witnesses, agrees)) {
    return take_time(former, former);
  }
  note_leap(former, own);
}

void GuardedClock::settle(const TimeSources& sources) {
  if (sources.servers.empty() && sources.witnesses.empty()) return;
  first_heard_at_ = std::min(first_heard_at_, now());
  if (!sources.is_leaderless) settle_by_ = std::min(settle_by_, now() + kLongestSettling);
  std::vector<WallTime> earliest;
  std::vector<WallTime> latest;
  std::vector<WallTime> at_least;
  std::vector<WallTime> at_most;
  for (const Witness& witness : sources.witnesses) {
    if (!witness.is_confirmed) continue;
    earliest.push_back(witness.earliest);
    latest.push_back(witness.latest);
    const TimeBounds bounds = bounds_from(witness, system_.wall());
    at_least.push_back(bounds.at_least);
    at_most.push_back(bounds.at_most);
  }
  const WallTime own = wall();
  // Those that agree with this clock may have followed a jump only because they have no holds, or
  // run an older program. So every fellow member is heard first.
  const bool may_end_holds = sources.has_unshiftable_holds && !knows_its_leaps_;
  const Witness* ignores =
      may_end_holds ? one_that_ignores_jump_to(own, sources.witnesses) : nullptr;
  if (own > median_of(latest, own) + kLargestStep) {
    const Duration waited = now() - first_heard_at_;
    if (earliest.size() < 2 && !sources.has_heard_all && waited < kWaitForSecondWitness) return;
    take_time(median_of(at_least, own), median_of(at_most, own));
  } else if (ignores != nullptr && (sources.has_heard_all || now() >= settle_by_)) {
    const TimeBounds bounds = bounds_from(*ignores, system_.wall());
    take_time(bounds.at_least, bounds.at_most);
  } else if (sources.has_heard_all && earliest.size() >= 2 &&
             earliest.size() == sources.witnesses.size() &&
             own + kLargestStep < std::ranges::min(earliest)) {
    take_time(std::ranges::min(at_least), std::ranges::min(at_most));
  } else if (!sources.has_heard_all && now() < settle_by_ &&
             (!agrees_with(earliest, own) || may_end_holds ||
              (!knows_its_leaps_ && sources.awaits_a_member))) {
    return;
  }
  if (!knows_its_leaps_) {
    note_skip_at_reboot(sources.witnesses, own);
    presume_stored_jump(sources);
  }
  standing_ = ClockStanding::kUnconfirmed;
  save_note();
}

// Only the servers that kept running have measured it, and the next home may be none of those.
void GuardedClock::note_skip_at_reboot(const std::vector<Witness>& witnesses, WallTime started) {
  uint64_t skipped_ms = 0;
  for (const Witness& witness : witnesses) skipped_ms = std::max(skipped_ms, witness.skipped_ms);
  if (skipped_ms == 0 || skipped_ms > to_unix_ms(started)) return;
  const WallTime from = from_unix_ms(to_unix_ms(started) - skipped_ms);
  const WallTime own = wall();
  if (from + kLargestStep < own && length_ms_of(leaps_) < skipped_ms / 2) note_leap(from, own);
}

// A member that has itself restarted, or is heard late, has not measured this clock. But if its own
// has jumped to the time that this one tells, the safe guess is that both jumped. Each home judges
// that guess by its group's logged time (home/member_clocks.h).
void GuardedClock::take_witnesses_leaps(const TimeSources& sources) {
  const WallTime own = wall();
  for (const Witness& witness : sources.witnesses) {
    if (!witness.shares_a_group) continue;
    std::vector<Leap> leaps = leaps_to(own, witness);
    if (length_ms_of(leaps) <= length_ms_of(leaps_) + kLargestStep / 1ms) continue;
    std::erase_if(leaps_, [](const Leap& leap) { return leap.is_presumed; });
    while (!leaps.empty() && leaps_.size() < kMostLeaps) {
      leaps_.insert(leaps_.begin(), {leaps.back().from, leaps.back().to, /*is_presumed=*/true});
      leaps.pop_back();
    }
  }
  knows_its_leaps_ = !sources.awaits_a_member && now() - kLongestSettling >= first_heard_at_;
  if (knows_its_leaps_) save_note();
}

// The lower bound is taken, since a step ahead would end holds early.
void GuardedClock::take_time(WallTime at_least, WallTime at_most) {
  const Reading reading = read_both();
  spdlog::warn(
      "The wall clock is {:+} s from the other servers'. It is ignored unless that lasts {} s.",
      in_seconds(reading.wall - at_least), in_seconds(timeout_));
  // A clock that has carried on from a note may have dated holds, so its step ahead is a leap.
  if (has_resumed_ || at_least < expected_at(reading.at)) {
    note_leap(expected_at(reading.at), at_least);
  }
  followed_ = {reading.at, at_least};
  // To regain more than a step is a leap.
  most_lag_ = std::clamp(at_most - at_least, 0ms, kLargestStep);
  jumped_at_ = reading.at;
  steps_ = {.latest_at = reading.at};
}

// A leap back undoes as much of the leaps ahead that it crosses.
void GuardedClock::note_leap(WallTime from, WallTime to) const {
  for (milliseconds back = from - to; back > 0ms && !leaps_.empty() && leaps_.back().to > to;) {
    Leap& last = leaps_.back();
    const milliseconds undone = std::min(back, last.to - last.from);
    last.to -= undone;
    back -= undone;
    if (last.to == last.from) leaps_.pop_back();
  }
  if (to < from) return;
  leaps_.push_back({from, to});
  if (leaps_.size() <= kMostLeaps) return;
  leaps_[1].from -= leaps_[0].to - leaps_[0].from;
  leaps_.erase(leaps_.begin());
}

GuardedClock::Reading GuardedClock::read_both() const {
  while (true) {
    const Reading reading{.at = system_.now(), .wall = system_.wall()};
    if (system_.now() - reading.at < kLongestReading) return reading;
  }
}

WallTime GuardedClock::expected_at(Instant time) const {
  return followed_.wall + std::chrono::round<milliseconds>(time - followed_.at);
}

// Drift is allowed for only while a jump is ignored, or a pause would hide a jump in its length.
Duration GuardedClock::tolerance_at(Instant time) const {
  if (!jumped_at_) return kLargestStep + kCheckInterval / kDriftDivisor;
  // Unless the steps have cancelled out, what is left of them is a jump that has only just begun.
  const Instant since =
      std::chrono::abs(steps_.sum) > kLargestStep ? steps_.latest_at : *jumped_at_;
  return std::max<Duration>(kLargestStep, (time - since) / kDriftDivisor);
}

void GuardedClock::note_step(const Reading& reading) const {
  if (!jumped_at_) steps_ = {};
  const milliseconds ahead = reading.wall - expected_at(reading.at);
  const milliseconds step = ahead - std::exchange(steps_.ahead, ahead);
  if (std::chrono::abs(step) <= kLargestStep) return;
  steps_.sum += step;
  steps_.latest_at = reading.at;
}

void GuardedClock::follow(const Reading& reading) const {
  if (jumped_at_) {
    const milliseconds leap = reading.wall - expected_at(reading.at);
    spdlog::warn("The wall clock is followed again, at {:+} s from its former course.",
                 in_seconds(leap));
    if (std::chrono::abs(leap) > kLargestStep) {
      note_leap(reading.wall - leap, reading.wall);
      carries_on_ = false;
      if (standing_ == ClockStanding::kConfirmed) standing_ = ClockStanding::kUnconfirmed;
    }
  }
  followed_ = reading;
  jumped_at_.reset();
  most_lag_ = 0ms;
  save_note();
}

}  // namespace roamtree::control
