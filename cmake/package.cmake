# What `cmake --install` gives a user besides the programs: find_package(roamtree).
#
# The library is one shared object that holds the layers below it and exports only what the public
# header declares, so a user's build needs to know none of roamtree's dependencies.

include(CMakePackageConfigHelpers)

set(exported_symbols ${CMAKE_CURRENT_LIST_DIR}/exported_symbols.map)
add_library(roamtree_library SHARED $<TARGET_OBJECTS:roamtree_client>)
add_library(roamtree::client ALIAS roamtree_library)
target_link_libraries(roamtree_library PRIVATE roamtree_client)
target_link_options(roamtree_library PRIVATE LINKER:--version-script=${exported_symbols})
target_compile_features(roamtree_library INTERFACE cxx_std_20)
target_include_directories(roamtree_library INTERFACE
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
set_target_properties(roamtree_library PROPERTIES
  OUTPUT_NAME roamtree
  EXPORT_NAME client
  VERSION ${PROJECT_VERSION}
  SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR}
  LINK_DEPENDS ${exported_symbols})

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/roamtree)
install(TARGETS roamtree_library EXPORT roamtree)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/ TYPE INCLUDE)
install(EXPORT roamtree NAMESPACE roamtree:: FILE roamtreeConfig.cmake DESTINATION ${package_folder})
write_basic_package_version_file(roamtreeConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/roamtreeConfigVersion.cmake DESTINATION ${package_folder})
