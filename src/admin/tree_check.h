// Has the homes check the whole tree, a stretch at a time, for `verify`.
//
// Each stretch begins where the one before it ended, so the chain of stretches from the first key
// covers every row exactly once, however the tree changes meanwhile. Only that chain counts. But
// every leader also checks its own branches ahead of it, one stretch at a time, and the chain uses
// any of those that begins where it has got to. So all servers work at once.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "admin/task.h"
#include "client/engine.h"

namespace roamtree::admin {

class TreeCheck {
 public:
  struct Totals {
    uint64_t rows = 0;
    uint64_t leaves = 0;
    uint64_t leaf_bytes = 0;
  };

  // `on_change` is called whenever the chain has grown or has failed.
  TreeCheck(client::Engine& engine, std::function<void()> on_change)
      : engine_(engine), on_change_(std::move(on_change)) {}

  void begin() { inspect(reached_); }
  // Takes a leader's answer to an OwnershipQuery. Its branches are only hints.
  void add_branches(PeerId leader, const pb::RescueAnswer& answer);

  bool is_done() const { return is_done_; }
  const std::optional<AdminResult>& failure() const { return failure_; }
  const Totals& totals() const { return totals_; }

 private:
  // What one leader has yet to check ahead of the chain.
  struct Lane {
    std::deque<KeyRange> ranges;
    bool is_busy = false;
  };

  void inspect(const std::string& from, Lane* lane = nullptr);
  void inspected(const std::string& from, Lane* lane, const Result& result,
                 const pb::Inspection& inspection);
  void continue_lane(Lane& lane);
  void extend_chain();

  client::Engine& engine_;
  const std::function<void()> on_change_;
  // Where the chain ends.
  std::string reached_;
  // The stretches from there on, by their first keys. One that is being checked is empty.
  std::map<std::string, std::optional<pb::Inspection>> stretches_;
  std::map<PeerId, Lane> lanes_;
  std::set<GroupId> known_groups_;
  Totals totals_;
  bool is_done_ = false;
  std::optional<AdminResult> failure_;
};

}  // namespace roamtree::admin
