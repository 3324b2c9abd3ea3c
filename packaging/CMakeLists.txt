# Install rules, and the three Debian packages that `make package` leaves in build/.
if(NOT TARGET fogrelay-fog)
  return()  # Sanitizer builds have no static fog node, and are not packaged.
endif()
include(GNUInstallDirs)

set(server_services origin edge scheduler packager enrolment dashboard)
set(server_configs cluster origin edge scheduler packager enrolment operator player)
set(fog_services fog)
set(fog_configs fog)
install(TARGETS fogrelay COMPONENT server)
install(TARGETS fogrelay-fog COMPONENT fog)
install(FILES ../examples/deployment/deployment.toml
        DESTINATION ${CMAKE_INSTALL_DATADIR}/fogrelay COMPONENT server)
install(FILES prometheus/alerts.yml prometheus/prometheus.yml
        DESTINATION ${CMAKE_INSTALL_DATADIR}/fogrelay/prometheus COMPONENT server)
install(FILES grafana/fogrelay.json DESTINATION ${CMAKE_INSTALL_DATADIR}/fogrelay/grafana
        COMPONENT server)
install(FILES nginx-cache.conf DESTINATION ${CMAKE_INSTALL_DATADIR}/fogrelay COMPONENT server)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ TYPE DOC COMPONENT server)

set(server_package fogrelay)
set(fog_package fogrelay-fog)
set(library_package libfogrelay)
foreach(component server fog library)
  set(package ${${component}_package})
  string(TOUPPER ${component} component_key)
  set(CPACK_DEBIAN_${component_key}_PACKAGE_NAME ${package})
  install(FILES ${PROJECT_SOURCE_DIR}/LICENSE RENAME copyright
          DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/${package} COMPONENT ${component})
  if(NOT ${component}_services)
    continue()
  endif()

  # Only a package has the units and /etc files: they name /usr/bin and need its user account.
  list(TRANSFORM ${component}_services REPLACE "(.+)" "fogrelay-\\1.service" OUTPUT_VARIABLE units)
  list(TRANSFORM units PREPEND systemd/ OUTPUT_VARIABLE unit_files)
  list(TRANSFORM ${component}_configs REPLACE "(.+)" "config/\\1.toml" OUTPUT_VARIABLE config_files)
  install(FILES ${unit_files} DESTINATION /lib/systemd/system COMPONENT ${component}
          EXCLUDE_FROM_ALL)
  install(FILES ${config_files} DESTINATION /etc/${package} COMPONENT ${component} EXCLUDE_FROM_ALL)

  set(control_directory ${CMAKE_CURRENT_BINARY_DIR}/${package})
  list(TRANSFORM ${component}_configs REPLACE "(.+)" "/etc/${package}/\\1.toml\n"
       OUTPUT_VARIABLE conffiles)
  file(WRITE ${control_directory}/conffiles ${conffiles})
  list(JOIN units " " unit_names)
  foreach(script postinst prerm)
    configure_file(debian/${script}.in ${control_directory}/${script} @ONLY)
  endforeach()
  set(CPACK_DEBIAN_${component_key}_PACKAGE_CONTROL_EXTRA
      ${control_directory}/conffiles ${control_directory}/postinst ${control_directory}/prerm)
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_ALL server fog library)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "fogrelay maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Live stream relay through edges and home fog nodes")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION video)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)

set(CPACK_DEBIAN_SERVER_DESCRIPTION "Every role, the player, the operator's commands and the pages.")
# FFmpeg and libsrt are loaded with dlopen, which dpkg-shlibdeps cannot see.
set(CPACK_DEBIAN_SERVER_PACKAGE_DEPENDS
    "adduser, libavcodec59, libavformat59, libavutil57, libsrt1.5-openssl, libswscale6, procps")
set(CPACK_DEBIAN_SERVER_PACKAGE_SUGGESTS "etcd-server, prometheus")
set(CPACK_DEBIAN_SERVER_PACKAGE_RECOMMENDS rsync)
set(CPACK_DEBIAN_FOG_DESCRIPTION "The fog node alone, as a small static program for homes.")
set(CPACK_DEBIAN_FOG_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_FOG_PACKAGE_SHLIBDEPS OFF)
set(CPACK_DEBIAN_LIBRARY_DESCRIPTION "The player as a C library, with its header and build files.")
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
include(CPack)
