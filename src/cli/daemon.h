// A copy of this program that runs in the background, and outlives the command that started it.
//
// Process IDs are reused, so a daemon is also known by when it started. No other process is ever
// taken for it, or signalled in its place.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <span>
#include <string>
#include <vector>

namespace roamtree::cli {

struct Daemon {
  enum class State { kGone, kPaused, kRunning };

  // Appends its output to `log`. It runs only on `cpus`, unless there are none.
  static Daemon start(const std::vector<std::string>& arguments, const std::filesystem::path& log,
                      std::span<const int> cpus);

  // Gone only once it has let go of its port and its directory.
  State state() const;

  pid_t pid = 0;
  // When the process started: the machine's boot ID, and the clock tick within that boot.
  std::string birth;
};

// Asks them all to stop, kills those that do not, and returns how many were there.
size_t stop_all(std::span<const Daemon> daemons);

}  // namespace roamtree::cli
