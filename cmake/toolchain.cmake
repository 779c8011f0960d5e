# How everything is compiled.

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

# A user's compiler may have warnings that ours lacks, which must not stop the client from building.
add_compile_options(-Wall -Wextra -Wshadow $<$<NOT:$<BOOL:${ROAMTREE_CLIENT_ONLY}>>:-Werror>
                    -Wno-missing-field-initializers -fno-omit-frame-pointer -fno-semantic-interposition)
# GCC 12 reports these inside its own std::string and std::optional (GCC bugs 105329 and 80635).
add_compile_options("$<$<CXX_COMPILER_ID:GNU>:-Wno-restrict;-Wno-maybe-uninitialized>")

# A unity build includes its sources by their full paths, which would make each clone's objects differ.
add_compile_options(-fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=)
# There, Clang would take one source's local names to shadow its neighbours' private ones.
if(CMAKE_UNITY_BUILD AND CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
  add_compile_options(-Wno-shadow)
endif()

if(ROAMTREE_SANITIZE)
  # With all the checks to optimise, -O2 takes far longer to compile.
  add_compile_options(-O1 -fsanitize=${ROAMTREE_SANITIZE} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${ROAMTREE_SANITIZE})
endif()
if(ROAMTREE_FUZZ)
  if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
    message(FATAL_ERROR "ROAMTREE_FUZZ needs libFuzzer: configure with -DCMAKE_CXX_COMPILER=clang++-16")
  endif()
  add_compile_options(-fsanitize=fuzzer-no-link)
  add_link_options(-fsanitize=fuzzer-no-link)
endif()
if(ROAMTREE_PLANTED_BUGS)
  add_compile_definitions(ROAMTREE_PLANTED_BUGS)
endif()

find_program(CCACHE ccache)
if(CCACHE AND NOT CMAKE_CXX_COMPILER_LAUNCHER)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
endif()
