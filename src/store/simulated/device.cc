#include "store/simulated/device.h"

#include <algorithm>

namespace roamtree::store {

void Device::run(Operation operation) {
  if (behaviour.acts_at_once) return after_latency(operation());
  after_latency([this, operation = std::move(operation)]() mutable { after_latency(operation()); });
}

void Device::run_in_order(Strand strand, Operation operation) {
  strands_[strand].push_back(std::move(operation));
  if (strands_[strand].size() == 1) run_first(strand);
}

void Device::run_first(Strand strand) {
  run([this, strand]() -> Task {
    return [this, strand, finish = strands_[strand].front()()]() mutable {
      strands_[strand].pop_front();
      if (!strands_[strand].empty()) run_first(strand);
      finish();
    };
  });
}

void Device::after_latency(Task task) {
  Duration latency = random.between(behaviour.min_latency, behaviour.max_latency);
  if (random.chance(behaviour.stall_chance)) latency += random.between({}, behaviour.max_stall);
  run_unless_hung(latency, std::move(task));
}

void Device::run_unless_hung(Duration delay, Task task) {
  static constexpr Duration kHungPause = 50ms;
  schedule_(delay, lifetime_.guard([this, task = std::move(task)]() mutable {
    if (behaviour.hung) return run_unless_hung(kHungPause, std::move(task));
    task();
  }));
}

Space Device::space() const {
  if (behaviour.nearly_full) return {.free_bytes = 0};
  if (behaviour.capacity_bytes == 0) return {};
  uint64_t used = draft_bytes;
  for (const auto& [group, store] : drive.stores) used += store.checkpoint.node_bytes;
  return {behaviour.capacity_bytes - std::min(used, behaviour.capacity_bytes),
          behaviour.capacity_bytes};
}

Status Device::take_space() const {
  const bool is_full = behaviour.full || (!behaviour.nearly_full && space().free_bytes == 0);
  return is_full ? Status{Status::kFatal, "The simulated disk is full."} : Status{};
}

Status Device::find_room() const {
  if (behaviour.full || take_space().ok()) return {};
  return {Status::kNoRoom, "The simulated disk is full.", /*may_pass=*/true, /*lacks_room=*/true};
}

Status Device::commit_if_room(Task change) {
  const Status room = find_room();
  return room.ok() ? commit(std::move(change)) : room;
}

Status Device::sync() {
  if (!random.chance(behaviour.sync_failure_chance)) return {};
  return {Status::kFatal, "The simulated disk failed to sync."};
}

Status Device::commit(Task change) {
  if (Status room = take_space(); !room.ok()) return room;
  Status status = sync();
  if (status.ok() || random.chance(0.5)) change();
  return status;
}

}  // namespace roamtree::store
