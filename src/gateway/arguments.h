// A command's words, taken from left to right.
#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>

#include "gateway/resp.h"

namespace roamtree::gateway {

// Thrown for a command that will not be run. The text is that of its error reply.
struct Rejection : std::runtime_error {
  using runtime_error::runtime_error;
};

inline Rejection syntax_error() { return Rejection("ERR syntax error"); }

// For what Redis would accept. phpredis throws at this code, but turns ERR into `false`, which a
// program takes for an answer.
inline Rejection unsupported(std::string_view why) {
  return Rejection("UNSUPPORTED " + std::string(why));
}

inline constexpr std::string_view kNotAnInteger = "ERR value is not an integer or out of range";

// Takes an integer only in its one plain spelling, as Redis does.
std::optional<int64_t> parse_integer(std::string_view text);
// The same, but it throws a Rejection.
int64_t to_integer(std::string_view text);
// Whether `words`, which has a space on either side of each, holds this one. It ignores case.
bool is_among(std::string_view word, std::string_view words);
// Whether the two are equal, ignoring case.
bool is_word(std::string_view text, std::string_view word);
// A client's word in quotes, made short and printable enough for an error.
std::string quoted(std::string_view word);

// Each method that takes a word throws a Rejection if there is no word, or if it is of the wrong
// kind.
class Arguments {
 public:
  explicit Arguments(Words words) : words_(std::move(words)) {}

  size_t left() const { return words_.size() - taken_; }
  // Returns the next word without taking it, or "" at the end.
  std::string_view peek() const;
  std::string take();
  int64_t take_integer() { return to_integer(take()); }
  // An integer from 1 to `most`. An error calls it `name`.
  uint32_t take_count(std::string_view name, int64_t most);
  // Takes the next word only if it is this one.
  bool take_if(std::string_view word);
  void expect_end() const;

 private:
  Words words_;
  size_t taken_ = 0;
};

// Options of which a command may have only one, though as in Redis it may repeat that.
struct Choice {
  // Takes the next word if it is one of these options, and its argument if it has one.
  bool take_if(Arguments& arguments, std::initializer_list<std::string_view> options);

  std::string_view name;
  std::string argument;
};

}  // namespace roamtree::gateway
