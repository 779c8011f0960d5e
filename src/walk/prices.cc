#include "walk/prices.h"

#include <fmt/format.h>

namespace roamtree::walk {
namespace {

// What a home spends on a shipped read, on one range of a check, and on a leaf.
constexpr Prices kAtHome{.read = 1000, .check = 1000, .leaf = 4000};
// A holder spends more on a mirrored read than on a shipped one, and has each change to replay.
// The figure for a change includes the misses of the cache that a large mirror causes elsewhere.
constexpr Prices kAtHolder{.read = -500, .check = 2000, .change = 4000, .leaf = 4000};
// A change is sent in answer to each check that is on its way (checks.h).
constexpr float kCopiesOfAChange = 4;
// A millisecond of waiting is worth one read at an idle home.
constexpr float kPriceOfAMillisecond = 1000;

// A home that has a standing queue is worth relieving even by a busy holder.
constexpr float kCongestionFactor = 4;

// For each read. Replaying so many takes several times as long as the read would at its home.
constexpr float kManyChanges = 1.5F;

// Delay is left out, since one stall would make a mirror seem to pay for long after.
float weight_at(float busy) { return flow::Signal{.busy = busy}.price(); }

}  // namespace

void quote_as_home(const flow::Signal& own, float change_ns, float spared_reads_per_s,
                   pb::Prices& prices) {
  const auto read_s = static_cast<float>(own.cost(flow::Work::kRead) / 1.0s);
  // A mirror saves a home no packets, so the time that those take does not count.
  const float urgency = own.congested ? kCongestionFactor : 1;
  prices.set_read(urgency * weight_at(own.work() + spared_reads_per_s * read_s) * kAtHome.read);

  const float weight = urgency * weight_at(own.work());
  prices.set_check(weight * kAtHome.check);
  prices.set_change(weight * kCopiesOfAChange * change_ns);
  prices.set_leaf(weight * kAtHome.leaf);
}

// Only a congested home quotes more than a saturated one would without a queue.
float credible_read_price(float quoted, const Upkeep& upkeep) {
  const bool is_congested = quoted > weight_at(1) * kAtHome.read;
  return is_congested || upkeep.changes < kManyChanges ? quoted : std::min(quoted, kAtHome.read);
}

Prices total_prices(const flow::Signal& own, const pb::Prices& quoted, Duration wait,
                    float mirror_factor) {
  const float weight = weight_at(own.busy);
  const float waiting = kPriceOfAMillisecond * static_cast<float>(wait / 1.0ms);
  return {.read = quoted.read() + mirror_factor * (weight * kAtHolder.read - waiting),
          .check = mirror_factor * (quoted.check() + weight * kAtHolder.check),
          .change = mirror_factor * (quoted.change() + weight * kAtHolder.change),
          .leaf = mirror_factor * (quoted.leaf() + weight * kAtHolder.leaf)};
}

std::string describe(const Prices& prices) {
  return fmt::format(
      "in weighted microseconds, a shipped read costs {:.1f}, a check {:.1f}, a change {:.2f} and "
      "a leaf {:.1f}",
      prices.read / 1e3, prices.check / 1e3, prices.change / 1e3, prices.leaf / 1e3);
}

}  // namespace roamtree::walk
