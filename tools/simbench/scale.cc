#include "simbench/scale.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace roamtree::sim {
namespace {

// The weight of the latest batch in the running means.
constexpr double kSmoothing = 0.125;
// A batch that is due waits about this long for the sender's next turn.
constexpr Duration kWaitForTurn = 500us;

}  // namespace

double Batches::weigh(Instant now, size_t operations, Duration least_gap, double scale) {
  if (scale == 1) return 1;
  mean_operations_ = std::lerp(mean_operations_, static_cast<double>(operations), kSmoothing);
  // Within 5% of the share of Poisson batches that are not empty, if the others have this mean.
  double used = 1 - 1 / (mean_operations_ * mean_operations_);
  const Duration interval = now - std::exchange(last_at_, now);
  if (least_gap > 0ns) {
    // A silence is cut short, so that it is soon forgotten when the link grows busy.
    const double gaps = std::min(interval / (1.0 * (least_gap + kWaitForTurn)), 4 * scale);
    mean_interval_ = mean_interval_ == 0 ? gaps : std::lerp(mean_interval_, gaps, kSmoothing);
    used = std::max(used, 1 / std::max(mean_interval_, 1.0));
  }
  return used < 0.001 ? scale : (1 - std::pow(1 - used, scale)) / used;
}

void scale_settings(double scale, server::ServerSettings& server, client::EngineSettings& client) {
  const auto divide = [scale]<typename Number>(Number& setting) {
    setting = static_cast<Number>(std::max(static_cast<double>(setting) / scale, 1.0));
  };
  home::Settings& home = server.home;
  divide(server.max_operations_per_turn);
  divide(home.max_waiting);
  divide(server.walker.ranges.reads_remembered);
  divide(client.walker.ranges.reads_remembered);
  divide(server.walker.ranges.least_reads);
  divide(client.walker.ranges.least_reads);
  server.home.feeds.offer_chance = std::min(server.home.feeds.offer_chance * scale, 1.0);
  home.feeds.ns_per_byte *= static_cast<float>(scale);
  divide(client.windows.first_width);
  divide(client.windows.least_width);
}

}  // namespace roamtree::sim
