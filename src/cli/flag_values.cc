#include "cli/flag_values.h"

#include <absl/strings/str_split.h>
#include <sched.h>

#include <charconv>

#include "base/text.h"
#include "net/address.h"

namespace roamtree::cli {
namespace {

// As for a host's name. Every copy of the directory holds every server's names.
constexpr size_t kMaxNameBytes = 255;
constexpr double kLeastTtlSeconds = 0.001;
constexpr double kMostTtlSeconds = kMaxTtl / 1s;

std::vector<std::string> split_at_commas(std::string_view text) {
  return absl::StrSplit(std::string(text), ',');
}

template <typename Number>
std::optional<Number> to_number(std::string_view text, Number least, Number most) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error == std::errc{} && end == text.end() && least <= number && number <= most) return number;
  return std::nullopt;
}

std::chrono::milliseconds to_milliseconds(double seconds) {
  return std::chrono::round<std::chrono::milliseconds>(seconds * 1.0s);
}

std::string_view without_plus(std::string_view text) {
  return text.starts_with('+') && !text.starts_with("+-") ? text.substr(1) : text;
}

}  // namespace

std::string parse_name(std::string_view flag, const std::string& text) {
  if (is_printable(text) && text.size() <= kMaxNameBytes) return text;
  throw bad_input("{} cannot be '{}'; use up to {} bytes of UTF-8, with no control character.",
                  flag, escape(text), kMaxNameBytes);
}

template <typename Number>
Number parse_number(std::string_view flag, std::string_view text, Number least, Number most) {
  if (const std::optional<Number> number = to_number(text, least, most)) return *number;
  throw bad_input("{} cannot be '{}'; give a {}number from {} to {}.", flag, escape(text),
                  std::is_integral_v<Number> ? "whole " : "", least, most);
}

template int parse_number(std::string_view, std::string_view, int, int);
template uint64_t parse_number(std::string_view, std::string_view, uint64_t, uint64_t);
template double parse_number(std::string_view, std::string_view, double, double);

Duration parse_seconds(std::string_view flag, std::string_view text) {
  return std::chrono::round<Duration>(parse_number(flag, text, 0.001, 1e6) * 1.0s);
}

std::chrono::milliseconds parse_ttl(std::string_view flag, std::string_view text) {
  return to_milliseconds(parse_number(flag, text, kLeastTtlSeconds, kMostTtlSeconds));
}

int64_t parse_integer(std::string_view flag, std::string_view text) {
  return parse_number<int64_t>(flag, without_plus(text), INT64_MIN, INT64_MAX);
}

Ttl to_ttl(std::string_view text) {
  const std::optional<double> seconds = to_number(text, kLeastTtlSeconds, kMostTtlSeconds);
  return seconds ? Ttl(to_milliseconds(*seconds)) : std::nullopt;
}

std::optional<int64_t> to_integer(std::string_view text) {
  return to_number<int64_t>(without_plus(text), INT64_MIN, INT64_MAX);
}

std::string parse_address(std::string_view flag, std::string_view text) {
  const std::optional<net::Address> address = net::Address::parse(text);
  if (address && address->port != 0) return address->to_string();
  throw bad_input("'{}' in {} is not an address; write it as HOST:PORT, such as 127.0.0.1:7400.",
                  escape(text), flag);
}

std::string parse_address_or_off(std::string_view flag, std::string_view text) {
  return text == "off" ? "" : parse_address(flag, text);
}

std::vector<std::string> parse_addresses(std::string_view flag, std::string_view text) {
  std::vector<std::string> addresses;
  for (const std::string_view part : split_at_commas(text)) {
    addresses.push_back(parse_address(flag, part));
  }
  return addresses;
}

std::vector<int> parse_cpus(std::string_view flag, std::string_view text) {
  std::vector<int> cpus;
  for (const std::string_view part : split_at_commas(text)) {
    const size_t dash = part.find('-');
    const int first = parse_number(flag, part.substr(0, dash), 0, CPU_SETSIZE - 1);
    const int last = dash == std::string_view::npos
                         ? first
                         : parse_number(flag, part.substr(dash + 1), first, CPU_SETSIZE - 1);
    for (int cpu = first; cpu <= last; cpu++) cpus.push_back(cpu);
  }
  return cpus;
}

}  // namespace roamtree::cli
