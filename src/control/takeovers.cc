#include "control/takeovers.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "base/probes.h"
#include "routing/detours.h"

namespace roamtree::control {
namespace {

// A takeover comes after twice this, which is longer than a server admits operations in one turn.
constexpr Duration kLeastPatience = 15ms;
// Where the gap is long, so are the machines' hiccups, and so is a takeover.
constexpr int kGapsOfPatience = 7;
// A relay that has no room for the leader's work would delay more calls than a short stall does.
constexpr float kMostJointWork = 0.4F;
constexpr Duration kPatienceWithoutRoom = 80ms;
// A stall is sudden, whereas a home that is asked for too much makes each turn some times longer
// than the last. So the patience is also this many times the longest of the last few silences.
constexpr int kSilencesOfPatience = 4;
constexpr int kSilenceMemory = 8;
// A beat is steady once it has lasted this long, and a late packet cancels as much. So probes are
// few, and a burst of packets that were held up is no beat.
constexpr Duration kSteadyBeat = 100ms;
constexpr Duration kMostSteadiness = 4 * kSteadyBeat;
// A takeover gains nothing if the whole silence is shorter than this many times the patience.
constexpr int kNeedlessPatiences = 4;
constexpr Duration kLenienceLife = 10s;

}  // namespace

BeatWatch::Verdict BeatWatch::review(Instant heard_at, Duration least_patience, Duration round_trip,
                                     Instant now) {
  if (heard_at != heard_at_) {
    patience_ = least_patience;
    note_packet(heard_at);
    if (heard_at < lenient_until_) patience_ *= 2;
    patience_ = std::max(patience_, kSilencesOfPatience * longest_silence_);
    deadline_ = steadiness_ >= kSteadyBeat ? heard_at + patience_ : kNever;
  }
  if (std::exchange(has_link_closed_, false) && deadline_ != kNever) {
    stage_ = Stage::kProbed;
    cut_off_after_ = heard_at;
    patience_ = kLeastPatience;
    deadline_ = std::max(now, heard_at + patience_);
  }
  if (now < deadline_) return Verdict::kNothing;
  // If this turn is late, the stall may have been this server's own.
  if (stage_ == Stage::kListening || now > deadline_ + patience_ / 2) {
    stage_ = Stage::kProbed;
    deadline_ = now + patience_ + round_trip;
    return Verdict::kProbe;
  }
  stage_ = Stage::kStalled;
  deadline_ = kNever;
  return Verdict::kStalled;
}

void BeatWatch::note_packet(Instant at) {
  const Duration silence = at - std::exchange(heard_at_, at);
  longest_silence_ = std::max(longest_silence_ - longest_silence_ / kSilenceMemory,
                              std::min(silence, kSteadyBeat));
  steadiness_ = std::clamp(steadiness_ + (silence < patience_ ? silence : -kSteadyBeat), Duration{},
                           kMostSteadiness);
  const bool was_needless = std::exchange(stage_, Stage::kListening) == Stage::kStalled &&
                            silence < kNeedlessPatiences * patience_;
  if (was_needless) lenient_until_ = at + kLenienceLife;
}

void BeatWatch::note_role(bool leads, Instant now) {
  if (!std::exchange(leads_, leads) || leads || now - heard_at_ < kLeastPatience) return;
  stage_ = Stage::kStalled;
  deadline_ = kNever;
}

bool BeatWatch::may_be_forgotten(Instant now) const {
  return now > (stage_ == Stage::kStalled ? heard_at_ + kLenienceLife : lenient_until_);
}

Instant Takeovers::turn(Instant now) {
  if (directory_.topology().relays().empty()) return kNever;
  absl::InlinedVector<PeerId, 16> leaders;
  seen_.resize(host_.replicas().size());
  auto next = seen_.begin();
  for (const replica::Replica* replica : host_.replicas()) {
    Seen& seen = *next++;
    if (seen.group != replica->group()) seen = {.group = replica->group()};
    if (seen.group == kTopGroup) continue;
    if (replica->leads_or_stands()) {
      if (seen.announced != replica->term()) announce(*replica, seen);
    } else if (const PeerId leader = replica->leader(); leader != kNobody) {
      seen.leader = leader;
      if (std::ranges::count(leaders, leader) == 0) leaders.push_back(leader);
    }
  }
  Instant wake = kNever;
  for (const PeerId leader : leaders) watches_.try_emplace(leader);
  for (auto& [server, watch] : watches_) {
    // A former leader is still listened to, which shows how long its stall was.
    const BeatWatch::Verdict verdict =
        watch.review(transport_.last_heard_from(server), least_patience_with(server),
                     transport_.round_trip_to(server), now);
    const bool leads = std::ranges::count(leaders, server) != 0;
    watch.note_role(leads, now);
    if (!leads) continue;
    wake = std::min(wake, watch.deadline());
    if (verdict == BeatWatch::Verdict::kNothing) continue;
    const bool is_congested =
        transport_.signal_of(server).congested || transport_.meter().signal().congested;
    if (is_congested && !watch.was_cut_off()) continue;
    if (verdict == BeatWatch::Verdict::kProbe) {
      routing::probe(server, directory_, transport_);
    } else if (transport_.time_since_transfer(server) >= watch.patience()) {
      take_over_from(server, watch.patience());
    }
  }
  absl::erase_if(watches_, [&](const auto& entry) {
    return entry.second.may_be_forgotten(now) && std::ranges::count(leaders, entry.first) == 0;
  });
  return wake;
}

void Takeovers::note_lost(PeerId server) {
  if (const auto watch = watches_.find(server); watch != watches_.end())
    watch->second.note_closed_link();
}

Duration Takeovers::least_patience_with(PeerId leader) const {
  const float joint_work = transport_.meter().signal().work() + transport_.signal_of(leader).work();
  const bool lacks_room = directory_.is_relay(transport_.self()) && joint_work > kMostJointWork;
  return std::max(lacks_room ? kPatienceWithoutRoom : kLeastPatience,
                  kGapsOfPatience * directory_.gap());
}

void Takeovers::take_over_from(PeerId leader, Duration silence) {
  RT_REACHED("control: a follower found its leader stalled");
  stalls_++;
  for (replica::Replica* replica : host_.replicas()) {
    if (replica->leader() == leader && replica->group() != kTopGroup) {
      replica->begin_takeover(silence);
    }
  }
}

void Takeovers::announce(const replica::Replica& replica, Seen& seen) {
  seen.announced = replica.term();
  if (seen.leader == kNobody) return;
  pb::TopologyNotice notice;
  pb::TopologyNotice::Successor& successor = *notice.add_successors();
  successor.set_group(raw(seen.group));
  successor.set_server(raw(transport_.self()));
  successor.set_term(raw(seen.announced));
  successor.set_replaces_silent_leader(transport_.silence_of(seen.leader) > kLeastPatience);
  for (const uint64_t relay : directory_.topology().relays()) {
    if (PeerId{relay} == transport_.self()) {
      receive(notice);
    } else {
      add_notice(notice, transport_.to(PeerId{relay}));
    }
  }
}

void Takeovers::receive(const pb::TopologyNotice& notice) {
  if (notice.successors().empty()) return;
  directory_.note_successors(notice);
  callers_.tell_all(notice);
}

}  // namespace roamtree::control
