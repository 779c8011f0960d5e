// The part of Lua's standard library that a script gets. The sandbox checks the time only between
// instructions and at calls, so each function that could run long by itself has a guard here, which
// looks at its arguments first.

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "gateway/script_patterns.h"
#include "gateway/script_sandbox.h"

namespace roamtree::gateway {
namespace {

// No list that fits in a script's memory is longer. One with holes can claim to be.
constexpr double kMaxListLength = 1 << 20;

// Each guard is a closure over the function that it guards.
int call_guarded(lua_State* lua) { return lua_tocfunction(lua, lua_upvalueindex(1))(lua); }

int call_guarded_if(lua_State* lua, bool is_cheap) {
  if (is_cheap) return call_guarded(lua);
  return Sandbox::abort(lua, unsupported(fmt::format("A script's call of '{}' might take too long",
                                                     text_at(lua, lua_upvalueindex(2)))));
}

double length_at(lua_State* lua, int index) { return static_cast<double>(lua_objlen(lua, index)); }

bool has_cheap_pattern(lua_State* lua, std::string_view text) {
  const std::string_view pattern = text_at(lua, 2);
  const bool is_anchored = pattern.starts_with('^');
  return is_cheap_to_match(pattern.substr(is_anchored ? 1 : 0), text, is_anchored);
}

// `find` and `match` begin at their third argument, and an anchor holds there.
int guard_match(lua_State* lua) {
  const std::string_view text = text_at(lua, 1);
  const lua_Integer length = std::ssize(text);
  const lua_Integer start = luaL_optinteger(lua, 3, 1);
  const lua_Integer skipped =
      std::clamp<lua_Integer>(start < 0 ? length + start : start - 1, 0, length);
  return call_guarded_if(lua, has_cheap_pattern(lua, text.substr(skipped)));
}

int guard_gmatch(lua_State* lua) {
  return call_guarded_if(lua, is_cheap_to_match(text_at(lua, 2), text_at(lua, 1), false));
}

int guard_gsub(lua_State* lua) {
  const double steps_to_replace = lua_type(lua, 3) == LUA_TSTRING ? length_at(lua, 3) : 0;
  return call_guarded_if(lua, has_cheap_pattern(lua, text_at(lua, 1)) &&
                                  length_at(lua, 1) * steps_to_replace <= kMaxPatternSteps);
}

// Lua also takes a pattern for plain text if it has nothing special before its first zero byte.
int guard_find(lua_State* lua) {
  constexpr double kBytesComparedInAStep = 64;
  const bool is_cheap_as_text =
      length_at(lua, 1) * length_at(lua, 2) / kBytesComparedInAStep <= kMaxPatternSteps;
  if (is_cheap_as_text && lua_toboolean(lua, 4) == 0) return guard_match(lua);
  return call_guarded_if(lua, is_cheap_as_text);
}

int guard_rep(lua_State* lua) {
  if (!text_at(lua, 1).empty()) return call_guarded(lua);
  push_text(lua, "");
  return 1;
}

bool is_list_index(lua_State* lua, int index) {
  return std::abs(lua_tonumber(lua, index)) <= kMaxListLength;
}

// For table.insert and table.remove.
int guard_shift(lua_State* lua) {
  return call_guarded_if(
      lua, length_at(lua, 1) <= kMaxListLength && (lua_gettop(lua) < 3 || is_list_index(lua, 2)));
}

// Lua 5.1 overflows at indexes that are far apart (CVE-2025-46817).
int guard_unpack(lua_State* lua) {
  return call_guarded_if(
      lua, length_at(lua, 1) <= kMaxListLength && is_list_index(lua, 2) && is_list_index(lua, 3));
}

// Makes each comparison a call.
int guard_sort(lua_State* lua) {
  const lua_CFunction is_less = [](lua_State* state) {
    lua_pushboolean(state, lua_lessthan(state, 1, 2));
    return 1;
  };
  if (lua_isnoneornil(lua, 2)) {
    lua_settop(lua, 1);
    lua_pushcfunction(lua, is_less);
  }
  return call_guarded(lua);
}

// As in Redis, a command's error is caught as a string.
int guard_pcall(lua_State* lua) {
  const int results = call_guarded(lua);
  if (lua_toboolean(lua, 1) != 0) return results;
  if (const auto error = text_field(lua, "err")) {
    lua_pop(lua, 1);
    push_text(lua, *error);
  }
  return results;
}

// Lua's own calls the handler where the error was raised. That may be inside the check of the time,
// where no further check is made.
int xpcall_after_unwinding(lua_State* lua) {
  lua_settop(lua, 2);
  lua_insert(lua, 1);
  const bool has_failed = lua_pcall(lua, 0, LUA_MULTRET, 0) != 0;
  if (has_failed) {
    lua_pcall(lua, 1, 1, 0);
  } else {
    lua_remove(lua, 1);
  }
  lua_pushboolean(lua, has_failed ? 0 : 1);
  lua_insert(lua, 1);
  return lua_gettop(lua);
}

// Lua's own gives the same numbers in every gateway.
int random_number(lua_State* lua) {
  thread_local std::random_device source;
  if (lua_gettop(lua) == 0) {
    lua_pushnumber(lua, std::uniform_real_distribution<>()(source));
    return 1;
  }
  const int least = lua_gettop(lua) > 1 ? luaL_checkint(lua, 1) : 1;
  const int greatest = luaL_checkint(lua, lua_gettop(lua));
  luaL_argcheck(lua, least <= greatest, lua_gettop(lua), "interval is empty");
  lua_pushinteger(lua, std::uniform_int_distribution<>(least, greatest)(source));
  return 1;
}

int reject_seed(lua_State* lua) {
  return Sandbox::abort(lua, unsupported("Scripts have no 'math.randomseed'"));
}

int reject_missing_global(lua_State* lua) {
  const std::string_view name = text_at(lua, 2);
  if (is_among(name, " bit cjson cmsgpack struct coroutine load loadstring getfenv setfenv ")) {
    return Sandbox::abort(lua, unsupported("Scripts have no " + quoted(name)));
  }
  return luaL_error(lua, "Script attempted to access nonexistent global variable '%s'",
                    name.data());
}

int reject_new_global(lua_State* lua) {
  return luaL_error(lua, "Attempt to modify a readonly table");
}

// Opens a library, and replaces some of its functions. A null removes one.
void open(lua_State* lua, lua_CFunction opener, const char* library,
          std::initializer_list<luaL_Reg> replacements) {
  lua_pushcfunction(lua, opener);
  lua_call(lua, 0, 0);
  lua_getglobal(lua, library);
  for (const auto& [name, function] : replacements) {
    if (function == nullptr) {
      lua_pushnil(lua);
    } else {
      lua_getfield(lua, -1, name);
      lua_pushstring(lua, name);
      lua_pushcclosure(lua, function, 2);
    }
    lua_setfield(lua, -2, name);
  }
  lua_pop(lua, 1);
}

}  // namespace

void open_safe_library(lua_State* lua) {
  // `newproxy` would allow finalizers, which run with no check of the time.
  open(lua, luaopen_base, "_G",
       {{"coroutine"},
        {"dofile"},
        {"getfenv"},
        {"load"},
        {"loadfile"},
        {"loadstring"},
        {"newproxy"},
        {"print"},
        {"setfenv"},
        {"pcall", guard_pcall},
        {"unpack", guard_unpack},
        {"xpcall", xpcall_after_unwinding}});
  open(lua, luaopen_string, "string",
       {{"dump"},
        {"gfind"},
        {"find", guard_find},
        {"gmatch", guard_gmatch},
        {"gsub", guard_gsub},
        {"match", guard_match},
        {"rep", guard_rep}});
  open(lua, luaopen_table, "table",
       {{"insert", guard_shift}, {"remove", guard_shift}, {"sort", guard_sort}});
  open(lua, luaopen_math, "math", {{"random", random_number}, {"randomseed", reject_seed}});

  lua_newtable(lua);
  lua_pushcfunction(lua, reject_missing_global);
  lua_setfield(lua, -2, "__index");
  lua_pushcfunction(lua, reject_new_global);
  lua_setfield(lua, -2, "__newindex");
  lua_setmetatable(lua, LUA_GLOBALSINDEX);
}

}  // namespace roamtree::gateway
