#include "sim/small_bounds.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <cmath>

#include "base/bound.h"

namespace roamtree::sim {
namespace {

// Most runs shrink few bounds or none, since one that is tight keeps the load from reaching others.
const std::vector<double> kSharesShrunk = {0, 0.05, 0.2, 0.5};
// A bound that is shrunk gets from its least value to about this many times as much.
constexpr double kSpread = 8;
// About what a home counts for an operation with a short key and value.
constexpr size_t kSmallCallBytes = 512;

class Shrinker {
 public:
  explicit Shrinker(FaultModel& model)
      : model_(model), share_(random_for("the share").pick(kSharesShrunk)) {}

  // A size or a count. It is never raised.
  template <typename T>
  void operator()(std::string_view name, T& value, size_t least) {
    Random random = random_for(name);
    if (random.chance(share_)) {
      const double factor = std::pow(kSpread, std::pow(random.fraction(), 2));
      const auto small = static_cast<size_t>(static_cast<double>(least + 1) * factor) - 1;
      model_.small_bounds.try_emplace(std::string(name), small);
    }
    const auto drawn = model_.small_bounds.find(std::string(name));
    if (drawn != model_.small_bounds.end()) value = std::min(value, static_cast<T>(drawn->second));
  }

  // A time. Simulated work takes none, so a share of a turn is used up only if it is zero.
  void operator()(std::string_view name, Duration& value, Duration small) {
    if (!random_for(name).chance(share_)) return;
    value = small;
    model_.small_bounds[fmt::format("{} in ms", name)] = small / 1ms;
  }

 private:
  // By name, so that adding a bound changes no other's value in any seed.
  Random random_for(std::string_view name) const {
    return Random(XXH3_64bits_withSeed(name.data(), name.size(), model_.cluster.seed));
  }

  FaultModel& model_;
  const double share_;
};

void shrink_replica(Shrinker& shrink, replica::Settings& replica) {
  raft::Settings& raft = replica.raft;
  shrink("raft.max_append_bytes", raft.max_append_bytes, 1);
  shrink("raft.max_in_flight_bytes", raft.max_in_flight_bytes, 256);
  shrink("raft.max_uncommitted_bytes", raft.max_uncommitted_bytes, 512);
  shrink("raft.max_unsynced_bytes", raft.max_unsynced_bytes, 512);
  shrink("snapshot.window_chunks", replica.snapshot.window_chunks, 1);
  shrink("snapshot.max_backlog_bytes", replica.snapshot.max_backlog_bytes, 0);
  shrink("replica.cache_bytes", replica.cache_bytes, 1024);
  shrink("replica.apply_bytes_per_turn", replica.apply_bytes_per_turn, 1);
  shrink("replica.max_unapplied_bytes", replica.max_unapplied_bytes, 0);
  shrink("replica.max_log_bytes", replica.max_log_bytes, 16 << 10);
  shrink("replica.max_dirty_bytes", replica.max_dirty_bytes, 2048);
  shrink("replica.max_uncheckpointed_entry_bytes", replica.max_uncheckpointed_entry_bytes, 2048);
  shrink("replica.max_catch_up_bytes", replica.max_catch_up_bytes, 1024);
}

void shrink_home(Shrinker& shrink, home::Settings& home) {
  shrink("home.max_waiting", home.max_waiting, 1);
  shrink("home.max_waiting_bytes", home.max_waiting_bytes, 1024);
  shrink("home.max_logged_bytes", home.max_logged_bytes, 1);
  shrink("home.max_retry_time", home.max_retry_time, 0s);
  shrink("home.scan_window_bytes", home.scan_window_bytes, 1);
  shrink("home.slice_pages", home.slice_pages, 1);
  shrink("home.max_slice_growth", home.max_slice_growth, 1);
  shrink("feeds.max_bytes", home.feeds.max_bytes, 0);
}

void shrink_walker(Shrinker& shrink, const std::string& whose, walk::WalkerSettings& walker) {
  shrink(whose + ".cache_bytes", walker.cache_bytes, 0);
  shrink(whose + ".max_routes", walker.max_routes, 1);
  shrink(whose + ".max_waiting", walker.max_waiting, 2);
  shrink(whose + ".max_waiting_bytes", walker.max_waiting_bytes, 1024);
  shrink(whose + ".checks.max_waiting_bytes", walker.checks.max_waiting_bytes, 512);
}

void shrink_server(Shrinker& shrink, server::ServerSettings& server) {
  shrink_replica(shrink, server.replica);
  shrink_home(shrink, server.home);
  shrink_walker(shrink, "server", server.walker);
  shrink("mail.max_mail_bytes", server.transport.max_pending_bytes, 64);
  shrink("server.max_operations_per_turn", server.max_operations_per_turn, 2);
  shrink("server.max_admission_time", server.max_admission_time, 0s);
  shrink("server.max_control_time", server.max_control_time, 0s);
  shrink("mail.max_backlog_bytes", server.transport.max_backlog_bytes, 0);
  shrink("placement.forget_after", server.control_plane.placement.forget_after, 1s);
  shrink("placement.copies_out", server.control_plane.placement.copies_out, 1);
  shrink("placement.max_order_pages", server.control_plane.placement.max_order_pages, 1);
}

void shrink_client(Shrinker& shrink, client::EngineSettings& client) {
  shrink_walker(shrink, "client", client.walker);
  client.options.cache_bytes = client.walker.cache_bytes;
  shrink("client.load_chunk_bytes", client.load_chunk_bytes, 1);
  shrink("client.max_unsent_bytes", client.max_unsent_bytes, 0);
}

}  // namespace

FaultModel with_small_bounds(FaultModel model) {
  Shrinker shrink(model);
  shrink_server(shrink, model.cluster.server);
  for (client::EngineSettings& client : model.clients) shrink_client(shrink, client);
  for (const Bound* bound : Bound::all()) {
    size_t value = bound->usual();
    shrink(bound->name(), value, bound->least());
    bound->set(value);
  }
  return model;
}

size_t calls_admitted_at_once(const FaultModel& model, bool are_writes) {
  const auto calls_within = [&](const std::string& name, size_t per_call) {
    const auto bound = model.small_bounds.find(name);
    return bound != model.small_bounds.end() ? 1 + (bound->second - 1) / per_call : SIZE_MAX;
  };
  return std::min({calls_within("home.max_waiting", 1),
                   calls_within("home.max_waiting_bytes", kSmallCallBytes),
                   are_writes ? calls_within("home.max_logged_bytes", kSmallCallBytes) : SIZE_MAX});
}

}  // namespace roamtree::sim
