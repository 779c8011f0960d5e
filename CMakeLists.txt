cmake_minimum_required(VERSION 3.25)
project(roamtree VERSION 0.3.0 LANGUAGES CXX
        DESCRIPTION "A distributed B-tree whose operations fetch nodes or ship themselves")

option(ROAMTREE_TESTS "Build the unit tests" ON)
option(ROAMTREE_PLANTED_BUGS "Compile in bugs that the checks must catch. Never for real data" OFF)
option(ROAMTREE_FUZZ "Build the fuzzers in tools/fuzz. Needs clang" OFF)
set(ROAMTREE_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")
set(ROAMTREE_COMMIT "" CACHE STRING "The commit to report, if the sources do not tell it")

include(cmake/toolchain.cmake)
include(cmake/dependencies.cmake)
include(cmake/layers.cmake)

# From the bottom up. A layer may use only those before it.
foreach(layer
    src/base proto src/tree src/flow src/net src/store src/raft src/replica src/routing src/walk
    src/group src/balance src/home src/client src/admin src/control src/server src/version
    src/monitor src/gateway src/cli
    tools/check tools/traffic tools/model tools/sim tools/simbench tools/bench tools/fuzz)
  add_subdirectory(${layer})
endforeach()

include(cmake/package.cmake)
add_subdirectory(bindings/c)
add_subdirectory(bindings/python)
add_subdirectory(packaging)
add_subdirectory(examples)
if(ROAMTREE_TESTS)
  add_subdirectory(tests)
endif()
