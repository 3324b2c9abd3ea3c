include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

# The library compiles serving_sources itself, with the runtime's spdlog.h, which writes no log. Its
# own objects take precedence over the archives' members that need OpenSSL or FFmpeg.
include(sources.cmake)
add_library(libfogrelay SHARED blocking_player.cpp name_lookups.cpp nettle_cipher.cpp
            ${library_sources} ${serving_sources})
target_include_directories(libfogrelay PRIVATE ${runtime_directory})
set_target_properties(libfogrelay PROPERTIES
  OUTPUT_NAME fogrelay
  EXPORT_NAME fogrelay
  VERSION ${PROJECT_VERSION}
  SOVERSION ${PROJECT_VERSION_MAJOR}
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib
  LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_include_directories(libfogrelay PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                              $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_compile_definitions(libfogrelay PRIVATE FOGRELAY_VERSION="${PROJECT_VERSION}")
target_link_libraries(libfogrelay PRIVATE fogrelay_cmaf fogrelay_player_host fogrelay_portable
                      fogrelay_remux fogrelay_wasm cares nettle)
# nodelete: a lookup thread of drivers/portable can outlive its player.
target_link_options(libfogrelay PRIVATE LINKER:--as-needed,--gc-sections,-z,nodelete
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

# The pkg-config file is relative to its own location, so the installation can be moved.
file(RELATIVE_PATH prefix_from_pkgconfig /${CMAKE_INSTALL_LIBDIR}/pkgconfig /)
configure_file(fogrelay.pc.in fogrelay.pc @ONLY)
write_basic_package_version_file(fogrelay-config-version.cmake COMPATIBILITY SameMajorVersion)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/fogrelay)
install(TARGETS libfogrelay EXPORT fogrelay LIBRARY COMPONENT library)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/fogrelay TYPE INCLUDE COMPONENT library)
install(EXPORT fogrelay NAMESPACE fogrelay:: FILE fogrelay-config.cmake
        DESTINATION ${package_directory} COMPONENT library)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/fogrelay-config-version.cmake
        DESTINATION ${package_directory} COMPONENT library)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/fogrelay.pc
        DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig COMPONENT library)
