#include "control/slow_server_detector.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "control/peers.h"

namespace roamtree::control {
namespace {

// A successor must be this many times faster. A server starts to report its delay at that fraction
// of `slow_delay`, so a server that reports nothing is always fast enough.
constexpr int kSpeedRatio = 4;
// How often a slow server reports its delay, and for how long its peers believe a report.
constexpr size_t kTicksPerReport = 4;
constexpr int kReportLifeTicks = 5 * kTicksPerReport;
// Peers that have slowed at the same moment need time to say so.
constexpr size_t kTicksBeforeActing = 3 * kTicksPerReport;
// A server is slow at present if it has waited in one of this many ticks.
constexpr size_t kTicksOfPresent = 5;
// For this long after a server was slow, it does not take over from another slow one. A slow disk
// looks fast while nothing is read from it, so where all are slow a group would otherwise go round
// and round.
constexpr Duration kSuspectFor = 1min;
// No working disk or network keeps a server waiting for this long, time after time.
constexpr Duration kStuckDelay = 3s;
// A process that has had this share of a core is late because it is busy.
constexpr double kBusyShare = 0.5;
constexpr double kSaturatedShare = 0.9;
// A smaller excess of round trip may be due to paced turns, and to clocks that count in
// milliseconds.
constexpr Duration kLeastRemoteness = 8ms;
// Packets queue for a loop that is this busy, so its long round trips are not the network's fault.
constexpr float kBusyEnoughToQueue = 0.75F;
// A server counts as saturated for this many ticks more, which bridges the lulls in a surge.
constexpr size_t kSaturatedTicks = 10;

bool is_replaying(replica::Host& host) {
  return std::ranges::any_of(host.replicas(), [](const replica::Replica* replica) {
    return !replica->has_applied_its_past() && !replica->is_held_back() &&
           replica->applied_index() < replica->commit_index();
  });
}

}  // namespace

SlowServerDetector::SlowServerDetector(const ControlSettings& settings, const Clock& clock,
                                       net::Transport& transport, replica::Host& host)
    : settings_(settings),
      clock_(clock),
      transport_(transport),
      host_(host),
      ticked_at_(clock.now()) {}

void SlowServerDetector::tick(Instant due, Instant last_turn, float busy) {
  const Instant now = clock_.now();
  const size_t sample = ticks_++ % waits_.size();
  const Duration remoteness = measure_remoteness();
  transport_.set_farthest_majority(measure_farthest_majority());
  remotenesses_[sample] = busy < kBusyEnoughToQueue ? remoteness : 0ns;
  waits_[sample] = std::max(measure_wait(due, last_turn, now, remotenesses_[sample]),
                            host_.wait_for_checkpoints(now));
  remoteness_ = upper_quartile(remotenesses_);
  delay_ = upper_quartile(waits_);
  slow_ticks_ = delay_ >= settings_.slow_delay ? slow_ticks_ + 1 : 0;
  const bool has_news =
      delay_ >= settings_.slow_delay / kSpeedRatio || is_saturated(transport_.self());
  if (is_replaying(host_)) announce();
  if (ticks_ % kTicksPerReport != 0) return;
  stolen_ = settings_.stolen_share();
  if (has_news) announce();
}

Duration SlowServerDetector::upper_quartile(Samples samples) {
  auto* const quartile = samples.begin() + samples.size() * 3 / 4;
  std::ranges::nth_element(samples, quartile);
  return *quartile;
}

// Compares this server's shortest round trip with the shortest of its peers', so that neither one
// slow peer nor a cluster that is spread far apart counts as remote. Packets queue for a saturated
// peer, and that may be the only one that a follower hears.
Duration SlowServerDetector::measure_remoteness() {
  std::optional<net::Distance> least;
  for (const PeerId peer : peers_of(transport_.self(), host_)) {
    const std::optional<net::Distance> distance = transport_.distance_of(peer);
    if (!distance || transport_.silence_of(peer) > kReportLifeTicks * settings_.tick) continue;
    if (is_saturated(peer)) continue;
    least = {std::min(distance->round_trip, least.value_or(*distance).round_trip),
             std::min(distance->its_nearest, least.value_or(*distance).its_nearest)};
  }
  if (!least) return {};
  transport_.set_nearest(least->round_trip);
  const Duration excess = least->round_trip - least->its_nearest;
  return excess > kLeastRemoteness ? excess : 0ns;
}

// The members of a group may all be far away, though other peers are near. That is no fault of this
// server's, but its clients must allow for it (walk/distance.h).
Duration SlowServerDetector::measure_farthest_majority() const {
  const bool is_busy = transport_.meter().signal().busy >= kBusyEnoughToQueue;
  Duration farthest{};
  for (const replica::Replica* replica : host_.replicas()) {
    if (!replica->leads()) continue;
    absl::InlinedVector<Duration, 4> round_trips;
    for (const PeerId voter : replica->members()) {
      if (voter == transport_.self()) {
        round_trips.emplace_back();
      } else if (transport_.silence_of(voter) <= kReportLifeTicks * settings_.tick) {
        const std::optional<net::Distance> latest = transport_.distance_of(voter);
        round_trips.push_back(latest && !is_busy ? latest->round_trip
                                                 : transport_.round_trip_to(voter));
      }
    }
    std::ranges::sort(round_trips);
    const size_t last_needed = replica->members().size() / 2;
    if (last_needed < round_trips.size()) farthest = std::max(farthest, round_trips[last_needed]);
  }
  return farthest;
}

Duration SlowServerDetector::measure_wait(Instant due, Instant last_turn, Instant now,
                                          Duration remoteness) {
  const double cpu_seconds = settings_.cpu_seconds();
  const double used = cpu_seconds - std::exchange(cpu_seconds_, cpu_seconds);
  const double passed = (now - std::exchange(ticked_at_, now)) / 1.0s;
  // The process's other threads may use a whole core while its loop is idle.
  if (used >= kSaturatedShare * passed && transport_.meter().signal().busy >= kSaturatedShare) {
    saturated_until_tick_ = ticks_ + kSaturatedTicks;
  }
  const Duration sync_time = host_.take_sync_time();
  transport_.meter().note_surroundings(std::max(host_.wait_for_disk(now), sync_time), remoteness_);
  // A busy process may itself have caused any delay since the last turn. And the disk is given
  // work, and heard from, only between turns, so one turn's length of the wait for the disk is
  // discounted too.
  if (used >= kBusyShare * passed) {
    return std::max<Duration>(host_.wait_for_disk(last_turn) - (now - last_turn), 0s);
  }
  return std::max({host_.wait_for_disk(now), sync_time, now - due, remoteness});
}

// A restarted server has a complete log at once, but could serve nothing before it has applied
// that. So until then it states a delay that only a stuck leader would prefer to its own.
void SlowServerDetector::announce() {
  const Duration least = is_replaying(host_) ? kStuckDelay / kSpeedRatio : 0ns;
  const auto delay_ms =
      static_cast<uint32_t>(std::min<Duration>(std::max(delay_, least), 1h) / 1ms);
  for (const PeerId peer : peers_of(transport_.self(), host_)) {
    pb::Slowness& slowness = *transport_.to(peer).add_control()->mutable_slowness();
    slowness.set_delay_ms(delay_ms);
    slowness.set_saturated(is_saturated(transport_.self()));
  }
}

bool SlowServerDetector::is_saturated(PeerId server) const {
  if (server == transport_.self()) return ticks_ < saturated_until_tick_;
  const PeerReport* report = fresh_report_from(server);
  return report != nullptr && report->saturated;
}

bool SlowServerDetector::is_stuck() const { return delay_ >= kStuckDelay; }

// A member that is slow now and then is still far better than one that is stuck.
bool SlowServerDetector::should_take_over(PeerId server) const {
  return slow_ticks_ >= kTicksBeforeActing && is_still_waiting() &&
         delay_of(server) * kSpeedRatio <= delay_ && (is_stuck() || !was_slow_lately(server));
}

// The quartile stays high for over a second after a bad spell. A hand-over would then mend nothing,
// and would put all this server's work on peers that have their own.
bool SlowServerDetector::is_still_waiting() const {
  for (size_t age = 1; age <= kTicksOfPresent; age++) {
    if (waits_[(ticks_ - age) % waits_.size()] >= settings_.slow_delay) return true;
  }
  return false;
}

void SlowServerDetector::receive(PeerId from, const pb::Slowness& slowness) {
  if (transport_.address_of(from).empty()) return;
  PeerReport& report = others_[from];
  report.delay = std::chrono::milliseconds(slowness.delay_ms());
  report.saturated = slowness.saturated();
  report.heard_at = clock_.now();
  if (report.delay >= settings_.slow_delay) report.suspect_until = report.heard_at + kSuspectFor;
}

bool SlowServerDetector::was_slow_lately(PeerId server) const {
  const auto report = others_.find(server);
  return report != others_.end() && clock_.now() < report->second.suspect_until;
}

// Uses half the margins of a hand-over, so that a server on the edge does not get its groups back.
bool SlowServerDetector::is_too_slow(PeerId server) const {
  return 2 * delay_of(server) >= std::max(settings_.slow_delay, delay_ * kSpeedRatio);
}

Duration SlowServerDetector::delay_of(PeerId server) const {
  if (server == transport_.self()) return delay_;
  const PeerReport* report = fresh_report_from(server);
  return report != nullptr ? report->delay : Duration{};
}

const SlowServerDetector::PeerReport* SlowServerDetector::fresh_report_from(PeerId server) const {
  const auto report = others_.find(server);
  const bool is_fresh = report != others_.end() &&
                        clock_.now() - report->second.heard_at < kReportLifeTicks * settings_.tick;
  return is_fresh ? &report->second : nullptr;
}

}  // namespace roamtree::control
