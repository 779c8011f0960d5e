// XXH3 of 64 bits, for long inputs: it uses the widest vectors that the processor has.
#pragma once

#include <cstdint>
#include <string_view>

namespace roamtree {

uint64_t xxh3_of(std::string_view bytes, uint64_t seed = 0);

}  // namespace roamtree
