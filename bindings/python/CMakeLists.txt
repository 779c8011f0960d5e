# The Python package, complete in build/python/roamtree. The target `wheel` packs it into build/dist.

# Debian's headers belong to Debian's Python, which need not be first on the path.
find_program(Python3_EXECUTABLE python3 HINTS /usr/bin)
find_package(Python3 3.11 COMPONENTS Interpreter Development.Module)
# An interpreter cannot load a module that needs a sanitizer's runtime.
if(NOT Python3_FOUND OR ROAMTREE_SANITIZE OR ROAMTREE_FUZZ)
  return()
endif()

set(package ${PROJECT_BINARY_DIR}/python/roamtree)
Python3_add_library(python_module MODULE native.cc)
target_link_libraries(python_module PRIVATE roamtree::c)
# With the stable ABI, one build serves Python 3.11 and every later version.
target_compile_definitions(python_module PRIVATE Py_LIMITED_API=0x030b0000)
set_target_properties(python_module PROPERTIES
  OUTPUT_NAME _native.abi3
  LIBRARY_OUTPUT_DIRECTORY ${package}
  CXX_VISIBILITY_PRESET hidden
  BUILD_WITH_INSTALL_RPATH ON
  INSTALL_RPATH $ORIGIN)

file(GLOB sources CONFIGURE_DEPENDS roamtree/*.py roamtree/*.pyi roamtree/py.typed)
add_custom_target(python ALL
  COMMAND ${CMAKE_COMMAND} -E copy_if_different ${sources}
          $<TARGET_SONAME_FILE:roamtree_c> $<TARGET_SONAME_FILE:roamtree_library> ${package}
  DEPENDS python_module
  COMMENT "Copying the Python package")
add_dependencies(programs python)

# Named after the version, since a wheel must hold no other version's description.
set(unpacked ${CMAKE_CURRENT_BINARY_DIR}/unpacked-${PROJECT_VERSION})
set(description ${unpacked}/roamtree-${PROJECT_VERSION}.dist-info)
configure_file(METADATA.in ${description}/METADATA)
configure_file(WHEEL.in ${description}/WHEEL)
configure_file(${PROJECT_SOURCE_DIR}/LICENSE ${description}/LICENSE COPYONLY)
add_custom_target(wheel
  COMMAND ${CMAKE_COMMAND} -E rm -rf ${unpacked}/roamtree ${PROJECT_BINARY_DIR}/dist
  COMMAND ${CMAKE_COMMAND} -E make_directory ${unpacked}/roamtree ${PROJECT_BINARY_DIR}/dist
  COMMAND ${CMAKE_COMMAND} -E copy ${sources} $<TARGET_FILE:python_module>
          $<TARGET_SONAME_FILE:roamtree_c> $<TARGET_SONAME_FILE:roamtree_library> ${unpacked}/roamtree
  COMMAND ${CMAKE_STRIP} --strip-debug ${unpacked}/roamtree/$<TARGET_SONAME_FILE_NAME:roamtree_library>
  COMMAND Python3::Interpreter -m wheel pack ${unpacked} --dest-dir ${PROJECT_BINARY_DIR}/dist
  DEPENDS python_module
  COMMENT "Packing the wheel")
