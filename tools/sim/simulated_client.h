// A production client Engine on a simulated machine. Every call goes into a history, in true time.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <string>

#include "check/history.h"
#include "client/engine.h"
#include "sim/world/world.h"
#include "sim/write_trace.h"

namespace roamtree::sim {

class SimulatedClient {
 public:
  using Done = std::function<void(const check::Call&)>;

  SimulatedClient(World& world, check::History& history, WriteTrace& trace, uint64_t number,
                  client::EngineSettings initial_settings);

  uint64_t number() const { return number_; }
  Host& host() { return host_; }
  client::Engine& engine() { return *engine_; }

  // Starts a new process in place of the old, whose calls never return.
  void restart();
  // Clients that restart with one seed are copies of each other.
  void restart_with_seed(uint64_t seed) {
    random_ = Random(seed);
    restart();
  }
  // Makes the call that `call` describes, and fills in its times and its result.
  void begin(check::Call call, Done done, Timeout timeout = {});
  // The same. The result appears when the call ends, and lasts as long as this client.
  const std::optional<Result>& begin(check::Call call);

  // As in Client. Each runs the world until it has its result.
  Result get(std::string key);
  Result insert(std::string key, std::string value, const WriteOptions& options = {});
  Result put(std::string key, std::string value, const WriteOptions& options = {});
  Result erase(std::string key, const WriteOptions& options = {});
  Result scan(ScanOptions options);
  Result load(std::vector<Row> rows);
  Explanation explain_get(std::string key);
  Result call(check::Call call, Timeout timeout = {});

  // Read at each restart.
  client::EngineSettings settings;
  // Each call is made from the callback of the last of so many malformed ones, each of which is
  // made from that of the one before. So it begins in the middle of the engine's turn.
  size_t callbacks_before_call = 0;

 private:
  Result write(check::Kind kind, std::string key, std::string value, const WriteOptions& options);
  void submit_after(size_t callbacks, size_t index, Timeout timeout, client::Engine::Callback done);
  void submit(const check::Call& call, Timeout timeout, client::Engine::Callback done);
  void wait_for(const bool& done);

  Scheduler& scheduler_;
  check::History& history_;
  WriteTrace& trace_;
  const uint64_t number_;
  Host& host_;
  Random random_;
  // Indexes into the history.
  std::set<size_t> in_flight_;
  std::deque<std::optional<Result>> results_;
  std::optional<client::Engine> engine_;
};

}  // namespace roamtree::sim
