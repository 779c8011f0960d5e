#include "control/guarded_clock.h"

#include <spdlog/spdlog.h>

#include <algorithm>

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
// A longer round trip was probably held up on one of its ways.
constexpr milliseconds kLongestEvenRoundTrip = 200ms;
// A group that is beyond a leap may be about to be set back, by a home that has not heard of it.
constexpr milliseconds kLeastLeapLife = 10s;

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

// Its earliest time would lose a packet's delay, and again at each restart that copies this clock.
WallTime likeliest_time_of(const GuardedClock::Witness& witness) {
  const milliseconds round_trip = witness.latest - witness.earliest;
  return witness.earliest + std::clamp(round_trip, 0ms, kLongestEvenRoundTrip) / 2;
}

// One other server may be the only wrong one, so it outvotes a confirmed clock only if it is
// confirmed too.
bool can_be_outvoted(const GuardedClock::TimeSources& sources, ClockStanding own) {
  return sources.servers.size() > 1 || own != ClockStanding::kConfirmed ||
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
  if (timeout_ == 0s || !store::take(note, last) || last.at > followed_.at) return;
  followed_ = last;
  has_resumed_ = true;
  for (Leap leap{}; leaps_.size() < kMostLeaps && store::take(note, leap);) leaps_.push_back(leap);
  started_at_ = wall();
}

void GuardedClock::save_note() const {
  if (!save_note_) return;
  std::string note;
  store::put(note, followed_);
  for (const Leap& leap : leaps_) store::put(note, leap);
  save_note_(note);
}

WallTime GuardedClock::wall() const {
  const WallTime wall = system_.wall();
  const bool is_checked = wall >= followed_.wall && wall < followed_.wall + kCheckInterval;
  if (timeout_ == 0s || (is_checked && !jumped_at_)) return wall;

  const Reading reading = read_both();
  const WallTime expected = expected_at(reading.at);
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

ClockDoubts GuardedClock::doubts() const { return {standing_, leaps_}; }

milliseconds GuardedClock::ignored_jump() const {
  const WallTime guarded = wall();
  return jumped_at_ ? system_.wall() - guarded : 0ms;
}

void GuardedClock::follow_jump() {
  if (ignored_jump() != 0ms) follow(read_both());
}

void GuardedClock::compare_with_others(absl::FunctionRef<TimeSources()> ask) {
  if (timeout_ == 0s) return;
  const bool is_quiet = standing_ == ClockStanding::kConfirmed && !jumped_at_;
  const Instant due = compare_at_ + (is_quiet ? kRecheckInterval : Duration{});
  if (standing_ != ClockStanding::kStarting && now() < due) return;
  compare_at_ = now() + kCheckInterval;
  const TimeSources sources = ask();
  std::erase_if(leaps_, [&](const Leap& leap) {
    return followed_.wall >= leap.to + kLeastLeapLife &&
           std::ranges::all_of(sources.groups, [&](WallTime logged) { return logged >= leap.to; });
  });
  if (standing_ == ClockStanding::kStarting) settle(sources);
  if (jumped_at_) {
    const Reading reading = read_both();
    const WallTime former = expected_at(reading.at);
    const WallTime told =
        can_be_outvoted(sources, standing_) ? median_of(sources.servers, former) : former;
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
}

void GuardedClock::settle(const TimeSources& sources) {
  if (sources.servers.empty() && sources.witnesses.empty()) return;
  first_heard_at_ = std::min(first_heard_at_, now());
  if (!sources.is_leaderless) settle_by_ = std::min(settle_by_, now() + kLongestSettling);
  std::vector<WallTime> earliest;
  std::vector<WallTime> likeliest;
  std::vector<WallTime> latest;
  for (const Witness& witness : sources.witnesses) {
    if (!witness.is_confirmed) continue;
    earliest.push_back(witness.earliest);
    likeliest.push_back(likeliest_time_of(witness));
    latest.push_back(witness.latest);
  }
  const WallTime own = wall();
  if (own > median_of(latest, own) + kLargestStep) {
    const Duration waited = now() - first_heard_at_;
    if (earliest.size() < 2 && !sources.has_heard_all && waited < kWaitForSecondWitness) return;
    take_time(median_of(likeliest, own));
  } else if (sources.has_heard_all && earliest.size() >= 2 &&
             earliest.size() == sources.witnesses.size() &&
             own + kLargestStep < std::ranges::min(earliest)) {
    take_time(std::ranges::min(likeliest));
  } else if (!sources.has_heard_all && !agrees_with(earliest, own) && now() < settle_by_) {
    return;
  } else if (!has_resumed_) {
    note_skip_at_reboot(sources.witnesses, own);
  }
  standing_ = ClockStanding::kUnconfirmed;
}

// Only the servers that kept running have measured it, and the next home may be none of those.
void GuardedClock::note_skip_at_reboot(const std::vector<Witness>& witnesses, WallTime own) {
  uint64_t skipped_ms = 0;
  for (const Witness& witness : witnesses) skipped_ms = std::max(skipped_ms, witness.skipped_ms);
  if (skipped_ms == 0 || skipped_ms > to_unix_ms(own)) return;
  note_leap(from_unix_ms(to_unix_ms(own) - skipped_ms), own);
  save_note();
}

void GuardedClock::take_time(WallTime time) {
  const Reading reading = read_both();
  spdlog::warn(
      "The wall clock is {:+} s from the other servers'. It is ignored unless that lasts {} s.",
      in_seconds(reading.wall - time), in_seconds(timeout_));
  // A clock that has carried on from a note has counted before, so its step ahead is a leap.
  if (has_resumed_ || time < expected_at(reading.at)) note_leap(expected_at(reading.at), time);
  followed_ = {reading.at, time};
  jumped_at_ = reading.at;
  save_note();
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
  return std::max<Duration>(kLargestStep, (time - *jumped_at_) / kDriftDivisor);
}

void GuardedClock::follow(const Reading& reading) const {
  if (jumped_at_) {
    const milliseconds leap = reading.wall - expected_at(reading.at);
    spdlog::warn("The wall clock is followed again, at {:+} s from its former course.",
                 in_seconds(leap));
    if (std::chrono::abs(leap) > kLargestStep) {
      note_leap(reading.wall - leap, reading.wall);
      if (standing_ == ClockStanding::kConfirmed) standing_ = ClockStanding::kUnconfirmed;
    }
  }
  followed_ = reading;
  jumped_at_.reset();
  save_note();
}

}  // namespace roamtree::control
