// How a command ends badly: one sentence on standard error, and its outcome as the exit code.
#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <string>

#include "roamtree/client.h"

namespace roamtree::cli {

struct Failure : std::runtime_error {
  // The one exit code that is not an Outcome. Only `serve` uses it.
  static constexpr int kDiskFailed = 5;

  Failure(int code, const std::string& sentence) : runtime_error(sentence), exit_code(code) {}
  Failure(Outcome outcome, const std::string& sentence)
      : Failure(static_cast<int>(outcome), sentence) {}

  int exit_code;
};

template <typename... Arguments>
Failure bad_input(fmt::format_string<Arguments...> sentence, Arguments&&... arguments) {
  return {Outcome::kBadInput, fmt::format(sentence, std::forward<Arguments>(arguments)...)};
}

}  // namespace roamtree::cli
