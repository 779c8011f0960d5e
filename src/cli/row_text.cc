#include "cli/row_text.h"

#include <charconv>

#include "base/keys.h"
#include "cli/failure.h"

namespace roamtree::cli {
namespace {

constexpr std::string_view kExpiryLabel = "\texpires=";
constexpr size_t kMaxExpiryDigits = 19;
// Any byte may be written as \xNN.
constexpr size_t kMaxLineBytes =
    4 * (kMaxKeyBytes + kMaxValueBytes) + 1 + kExpiryLabel.size() + kMaxExpiryDigits;

}  // namespace

std::string format_row(const Row& row) { return escape(row.key) + '\t' + escape(row.value) + '\n'; }

std::string format_row_with_expiry(const Row& row) {
  if (!row.expires_at) return format_row(row);
  return fmt::format("{}\t{}{}{}\n", escape(row.key), escape(row.value), kExpiryLabel,
                     row.expires_at->time_since_epoch().count());
}

RowReader::RowReader(std::istream& input, std::string name)
    : input_(input), name_(std::move(name)), line_(kMaxLineBytes + 1, '\0') {}

std::optional<Row> RowReader::next() {
  line_number_++;
  input_.getline(line_.data(), static_cast<std::streamsize>(line_.size()));
  const auto taken = static_cast<size_t>(input_.gcount());
  if (input_.bad()) refuse("cannot be read; check that it is a readable file");
  if (taken == 0) return std::nullopt;
  if (input_.fail()) refuse("is longer than any row; write one KEY<tab>VALUE on each line");
  // It may have lost the end of its value, or its expiry time.
  if (input_.eof()) refuse("may be cut short; if it is whole, end it with a newline");
  return parse({line_.data(), taken - 1});
}

Row RowReader::parse(std::string_view line) const {
  const size_t tab = line.find('\t');
  if (tab == std::string_view::npos) refuse("has no tab; write it as KEY<tab>VALUE");
  if (line.ends_with('\r')) refuse("ends in a carriage return; remove it, or write it as \\x0d");
  std::optional<WallTime> expires_at;
  if (const size_t second_tab = line.find('\t', tab + 1); second_tab != std::string_view::npos) {
    expires_at = parse_expiry(line.substr(second_tab));
    line = line.substr(0, second_tab);
  }

  std::optional<std::string> key = unescape(line.substr(0, tab));
  std::optional<std::string> value = unescape(line.substr(tab + 1));
  if (!key || !value) refuse("has a backslash that begins no \\xNN; write a backslash as \\x5c");
  if (!is_key(*key)) {
    refuse(fmt::format("has a key of {} bytes; use 1 to {}", key->size(), kMaxKeyBytes));
  }
  if (value->size() > kMaxValueBytes) {
    refuse(fmt::format("has a value of {} bytes; use at most {}", value->size(), kMaxValueBytes));
  }
  return {std::move(*key), std::move(*value), expires_at};
}

WallTime RowReader::parse_expiry(std::string_view field) const {
  if (!field.starts_with(kExpiryLabel)) {
    refuse("has a second tab; write a tab inside a value as \\x09");
  }
  field.remove_prefix(kExpiryLabel.size());
  int64_t ms = 0;
  const auto [end, error] = std::from_chars(field.begin(), field.end(), ms);
  if (error != std::errc() || end != field.end() || ms < 0 ||
      static_cast<uint64_t>(ms) > kLatestExpiryMs) {
    refuse("has an unreadable expiry time; write it in milliseconds since 1970");
  }
  return WallTime(std::chrono::milliseconds(ms));
}

void RowReader::refuse(std::string_view problem) const {
  throw bad_input("In {}, line {} {}.", name_, line_number_, problem);
}

}  // namespace roamtree::cli
