// A Disk in memory, for the simulator and for tests (link roamtree_simulated_disk). It has no
// threads: time passes through the caller's scheduler, and the same draws give the same run.
//
// Destroying it is killing the process: nothing is called back, and work in flight has either
// reached the Drive or never will.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/clock.h"
#include "base/random.h"
#include "store/disk.h"
#include "store/simulated/drive.h"

namespace roamtree::store {

// Runs a task after a delay, as the server's loop would, and lets the server take a turn after it.
using Schedule = std::function<void(Duration delay, Task task)>;

// The fault model of a simulated disk. It may be changed at any time.
struct DiskBehaviour {
  // Each step of an operation takes a time drawn from this range. Most have two steps.
  Duration min_latency = 50us;
  Duration max_latency = 500us;
  // Leaves out the wait before an operation's first step, so that the process is woken only once,
  // as by a real disk.
  bool acts_at_once = false;
  // The chance that a step stalls, for up to `max_stall` more.
  double stall_chance = 0;
  Duration max_stall = 200ms;
  // The chance that a node can be read at once, as if from the page cache.
  double cached_chance = 0;
  // The chance, for each chunk read or spooled, that its copy finds no room on the disk and is
  // abandoned.
  double copy_expiry_chance = 0;
  // A real reader needs room only once a later checkpoint has replaced some of its nodes. Unless
  // this is set, that chance also applies to readers that need none.
  bool spares_copies_that_need_no_room = false;
  // No step ends for as long as this is set.
  bool hung = false;
  // No checkpoint begins for as long as this is set, while the log and reads go on.
  bool checkpoints_hang = false;
  // Likewise no step of a scrub.
  bool scrubs_hang = false;
  // Opening a node store reads none of its nodes, as with a large real one.
  bool opens_stores_unread = false;
  // Whatever needs new space fails with kFatal.
  bool full = false;
  // If not zero, the disk is also full once its node stores and their drafts take more than this.
  // The calls that can then return kNoRoom do so.
  uint64_t capacity_bytes = 0;
  // What is left of the room that is held for the log.
  uint64_t held_log_bytes = 32 << 20;
  // The disk says that it has no room left, though writes still succeed.
  bool nearly_full = false;
  // The chance that a sync fails with kFatal. Any part of what it covered may then be on the drive.
  double sync_failure_chance = 0;
  // Every read of a quarantined store fails for as long as this is set.
  bool quarantine_is_unreadable = false;
  // If set, is called as each write to the log is handed to the disk.
  std::function<void()> on_log_write;
};

class SimulatedDisk final : public Disk {
 public:
  // The restart token is kept in `memory`, which the caller clears when it cuts the power. Without
  // that, every start is as after a reboot.
  SimulatedDisk(Drive& drive, Schedule schedule, Random& random, DiskBehaviour behaviour = {},
                std::string* memory = nullptr);
  ~SimulatedDisk() override;

  DiskBehaviour& behaviour();

  std::string location() const override { return "the simulated drive"; }
  LogFiles& log_files() override;
  Result<std::optional<std::string>> load_identity() override;
  void save_identity(std::string bytes, Done<Status> done) override;
  std::string load_restart_token() override { return memory_ != nullptr ? *memory_ : ""; }
  void save_restart_token(std::string_view bytes) override {
    if (memory_ != nullptr) *memory_ = bytes;
  }
  // Without this, no clock note is kept.
  void keep_clock_note_in(std::string& memory) { clock_note_ = &memory; }
  std::string load_clock_note() override { return clock_note_ != nullptr ? *clock_note_ : ""; }
  void save_clock_note(std::string_view bytes) override {
    if (clock_note_ != nullptr) *clock_note_ = bytes;
  }
  Result<std::vector<GroupId>> list_stores() override;
  std::unique_ptr<NodeStore> open_store(GroupId group, Done<Result<Checkpoint>> done) override;
  void destroy_store(GroupId group, Done<Status> done) override;
  void keep_spare_records() override {}
  Quarantine& quarantine() override { return *quarantine_; }
  Space space() override;

 private:
  std::string* memory_;
  std::string* clock_note_ = nullptr;
  std::unique_ptr<class Device> device_;
  std::unique_ptr<Quarantine> quarantine_;
  std::unique_ptr<LogFiles> log_files_;
};

// A minimal scheduler, for tests that have none of their own.
class TaskQueue {
 public:
  Schedule scheduler() {
    return [this](Duration delay, Task task) { tasks_.emplace(now_ + delay, std::move(task)); };
  }
  // Runs the earliest task, if there is one.
  bool step() {
    if (tasks_.empty()) return false;
    auto next = tasks_.extract(tasks_.begin());
    now_ = next.key();
    next.mapped()();
    return true;
  }
  // Runs tasks until none is left.
  void drain() {
    while (step()) continue;
  }

 private:
  Duration now_{};
  std::multimap<Duration, Task> tasks_;
};

}  // namespace roamtree::store
