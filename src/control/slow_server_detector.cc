#include "control/slow_server_detector.h"

#include <algorithm>
#include <utility>

#include "control/peers.h"

namespace roamtree::control {
namespace {

// A successor must be this many times quicker. A server speaks up at that fraction of `slow_delay`,
// so one that says nothing will always do.
constexpr int kContrast = 4;
// How often a slow server says so, and for how long its peers believe it.
constexpr size_t kTicksPerWord = 4;
constexpr int kWordLifeTicks = 5 * kTicksPerWord;
// Peers that have slowed at the same moment need time to say so.
constexpr size_t kTicksBeforeActing = 3 * kTicksPerWord;
// A slow disk looks quick while nothing is read from it. Where all are slow, a group would
// otherwise go round and round.
constexpr Duration kSuspicion = 1min;
// A process that has had this share of a core is late because it is busy.
constexpr double kBusyShare = 0.5;
constexpr double kSaturatedShare = 0.9;
// Any less may be a matter of paced turns, and of clocks that count in milliseconds.
constexpr Duration kPlainRemoteness = 8ms;
// Packets wait for such a loop, and their long round trips are its own doing.
constexpr float kBusyEnoughToQueue = 0.75F;
// Bridges the lulls in a surge.
constexpr size_t kSaturatedTicks = 10;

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
  remotenesses_[sample] = busy < kBusyEnoughToQueue ? remoteness : 0ns;
  waits_[sample] = measure_wait(due, last_turn, now, remotenesses_[sample]);
  remoteness_ = upper_quartile(remotenesses_);
  delay_ = upper_quartile(waits_);
  slow_ticks_ = delay_ >= settings_.slow_delay ? slow_ticks_ + 1 : 0;
  const bool has_news =
      delay_ >= settings_.slow_delay / kContrast || is_saturated(transport_.self());
  if (has_news && ticks_ % kTicksPerWord == 0) announce();
}

Duration SlowServerDetector::upper_quartile(Samples samples) {
  auto* const quartile = samples.begin() + samples.size() * 3 / 4;
  std::ranges::nth_element(samples, quartile);
  return *quartile;
}

// By the nearest of each, so that neither one slow fellow nor a cluster spread far apart counts.
Duration SlowServerDetector::measure_remoteness() {
  std::optional<net::Distance> least;
  for (const PeerId fellow : peers_of(transport_.self(), host_)) {
    const std::optional<net::Distance> distance = transport_.distance_of(fellow);
    if (!distance || transport_.silence_of(fellow) > kWordLifeTicks * settings_.tick) continue;
    least = {std::min(distance->round_trip, least.value_or(*distance).round_trip),
             std::min(distance->its_nearest, least.value_or(*distance).its_nearest)};
  }
  if (!least) return {};
  transport_.set_nearest(least->round_trip);
  const Duration excess = least->round_trip - least->its_nearest;
  return excess > kPlainRemoteness ? excess : 0ns;
}

Duration SlowServerDetector::measure_wait(Instant due, Instant last_turn, Instant now,
                                          Duration remoteness) {
  const double cpu_seconds = settings_.cpu_seconds();
  const double used = cpu_seconds - std::exchange(cpu_seconds_, cpu_seconds);
  const double passed = (now - std::exchange(ticked_at_, now)) / 1.0s;
  if (used >= kSaturatedShare * passed) saturated_until_tick_ = ticks_ + kSaturatedTicks;
  const Duration sync_time = host_.take_sync_time();
  // Whatever has happened since the last turn may be the doing of this one. And the disk is given
  // its work and heard from only between turns, so a turn's length of its wait may be too.
  if (used >= kBusyShare * passed) {
    return std::max<Duration>(host_.wait_for_disk(last_turn) - (now - last_turn), 0s);
  }
  return std::max({host_.wait_for_disk(now), sync_time, now - due, remoteness});
}

void SlowServerDetector::announce() {
  const auto delay_ms = static_cast<uint32_t>(std::min<Duration>(delay_, 1h) / 1ms);
  for (const PeerId fellow : peers_of(transport_.self(), host_)) {
    pb::Slowness& slowness = *transport_.to(fellow).add_control()->mutable_slowness();
    slowness.set_delay_ms(delay_ms);
    slowness.set_saturated(is_saturated(transport_.self()));
  }
}

bool SlowServerDetector::is_saturated(PeerId server) const {
  if (server == transport_.self()) return ticks_ < saturated_until_tick_;
  const Word* word = fresh_word_from(server);
  return word != nullptr && word->saturated;
}

bool SlowServerDetector::is_much_fitter(PeerId server) const {
  return slow_ticks_ >= kTicksBeforeActing && delay_of(server) * kContrast <= delay_ &&
         !was_slow_lately(server);
}

void SlowServerDetector::receive(PeerId from, const pb::Slowness& slowness) {
  if (transport_.address_of(from).empty()) return;
  Word& word = others_[from];
  word.delay = std::chrono::milliseconds(slowness.delay_ms());
  word.saturated = slowness.saturated();
  word.heard_at = clock_.now();
  if (word.delay >= settings_.slow_delay) word.suspect_until = word.heard_at + kSuspicion;
}

bool SlowServerDetector::was_slow_lately(PeerId server) const {
  const auto word = others_.find(server);
  return word != others_.end() && clock_.now() < word->second.suspect_until;
}

// By half the margins of a hand-over, so that a server on the edge does not get its groups back.
bool SlowServerDetector::is_unfit(PeerId server) const {
  return 2 * delay_of(server) >= std::max(settings_.slow_delay, delay_ * kContrast);
}

Duration SlowServerDetector::delay_of(PeerId server) const {
  if (server == transport_.self()) return delay_;
  const Word* word = fresh_word_from(server);
  return word != nullptr ? word->delay : Duration{};
}

const SlowServerDetector::Word* SlowServerDetector::fresh_word_from(PeerId server) const {
  const auto word = others_.find(server);
  const bool is_fresh = word != others_.end() &&
                        clock_.now() - word->second.heard_at < kWordLifeTicks * settings_.tick;
  return is_fresh ? &word->second : nullptr;
}

}  // namespace roamtree::control
