#include "gateway/arguments.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/keys.h"

namespace roamtree::gateway {
namespace {

// Enough to recognise a word by.
constexpr size_t kMaxQuotedBytes = 64;

}  // namespace

std::optional<int64_t> parse_integer(std::string_view text) {
  int64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  if (std::to_string(number) == text) return number;
  return std::nullopt;
}

int64_t to_integer(std::string_view text) {
  if (const std::optional<int64_t> number = parse_integer(text)) return *number;
  throw Rejection(std::string(kNotAnInteger));
}

bool is_among(std::string_view word, std::string_view words) {
  if (word.size() > words.size() || word.find(' ') != std::string_view::npos) return false;
  const std::string padded = fmt::format(" {} ", word);
  return !std::ranges::search(words, padded, {}, {}, absl::ascii_tolower).empty();
}

bool is_word(std::string_view text, std::string_view word) {
  return std::ranges::equal(text, word, {}, absl::ascii_tolower, absl::ascii_tolower);
}

std::string quoted(std::string_view word) {
  return fmt::format("'{}'", escape(word.substr(0, kMaxQuotedBytes)));
}

std::string_view Arguments::peek() const {
  return left() > 0 ? words_[taken_] : std::string_view();
}

std::string Arguments::take() {
  if (left() == 0) throw syntax_error();
  return std::move(words_[taken_++]);
}

uint32_t Arguments::take_count(std::string_view name, int64_t most) {
  const int64_t count = take_integer();
  if (count >= 1 && count <= most) return static_cast<uint32_t>(count);
  throw Rejection(fmt::format("ERR The {} must be from 1 to {}.", name, most));
}

bool Arguments::take_if(std::string_view word) {
  if (!is_word(peek(), word)) return false;
  taken_++;
  return true;
}

void Arguments::expect_end() const {
  if (left() > 0) throw syntax_error();
}

bool Choice::take_if(Arguments& arguments, std::initializer_list<std::string_view> options) {
  const auto* found = std::ranges::find_if(
      options, [&](std::string_view option) { return arguments.take_if(option); });
  if (found == options.end()) return false;
  if (!name.empty() && name != *found) throw syntax_error();
  name = *found;
  if (!is_among(name, " nx xx keepttl persist ")) argument = arguments.take();
  return true;
}

}  // namespace roamtree::gateway
