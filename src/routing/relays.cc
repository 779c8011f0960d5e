#include "routing/relays.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/probes.h"

namespace roamtree::routing {
namespace {

// How long a home's request for relays holds. Every reply repeats the request, so if no reply comes
// the client goes directly to the home, and finds out why for itself.
constexpr Duration kAdviceLife = 150ms;
// For this long after any home has asked for relays, a client assumes that it is one of a crowd.
constexpr Duration kCrowdMemory = 2s;
// A client in a crowd uses its relay for any group to which it has shipped this many operations in
// about the last 20 ms.
constexpr float kHotShipments = 2.5F;
// About this often a client compares its relay's lag with another server's. It moves if its relay's
// lag is over a third higher, plus kLagWorthLeaving. A server that has not been heard from within
// kLagMemory is assumed to have no lag.
constexpr Duration kCompareInterval = 1s;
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
constexpr int kBusyIntervalsInSurge = 5;
constexpr Duration kBusyInterval = 100ms;
constexpr double kLeavingChance = 0.1;
// A relay that was answering has stalled when nothing has come back for kUnansweredInStall
// operations, over at least kGapsInStall gaps and at least kShortestStall.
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
  if (now < busy_interval_ends_) return;
  busy_intervals_ = now < busy_interval_ends_ + kBusyInterval ? busy_intervals_ + 1 : 1;
  busy_interval_ends_ = now + kBusyInterval;
  if (busy_intervals_ <= kBusyIntervalsInSurge) return;
  if (!random_.chance(kLeavingChance)) return;
  RT_REACHED("relay: a client left a busy one");
  widenings_ = std::min(widenings_ + 1, kMostWidenings);
  choose(now);
}

// A group that is hot for one client of a crowd is hot for the rest. The client can tell within a
// millisecond or two, whereas the home would be buried in packets by the time that it could say so.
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
  } else if (now >= next_comparison_) {
    look_for_quicker(now);
  }
  if (unanswered_++ == 0) unanswered_since_ = now;
  return relay_;
}

// Changing relays costs nothing, so a client need not wait until its calls are retried. Replies
// through the old relay still arrive.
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
  next_comparison_ = now + random_.between(0ns, 2 * kCompareInterval);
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
      now + (pool_.empty() ? kBusyInterval : random_.between(kChoiceLife / 2, kChoiceLife));
}

}  // namespace roamtree::routing
