#include "base/keys.h"

#include <algorithm>
#include <charconv>

namespace roamtree {

std::string successor_of(std::string_view key) { return std::string(key) + '\0'; }

std::string end_of_prefix(std::string prefix) {
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (!prefix.empty()) prefix.back()++;
  return prefix;
}

std::string escape(std::string_view bytes) {
  const auto is_plain = [](char byte) { return byte >= ' ' && byte <= '~' && byte != '\\'; };
  std::string text;
  text.reserve(bytes.size());
  while (!bytes.empty()) {
    const size_t plain = std::ranges::find_if_not(bytes, is_plain) - bytes.begin();
    if (plain > 0) {
      text.append(bytes, 0, plain);
    } else {
      constexpr std::string_view kDigits = "0123456789abcdef";
      const auto byte = static_cast<uint8_t>(bytes.front());
      text.append({'\\', 'x', kDigits[byte >> 4], kDigits[byte & 15]});
    }
    bytes.remove_prefix(std::max<size_t>(plain, 1));
  }
  return text;
}

std::optional<std::string> unescape(std::string_view text) {
  constexpr size_t kEscapeBytes = 4;
  std::string bytes;
  for (size_t at = text.find('\\'); at != std::string_view::npos; at = text.find('\\')) {
    const std::string_view code = text.substr(at, kEscapeBytes);
    uint8_t byte = 0;
    if (code.size() < kEscapeBytes || code[1] != 'x' ||
        std::from_chars(code.begin() + 2, code.end(), byte, 16).ptr != code.end()) {
      return std::nullopt;
    }
    bytes.append(text.substr(0, at)).push_back(static_cast<char>(byte));
    text.remove_prefix(at + kEscapeBytes);
  }
  bytes.append(text);
  return bytes;
}

}  // namespace roamtree
