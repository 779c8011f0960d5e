# Every library comes from Debian 12's packages, which scripts/build installs.

find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(absl REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(Boost REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
if(ROAMTREE_CLIENT_ONLY)
  return()
endif()

find_package(CLI11 REQUIRED)
find_package(tomlplusplus REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
# Static, so that src/store/gentle_sync.cc can step in.
find_library(lmdb_archive liblmdb.a REQUIRED)
# The C++ build, whose errors run destructors.
find_library(lua_library lua5.1-c++ REQUIRED)
pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)

if(ROAMTREE_TESTS)
  find_package(GTest REQUIRED)
  find_package(benchmark QUIET)
  enable_testing()
endif()
