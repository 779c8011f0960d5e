roamtree_layer(monitor USES roamtree_server roamtree_admin roamtree_version
                            PkgConfig::httplib PkgConfig::prometheus)

# The status page is compiled in, as one entry of a list for each of its files.
file(GLOB page_files CONFIGURE_DEPENDS page/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page_files})
foreach(path ${page_files})
  cmake_path(GET path FILENAME name)
  file(READ ${path} text)
  string(APPEND entries "{\"${name}\", R\"page(${text})page\"},\n")
endforeach()
file(CONFIGURE OUTPUT page_files.inc CONTENT "@entries@" @ONLY)
target_include_directories(roamtree_monitor PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
