// A simulated machine that runs one Process at a time: its clock, its Network and its event loop.
//
// Like the real loop, a turn delivers all that has arrived and then calls Process::turn. Whatever
// was on its way to a process is dropped when that process stops. A Host lasts as long as its
// Fabric, and must not be stopped from inside its own turn.
//
// Here a turn takes next to no time.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/network.h"
#include "sim/world/machine_clock.h"
#include "sim/world/scheduler.h"

namespace roamtree::sim {

class Fabric;
class Host;

// A packet on its way.
struct Parcel {
  const Host* from;
  const Host* to;
  // The receiver's name for the link.
  LinkId link;
  std::string bytes;
};

class Host : public Network {
 public:
  Host(Scheduler& scheduler, Fabric& fabric, std::string address, uint64_t seed);

  const std::string& address() const { return address_; }
  MachineClock& clock() { return clock_; }
  const MachineClock& clock() const { return clock_; }
  // The host whose turn is running, if any. For log lines.
  static const Host* current();

  // `process` must last until it is stopped. Switches the power on.
  void start(Process& process);
  // The process dies, and the kernel closes its connections.
  void kill();
  // The machine falls silent, and its peers are left with half-open connections.
  void cut_power();
  bool running() const { return process_ != nullptr; }
  bool powered() const { return powered_; }

  // As SIGSTOP and SIGCONT: the clock runs on and the kernel still accepts packets.
  void pause() { paused_ = true; }
  // As a hypervisor's pause: the monotonic clock stops too, until the process resumes or ends.
  void freeze();
  void resume();
  bool paused() const { return paused_; }
  // The least time between two turns, so that work arrives in batches.
  void space_turns(Duration pace) { pace_ = pace; }
  // Tells the process that each turn has spent this long on packets, though no time passes.
  void claim_for_each_turn(Duration overhead) { claimed_overhead_ = overhead; }

  // Runs `task` at the start of the process's next turn.
  virtual void post(Task task);
  // The same after a delay, unless the process has stopped by then. Disks complete this way.
  virtual void post_after(Duration delay, Task task);
  // For tasks that hand something to the process.
  Process& process() { return *process_; }

  LinkId dial(const std::string& address) override;
  void send(LinkId link, std::string_view packet) override;
  size_t backlog(LinkId link) const override;
  Duration time_since_transfer(LinkId link) const override;
  size_t arriving_bytes(LinkId link) const override;
  void close(LinkId link) override;
  LoopTimes loop_times() const override;

 protected:
  friend class Fabric;

  // Runs the process, and returns when to do so again if nothing arrives, in true time.
  virtual Instant run();
  virtual void accept(Parcel parcel);

  // Has `run` called at this time, unless it will be called sooner.
  void wake_at(Instant when);
  // Does nothing if the process has closed the link.
  void hand_over(const Parcel& parcel);

 private:
  void stop();
  void turn();

  Scheduler& scheduler_;
  Fabric& fabric_;
  const std::string address_;
  MachineClock clock_;
  Process* process_ = nullptr;
  uint64_t stops_ = 0;
  bool powered_ = true;
  bool paused_ = false;
  Duration pace_{};
  Instant earliest_turn_{};
  Instant next_turn_ = kNever;
  // When the next turn would have been, but for the pace.
  Instant wanted_at_ = kNever;
  Duration claimed_overhead_{};
  LoopTimes times_;
  std::vector<Task> inbox_;
};

}  // namespace roamtree::sim
