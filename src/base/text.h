// Checks of text that comes from outside. A `string` field of a message that is not UTF-8 can be
// serialised but not parsed, and JSON cannot hold one at all.
#pragma once

#include <string>
#include <string_view>

namespace roamtree {

bool is_ascii(std::string_view bytes);
bool is_utf8(std::string_view bytes);
// Whether it is UTF-8, and has no control character of ASCII.
bool is_printable(std::string_view bytes);
// Leaves UTF-8 as it is, and writes anything else with \xNN.
std::string as_utf8(std::string_view bytes);

}  // namespace roamtree
