# What the tests in this folder need besides the programs. It is loaded ahead of a sanitizer's
# runtime, so it must not depend on one.
add_library(shim MODULE shim.cc)
target_compile_options(shim PRIVATE -fno-sanitize=all)
target_link_options(shim PRIVATE -fno-sanitize=all)

add_executable(forking_client forking_client.cc)
target_link_libraries(forking_client roamtree_client)
add_executable(early_fork_handler early_fork_handler.cc)
target_link_libraries(early_fork_handler roamtree_client)
# The script that runs the tests names only the shim.
add_dependencies(shim forking_client early_fork_handler)

enable_language(C)
foreach(program c_client c_several_keys)
  add_executable(${program} ${program}.c)
  target_link_libraries(${program} roamtree::c Threads::Threads)
  target_compile_options(${program} PRIVATE -std=c99 -Wpedantic)
  add_dependencies(shim ${program})
endforeach()
