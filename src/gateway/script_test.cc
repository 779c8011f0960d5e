#include "gateway/script.h"

#include <gmock/gmock.h>

#include "gateway/arguments.h"
#include "gateway/script_cache.h"
#include "gateway/script_patterns.h"

namespace roamtree::gateway {
namespace {

using testing::StartsWith;
using testing::ThrowsMessage;

std::string reply_of(std::string_view source) {
  const auto lack = [](const Words&) -> std::string { throw unsupported("There are no lists"); };
  return run_script({.source = source, .run_command = lack});
}

TEST(Script, IsAbortedAtEveryBoundWhateverItCatches) {
  for (const char* source : {
           "while true do end",
           "local function f() return f() end f()",
           "while true do pcall(function() while true do end end) end",
           "local function f() while true do end end while true do xpcall(f, f) end",
           "local s = 'x' pcall(function() while true do s = s .. s end end) return 1",
           "return ('x'):rep(2^30)",
           "while true do (''):rep(2^31 - 1) end",
           "return ('a'):rep(99):find(('a*'):rep(20) .. 'b')",
           "return ('a'):rep(99):match('^' .. ('[%l]?'):rep(90) .. 'b')",
           "return ('x' .. ('a'):rep(99)):find('^' .. ('a*'):rep(20) .. 'b', 2)",
           "return ('x' .. ('a'):rep(99)):match('^' .. ('a*'):rep(20) .. 'b', -99)",
           "return ('\\0'):rep(1e6):find(('\\0'):rep(5e5) .. 'b')",
           "return ('^'):rep(1e6):gmatch('^*b')()",
           "return ('('):rep(1e6):gsub('%b()', '')",
           "return ('a'):rep(1e5):gsub('', ('%0'):rep(1e5))",
           "return ('a'):rep(2e6):find(('a'):rep(1e6) .. 'b', 1, true)",
           "local s, t = ('\\0'):rep(1e5), {} for i = 1, 1e4 do t[i] = s end table.sort(t)",
           "table.insert({}, -2^31 + 1, 1)",
           "return unpack({}, -2, 2^31 - 1)",
           "local t = {} t[1] = t return t",
           "local t = {('x'):rep(1e4)} for i = 1, 30 do t = {t, t} end return t",
           "redis.pcall('lpush', 'a', 'b') return 1",
           "pcall(redis.call, 'lpush', 'a', 'b') return 1",
           "return cjson.encode({})",
       }) {
    EXPECT_THAT([&] { reply_of(source); }, ThrowsMessage<Rejection>(StartsWith("UNSUPPORTED ")))
        << source;
  }
}

TEST(Script, HasOnlyTheseGlobals) {
  EXPECT_EQ(reply_of("local t = {} for name in pairs(_G) do t[#t + 1] = name end "
                     "table.sort(t) return table.concat(t, ' ')"),
            reply::bulk("ARGV KEYS _G _VERSION assert collectgarbage error gcinfo getmetatable "
                        "ipairs math next pairs pcall rawequal rawget rawset redis select "
                        "setmetatable string table tonumber tostring type unpack xpcall"));
  EXPECT_THAT(reply_of("\033Lua"), StartsWith("-ERR A script cannot be bytecode"));
}

TEST(Script, LeavesNothingForTheNext) {
  EXPECT_EQ(reply_of("rawset(_G, 'left', 1) string.len = nil return left"), reply::integer(1));
  EXPECT_EQ(reply_of("return rawget(_G, 'left') or ('abc'):len()"), reply::integer(3));
}

TEST(ScriptPatterns, UsualOnesAreAllowedOnTheLongestValue) {
  std::string text;
  while (text.size() < 16384) text += R"({"seat":"12:7:30", "name":"alice"},)";
  for (const char* pattern : {"(%d+):(%d+):(%d+)", "[^,]+", R"x("name":"(.-)")x", "%s*(%w+)%s*"}) {
    EXPECT_TRUE(is_cheap_to_match(pattern, text, false)) << pattern;
  }
  EXPECT_TRUE(is_cheap_to_match("%s*(.-)%s*$", text, true));
  EXPECT_FALSE(is_cheap_to_match(".*.*.*!", text, true));
}

TEST(ScriptCache, ForgetsWhatHasGoneUnusedForLongest) {
  ScriptCache cache;
  const auto used = cache.add("return 1");
  const auto unused = cache.add("return 2");
  const std::string comment(kMaxScriptBytes / 2, '-');
  for (size_t number = 0; number < kMaxScriptCacheBytes / comment.size(); number++) {
    cache.add(comment + std::to_string(number));
    ASSERT_EQ(cache.find(used->sha1), used);
  }
  EXPECT_EQ(cache.find(unused->sha1), nullptr);
  EXPECT_THROW(cache.add(std::string(kMaxScriptBytes + 1, ' ')), Rejection);
}

}  // namespace
}  // namespace roamtree::gateway
