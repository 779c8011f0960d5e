// Drives one Process with real time and real sockets.
//
// Each turn delivers all that has arrived, runs the posted tasks, calls Process::turn once, and
// writes once to each link. net/turns.h decides when, and in which order. Only `post` and `stop`
// may be called from other threads.
#pragma once

#include <absl/functional/any_invocable.h>

#include <atomic>
#include <mutex>
#include <vector>

#include "base/network.h"
#include "net/poller.h"
#include "net/system_clock.h"
#include "net/tcp_network.h"
#include "net/turns.h"

namespace roamtree::net {

struct LoopSettings {
  // Under load, turns begin at most this far apart, and timers may be as late. Zero never pauses.
  Duration pace = 2ms;
  LinkSettings links;
};

class EventLoop final : private Turns::Inputs {
 public:
  using Task = absl::AnyInvocable<void()>;

  explicit EventLoop(const LoopSettings& settings = {});

  // See Poller::is_open.
  bool can_run() const { return poller_.is_open(); }
  const Clock& clock() const { return clock_; }
  TcpNetwork& network() { return network_; }

  // Runs `task` in the next turn, after those posted before it. Costs a system call only if the
  // loop is idle. The poster must bound how many it has waiting.
  void post(Task task);
  // Notes that the thread that runs the loop has given the process a task directly. It counts as a
  // posted task.
  void note_task() { direct_tasks_++; }

  // No turn begins before this, unless the pause is cut short.
  Instant resume_at() const { return turns_.resume_at(); }
  // For a caller that knows that little will arrive, so that a pause would only add a wake-up.
  void stop_pacing() { turns_.stop_pacing(); }

  // Returns after `stop`.
  void run(Process& process) { run_until(process, kNever); }
  // Returns after `stop` or at `deadline`. If the deadline has already passed, the loop still takes
  // a turn, unless it is in the middle of a pause. Tasks posted since the last run may cut a pause
  // short.
  void run_until(Process& process, Instant deadline);
  // Ends the current run after its turn, or else the next run. Safe in a signal handler.
  void stop();
  // Runs the tasks that are waiting, as every turn does. Returns how many there were.
  size_t run_posted() override;

 private:
  bool pause(Instant deadline);
  bool wait(Instant deadline);
  void note_wake_up(Instant due, Instant now);
  bool has_posted();

  size_t deliver(Process& process) override { return network_.deliver(process); }
  size_t deliver_favoured(Process& process) override { return network_.deliver_favoured(process); }
  bool favours_any() const override { return network_.favours_any(); }
  void poll() override { network_.note(poller_.wait(0ns)); }

  SystemClock clock_;
  Poller poller_;
  Turns turns_;
  TcpNetwork network_;

  std::mutex mutex_;
  std::vector<Task> posted_;
  // Whether the loop is blocked in the poller, and nobody has woken it yet.
  std::atomic<bool> asleep_ = false;
  std::atomic<bool> stopping_ = false;
  std::vector<Task> running_;
  size_t direct_tasks_ = 0;
};

}  // namespace roamtree::net
