# Only the layers that report the version use this one, so a new commit compiles version.cc and
# links the `roamtree` command, and nothing else that is installed.
roamtree_layer(version)

set(stamp ${CMAKE_CURRENT_BINARY_DIR}/stamp.h)
add_custom_target(version_stamp
  COMMAND ${CMAKE_COMMAND} -DSOURCES=${PROJECT_SOURCE_DIR} -DVERSION=${PROJECT_VERSION}
          -DCOMMIT=${ROAMTREE_COMMIT} -DSTAMP=${stamp} -P ${CMAKE_CURRENT_SOURCE_DIR}/stamp.cmake
  BYPRODUCTS ${stamp}
  COMMENT "Looking up the commit")
target_sources(roamtree_version PRIVATE ${stamp})
target_include_directories(roamtree_version PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
