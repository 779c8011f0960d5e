// Random bytes from the kernel, for what must not be guessed or repeated.
#pragma once

#include <cstddef>
#include <span>

namespace roamtree {

// Fills at most 256 bytes. Throws std::system_error if the kernel refuses, as a sandbox may.
void fill_with_entropy(std::span<std::byte> bytes);

}  // namespace roamtree
