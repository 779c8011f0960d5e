roamtree_layer(bench USES roamtree_traffic roamtree_cli)
roamtree_program(roamtree-bench bench)

# The drivers for etcd and Redis, if their libraries are here: see [peers] in scripts/packages.txt.
pkg_check_modules(peer_libraries QUIET IMPORTED_TARGET hiredis libnghttp2)
if(peer_libraries_FOUND)
  add_custom_command(
    OUTPUT etcd.pb.cc etcd.pb.h
    COMMAND protobuf::protoc -I ${CMAKE_CURRENT_SOURCE_DIR}/peers --cpp_out=lite:. etcd.proto
    DEPENDS peers/etcd.proto)
  set_source_files_properties(etcd.pb.cc PROPERTIES COMPILE_OPTIONS -w)
  file(GLOB peer_sources CONFIGURE_DEPENDS peers/*.cc)
  target_sources(roamtree_bench PRIVATE ${peer_sources} etcd.pb.cc)
  target_include_directories(roamtree_bench SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
  target_compile_definitions(roamtree_bench PRIVATE ROAMTREE_PEERS)
  target_link_libraries(roamtree_bench PRIVATE PkgConfig::peer_libraries)
endif()
add_executable(loadgen ../loadgen.cc)
target_compile_options(loadgen PRIVATE -w)
target_link_libraries(loadgen roamtree_bench)
set_target_properties(loadgen PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
