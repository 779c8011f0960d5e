#include "gateway/glob.h"

#include <algorithm>
#include <optional>

namespace roamtree::gateway {
namespace {

bool take_if(std::string_view& pattern, char mark) {
  if (!pattern.starts_with(mark)) return false;
  pattern.remove_prefix(1);
  return true;
}

unsigned char take_literal(std::string_view& pattern) {
  if (pattern.size() > 1) take_if(pattern, '\\');
  const unsigned char literal = pattern.front();
  pattern.remove_prefix(1);
  return literal;
}

// Matches a set, starting after its opening bracket. A set that is never closed ends with the
// pattern. As in Redis, a range cannot begin with an escape, and ends with whatever byte comes
// next: so `[a-]` is the range from `]` to `a`.
bool take_set(std::string_view& pattern, unsigned char byte) {
  const bool negated = take_if(pattern, '^');
  bool found = false;
  while (!pattern.empty() && !take_if(pattern, ']')) {
    const bool is_range = pattern.size() > 2 && pattern[0] != '\\' && pattern[1] == '-';
    const unsigned char first = take_literal(pattern);
    const unsigned char last = is_range ? pattern[1] : first;
    if (is_range) pattern.remove_prefix(2);
    found |= std::min(first, last) <= byte && byte <= std::max(first, last);
  }
  return found != negated;
}

// Consumes the part of the pattern that stands for one byte, and returns whether it matches this
// byte.
bool take_one(std::string_view& pattern, unsigned char byte) {
  if (pattern.empty()) return false;
  if (take_if(pattern, '?')) return true;
  if (take_if(pattern, '[')) return take_set(pattern, byte);
  return take_literal(pattern) == byte;
}

}  // namespace

bool matches(std::string_view pattern, std::string_view text) {
  // Only the latest star ever needs to take more, since it can take whatever an earlier one could.
  std::optional<std::string_view> after_star;
  size_t star_ends_at = 0;
  for (size_t at = 0; at < text.size();) {
    if (take_if(pattern, '*')) {
      after_star = pattern;
      star_ends_at = at;
    } else if (take_one(pattern, text[at])) {
      at++;
    } else if (after_star) {
      pattern = *after_star;
      at = ++star_ends_at;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('*') == std::string_view::npos;
}

KeyRange range_of_pattern(std::string_view pattern) {
  KeyRange range;
  while (!pattern.empty() && std::string_view("*?[").find(pattern.front()) == pattern.npos) {
    range.low += static_cast<char>(take_literal(pattern));
  }
  range.high = end_of_prefix(range.low);
  return range;
}

}  // namespace roamtree::gateway
