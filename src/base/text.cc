#include "base/text.h"

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <cstdint>
#include <cstring>

#include "base/keys.h"

namespace roamtree {

bool is_ascii(std::string_view bytes) {
  constexpr uint64_t kHighBits = 0x8080'8080'8080'8080;
  uint64_t all = 0;
  for (uint64_t word = 0; bytes.size() >= sizeof word; bytes.remove_prefix(sizeof word)) {
    std::memcpy(&word, bytes.data(), sizeof word);
    all |= word;
  }
  for (const char byte : bytes) all |= static_cast<uint8_t>(byte);
  return (all & kHighBits) == 0;
}

bool is_utf8(std::string_view bytes) {
  if (is_ascii(bytes)) return true;
  namespace utf = boost::locale::utf;
  for (const char* next = bytes.begin(); next != bytes.end();) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(next, bytes.end()))) return false;
  }
  return true;
}

bool is_printable(std::string_view bytes) {
  const auto is_control = [](unsigned char byte) { return byte < ' ' || byte == '\x7f'; };
  return std::ranges::none_of(bytes, is_control) && is_utf8(bytes);
}

std::string as_utf8(std::string_view bytes) {
  return is_utf8(bytes) ? std::string(bytes) : escape(bytes);
}

}  // namespace roamtree
