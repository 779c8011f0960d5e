#include "cli/terminal.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <system_error>

#include "cli/failure.h"

namespace roamtree::cli {
namespace {

constexpr Duration kRedrawPeriod = 200ms;
constexpr std::string_view kEraseLine = "\r\x1b[K";

Failure output_failure() {
  return {Outcome::kUnknown, fmt::format("The output is incomplete ({}); send it somewhere else.",
                                         std::generic_category().message(errno))};
}

}  // namespace

void print(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size()) throw output_failure();
}

void flush_output() {
  if (std::fflush(stdout) != 0) throw output_failure();
}

void print_aside(std::string_view text) { std::fwrite(text.data(), 1, text.size(), stderr); }

void reserve_standard_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(stream, F_GETFD) < 0) open("/dev/null", stream == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
}

ProgressLine::ProgressLine(Duration log_period)
    : on_terminal_(isatty(STDERR_FILENO) == 1),
      period_(on_terminal_ ? kRedrawPeriod : log_period),
      shown_at_(std::chrono::steady_clock::now()) {}

ProgressLine::~ProgressLine() {
  if (on_terminal_) print_aside(kEraseLine);
}

void ProgressLine::show(std::string_view line) {
  const auto now = std::chrono::steady_clock::now();
  if (now - shown_at_ < period_) return;
  shown_at_ = now;
  print_aside(
      fmt::format("{}{}{}", on_terminal_ ? kEraseLine : "", line, on_terminal_ ? "" : "\n"));
}

}  // namespace roamtree::cli
