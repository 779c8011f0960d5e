#include "gateway/script.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

#include "gateway/script_sandbox.h"

namespace roamtree::gateway {
namespace {

// For a script's reply, and for each of its commands. Lua's memory does not bound those, since they
// may hold one string or table many times.
constexpr size_t kMaxMessageBytes = 2 << 20;
constexpr int kMaxCommandWords = 2048;
constexpr int kMaxReplyDepth = 32;

// A status or an error is a table with one field, "ok" or "err".
void push_tagged(lua_State* lua, const char* tag, std::string_view text) {
  lua_newtable(lua);
  push_text(lua, text);
  lua_setfield(lua, -2, tag);
}

// Takes one reply from `replies`, which the gateway made itself.
void push_reply(lua_State* lua, std::string_view& replies) {
  const char type = replies.front();
  const std::string_view line = replies.substr(1, replies.find('\r') - 1);
  replies.remove_prefix(line.size() + 3);
  if (type == '+' || type == '-') return push_tagged(lua, type == '+' ? "ok" : "err", line);
  const int64_t number = to_integer(line);
  if (type == ':') return lua_pushnumber(lua, static_cast<double>(number));
  if (number < 0) return lua_pushboolean(lua, 0);
  if (type == '$') {
    push_text(lua, replies.substr(0, number));
    return replies.remove_prefix(number + 2);
  }
  lua_newtable(lua);
  for (int index = 1; index <= number; index++) {
    push_reply(lua, replies);
    lua_rawseti(lua, -2, index);
  }
}

// What is out of range becomes the least integer, as it does in Redis on x86.
int64_t truncated(double number) {
  return std::abs(number) < 0x1p63 ? static_cast<int64_t>(number)
                                   : std::numeric_limits<int64_t>::min();
}

// Turns the value on top of the stack into a reply.
class ReplyWriter {
 public:
  ReplyWriter(lua_State* lua, Protocol protocol, std::string& out)
      : lua_(lua), protocol_(protocol), out_(out) {}

  void write(int depth = 0) {
    switch (lua_type(lua_, -1)) {
      case LUA_TSTRING:
        reply::append_bulk(out_, text_at(lua_, -1));
        break;
      case LUA_TNUMBER:
        out_ += reply::integer(truncated(lua_tonumber(lua_, -1)));
        break;
      case LUA_TTABLE:
        write_table(depth);
        break;
      case LUA_TBOOLEAN:
        out_ += lua_toboolean(lua_, -1) != 0 ? reply::integer(1) : reply::null(protocol_);
        break;
      default:
        out_ += reply::null(protocol_);
    }
    if (out_.size() > kMaxMessageBytes) refuse("is over 2 MiB");
  }

 private:
  void refuse(std::string_view why) {
    Sandbox::abort(lua_, unsupported(fmt::format("The script's reply {}", why)));
  }

  // Pops the top of the stack, and returns whether it was anything but nil.
  bool pop_is_present() {
    const bool is_present = !lua_isnil(lua_, -1);
    lua_pop(lua_, 1);
    return is_present;
  }

  void write_table(int depth) {
    if (depth == kMaxReplyDepth) refuse("is nested too deeply");
    luaL_checkstack(lua_, LUA_MINSTACK, "reply");
    if (const auto error = text_field(lua_, "err")) {
      out_ += reply::error(*error);
    } else if (auto status = text_field(lua_, "ok")) {
      std::ranges::replace_if(
          *status, [](char byte) { return byte == '\r' || byte == '\n'; }, ' ');
      out_ += reply::status(*status);
    } else {
      write_list(depth);
    }
  }

  // A list ends at its first nil.
  void write_list(int depth) {
    for (const char* type : {"double", "map", "set", "big_number", "verbatim_string"}) {
      lua_pushstring(lua_, type);
      lua_rawget(lua_, -2);
      if (pop_is_present()) refuse(fmt::format("has the type '{}'", type));
    }
    int length = 0;
    for (;; length++) {
      lua_rawgeti(lua_, -1, length + 1);
      if (!pop_is_present()) break;
    }
    out_ += reply::array(length);
    for (int index = 1; index <= length; index++) {
      lua_rawgeti(lua_, -1, index);
      write(depth + 1);
      lua_pop(lua_, 1);
    }
  }

