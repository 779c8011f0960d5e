#include "gateway/script_sandbox.h"

#include <fmt/format.h>

#include <cstdlib>
#include <ctime>
#include <memory>

namespace roamtree::gateway {
namespace {

// Few, since one instruction may join or compare megabytes.
constexpr int kInstructionsBetweenChecks = 8;
// Compiling can take quadratic time, so it is checked too.
constexpr size_t kSourceBytesBetweenChecks = 256;

std::chrono::nanoseconds processor_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

Rejection out_of_memory() {
  return unsupported(fmt::format("A script may use {} MiB of memory", kMaxScriptMemoryBytes >> 20));
}

}  // namespace

Sandbox::Sandbox(const std::function<void(lua_State*)>& work)
    : work_(work),
      started_at_(std::chrono::steady_clock::now()),
      processor_time_before_(processor_time()) {}

Sandbox& Sandbox::of(lua_State* lua) {
  void* sandbox = nullptr;
  lua_getallocf(lua, &sandbox);
  return *static_cast<Sandbox*>(sandbox);
}

void* Sandbox::allocate(void* sandbox, void* block, size_t old_bytes, size_t new_bytes) {
  Sandbox& self = *static_cast<Sandbox*>(sandbox);
  const size_t total = self.bytes_ - old_bytes + new_bytes;
  if (total > kMaxScriptMemoryBytes) {
    if (!self.aborted_for_) self.aborted_for_ = out_of_memory();
    return nullptr;
  }
  self.bytes_ = total;
  if (new_bytes > 0) return std::realloc(block, new_bytes);
  std::free(block);
  return nullptr;
}

// Once a script is aborted, this raises an error at every call, so `pcall` cannot keep it going.
void Sandbox::enforce_bounds(lua_State* lua) {
  const Sandbox& self = of(lua);
  if (self.aborted_for_) abort(lua, *self.aborted_for_);
  // The first clock is far cheaper to read.
  if (std::chrono::steady_clock::now() - self.started_at_ > kMaxScriptTime &&
      processor_time() - self.processor_time_before_ > kMaxScriptTime) {
    abort(lua, unsupported(fmt::format("A script may run for {} ms", kMaxScriptTime.count())));
  }
}

int Sandbox::abort(lua_State* lua, const Rejection& reason) {
  Sandbox& self = of(lua);
  if (!self.aborted_for_) self.aborted_for_ = reason;
  lua_pushnil(lua);
  return lua_error(lua);
}

void Sandbox::compile(lua_State* lua, std::string_view source) {
  if (source.starts_with(LUA_SIGNATURE[0])) luaL_error(lua, "A script cannot be bytecode");
  if (source.starts_with("#!")) abort(lua, unsupported("A script cannot have a #! line"));
  const lua_Reader read = [](lua_State* state, void* unread, size_t* bytes) {
    enforce_bounds(state);
    auto& rest = *static_cast<std::string_view*>(unread);
    const std::string_view piece = rest.substr(0, kSourceBytesBetweenChecks);
    rest.remove_prefix(piece.size());
    *bytes = piece.size();
    return piece.data();
  };
  // Lua 5.1's parser does not keep the script's name from being collected (CVE-2025-49844).
  lua_gc(lua, LUA_GCSTOP, 0);
  if (lua_load(lua, read, &source, "@user_script") != 0) {
    luaL_error(lua, "Error compiling script (new function): %s", lua_tostring(lua, -1));
  }
  lua_gc(lua, LUA_GCRESTART, 0);
}

std::optional<std::string> Sandbox::run(const std::function<void(lua_State*)>& work) {
  Sandbox sandbox(work);
  const std::unique_ptr<lua_State, decltype(&lua_close)> state(lua_newstate(allocate, &sandbox),
                                                               lua_close);
  if (!state) throw out_of_memory();
  // Looking at an error may raise another, so that is done in a protected call too.
  const lua_CFunction work_and_describe_error = [](lua_State* lua) {
    auto& error = *static_cast<std::optional<std::string>*>(lua_touserdata(lua, 1));
    open_safe_library(lua);
    lua_sethook(
        lua, [](lua_State* hooked, lua_Debug*) { enforce_bounds(hooked); },
        LUA_MASKCALL | LUA_MASKCOUNT, kInstructionsBetweenChecks);
    const lua_CFunction call_work = [](lua_State* inner) {
      of(inner).work_(inner);
      return 0;
    };
    if (lua_cpcall(lua, call_work, nullptr) == 0) return 0;
    error = lua_isstring(lua, -1) != 0 ? fmt::format("ERR {}", text_at(lua, -1))
                                       : text_field(lua, "err").value_or("ERR unknown error");
    return 0;
  };
  std::optional<std::string> error;
  const int status = lua_cpcall(state.get(), work_and_describe_error, &error);
  if (status != 0 || sandbox.aborted_for_) throw sandbox.aborted_for_.value_or(out_of_memory());
  return error;
}

std::string_view text_at(lua_State* lua, int index) {
  size_t bytes = 0;
  const char* text = luaL_checklstring(lua, index, &bytes);
  return {text, bytes};
}

void push_text(lua_State* lua, std::string_view text) {
  lua_pushlstring(lua, text.data(), text.size());
}

std::optional<std::string> text_field(lua_State* lua, const char* name) {
  std::optional<std::string> text;
  if (!lua_istable(lua, -1)) return text;
  lua_pushstring(lua, name);
  lua_rawget(lua, -2);
  if (lua_type(lua, -1) == LUA_TSTRING) text = text_at(lua, -1);
  lua_pop(lua, 1);
  return text;
}

}  // namespace roamtree::gateway
