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

// The library would reject a bad key too, but only after a DEL's other keys had been deleted.
std::string Arguments::take_key() {
  std::string key = take();
  if (is_key(key)) return key;
  throw Rejection(fmt::format("ERR The key is {} bytes long; use a key of 1 to {} bytes.",
                              key.size(), kMaxKeyBytes));
}

int64_t Arguments::take_integer() {
  const std::string text = take();
  const char* end = text.data() + text.size();
  int64_t number = 0;
  const auto [stop, error] = std::from_chars(text.data(), end, number);
  if (error == std::errc() && stop == end) return number;
  throw Rejection("ERR value is not an integer or out of range");
}

bool Arguments::take_if(std::string_view word) {
  if (!is_word(peek(), word)) return false;
  taken_++;
  return true;
}

void Arguments::expect_end() const {
  if (left() > 0) throw syntax_error();
}

}  // namespace roamtree::gateway
