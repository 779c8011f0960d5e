#include "sim/world/world.h"

#include <fmt/format.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

namespace roamtree::sim {
namespace {

class SimulatedSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit SimulatedSink(const Scheduler& scheduler) : scheduler_(scheduler) {}

 private:
  void sink_it_(const spdlog::details::log_msg& line) override {
    const Host* host = Host::current();
    fmt::print(stderr, "{:11.6f} {:<11} {}\n", to_seconds(scheduler_.now().time_since_epoch()),
               host != nullptr ? host->address() : "--", line.payload);
  }
  void flush_() override {}

  const Scheduler& scheduler_;
};

uint64_t varied(uint64_t seed) {
  // Other seeds find stories that pass by luck; journal/bugs/brittle-load-stories.md has the
  // counts. It is unset so that every run of the tests is the same. Set it after changing a story
  // or a timer.
  const char* offset = std::getenv("ROAMTREE_STORY_SEED");
  return offset != nullptr ? seed + std::strtoull(offset, nullptr, 10) : seed;
}

}  // namespace

World::World(uint64_t seed)
    : random(varied(seed)),
      fabric(scheduler, random.next()),
      outer_logger_(spdlog::default_logger()) {
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("sim", std::make_shared<SimulatedSink>(scheduler)));
  // The log is off because it is long and slows a run. Set this to a level, such as info, to trace
  // a story. There is no gain to measure, and no journal entry.
  const char* level = std::getenv("ROAMTREE_SIM_LOG");
  show_log(level != nullptr ? spdlog::level::from_str(level) : spdlog::level::off);
}

World::~World() { spdlog::set_default_logger(outer_logger_); }

void World::show_log(spdlog::level::level_enum level) {
  spdlog::default_logger()->set_level(level);
}

}  // namespace roamtree::sim
