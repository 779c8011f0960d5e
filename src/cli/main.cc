#include "cli/command_line.h"

// Read by jemalloc. A search touches nodes all over the heap, and with small pages it misses the
// TLB at nearly every one (journal/one-machine.md). With one arena, the event loop reuses what the
// disk's threads have touched first, and with any fit, small things reuse what large ones have.
// Otherwise each node of a page would have a slab to itself, and a turn's evictions and packets
// would overflow the thread's cache (journal/ladder-with-page-files.md). The MALLOC_CONF variable
// overrides this.
const char* malloc_conf =
    "thp:always,narenas:1,lg_extent_max_active_fit:63,"
    "slab_sizes:3073-5120:16,tcache_nslots_small_min:128,tcache_max:262144";

int main(int argc, char** argv) { return roamtree::cli::run(argc, argv); }
