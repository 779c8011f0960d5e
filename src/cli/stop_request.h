// Lets a command that runs until it is stopped finish its present step first.
#pragma once

#include <atomic>
#include <csignal>

namespace roamtree::cli {

inline std::atomic<bool> is_stop_requested = false;

// From now on SIGTERM and SIGINT only set that flag. A repeated signal ends the process at once.
inline void catch_stop_requests() {
  struct sigaction action {};
  action.sa_handler = [](int /*number*/) { is_stop_requested = true; };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  for (const int number : {SIGTERM, SIGINT}) sigaction(number, &action, nullptr);
}

}  // namespace roamtree::cli
