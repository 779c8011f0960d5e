# Sanitizers bring their own allocator, and their costs say nothing.
if(ROAMTREE_SANITIZE)
  return()
endif()

roamtree_layer(cost USES roamtree_sim TEST_USES PkgConfig::jemalloc)
if(TARGET cost_bench)
  target_link_options(cost_bench PRIVATE -Wl,--undefined=malloc)
endif()
