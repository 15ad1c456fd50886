# What `cmake --install` installs, and the Debian package that `make deb` makes of it.
include(GNUInstallDirs)

install(TARGETS baton)
install(DIRECTORY ../docs TYPE DOC PATTERN *.md EXCLUDE)
install(DIRECTORY ../bench/night DESTINATION ${CMAKE_INSTALL_DOCDIR}/bench
        PATTERN __pycache__ EXCLUDE)
install(CODE "set(source \"${PROJECT_SOURCE_DIR}\")
  set(manual \"\$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}/${CMAKE_INSTALL_DOCDIR}\")")
install(SCRIPT install_manual.cmake)
# The unit names the program by its full path, which is known only once the prefix is.
install(CODE "
  set(program \"\${CMAKE_INSTALL_PREFIX}/${CMAKE_INSTALL_BINDIR}/baton\")
  configure_file(\"${CMAKE_CURRENT_SOURCE_DIR}/baton.service.in\"
                 \"${CMAKE_CURRENT_BINARY_DIR}/baton.service\" @ONLY)")
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/baton.service DESTINATION lib/systemd/system)
install(FILES etcd-for-baton.conf DESTINATION lib/systemd/system/etcd.service.d RENAME baton.conf)
install(FILES baton.sysusers DESTINATION lib/sysusers.d RENAME baton.conf)

set(CPACK_GENERATOR DEB)
set(CPACK_SET_DESTDIR ON)
set(CPACK_INSTALL_PREFIX /usr)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Baton developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "transactional store that speaks the PostgreSQL protocol")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "A multi-version store with automatic failover, whose snapshots can be handed
between sessions on any of its nodes.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "init-system-helpers, systemd | systemd-sysusers, tzdata")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "etcd-server (>= 3.4), etcd-client, postgresql-client")
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
