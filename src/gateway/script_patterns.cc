#include "gateway/script_patterns.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <bitset>
#include <vector>

namespace roamtree::gateway {
namespace {

// Lua recurses once for each item of a pattern.
constexpr size_t kMaxLuaPatternBytes = 1024;
constexpr size_t kMaxTextBytes = 1 << 20;

using Bytes = std::bitset<256>;

// One item of a pattern: the bytes that it matches, and how many of them.
struct Item {
  Bytes bytes;
  bool may_be_empty = false;
  bool may_repeat = false;
};

// Returns zero at the end.
unsigned char take(std::string_view& pattern) {
  if (pattern.empty()) return 0;
  const auto first = static_cast<unsigned char>(pattern.front());
  pattern.remove_prefix(1);
  return first;
}

bool take_if(std::string_view& pattern, std::string_view start) {
  if (!pattern.starts_with(start)) return false;
  pattern.remove_prefix(start.size());
  return true;
}

// What a percent sign and this byte stand for.
Bytes escaped(unsigned char name) {
  const auto all = [&](auto is_member) {
    Bytes bytes;
    for (size_t byte = 0; byte < bytes.size(); byte++) bytes[byte] = is_member(byte);
    return absl::ascii_isupper(name) ? ~bytes : bytes;
  };
  switch (absl::ascii_tolower(name)) {
    case 'a':
      return all(absl::ascii_isalpha);
    case 'c':
      return all(absl::ascii_iscntrl);
    case 'd':
      return all(absl::ascii_isdigit);
    case 'l':
      return all(absl::ascii_islower);
    case 'p':
      return all(absl::ascii_ispunct);
    case 's':
      return all(absl::ascii_isspace);
    case 'u':
      return all(absl::ascii_isupper);
    case 'w':
      return all(absl::ascii_isalnum);
    case 'x':
      return all(absl::ascii_isxdigit);
    case 'z':
      return all([](size_t byte) { return byte == 0; });
    default:
      return Bytes().set(name);
  }
}

// Takes what follows an opening bracket. A closing bracket that comes first is a member.
Bytes take_set(std::string_view& pattern) {
  const bool is_negated = take_if(pattern, "^");
  size_t end = 0;
  while (end < pattern.size() && (end == 0 || pattern[end] != ']')) {
    end += pattern[end] == '%' ? 2 : 1;
  }
  // With the closing bracket, which a percent sign after a range may escape.
  std::string_view set = pattern.substr(0, end + 1);
  pattern.remove_prefix(set.size());
  Bytes bytes;
  while (set.size() > 1) {
    const unsigned char first = take(set);
    if (first == '%') {
      bytes |= escaped(take(set));
      continue;
    }
    const size_t last = set.size() > 2 && take_if(set, "-") ? take(set) : first;
    for (size_t byte = first; byte <= last; byte++) bytes.set(byte);
  }
  return is_negated ? ~bytes : bytes;
}

Bytes take_class(std::string_view& pattern) {
  if (take_if(pattern, ".")) return ~Bytes();
  if (take_if(pattern, "[")) return take_set(pattern);
  if (take_if(pattern, "%")) return escaped(take(pattern));
  return Bytes().set(take(pattern));
}

// A balanced pair or a repeat of a capture counts as any text, and a frontier as always met.
Item take_item(std::string_view& pattern) {
  const Item any_text{.bytes = ~Bytes(), .may_be_empty = true, .may_repeat = true};
  if (take_if(pattern, "(") || take_if(pattern, ")")) return {.may_be_empty = true};
  if (take_if(pattern, "%f")) {
    take_class(pattern);
    return {.may_be_empty = true};
  }
  if (take_if(pattern, "%b") ||
      (pattern.size() > 1 && pattern[0] == '%' && absl::ascii_isdigit(pattern[1]))) {
    take(pattern);
    take(pattern);
    return any_text;
  }
  const Bytes bytes = take_class(pattern);
  if (take_if(pattern, "?")) return {.bytes = bytes, .may_be_empty = true};
  if (take_if(pattern, "+")) return {.bytes = bytes, .may_repeat = true};
  const bool is_any_number = take_if(pattern, "*") || take_if(pattern, "-");
  return {.bytes = bytes, .may_be_empty = is_any_number, .may_repeat = is_any_number};
}

}  // namespace

bool is_cheap_to_match(std::string_view pattern, std::string_view text, bool is_anchored) {
  pattern = pattern.substr(0, pattern.find('\0'));
  if (pattern.size() > kMaxLuaPatternBytes || text.size() > kMaxTextBytes) return false;
  // For each place in the text, the number of ways in which the items so far can end there.
  std::vector<double> ways(text.size() + 1, is_anchored ? 0 : 1);
  ways[0] = 1;
  double steps = 0;
  while (!pattern.empty() && steps <= kMaxPatternSteps) {
    const size_t bytes_before = pattern.size();
    const Item item = take_item(pattern);
    // Lua goes through a set's members at each step, which matters only if it is long.
    const double weight = std::max(1.0, static_cast<double>(bytes_before - pattern.size()) / 8);
    double arriving = 0;
    for (size_t place = 0; place < ways.size(); place++) {
      const double tries = ways[place] + (item.may_repeat ? arriving : 0);
      ways[place] = arriving + (item.may_be_empty ? ways[place] : 0);
      const bool matches = place < text.size() && item.bytes[static_cast<uint8_t>(text[place])];
      arriving = matches ? tries : 0;
      steps += 1 + tries * weight;
    }
  }
  return steps <= kMaxPatternSteps;
}

}  // namespace roamtree::gateway
