#include "home/move/shedder.h"

#include <algorithm>

#include "base/probes.h"

namespace roamtree::home {
namespace {

// Shedding aims this far below the limit, so that noise does not start it again at once.
constexpr float kSlack = 0.85F;
// A leaf with this many pieces' worth of work would swamp a carrier that has its share already.
constexpr float kOutsize = 1.8F;
// A move is not worth its pause for less than this share of the server's work.
constexpr float kLeastShare = 0.08F;
// Servers whose work differs by less than this factor count as even.
constexpr float kEvenness = 1.25F;
// Only a difference of this factor is worth dividing a leaf, since the pieces stay apart for as
// long as they are warm. Servers that were all saturated went on cutting until some were single
// rows.
constexpr float kWorthDividing = 2;

class CutsAnywhere final : public balance::Cuts {
 public:
  explicit CutsAnywhere(const balance::Cuts& at_fences) : at_fences_(at_fences) {}
  std::optional<KeyRange> reach(const std::string& key) const override {
    return at_fences_.reach(key);
  }
  std::string_view fence_before(const std::string& key) const override { return key; }

 private:
  const balance::Cuts& at_fences_;
};

}  // namespace

void Shedder::act(std::span<Home* const> homes, Instant now) {
  for (Home* home : homes) hand_to_carriers(*home);
  const auto is_lending = [](Home* home) { return home->mover().is_lending(); };
  if (std::ranges::any_of(homes, is_lending)) {
    rounds_to_sit_out_ = 1;
  } else if (rounds_to_sit_out_ > 0) {
    rounds_to_sit_out_--;
  } else if (is_overworked() && now >= load_.catching_up_until) {
    shed(homes);
  }
}

float Shedder::busy_limit() const {
  return load_.crowded ? std::max(settings_.busy_limit, gauge_.crowded_busy_limit())
                       : settings_.busy_limit;
}

bool Shedder::is_overworked() const {
  if (load_.busy <= busy_limit() || load_.work_per_s <= settings_.least_hot_work_per_s)
    return false;
  return !load_.crowded || load_.work_per_packet >= settings_.full_home_packet;
}

// Gives all of the home's hot slices to the carriers at once. A saturated home cannot tell how much
// more its callers would send, so it cuts a piece for every carrier. Any other home cuts pieces no
// smaller than `piece_work_per_s`, to spare itself moves.
void Shedder::hand_to_carriers(Home& home) {
  const auto& carriers = planner_advice_.carriers();
  const float work = home.heat().work();
  const float least = settings_.least_carried_work_per_s * gauge_.round_seconds();
  if (carriers.empty() || work < least || !home.heat().is_steady()) return;
  // A surge may also begin among a carrier's own keys.
  const bool is_carrying = raw(home.id()) == planner_advice_.carrying_group();
  if (is_carrying && !gauge_.is_saturated()) return;
  const float share = work / static_cast<float>(carriers.size());
  const float piece = gauge_.is_saturated()
                          ? share
                          : std::max(share, settings_.piece_work_per_s * gauge_.round_seconds());
  Mover& mover = home.mover();
  const auto first_usual =
      carriers.begin() + std::min<int64_t>(planner_advice_.spare_carriers(), carriers.size() - 1);
  auto spare = carriers.begin();
  auto usual = first_usual;
  for (const balance::HotSpot& spot : home.heat().hot_spots(least, piece, mover)) {
    if (is_carrying && home.owned_branches().find(Position{spot.range.low})->lent) continue;
    // One leaf may need most of a server.
    const bool needs_spare = spot.work > kOutsize * piece && spare < first_usual;
    auto& carrier = needs_spare ? spare : usual;
    while (carrier != carriers.end() && mover.is_moving_to(GroupId{carrier->group()})) ++carrier;
    if (carrier == carriers.end()) return;
    Purpose purpose{.lent = true, .urgent = gauge_.is_saturated()};
    purpose.burden.set_gathering(true);
    purpose.burden.set_has_backlog(purpose.urgent);
    purpose.burden.set_work_per_s(spot.work / gauge_.round_seconds());
    if (mover.begin(spot.range, GroupId{(carrier++)->group()}, purpose)) {
      RT_REACHED("load: a hot spot was handed to a carrier");
    }
  }
}

void Shedder::shed(std::span<Home* const> homes) {
  std::vector<pb::PlannerAdvice::IdleGroup> takers;
  float total_per_s = load_.work_per_s;
  for (const auto& idle : planner_advice_.carriers().empty() ? planner_advice_.idle_groups()
                                                             : planner_advice_.carriers()) {
    if (idle.work_per_s() * kEvenness >= load_.work_per_s) continue;
    takers.push_back(idle);
    total_per_s += idle.work_per_s();
  }
  std::ranges::stable_sort(takers, {}, &pb::PlannerAdvice::IdleGroup::work_per_s);

  const float even_per_s = total_per_s / static_cast<float>(takers.size() + 1);
  const float bearable_per_s = load_.work_per_s * kSlack * busy_limit() / load_.busy;
  const float level_per_s =
      gauge_.is_saturated() ? even_per_s : std::max(even_per_s, bearable_per_s);
  float own_per_s = load_.work_per_s;
  for (const pb::PlannerAdvice::IdleGroup& taker : takers) {
    // If the others are level already, none has room below the level for a slice worth moving.
    const float room_per_s =
        std::max(level_per_s - taker.work_per_s(), (own_per_s - taker.work_per_s()) / 4);
    const float most_per_s = std::min(own_per_s - level_per_s, room_per_s);
    own_per_s -= lend(homes, taker, most_per_s, own_per_s);
  }
}

float Shedder::lend(std::span<Home* const> homes, const pb::PlannerAdvice::IdleGroup& taker,
                    float most_per_s, float own_per_s) {
  const GroupId target{taker.group()};
  const bool may_divide = kWorthDividing * taker.work_per_s() < own_per_s;
  const float least = kLeastShare * load_.work_per_s * gauge_.round_seconds();
  const float most = most_per_s * gauge_.round_seconds();
  if (most < least) return 0;
  Mover* lender = nullptr;
  balance::HotSpot best{.work = least};
  for (Home* home : homes) {
    Mover& mover = home->mover();
    if (home->heat().work() <= best.work || mover.is_moving_to(target)) continue;
    auto spot = home->heat().hottest(most, mover);
    // Scans that cross a cut cost two homes, so a leaf is divided only if there is no other way.
    if ((!spot || spot->work <= least) && may_divide && gauge_.is_stuck()) {
      spot = home->heat().hottest(most, CutsAnywhere(mover));
      if (spot && spot->work > best.work) gauge_.note_relief();
    }
    if (!spot || spot->work <= best.work) continue;
    best = *spot;
    lender = &mover;
  }

  pb::Burden burden;
  burden.set_work_per_s(best.work / gauge_.round_seconds());
  burden.set_source_work_per_s(own_per_s);
  burden.set_source_busy(load_.busy);
  burden.set_has_backlog(load_.crowded && gauge_.is_saturated());
  if (lender == nullptr || !lender->begin(best.range, target, {.lent = true, .burden = burden})) {
    return 0;
  }
  RT_REACHED("load: a hot spot was lent");
  return burden.work_per_s();
}

}  // namespace roamtree::home
