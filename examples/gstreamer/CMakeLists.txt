cmake_minimum_required(VERSION 3.16)
project(gstfogrelay LANGUAGES C)

find_package(fogrelay 0.4 REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(gstreamer REQUIRED IMPORTED_TARGET gstreamer-base-1.0)
add_library(gstfogrelay MODULE fogrelay_source.c)
target_compile_options(gstfogrelay PRIVATE -Wall -Wextra)
target_compile_definitions(gstfogrelay PRIVATE PACKAGE="fogrelay" VERSION="${fogrelay_VERSION}")
target_link_libraries(gstfogrelay PRIVATE fogrelay::fogrelay PkgConfig::gstreamer)

add_executable(play_stream play_stream.c)
target_link_libraries(play_stream PRIVATE PkgConfig::gstreamer)
