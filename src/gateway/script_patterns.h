// Lua matches a pattern by backtracking, in C code that nothing can interrupt. So the work is
// bounded beforehand, by counting every way in which each prefix of the pattern could match.
#pragma once

#include <string_view>

namespace roamtree::gateway {

// About a tenth of a second.
inline constexpr double kMaxPatternSteps = 2e7;

// Whether trying the pattern, at the text's start if `is_anchored` and otherwise at every place, is
// sure to take at most kMaxPatternSteps. The pattern comes without its anchor, and may be
// malformed.
bool is_cheap_to_match(std::string_view pattern, std::string_view text, bool is_anchored);

}  // namespace roamtree::gateway
