#include "routing/relays.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/probes.h"

namespace roamtree::routing {
namespace {

// Every reply repeats the advice. If none comes, the client had better find out why for itself.
constexpr Duration kAdviceLife = 150ms;
// For this long after any home has asked for relays, a client takes itself for one of a crowd,
constexpr Duration kCrowdMemory = 2s;
// and relays to any group that it has shipped so many operations in the last moment.
constexpr float kHotShipments = 2.5F;
// About this often a client compares its relay's lag with another's, and moves if its own is
// over a third more, and this much more again. One that it has not heard from lately is taken to
// have none.
constexpr Duration kLookInterval = 1s;
constexpr Duration kLagWorthLeaving = 500us;
constexpr Duration kLagMemory = 30s;
// The larger the cluster, the more peers a relay has, and the longer it lets each one's packet
// fill.
constexpr Duration kGapPerServer = 50us;
constexpr Duration kLongestGap = 5ms;
// The first pool is one server in this many.
constexpr size_t kServersPerRelay = 7;
constexpr int kMostWidenings = 3;
// A busy relay loses about a tenth of its clients in each tenth of a second, once it has been busy
// for longer than a surge's backlog explains.
constexpr int kDoubtsInSurge = 5;
constexpr Duration kDoubtInterval = 100ms;
constexpr double kLeavingChance = 0.1;
// A relay that was answering has stalled when so many operations, over so many gaps and at least so
// long, have brought nothing back.
constexpr int kUnansweredInStall = 16;
constexpr int kGapsInStall = 4;
constexpr Duration kShortestStall = 15ms;
// About this often a client chooses again, from a narrower pool. That evens out the relays' shares.
constexpr Duration kChoiceLife = 20s;

}  // namespace

void Relays::note_crowded(GroupId group, Instant now) {
  groups_[group].crowded_until = now + kAdviceLife;
  crowd_until_ = now + kCrowdMemory;
}

void Relays::note_busy_relay(Instant now) {
  if (now < next_doubt_) return;
  doubts_ = now < next_doubt_ + kDoubtInterval ? doubts_ + 1 : 1;
  next_doubt_ = now + kDoubtInterval;
  if (doubts_ <= kDoubtsInSurge) return;
  if (!random_.chance(kLeavingChance)) return;
  RT_REACHED("relay: a client left a busy one");
  widenings_ = std::min(widenings_ + 1, kMostWidenings);
  choose(now);
}

// What is hot for one of a crowd is hot for the rest. A client knows within a millisecond or two,
// and by the time that the home could say so, it would be buried in packets.
bool Relays::note_shipment(GroupId id, Instant now) {
  if (now >= crowd_until_) return false;
  Group& group = groups_[id];
  group.shipments.add(now);
  return now < group.crowded_until || group.shipments.recent(now) >= kHotShipments;
}

Duration Relays::gap() const {
  return std::min(kGapPerServer * static_cast<int64_t>(directory_.servers().size()), kLongestGap);
}

PeerId Relays::pick(Instant now) {
  if (now >= chosen_until_) {
    widenings_ = std::max(widenings_ - 1, 0);
    choose(now);
  } else if (relay_ != kNobody && !directory_.seems_present(relay_)) {
    choose(now);
  } else if (has_stalled(now)) {
    std::erase(pool_, relay_);
    move_to(better_of_two(now));
  } else if (now >= next_look_) {
    look_for_quicker(now);
  }
  if (unanswered_++ == 0) unanswered_since_ = now;
  return relay_;
}

// Leaving costs nothing, so it need not wait until calls are retried. Their replies still come.
bool Relays::has_stalled(Instant now) const {
  return has_answered_ && pool_.size() > 1 && unanswered_ >= kUnansweredInStall &&
         now - unanswered_since_ >= std::max(kGapsInStall * gap(), kShortestStall);
}

void Relays::note_lag(PeerId server, Duration lag, Instant now) {
  if (const auto found = heard_.find(server); found != heard_.end()) {
    found->second = {lag, now};
  }
  if (server != relay_) return;
  has_answered_ = true;
  unanswered_ = 0;
}

// Machines differ, and so does what else they do. One slow relay would set everybody's p99.
void Relays::look_for_quicker(Instant now) {
  next_look_ = now + random_.between(0ns, 2 * kLookInterval);
  if (relay_ == kNobody) return;
  const PeerId other = random_.pick(pool_);
  if (is_much_quicker(other, relay_, now) && directory_.seems_present(other)) {
    RT_REACHED("relay: a client left one that lagged");
    move_to(other);
  }
}

bool Relays::is_much_quicker(PeerId server, PeerId than, Instant now) const {
  const auto lag_of = [&](PeerId id) {
    const Heard& heard = heard_.at(id);
    return now - heard.heard_at < kLagMemory ? heard.lag : 0ns;
  };
  return lag_of(server) * 4 / 3 + kLagWorthLeaving < lag_of(than);
}

PeerId Relays::better_of_two(Instant now) {
  const PeerId first = random_.pick(pool_);
  const PeerId second = random_.pick(pool_);
  return is_much_quicker(second, first, now) ? second : first;
}

void Relays::move_to(PeerId relay) {
  if (std::exchange(relay_, relay) == relay) return;
  has_answered_ = false;
  unanswered_ = 0;
}

// Servers' IDs are hashes, so the lowest are a random few on which everybody agrees. Two on one
// machine would share its network, so each machine has one at most.
std::vector<PeerId> relay_pool(const pb::Directory& directory, int widenings) {
  std::map<PeerId, std::string_view> machines;
  for (const pb::Directory::Server& server : directory.servers()) {
    machines.emplace(server_id(server.address()), server.machine());
  }
  const size_t wanted = (machines.size() / kServersPerRelay + 1) << widenings;
  std::set<std::string_view> used;
  std::vector<PeerId> pool;
  for (const auto& [server, machine] : machines) {
    if (pool.size() < wanted && used.insert(machine).second) pool.push_back(server);
  }
  return pool;
}

void Relays::choose(Instant now) {
  pool_ = relay_pool(directory_.get(), widenings_);
  std::erase_if(pool_, [&](PeerId server) { return !directory_.seems_present(server); });
  for (const PeerId server : pool_) heard_.try_emplace(server);
  const PeerId next = pool_.empty() ? kNobody : better_of_two(now);
  const bool may_stay = widenings_ == 0 && std::ranges::count(pool_, relay_) > 0;
  if (!may_stay || !is_much_quicker(relay_, next, now)) move_to(next);
  chosen_until_ =
      now + (pool_.empty() ? kDoubtInterval : random_.between(kChoiceLife / 2, kChoiceLife));
}

}  // namespace roamtree::routing
