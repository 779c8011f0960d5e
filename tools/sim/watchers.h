// Watchers that run beside the workload, on its clients, and so share all their faults.
//
// Each calls `watch` again and again with the last token, now and then after a rest or on another
// client. One that has fallen behind begins again, with the rows. That fails the run if its
// token was young, and the servers have kept every change (kept_changes.h).
#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "sim/cluster.h"
#include "sim/kept_changes.h"
#include "sim/watch_check.h"

namespace roamtree::sim {

class Watchers {
 public:
  // `keys` are those of the workload. In some runs nobody watches.
  Watchers(Cluster& cluster, const std::vector<std::string>& keys, uint64_t seed);

  void start();
  // For runs in which the cluster may be rescued, or go back.
  void allow_lost_tokens() { may_lose_tokens_ = true; }
  // From now on, no watcher may miss a write for having begun too late.
  void expect_all_rows();
  // These two return what went wrong, or "".
  std::string check() const;
  // Waits until every watcher has seen all the keys of its range get this value, and stops them.
  std::string stop_at(const std::string& last_value, Duration limit);

 private:
  struct Watcher {
    WatchOptions options;
    SimulatedClient* client = nullptr;
    // The chance that a call is followed by a rest, or by a change of client.
    double restlessness = 0;
    // It expires when the call has ended, or its client has crashed.
    std::weak_ptr<bool> call;
    WatchRecord* record = nullptr;
    KeptChanges kept_changes;
    // When the call began that gave its token.
    Instant token_dates_from{};
    bool wants_rows = false;
    // It has fallen behind since the last writes began.
    bool is_late = false;
  };

  void begin(Watcher& watcher, bool with_rows);
  void keep_calling(Watcher& watcher);
  void call(Watcher& watcher);
  void returned(Watcher& watcher, Instant called_at, Watched watched);
  void judge_falling_behind(Watcher& watcher);
  bool has_seen_everywhere(const WatchRecord& record, const std::string& value) const;

  Cluster& cluster_;
  const std::vector<std::string>& keys_;
  Random random_;
  std::deque<Watcher> watchers_;
  std::deque<WatchRecord> records_;
  std::string last_refusal_;
  std::string lost_token_;
  bool may_lose_tokens_ = false;
  bool expects_all_rows_ = false;
  bool has_stopped_ = false;
};

}  // namespace roamtree::sim
