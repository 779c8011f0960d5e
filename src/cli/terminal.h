// What a command shows: results on standard output, and all else on standard error.
#pragma once

#include <chrono>
#include <string_view>

#include "base/clock.h"

namespace roamtree::cli {

// These throw a Failure if the output cannot be written, so that a cut-off dump never looks whole.
void print(std::string_view text);
void flush_output();

// To standard error. If that cannot be written, the command goes on and keeps its exit code.
void print_aside(std::string_view text);

// If a standard stream is closed, the next file that is opened gets its number, and its output.
// This gives each such number to something that fails in the same way as a closed stream.
void reserve_standard_streams();

// Progress is shown once in this many rows, which is often enough for the eye and spares most rows
// a look at the clock.
inline constexpr size_t kRowsPerProgress = 1024;

// A line that is rewritten in place on a terminal and gone at the end. Elsewhere it is logged at
// most once a `log_period`. A quick command shows nothing.
class ProgressLine {
 public:
  explicit ProgressLine(Duration log_period = 2s);
  ~ProgressLine();

  void show(std::string_view line);

 private:
  const bool on_terminal_;
  const Duration period_;
  std::chrono::steady_clock::time_point shown_at_;
};

}  // namespace roamtree::cli
