#include "routing/relays.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "base/probes.h"
#include "flow/batching.h"

namespace roamtree::routing {
namespace {

// A home is hot with this many times an even share of the operations. Shares are judged over about
// so many operations for each server.
constexpr size_t kHotShare = 2;
constexpr size_t kShipmentsPerServer = 8;

// What going through a relay adds to an operation, besides a round trip.
constexpr Duration kDetour = 3ms;
// Relays can spare a home only its packets, so those must take this part of its busy time.
constexpr float kLeastOverhead = 0.25F;
// A client goes direct again after about this long. Others' relaying is then keeping the home's
// toll low, so this part of a detour is enough to send it back.
constexpr Duration kSpell = 4s;
constexpr int kHysteresis = 4;

// A server takes on clients below the first price, and loses them above the second.
constexpr float kSparePrice = 4;
constexpr float kDearPrice = 12;
// One that is dearer than this is no help, however busy the home.
constexpr float kUnbearablePrice = 40;
// A server's prices are averaged over about this long, and forgotten after ten times as long.
constexpr Duration kPriceMemory = 1s;
// No change is worth making for a smaller difference in price.
constexpr float kMuchCheaper = 2;
// A client reviews its relay about this often, which lets the signal show what the last moves did.
// At most half of a dear relay's clients leave it each time.
constexpr Duration kReviewInterval = 40ms;
// About this often it looks for a relay of an earlier rank.
constexpr Duration kDriftInterval = 5s;
// A relay that was answering has stalled after this much silence, and its usual waits.
constexpr Duration kStall = 15ms;
// A read goes to the relay, on to the home, and on to a majority. At each step it may first have to
// wait for the round trip of an earlier one.
constexpr int kRoundTripsOfARead = 6;
// A long wait for a relay is remembered for about this many answers, and counts for at most so
// much.
constexpr int kWaitMemory = 32;
constexpr Duration kLongestUsualWait = 40ms;

// Enough relays for a first surge, and few enough that each has many clients.
size_t first_breadth(size_t servers) { return std::lround(std::ceil(std::sqrt(servers))); }

}  // namespace

// Servers' IDs are hashes, so this is a random order on which everybody agrees. Two on one machine
// would share its network, so each machine has one place.
std::vector<PeerId> relay_order(const pb::Directory& directory) {
  std::map<PeerId, std::string_view> machines;
  for (const pb::Directory::Server& server : directory.servers()) {
    machines.emplace(server_id(server.address()), server.machine());
  }
  std::set<std::string_view> used;
  std::vector<PeerId> order;
  for (const auto& [server, machine] : machines) {
    if (used.insert(machine).second) order.push_back(server);
  }
  return order;
}

void Relays::note_signal(PeerId server, Instant now) {
  note_price(server, now);
  const bool is_resuming = now < crowd_until_ + kSpell && now >= crowd_until_ && is_hot(server);
  const flow::Signal& home = transport_.signal_of(server);
  const Duration detour = kDetour + transport_.round_trip_to(server);
  if (flow::packet_toll(home) * (is_resuming ? kHysteresis : 1) < detour) return;
  // A saturated home's price makes any toll high, however few its packets.
  if (!is_resuming && home.overhead < kLeastOverhead * home.busy) return;
  if (!shipments_.contains(server) || is_relayed(server, now)) return;

  if (now >= review_at_ + kSpell) relay_ = kNobody;
  if (now >= review_at_) review(now);
  const float bearable = std::max(home.price() / kMuchCheaper, is_resuming ? kDearPrice : 0);
  if (relay_ == kNobody || price_of(relay_) > std::min(bearable, kUnbearablePrice)) return;
  const Instant until = now + random_.between(kSpell / 2, kSpell * 3 / 2);
  (is_hot(server) ? crowd_until_ : relayed_until_[server]) = until;
}

void Relays::note_price(PeerId server, Instant now) {
  if (transport_.address_of(server).empty()) return;
  // So that one stall is soon forgotten.
  const float price = std::min(transport_.signal_of(server).price(), 4 * kUnbearablePrice);
  MeanPrice& mean = mean_prices_.try_emplace(server, MeanPrice{price, now}).first->second;
  const auto weight = static_cast<float>(1.0 * (now - std::exchange(mean.at, now)) / kPriceMemory);
  mean.price = std::lerp(mean.price, price, std::min(weight, 1.0F));
  heard_at_ = now;
}

// Where all servers are short of cores, some are always cheap for a moment. So a price counts as
// soon as it rises, and as fallen only once it has stayed low.
float Relays::price_of(PeerId server) const {
  const auto mean = mean_prices_.find(server);
  const bool is_known =
      mean != mean_prices_.end() && heard_at_ - mean->second.at < 10 * kPriceMemory;
  return std::max(transport_.signal_of(server).price(), is_known ? mean->second.price : 0);
}

bool Relays::is_relayed(PeerId home, Instant now) const {
  if (now < crowd_until_ && is_hot(home)) return true;
  const auto found = relayed_until_.find(home);
  return found != relayed_until_.end() && now < found->second;
}

// A home that turns hot for one client of a crowd has turned hot for all. The client can tell after
// a few operations, whereas the home would be buried in packets by the time that it could say so.
PeerId Relays::relay_for(PeerId home, Instant now) {
  count_shipment(home);
  if (!is_relayed(home, now)) return kNobody;
  note_wait(now);
  const bool is_lost = relay_ != kNobody && (!directory_.seems_present(relay_) || has_stalled(now));
  if (is_lost || now >= review_at_) review(now);
  // A relay adds to the cluster's work, so it is kept for the hot homes once it is short of time.
  return is_hot(home) || price_of(relay_) <= kDearPrice ? relay_ : kNobody;
}

void Relays::count_shipment(PeerId home) {
  shipments_[home]++;
  if (++all_shipments_ < kShipmentsPerServer * directory_.servers().size()) return;
  all_shipments_ /= 2;
  absl::erase_if(shipments_, [](auto& entry) { return (entry.second /= 2) == 0; });
}

bool Relays::is_hot(PeerId home) const {
  const auto found = shipments_.find(home);
  return found != shipments_.end() && is_many(found->second);
}

bool Relays::is_many(size_t shipments) const {
  const size_t servers = directory_.servers().size();
  return shipments * servers >
         kHotShare * std::max(all_shipments_, kShipmentsPerServer * servers / 2);
}

void Relays::note_wait(Instant now) {
  const Instant since = transport_.unanswered_since(relay_);
  if (std::exchange(waiting_since_, since) != since) {
    longest_wait_ = std::max(longest_wait_ - longest_wait_ / kWaitMemory, waited_);
  }
  waited_ = std::min(now - std::min(since, now), kLongestUsualWait);
}

// Changing relays costs nothing, so a client need not wait until its calls are retried. Replies
// through the old relay still arrive. One that has never answered is given longer, since it may be
// the home that is silent. The known round trip is the shortest one, and so says little where
// delays vary. There, the waits that the relay did end are the better guide.
bool Relays::has_stalled(Instant now) const {
  const Instant since = transport_.unanswered_since(relay_);
  if (since == kNever || now - since <= kStall) return false;
  const Duration usual_wait =
      std::max(kRoundTripsOfARead * transport_.round_trip_to(relay_), 2 * longest_wait_);
  return now - since > kStall + 2 * transport_.gap_to(relay_) + usual_wait &&
         transport_.silence_of(relay_) < now - chosen_at_;
}

void Relays::review(Instant now) {
  review_at_ = now + random_.between(kReviewInterval / 2, kReviewInterval * 3 / 2);
  rank_servers();
  const size_t breadth = first_breadth(directory_.servers().size());
  if (!is_eligible(relay_) || has_stalled(now)) return move_to(choose(breadth), now);

  if (const float price = price_of(relay_); price > kDearPrice) {
    if (!random_.chance((1 - kDearPrice / price) / 2)) return;
    // The dearer it is, the more clients are leaving, and the more room they need.
    const PeerId other = choose(std::min(breadth, static_cast<size_t>(price / kDearPrice) + 1));
    if (other == kNobody || price_of(other) * kMuchCheaper > price) {
      // There is no time to be had anywhere.
      if (price > kUnbearablePrice) crowd_until_ = {};
      return;
    }
    RT_REACHED("relay: a client left one that was short of time");
    move_to(other, now);
  } else if (random_.chance(1.0 * kReviewInterval / kDriftInterval)) {
    const PeerId other = choose(2);
    if (other != kNobody && other < relay_ && price_of(other) < kSparePrice) move_to(other, now);
  }
}

void Relays::rank_servers() {
  const pb::Directory& directory = directory_.get();
  if (std::exchange(ranked_version_, directory.version()) == directory.version()) return;
  order_ = relay_order(directory);
  absl::erase_if(relayed_until_, [&](const auto& home) { return !machines_.contains(home.first); });
  machines_.clear();
  for (const pb::Directory::Server& server : directory.servers()) {
    machines_[server_id(server.address())] = std::hash<std::string>()(server.machine());
  }
}

// A hot home needs all of its machine for the next surge.
bool Relays::is_eligible(PeerId server) const {
  const auto machine = machines_.find(server);
  if (machine == machines_.end() || !directory_.seems_present(server)) return false;
  return std::ranges::none_of(shipments_, [&](const auto& home) {
    return is_many(home.second) && machines_.contains(home.first) &&
           machines_.at(home.first) == machine->second;
  });
}

// Returns one of the first `breadth` other servers that have time to spare, or else the cheapest.
PeerId Relays::choose(size_t breadth) {
  std::vector<PeerId> spare;
  PeerId cheapest = kNobody;
  for (const PeerId server : order_) {
    if (spare.size() == breadth) break;
    if (server == relay_ || !is_eligible(server)) continue;
    if (price_of(server) < kSparePrice) spare.push_back(server);
    if (cheapest == kNobody || price_of(server) < price_of(cheapest)) cheapest = server;
  }
  return spare.empty() ? cheapest : random_.pick(spare);
}

void Relays::move_to(PeerId relay, Instant now) {
  relay_ = relay;
  chosen_at_ = now;
  waited_ = {};
}

}  // namespace roamtree::routing
