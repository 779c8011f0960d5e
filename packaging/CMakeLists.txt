# The Debian package, from `cpack` in the build folder.

# The template for a machine with several servers is the server's unit, with places of its own.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS roamtree.service)
file(READ roamtree.service unit)
string(REPLACE "Description=roamtree server" "Description=roamtree server %i" unit "${unit}")
string(REPLACE "StateDirectory=roamtree" "StateDirectory=roamtree-instances/%i" unit "${unit}")
string(REPLACE "RuntimeDirectory=roamtree" "RuntimeDirectory=roamtree-%i" unit "${unit}")
string(REPLACE "/run/roamtree.flags" "/run/roamtree-%i.flags" unit "${unit}")
string(REPLACE " $FLAGS" " --instance %i $FLAGS" unit "${unit}")
file(WRITE ${CMAKE_CURRENT_BINARY_DIR}/roamtree@.service "${unit}")

# These have fixed places, so a plain `cmake --install` leaves them out.
install(FILES roamtree.service ${CMAKE_CURRENT_BINARY_DIR}/roamtree@.service roamtree-gateway.service
        DESTINATION /lib/systemd/system COMPONENT service EXCLUDE_FROM_ALL)
install(FILES roamtree.toml gateway.toml DESTINATION /etc/roamtree COMPONENT service EXCLUDE_FROM_ALL)

set(ROAMTREE_PACKAGER "The roamtree maintainers <maintainers@roamtree.example>" CACHE STRING
    "The name and address of whoever answers for the Debian package")
install(CODE "execute_process(COMMAND_ERROR_IS_FATAL ANY COMMAND
  python3 [[${CMAKE_CURRENT_SOURCE_DIR}/install_documents.py]] [[${PROJECT_SOURCE_DIR}]]
  \"\$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}/${CMAKE_INSTALL_DOCDIR}\"
  ${PROJECT_VERSION} [[${ROAMTREE_PACKAGER}]])")
# Debian's PHP looks in /usr/share/php.
install(DIRECTORY ${PROJECT_SOURCE_DIR}/bindings/php/ DESTINATION ${CMAKE_INSTALL_DATADIR}/php COMPONENT php)
install(FILES copyright TYPE DOC)
# LMDB is linked in.
install(FILES /usr/share/doc/liblmdb0/copyright TYPE DOC RENAME copyright.lmdb OPTIONAL)

set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_GROUPING ALL_COMPONENTS_IN_ONE)
set(CPACK_PACKAGE_CONTACT ${ROAMTREE_PACKAGER})
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "distributed, replicated B-tree")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
"An ordered index over many servers, whose operations fetch nodes or ship
themselves. This package holds the server, the gateway for Redis clients, the
command, the C and C++ client libraries, and tools to test and measure it.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA conffiles postinst prerm triggers)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)
include(CPack)
