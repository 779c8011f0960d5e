# libFuzzer targets for whatever parses outside bytes. To run one for ten minutes:
#   cmake -G Ninja -B build/fuzz -DCMAKE_CXX_COMPILER=clang++-16 -DROAMTREE_FUZZ=ON \
#         -DROAMTREE_SANITIZE=address,undefined
#   ninja -C build/fuzz fuzzers && build/fuzz/tools/fuzz/node_fuzz -max_total_time=600
# `ctest -R _fuzz` gives each a short run, always from the same seed.
if(NOT ROAMTREE_FUZZ)
  return()
endif()

add_custom_target(fuzzers)

# roamtree_fuzzer(NAME RUNS library...) builds NAME_fuzz.cc. RUNS inputs should take about twelve seconds.
function(roamtree_fuzzer name runs)
  add_executable(${name}_fuzz ${name}_fuzz.cc)
  target_link_libraries(${name}_fuzz ${ARGN})
  target_link_options(${name}_fuzz PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name}_fuzz)
  add_test(NAME ${name}_fuzz COMMAND ${name}_fuzz -seed=1 -runs=${runs} -len_control=0)
endfunction()

roamtree_fuzzer(frame 130000 roamtree_net)
roamtree_fuzzer(operation 200000 roamtree_net)
roamtree_fuzzer(node 300000 roamtree_tree)
roamtree_fuzzer(rows 750000 roamtree_tree)
roamtree_fuzzer(batch 100000 roamtree_group)
roamtree_fuzzer(steps 200000 roamtree_group)
roamtree_fuzzer(mirror 45000 roamtree_walk)
roamtree_fuzzer(stream 200000 roamtree_client)
roamtree_fuzzer(log 2800 roamtree_simulated_disk)
roamtree_fuzzer(server 400 roamtree_sim)
roamtree_fuzzer(gateway 14000 roamtree_gateway)
roamtree_fuzzer(script 5000 roamtree_gateway)
roamtree_fuzzer(http 4000 roamtree_monitor)
roamtree_fuzzer(backup 50000 roamtree_cli)
roamtree_fuzzer(prefixes 70000 roamtree_base)
