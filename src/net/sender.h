// A thread that encrypts and writes a busy loop's packets, so that the loop can begin its next
// turn. It is woken once for all the links of a turn. See journal/sending-thread.md.
//
// Waking it takes time, so it is used only while the loop and this thread together need a good part
// of a core, and never by a process that is confined to one. If it gets no core, the loop writes
// the packets itself in its next turn, and does without it for a while.
//
// Only the loop's thread may call this.
#pragma once

#include <sched.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "net/outlet.h"

namespace roamtree::net {

class Sender {
 public:
  // Below this, waking the thread adds more to a call than the shorter turns take off.
  static constexpr double kUsualShare = 0.6;

  // It is used while the two threads' time comes to `least_share` of a core.
  Sender(const Clock& clock, double least_share);
  ~Sender();
  Sender(const Sender&) = delete;
  Sender& operator=(const Sender&) = delete;

  // Call this before a turn's packets are written. Returns whether to `add` them. `loop_busy` is
  // the loop's time in all its turns.
  bool begin(Instant now, Duration loop_busy);
  // Something has been left in this outlet.
  void add(std::shared_ptr<Outlet> outlet) { added_.push_back(std::move(outlet)); }
  // Gives the thread all that has been added.
  void start(Instant now);
  // Writes whatever the thread has not begun.
  void take_back();

  // How many packets' writes have been given to the thread.
  uint64_t writes() const { return writes_; }

 private:
  void run();
  // Needs `lock`, and gives it up meanwhile. Returns how many outlets it wrote.
  size_t write_queue(std::unique_lock<std::mutex>& lock);
  void judge(Instant now, Duration loop_busy);
  void keep_off_this_core();

  const Clock& clock_;
  const double least_share_;
  std::vector<std::shared_ptr<Outlet>> added_;
  uint64_t writes_ = 0;
  bool is_used_ = false;
  // The cores that the loop may use, and the one of them that the thread may not.
  cpu_set_t cores_{};
  int avoided_core_ = -1;
  // When the thread should have emptied the queue; or kNever.
  Instant due_at_ = kNever;

  // Since the last judgement: the writes that the thread was given, and those taken back.
  Instant judged_at_;
  Duration busy_at_judgement_{};
  size_t given_ = 0;
  size_t taken_back_ = 0;
  Instant rests_until_{};

  std::atomic<Duration> busy_{};
  std::mutex mutex_;
  std::condition_variable has_work_;
  std::deque<std::shared_ptr<Outlet>> queue_;
  bool is_stopping_ = false;
  // Declared last, since it uses the rest.
  std::thread thread_;
};

}  // namespace roamtree::net
