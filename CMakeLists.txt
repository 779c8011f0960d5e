cmake_minimum_required(VERSION 3.25)
project(roamtree VERSION 0.11.0 LANGUAGES CXX
        DESCRIPTION "A distributed B-tree whose operations fetch nodes or ship themselves")

include(CMakeDependentOption)

# Builds just the C++ and C libraries and the Python package, which need none of the server's
# libraries. It is on when another project includes this one (journal/installing-the-client.md).
string(COMPARE NOTEQUAL ${PROJECT_SOURCE_DIR} ${CMAKE_SOURCE_DIR} is_included)
option(ROAMTREE_CLIENT_ONLY "Build only the client libraries" ${is_included})
cmake_dependent_option(ROAMTREE_TESTS "Build the unit tests" ON "NOT ROAMTREE_CLIENT_ONLY" OFF)
# Shows that the simulator's checks catch real bugs; journal/simulator.md has the first seed that
# caught each. It is off because such a build can lose data. Turn it on, in a build folder of its
# own, after changing the simulator or the checker, as `scripts/test planted` does.
option(ROAMTREE_PLANTED_BUGS "Compile in bugs that the checks must catch. Never for real data" OFF)
# Finds inputs that crash a parser; journal/fault-tests.md has the runs. It is off because it needs
# clang. Turn it on after changing a parser or a format, as `scripts/test fuzz` does.
option(ROAMTREE_FUZZ "Build the fuzzers in tools/fuzz. Needs clang" OFF)
# Finds memory errors, undefined behaviour and races; that gain was not measured. It is off because
# the programs run several times slower (journal/simulator.md). Turn it on to trace a crash, as
# `scripts/test address` and `scripts/test thread` do.
set(ROAMTREE_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")
set(ROAMTREE_COMMIT "" CACHE STRING "The commit to report, if the sources do not tell it")

include(cmake/toolchain.cmake)
include(cmake/dependencies.cmake)
include(cmake/layers.cmake)

# From the bottom up. A layer may use only those before it.
foreach(layer src/base proto src/tree src/flow src/net src/routing src/walk src/balance src/client)
  add_subdirectory(${layer})
endforeach()

include(cmake/package.cmake)
add_subdirectory(bindings/c)
# A project that includes the client gets no target but those whose names begin with "roamtree".
if(ROAMTREE_CLIENT_ONLY AND is_included)
  return()
endif()

# All that is installed, without the tests.
add_custom_target(programs)
add_dependencies(programs roamtree_library roamtree_c)
add_subdirectory(bindings/python)
if(ROAMTREE_CLIENT_ONLY)
  return()
endif()

foreach(layer
    src/store src/raft src/replica src/group src/home src/backup src/admin src/control src/server
    src/version src/monitor src/gateway src/cli
    tools/check tools/traffic tools/model tools/sim tools/bench
    tools/cost tools/fuzz)
  add_subdirectory(${layer})
endforeach()

add_subdirectory(packaging)
add_subdirectory(examples)
if(ROAMTREE_TESTS)
  add_subdirectory(tests)
endif()
