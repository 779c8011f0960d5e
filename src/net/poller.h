// Waits for sockets, through epoll. Only `wake` may be called from another thread.
//
// Readiness is reported when it begins, not while it lasts: whoever stops reading before a socket
// is empty must remember to come back.
#pragma once

#include <sys/epoll.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/clock.h"
#include "net/socket.h"

namespace roamtree::net {

class Poller {
 public:
  // The tag of the event that `wake` causes.
  static constexpr uint64_t kWakeTag = 0;
  // More than a server's busy links. Any beyond these are reported by the next wait.
  static constexpr int kMaxEvents = 1024;

  Poller();
  // False if the process had no descriptors to spare. Nothing can then be waited for.
  bool is_open() const { return static_cast<bool>(epoll_); }

  // Until the socket is closed, its events carry `tag`. False if the kernel has no room.
  bool watch(const Descriptor& socket, uint64_t tag);
  bool change_tag(const Descriptor& socket, uint64_t tag);
  // The events last until the next call. A signal may end the wait early.
  std::span<const epoll_event> wait(Duration timeout);
  // Ends the current wait, or the next. Safe in a signal handler.
  void wake();

 private:
  bool control(int operation, const Descriptor& socket, uint64_t tag);

  Descriptor epoll_;
  Descriptor wake_event_;
  std::vector<epoll_event> events_;
};

// Sleeps through socket events and `wake`, so that no sender pays for waking this thread.
void sleep_for(Duration duration);

}  // namespace roamtree::net
