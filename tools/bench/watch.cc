// watch: many clients each watch some seats of the hottest event, and time how soon they see a
// change.
//
// The workload's own writes carry no time. So one more client overwrites open seats of that event,
// and each of those writes is timed from its start until a watcher's callback has it.
#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <deque>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "bench/commands.h"
#include "traffic/histogram.h"

namespace roamtree::bench {
namespace {

constexpr uint64_t kSeatsPerWatcher = 1024;
// Above the number of any client of a run.
constexpr uint32_t kTimedWriter = 1'000'000;
constexpr Duration kTimedWriteInterval = 5ms;
// For the last writes to be seen.
constexpr Duration kLinger = 2s;
constexpr int kSampledOperations = 1000;

uint64_t hottest_event(const Settings& settings) {
  const std::unique_ptr<Workload> workload = make_workload(settings.workload, 0);
  Random random(settings.workload.seed);
  std::map<uint64_t, int> counts;
  for (int drawn = 0; drawn < kSampledOperations; drawn++) {
    counts[workload->next({}, random).key.major]++;
  }
  return std::ranges::max_element(counts, {}, [](const auto& count) { return count.second; })
      ->first;
}

class Watchers {
 public:
  explicit Watchers(const Settings& settings)
      : records_(records_of(settings.workload)),
        seating_(settings.workload.keys),
        event_(hottest_event(settings)),
        options_(settings.client) {
    options_.own_thread = true;
    clients_.emplace_back(options_);
  }

  void add() {
    const uint64_t first = (clients_.size() - 1) * kSeatsPerWatcher % kSeatsPerEvent;
    Client& client = clients_.emplace_back(options_);
    const Watched begun = client.watch({.from = records_.encode({event_, first}),
                                        .to = records_.encode({event_, first + kSeatsPerWatcher})});
    if (!begun.result.ok()) throw Failure(begun.result.outcome, begun.result.message);
    watchers_of_[first / kSeatsPerWatcher]++;
    go_on(client, begun);
  }

  void write_one() {
    const Key key{event_, random_.below(watchers_of_.size() * kSeatsPerWatcher)};
    if (seating_.role_of(key) != Role::kOpen || seating_.seat_of(key) == seating_.seats()) return;
    std::string value = records_.make_value(key, kTimedWriter, random_.next());
    {
      const std::scoped_lock lock(mutex_);
      started_at_[value] = now();
    }
    const auto done = [this, watchers =
                                 watchers_of_[key.minor / kSeatsPerWatcher]](const Result& result) {
      const std::scoped_lock lock(mutex_);
      if (result.ok()) sightings_due_ += watchers;
    };
    clients_.front().put(records_.encode(key), std::move(value), {}, done);
  }

  nlohmann::json figures() {
    const std::scoped_lock lock(mutex_);
    return {{"watched_changes", changes_},
            {"watch_p50_ms", delays_.quantile_ms(0.5)},
            {"watch_p99_ms", delays_.quantile_ms(0.99)},
            {"watch_max_ms", delays_.max_ms()},
            {"unseen_writes", sightings_due_ - std::min(sightings_due_, delays_.count())},
            {"failed_watchers", failures_}};
  }

 private:
  void go_on(Client& client, const Watched& watched) {
    note(watched);
    if (!watched.result.ok()) return;
    client.watch({.resume = watched.token},
                 [this, &client](const Watched& next) { go_on(client, next); });
  }

  void note(const Watched& watched) {
    const Instant seen_at = now();
    const std::scoped_lock lock(mutex_);
    failures_ += watched.result.ok() ? 0 : 1;
    changes_ += watched.changes.size();
    for (const KeyChange& change : watched.changes) {
      const auto timed = started_at_.find(change.value);
      if (timed != started_at_.end()) delays_.add((seen_at - timed->second) / 1us);
    }
  }

  const Records records_;
  const Seating seating_;
  const uint64_t event_;
  ClientOptions options_;
  Random random_ = Random::from_entropy();
  // By the number of a block of seats.
  std::map<uint64_t, uint64_t> watchers_of_;

  std::mutex mutex_;
  // By the values of the timed writes.
  absl::flat_hash_map<std::string, Instant> started_at_;
  Histogram delays_;
  uint64_t changes_ = 0;
  uint64_t sightings_due_ = 0;
  uint64_t failures_ = 0;
  // The first only writes. They are destroyed first, since their callbacks use the rest.
  std::deque<Client> clients_;
};

}  // namespace

int watch(const Settings& settings, uint32_t count) {
  Watchers watchers(settings);
  for (uint32_t added = 0; added < count; added++) watchers.add();
  for (const Instant end = now() + std::chrono::seconds(settings.seconds); now() < end;) {
    watchers.write_one();
    std::this_thread::sleep_for(kTimedWriteInterval);
  }
  std::this_thread::sleep_for(kLinger);
  fmt::print("{}\n", watchers.figures().dump(settings.json ? -1 : 2));
  return 0;
}

}  // namespace roamtree::bench
