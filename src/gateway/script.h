// Runs a Lua script as Redis does: with KEYS, ARGV and the table `redis`, and with Redis's
// conversions between replies and Lua's values. docs/redis-libraries.md describes it for users.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "gateway/resp.h"

namespace roamtree::gateway {

// Returns a command's reply in RESP2, or throws a Rejection.
using RunCommand = std::function<std::string(Words)>;

struct ScriptRun {
  std::string_view source;
  std::span<const std::string> keys;
  std::span<const std::string> arguments;
  Protocol protocol = Protocol::kResp2;
  RunCommand run_command;
};

// Returns the script's reply, which is an error if it failed as it would in Redis. Throws a
// Rejection if it went beyond a bound, or needed what roamtree lacks. Its writes must then be
// undone, since its author did not plan for it to stop there.
std::string run_script(const ScriptRun& run);
// Throws a Rejection unless the script compiles.
void check_syntax(std::string_view source);
// In small letters. It is a script's name.
std::string sha1_in_hex(std::string_view bytes);

}  // namespace roamtree::gateway
