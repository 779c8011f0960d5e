// A Lua 5.1 interpreter for one run of one script, so that nothing is left for the next. It has no
// files, network or bytecode, and bounded time and memory. Lua is Debian's C++ build, whose errors
// are exceptions, so they run destructors on their way through the gateway's functions.
#pragma once

#include <chrono>
#include <functional>
#include <lua5.1/lua.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "gateway/arguments.h"

namespace roamtree::gateway {

// This is processor time, so that a busy machine fails no script. The gateway serves nobody else
// meanwhile.
inline constexpr std::chrono::milliseconds kMaxScriptTime{100};
inline constexpr size_t kMaxScriptMemoryBytes = 16 << 20;

class Sandbox {
 public:
  // Calls `work` with a new interpreter. Returns the text of an error reply if Lua raised an error.
  // Throws a Rejection if the script was aborted, as it is at any bound.
  static std::optional<std::string> run(const std::function<void(lua_State*)>& work);

  // Pushes the script as a function, or raises an error.
  static void compile(lua_State* lua, std::string_view source);
  // Raises an error that the script cannot catch, and makes `run` throw `reason`.
  static int abort(lua_State* lua, const Rejection& reason);

 private:
  explicit Sandbox(const std::function<void(lua_State*)>& work);

  static Sandbox& of(lua_State* lua);
  static void* allocate(void* sandbox, void* block, size_t old_bytes, size_t new_bytes);
  static void enforce_bounds(lua_State* lua);

  const std::function<void(lua_State*)>& work_;
  const std::chrono::steady_clock::time_point started_at_;
  const std::chrono::nanoseconds processor_time_before_;
  size_t bytes_ = 0;
  std::optional<Rejection> aborted_for_;
};

// The string or number at this index of Lua's stack. Raises an error at anything else.
std::string_view text_at(lua_State* lua, int index);
void push_text(lua_State* lua, std::string_view text);
// The field, if the value on top of the stack is a table and the field is a string.
std::optional<std::string> text_field(lua_State* lua, const char* name);

// Opens the safe part of Lua's standard library (script_library.cc).
void open_safe_library(lua_State* lua);

}  // namespace roamtree::gateway
