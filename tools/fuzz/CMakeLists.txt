# libFuzzer targets for whatever parses outside bytes. To run one for ten minutes:
#   cmake -G Ninja -B build/fuzz -DCMAKE_CXX_COMPILER=clang++-16 -DROAMTREE_FUZZ=ON \
#         -DROAMTREE_SANITIZE=address,undefined
#   ninja -C build/fuzz fuzzers && build/fuzz/tools/fuzz/node_fuzz -max_total_time=600
# `ctest -R _fuzz` gives each a short run, always from the same seed.
if(NOT ROAMTREE_FUZZ)
  return()
endif()

add_custom_target(fuzzers)

# roamtree_fuzzer(NAME library...) builds NAME_fuzz.cc.
function(roamtree_fuzzer name)
  add_executable(${name}_fuzz ${name}_fuzz.cc)
  target_link_libraries(${name}_fuzz ${ARGN})
  target_link_options(${name}_fuzz PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name}_fuzz)
  add_test(NAME ${name}_fuzz COMMAND ${name}_fuzz -seed=1 -max_total_time=10 -len_control=0)
endfunction()

roamtree_fuzzer(frame roamtree_net)
roamtree_fuzzer(operation roamtree_net)
roamtree_fuzzer(node roamtree_tree)
roamtree_fuzzer(rows roamtree_tree)
roamtree_fuzzer(batch roamtree_group)
roamtree_fuzzer(steps roamtree_group)
roamtree_fuzzer(mirror roamtree_walk)
roamtree_fuzzer(stream roamtree_client)
roamtree_fuzzer(log roamtree_simulated_disk)
roamtree_fuzzer(server roamtree_sim)
roamtree_fuzzer(gateway roamtree_gateway)
roamtree_fuzzer(script roamtree_gateway)
roamtree_fuzzer(http roamtree_monitor)
roamtree_fuzzer(backup roamtree_cli)
roamtree_fuzzer(prefixes roamtree_base)
