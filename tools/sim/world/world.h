// All that a simulation needs before it has any processes.
//
//   World world(seed);
//   Host& host = world.fabric.add_host("a:1");
//   Echo echo(host, host.clock());  // Any Process, given a Network and a Clock.
//   host.start(echo);
//   world.scheduler.run_for(1s);
//
// While a World exists, spdlog's lines carry true time and the address of the running host. They
// are printed only if ROAMTREE_SIM_LOG names a level, such as "debug", or after `show_log`.
//
// ROAMTREE_STORY_SEED, if it is set, is added to the seed. A story should pass whatever it is.
#pragma once

#include <spdlog/logger.h>

#include <memory>

#include "base/random.h"
#include "sim/world/fabric.h"
#include "sim/world/scheduler.h"

namespace roamtree::sim {

class World {
 public:
  explicit World(uint64_t seed);
  ~World();
  World(const World&) = delete;
  World& operator=(const World&) = delete;

  void show_log(spdlog::level::level_enum level);

  Random random;
  Scheduler scheduler;
  Fabric fabric;

 private:
  std::shared_ptr<spdlog::logger> outer_logger_;
};

}  // namespace roamtree::sim
