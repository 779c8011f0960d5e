# libroamtree_c, the C interface: find_package(roamtree) and roamtree::c, or pkg-config roamtree.
#
# It is a thin layer on the C++ library, and has a name of its own because its interface is stable
# and the C++ library's is not.

set(exported_symbols ${CMAKE_CURRENT_SOURCE_DIR}/exported_symbols.map)
add_library(roamtree_c SHARED calls.cc claim_call.cc options.cc queue.cc range_calls.cc step_calls.cc
                              watch_call.cc)
add_library(roamtree::c ALIAS roamtree_c)
target_link_libraries(roamtree_c PRIVATE roamtree::client)
target_link_options(roamtree_c PRIVATE LINKER:--version-script=${exported_symbols})
target_compile_definitions(roamtree_c PRIVATE ROAMTREE_VERSION="${PROJECT_VERSION}")
target_include_directories(roamtree_c PRIVATE ${PROJECT_SOURCE_DIR}/src INTERFACE
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
# The C++ library is always beside it: in the build folder, once installed, and in Python's package.
set_target_properties(roamtree_c PROPERTIES
  EXPORT_NAME c
  SOVERSION 1
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}
  BUILD_WITH_INSTALL_RPATH ON
  INSTALL_RPATH $ORIGIN
  LINK_DEPENDS ${exported_symbols})
install(TARGETS roamtree_c EXPORT roamtree)

file(RELATIVE_PATH from_libraries_to_headers ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(roamtree.pc.in roamtree.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/roamtree.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