  lua_State* lua_;
  Protocol protocol_;
  std::string& out_;
};

Words words_on_stack(lua_State* lua) {
  const int count = lua_gettop(lua);
  if (count == 0) throw Rejection("ERR A script's call needs a command");
  Words words;
  size_t bytes = 0;
  for (int index = 1; index <= count; index++) {
    if (lua_type(lua, index) == LUA_TNUMBER) {
      // Lua's own conversion keeps only 14 digits.
      words.push_back(fmt::format("{:.17g}", lua_tonumber(lua, index)));
    } else if (lua_type(lua, index) == LUA_TSTRING) {
      words.emplace_back(text_at(lua, index));
    } else {
      throw Rejection("ERR A command's arguments must be strings or numbers");
    }
    bytes += words.back().size();
    if (bytes > kMaxMessageBytes || index > kMaxCommandWords) {
      throw unsupported("A script's command may have 2,048 words and 2 MiB");
    }
  }
  return words;
}

// redis.pcall
int call_and_return_error(lua_State* lua) {
  const auto& run = **static_cast<const ScriptRun**>(lua_touserdata(lua, lua_upvalueindex(1)));
  std::string answer;
  try {
    answer = run.run_command(words_on_stack(lua));
  } catch (const Rejection& rejection) {
    answer = reply::error(rejection.what());
  }
  std::string_view unread = answer;
  push_reply(lua, unread);
  const auto error = text_field(lua, "err");
  // Either may come halfway through a command of several keys, and promises that nothing changed.
  if (error && (error->starts_with("UNSUPPORTED ") || error->starts_with("NOPERM "))) {
    return Sandbox::abort(lua, Rejection(*error));
  }
  return 1;
}

// redis.call
int call_and_raise_error(lua_State* lua) {
  call_and_return_error(lua);
  return text_field(lua, "err") ? lua_error(lua) : 1;
}

int status_reply(lua_State* lua) {
  push_tagged(lua, "ok", text_at(lua, 1));
  return 1;
}

int error_reply(lua_State* lua) {
  std::string_view text = text_at(lua, 1);
  if (text.starts_with('-')) text.remove_prefix(1);
  const bool has_code = text.find(' ') != std::string_view::npos;
  push_tagged(lua, "err", fmt::format("{}{}", has_code ? "" : "ERR ", text));
  return 1;
}

int sha1hex(lua_State* lua) {
  push_text(lua, sha1_in_hex(text_at(lua, 1)));
  return 1;
}

int return_true(lua_State* lua) {
  lua_pushboolean(lua, 1);
  return 1;
}

int return_nothing(lua_State* /*lua*/) { return 0; }

int reject_missing_member(lua_State* lua) {
  return Sandbox::abort(lua, unsupported("A script's `redis` has no " + quoted(text_at(lua, 2))));
}

// Pops a value into a new global variable, which a script itself cannot make.
void define_global(lua_State* lua, const char* name) {
  lua_pushstring(lua, name);
  lua_insert(lua, -2);
  lua_rawset(lua, LUA_GLOBALSINDEX);
}

void define_list(lua_State* lua, const char* name, std::span<const std::string> words) {
  lua_newtable(lua);
  for (int index = 1; const std::string& word : words) {
    push_text(lua, word);
    lua_rawseti(lua, -2, index++);
  }
  define_global(lua, name);
}

void define_redis(lua_State* lua, const ScriptRun** run) {
  constexpr auto kFunctions = std::to_array<luaL_Reg>({
      {"call", call_and_raise_error},
      {"pcall", call_and_return_error},
      {"status_reply", status_reply},
      {"error_reply", error_reply},
      {"sha1hex", sha1hex},
      {"replicate_commands", return_true},
      {"log", return_nothing},
  });
  lua_newtable(lua);
  for (const auto& [name, function] : kFunctions) {
    lua_pushlightuserdata(lua, run);
    lua_pushcclosure(lua, function, 1);
    lua_setfield(lua, -2, name);
  }
  for (int level = 0;
       const char* name : {"LOG_DEBUG", "LOG_VERBOSE", "LOG_NOTICE", "LOG_WARNING"}) {
    lua_pushinteger(lua, level++);
    lua_setfield(lua, -2, name);
  }
  lua_newtable(lua);
  lua_pushcfunction(lua, reject_missing_member);
  lua_setfield(lua, -2, "__index");
  lua_setmetatable(lua, -2);
  define_global(lua, "redis");
}

}  // namespace

std::string run_script(const ScriptRun& run) {
  std::string answer;
  const ScriptRun* address = &run;
  const auto error = Sandbox::run([&](lua_State* lua) {
    define_redis(lua, &address);
    define_list(lua, "KEYS", run.keys);
    define_list(lua, "ARGV", run.arguments);
    Sandbox::compile(lua, run.source);
    lua_call(lua, 0, 1);
    ReplyWriter(lua, run.protocol, answer).write();
  });
  return error ? reply::error(*error) : answer;
}

void check_syntax(std::string_view source) {
  const auto error = Sandbox::run([&](lua_State* lua) { Sandbox::compile(lua, source); });
  if (error) throw Rejection(*error);
}

std::string sha1_in_hex(std::string_view bytes) {
  std::array<unsigned char, SHA_DIGEST_LENGTH> digest{};
  SHA1(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace roamtree::gateway
