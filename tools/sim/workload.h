// Clients that make random calls of every kind on a small set of keys, so that calls collide.
//
// Every value written is unique, which lets the checker tell whose write a read saw. The index
// fills and empties in waves, so that nodes merge as well as split. Operations of several steps
// have lanes of their own, so that they take no turn from the other calls.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "sim/cluster.h"

namespace roamtree::sim {

// The operations of several steps.
struct JointShape {
  // For each client. With none, a run draws nothing for these operations.
  size_t lanes = 0;
  // The shares of their calls. What remains are batches.
  double adds = 0;
  double touches = 0;
  double claims = 0;
  double takes = 0;
  double counts = 0;
  double range_deletes = 0;
  size_t most_steps = 4;
  // The share of batches that have up to a hundred steps.
  double long_batches = 0;
  // So many keys, spread among the others, hold only numbers. This share of steps goes to them.
  size_t counters = 1;
  double counter_steps = 0.2;
  // The share of the other steps that have a condition which may well fail.
  double conditions = 0.2;
  // The share of these calls that a reader races.
  double races = 0.2;
};

struct WorkloadShape {
  size_t keys = 200;
  // Each key is padded by up to this much.
  size_t most_key_padding = 8;
  // Half of all calls go to this many neighbouring keys, and the spot wanders.
  size_t hot_keys = 8;
  // The share of values that may be of any allowed size. The others are small.
  double large_values = 0;

  // How many calls each client keeps in flight, and the longest rest between two.
  size_t lanes = 2;
  Duration most_rest = 20ms;
  // The shares of all calls. What remains are writes to one key.
  double lookups = 0.3;
  double scans = 0.2;
  double loads = 0.02;
  size_t most_load_rows = 60;
  // The share of those writes that carry a caller's ID, and are then repeated from any client.
  double caller_ids = 0.3;
  // How long the index fills, and then empties.
  Duration wave = 3s;
  // The share of inserts, puts and loads that expire, and their longest time to live.
  double holds = 0;
  Duration longest_ttl = 1s;
  // The share of puts that need a present key, and of writes that return what they replace.
  double swaps = 0;
  // The share of writes that a reader races. It reads the key, among a few others, as the write
  // begins, and again the moment that the write returns, when a stale answer is likeliest.
  double races = 0;
  // See SimulatedClient.
  size_t callbacks_before_call = 0;
  JointShape joint;
};

class Workload {
 public:
  Workload(Cluster& cluster, const WorkloadShape& shape);

  // In order.
  const std::vector<std::string>& keys() const { return keys_; }
  // Between two keys, or open at either end. Never empty.
  KeyRange draw_range();

  // Each adds one call to the client's usual ones.
  void overwrite(SimulatedClient& client, const std::string& key);
  void look_up(SimulatedClient& client, const std::string& key);

  // Sets every client going.
  void start();
  // Calls in flight carry on.
  void stop() { stopped_ = true; }
  bool idle() const;
  // Its calls never return, and a new process takes its place.
  void crash(SimulatedClient& client);

 private:
  enum class Lane { kPlain, kJoint };

  void start_lanes(SimulatedClient& client);
  void next_call(SimulatedClient& client, uint64_t life, Lane lane);
  void begin(SimulatedClient& client, check::Call call, std::function<void()> then);
  std::function<void()> race(const check::Call& call);
  void returned(const check::Call& call);

  check::Call draw_call();
  check::Call draw_joint_call();
  check::Call with_or_without_id(check::Call (Workload::*draw)());
  check::Call draw_joint_write();
  check::Call draw_batch();
  check::Call draw_claim();
  check::Call draw_count();
  check::Call draw_call_on_range(check::Kind kind);
  check::CallStep draw_step();
  check::CallStep draw_counter_step();
  check::Increment draw_increment();
  check::Call draw_scan();
  check::Call draw_load();
  check::Call draw_write();
  std::optional<std::chrono::milliseconds> draw_ttl();
  size_t draw_key_index();
  std::string draw_value();

  Cluster& cluster_;
  const WorkloadShape shape_;
  Random random_;
  std::vector<std::string> keys_;
  std::vector<std::string> counters_;
  size_t hot_spot_ = 0;
  uint64_t values_made_ = 0;
  bool stopped_ = false;

  struct ClientState {
    // How often it has crashed.
    uint64_t life = 0;
    size_t calls_in_flight = 0;
  };
  std::map<uint64_t, ClientState> clients_;
  // What each key was last seen to hold, so that conditions are often met.
  std::map<std::string, std::string> last_seen_;
  // Recent writes with callers' IDs: finished, failed, in flight or orphaned by a crash.
  std::deque<check::Call> repeatable_;
};

}  // namespace roamtree::sim
