// Running at a scale: one simulated operation stands for several real ones, and costs as much as
// they would. Timers, round trips and the sizes of data stay as they are.
//
// Packets, wake-ups and syncs are shared by operations, so their number does not fall in
// proportion. On a link where each operation travels alone, a packet stands for `scale` real ones.
// On a link that has a packet in every turn, it stands for one. A Batches tells which is the case.
#pragma once

#include "client/engine.h"
#include "server/server.h"

namespace roamtree::sim {

// Watches one series of batches, such as the packets on a link, and estimates how many real batches
// each stands for.
//
// If a share p of the chances to send a batch are used, then `scale` times as many operations would
// use 1 - (1 - p)^scale of them. p follows from how full the batches are, since operations come at
// random. It also follows from how often they come, if the least gap between them is known.
class Batches {
 public:
  // Notes a batch of at least one operation. Returns a number from 1 to `scale`.
  double weigh(Instant now, size_t operations, Duration least_gap, double scale);

 private:
  double mean_operations_ = 1;
  // In units of the least gap.
  double mean_interval_ = 0;
  Instant last_at_{};
};

// Divides by `scale` the settings that are rates of operations, or counts of them.
void scale_settings(double scale, server::ServerSettings& server, client::EngineSettings& client);

}  // namespace roamtree::sim
