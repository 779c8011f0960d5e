// How a server's heap gets its pages and gives them back. See journal/memory.md.
#pragma once

#include <cstddef>

namespace roamtree::cli {

void suit_heap_to(size_t memory_bytes);

}  // namespace roamtree::cli
