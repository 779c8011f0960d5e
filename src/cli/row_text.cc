#include "cli/row_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "base/keys.h"
#include "base/text.h"
#include "cli/failure.h"

namespace roamtree::cli {
namespace {

constexpr std::string_view kExpiryLabel = "\texpires=";
constexpr size_t kMaxExpiryDigits = 19;
// Any byte may be written as \xNN.
constexpr size_t kMaxLineBytes =
    4 * (kMaxKeyBytes + kMaxValueBytes) + 1 + kExpiryLabel.size() + kMaxExpiryDigits;

bool is_title(std::string_view field) {
  constexpr std::array kTitles{"key", "keys", "value", "values", "id", "column1"};
  return std::ranges::any_of(kTitles, [&](const char* title) {
    return absl::EqualsIgnoreCase({field.data(), field.size()}, title);
  });
}

bool has_digit(std::string_view field) { return std::ranges::any_of(field, absl::ascii_isdigit); }

}  // namespace

bool is_quoted(std::string_view field) {
  return field.size() >= 2 && field.starts_with('"') && field.ends_with('"');
}

bool is_padded(std::string_view field) { return field.starts_with(' ') || field.ends_with(' '); }

bool has_hidden_character(std::string_view text) {
  // The last is a byte order mark that was taken for Latin-1.
  constexpr std::array kHidden{"\u0085",
                               "\u00a0",
                               "\u00ad",
                               "\u200b",
                               "\u200e",
                               "\u200f",
                               "\u2028",
                               "\u2029",
                               "\u2060",
                               "\ufeff",
                               "\u00ef\u00bb\u00bf"};
  return !is_ascii(text) &&
         std::ranges::any_of(kHidden, [&](const char* one) { return text.find(one) != text.npos; });
}

std::string format_row(const Row& row) {
  return absl::StrCat(escape(row.key), "\t", escape(row.value), "\n");
}

std::string format_rows(const Rows& rows) {
  std::string text;
  for (const RowView row : rows) text += format_row(Row(row));
  return text;
}

std::string format_row_with_expiry(const Row& row) {
  if (!row.expires_at) return format_row(row);
  return fmt::format("{}\t{}{}{}\n", escape(row.key), escape(row.value), kExpiryLabel,
                     row.expires_at->time_since_epoch().count());
}

RowReader::RowReader(std::istream& input, std::string name)
    : lines_(input, std::move(name), kMaxLineBytes) {}

std::optional<Row> RowReader::next() {
  const std::optional<std::string_view> line = lines_.next();
  if (!line) return std::nullopt;
  // It may have lost the end of its value, or its expiry time.
  if (!lines_.is_terminated()) refuse("may be cut short; if it is whole, end it with a newline");
  Row row = parse(*line);
  note_doubts(*line, row);
  return row;
}

void RowReader::note_doubts(std::string_view line, const Row& row) {
  const std::string_view key = row.key;
  const std::string_view value = row.value;
  if (++rows_ == 1) {
    has_header_words_ = is_title(key) || is_title(value);
    if (has_header_words_ || !(has_digit(key) || has_digit(value))) {
      header_ = lines_.describe(
          "looks like a header, and is taken as a row; if it is a header, delete its key");
    }
  } else if (!has_header_words_ && !has_digit(key)) {
    header_.clear();
  }
  if (quotes_.empty() && (is_quoted(key) || is_quoted(value))) {
    quotes_ = lines_.describe(kQuotesDoubt);
  }
  if (spaces_.empty() && (is_padded(key) || is_padded(value))) {
    spaces_ = lines_.describe(kSpacesDoubt);
  }
  if (hidden_.empty() && has_hidden_character(line)) hidden_ = lines_.describe(kHiddenDoubt);
  if (missing_value_.empty() && !row.expires_at && value.starts_with(kExpiryLabel.substr(1))) {
    missing_value_ = lines_.describe(
        "has no value before expires=, which is taken as the value of a permanent key; if the "
        "value is empty, put two tabs before expires=");
  }
}

std::vector<std::string> RowReader::doubts() const {
  std::vector sentences{has_header_words_ || rows_ > 1 ? header_ : "", quotes_, spaces_, hidden_,
                        missing_value_};
  std::erase(sentences, "");
  return sentences;
}

Row RowReader::parse(std::string_view line) const {
  const size_t tab = line.find('\t');
  if (tab == std::string_view::npos) {
    refuse(line.find_first_of(",;") == line.npos
               ? "has no tab; write it as KEY<tab>VALUE, or remove it if it is a title or a comment"
               : "has no tab, but a comma or a semicolon; save the file with a tab between KEY and "
                 "VALUE");
  }
  // A spreadsheet pads its rows with empty columns.
  while (line.size() > tab + 1 && line.ends_with('\t')) line.remove_suffix(1);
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
    refuse(
        "has a second tab, and no expires= after it; remove any header or further column, and "
        "write a tab inside a value as \\x09");
  }
  field.remove_prefix(kExpiryLabel.size());
  int64_t ms = 0;
  const auto [end, error] = std::from_chars(field.begin(), field.end(), ms);
  if (error != std::errc() || end != field.end() || ms < 1 ||
      static_cast<uint64_t>(ms) > kLatestExpiryMs) {
    refuse("has an unreadable expiry time; write it in milliseconds since 1970");
  }
  return WallTime(std::chrono::milliseconds(ms));
}

}  // namespace roamtree::cli
