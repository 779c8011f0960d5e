#include "cli/command_line.h"

// Read by jemalloc. A search touches nodes all over the heap, and with small pages it misses the
// TLB at nearly every one (journal/one-machine.md). With one arena, the event loop reuses what the
// disk's threads have touched first, and with any fit, small things reuse what large ones have. The
// MALLOC_CONF variable overrides this.
const char* malloc_conf = "thp:always,narenas:1,lg_extent_max_active_fit:63";

int main(int argc, char** argv) { return roamtree::cli::run(argc, argv); }
