#include "base/text.h"

#include <algorithm>
#include <boost/locale/utf.hpp>

#include "base/keys.h"

namespace roamtree {

bool is_utf8(std::string_view bytes) {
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
