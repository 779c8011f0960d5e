// The forms that flags' values take. Each function throws a Failure that names `flag`.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/keys.h"
#include "cli/failure.h"
#include "cli/paths.h"

namespace roamtree::cli {

inline std::string verbatim(std::string_view /*flag*/, const std::string& text) { return text; }
// For a name that servers pass on.
std::string parse_name(std::string_view flag, const std::string& text);

// For a flag that takes one of a few words. `known` is what `text` was found to mean.
template <typename Value>
Value require_known(std::optional<Value> known, std::string_view flag, std::string_view text,
                    std::string_view choices) {
  if (known) return *known;
  throw bad_input("{} cannot be '{}'; use {}.", flag, escape(text), choices);
}

// Integer or double, in [least, most].
template <typename Number>
Number parse_number(std::string_view flag, std::string_view text, Number least, Number most);

template <typename Number>
auto between(Number least, Number most) {
  return [=](std::string_view flag, std::string_view text) {
    return parse_number(flag, text, least, most);
  };
}

inline int parse_replicas(std::string_view flag, std::string_view text) {
  const bool is_known = text == "3" || text == "5";
  return require_known(is_known ? std::optional(text[0] - '0') : std::nullopt, flag, text,
                       "3 or 5");
}

Duration parse_seconds(std::string_view flag, std::string_view text);
std::chrono::milliseconds parse_ttl(std::string_view flag, std::string_view text);
// Signed, of 64 bits, and perhaps with a plus.
int64_t parse_integer(std::string_view flag, std::string_view text);
// The same two for the words of a file. These do not throw.
Ttl to_ttl(std::string_view text);
std::optional<int64_t> to_integer(std::string_view text);

// HOST:PORT.
std::string parse_address(std::string_view flag, std::string_view text);
// The same, or "" for "off".
std::string parse_address_or_off(std::string_view flag, std::string_view text);
// One or more addresses, with commas between.
std::vector<std::string> parse_addresses(std::string_view flag, std::string_view text);
// Such as 0-3,8.
std::vector<int> parse_cpus(std::string_view flag, std::string_view text);

}  // namespace roamtree::cli
