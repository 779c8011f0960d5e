#include "net/poller.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "net/fork_gate.h"

namespace roamtree::net {
namespace {

timespec to_timespec(Duration duration) {
  duration = std::max(duration, 0ns);
  return {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()};
}

}  // namespace

Poller::Poller()
    : epoll_(epoll_create1(EPOLL_CLOEXEC)),
      wake_event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)),
      events_(kMaxEvents) {
  // Every write to the eventfd is a new edge, so it never needs to be read.
  epoll_event interest{.events = EPOLLIN | EPOLLET, .data = {.u64 = kWakeTag}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, wake_event_.get(), &interest) != 0) epoll_ = {};
}

bool Poller::watch(const Descriptor& socket, uint64_t tag) {
  return control(EPOLL_CTL_ADD, socket, tag);
}

bool Poller::change_tag(const Descriptor& socket, uint64_t tag) {
  return control(EPOLL_CTL_MOD, socket, tag);
}

bool Poller::control(int operation, const Descriptor& socket, uint64_t tag) {
  epoll_event interest{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.u64 = tag}};
  return epoll_ctl(epoll_.get(), operation, socket.get(), &interest) == 0;
}

std::span<const epoll_event> Poller::wait(Duration timeout) {
  if (!is_open()) {
    throw std::system_error(EMFILE, std::generic_category(), "a failure to create an event loop");
  }
  const Idle idle;
  const timespec limit = to_timespec(timeout);
  int count = epoll_pwait2(epoll_.get(), events_.data(), kMaxEvents, &limit, nullptr);
  if (count < 0 && errno != EINTR) {
    // Before Linux 5.11, epoll itself counts only in milliseconds.
    pollfd any{.fd = epoll_.get(), .events = POLLIN};
    ppoll(&any, 1, &limit, nullptr);
    count = epoll_wait(epoll_.get(), events_.data(), kMaxEvents, 0);
  }
  return std::span(events_).first(std::max(count, 0));
}

void Poller::wake() { eventfd_write(wake_event_.get(), 1); }

void sleep_for(Duration duration) {
  const Idle idle;
  const timespec length = to_timespec(duration);
  if (duration > 0ns) nanosleep(&length, nullptr);
}

}  // namespace roamtree::net
