# The static fogrelay-fog for routers. It compiles its own copy of the sources, because Debian has
# fmt and spdlog only as shared libraries. tools/build-static-fog also uses this directory as a
# project of its own, to cross-compile without the other roles' dependencies.
cmake_minimum_required(VERSION 3.25)
if(CMAKE_SOURCE_DIR STREQUAL CMAKE_CURRENT_SOURCE_DIR)
  file(STRINGS ../../../CMakeLists.txt project_line REGEX "^project")
  string(REGEX MATCH "[0-9]+\\.[0-9]+\\.[0-9]+" version "${project_line}")
  project(fogrelay_fog VERSION ${version} LANGUAGES CXX)
  set(CMAKE_CXX_STANDARD 20)
  set(CMAKE_CXX_EXTENSIONS OFF)
endif()

# Most of the resident memory is code, so only what runs for each packet is optimized for speed.
file(GLOB forwarding_sources CONFIGURE_DEPENDS ../../roles/fog/forwarder.cpp
     ../../wire/stripe_packet.cpp ../../wire/rtp_payload.cpp ../../transport/paced_network.cpp
     ../../transport/send_window.cpp ../../drivers/posix/udp_socket.cpp ../../drivers/webrtc/srtp*.cpp)
file(GLOB other_sources CONFIGURE_DEPENDS ../../base/*.cpp ../../wire/*.cpp ../../transport/*.cpp
     ../../policy/*.cpp ../../roles/fog/*.cpp ../../drivers/posix/*.cpp ../../drivers/webrtc/*.cpp
     ../../drivers/config_file/*.cpp ../config/*.cpp ../fog_service/*.cpp main.cpp)
list(REMOVE_ITEM other_sources ${forwarding_sources})
add_executable(fogrelay-fog ${forwarding_sources} ${other_sources})
include(../config/commit.cmake)
add_commit_source(fogrelay-fog)
set_source_files_properties(${other_sources} PROPERTIES COMPILE_OPTIONS -Os)
set_target_properties(fogrelay-fog PROPERTIES POSITION_INDEPENDENT_CODE OFF
                                              EXPORT_COMPILE_COMMANDS OFF)
set_property(SOURCE main.cpp ../fog_service/fog_command.cpp APPEND PROPERTY COMPILE_DEFINITIONS
             FOGRELAY_VERSION="${PROJECT_VERSION}")
target_include_directories(fogrelay-fog PRIVATE ../..)
target_compile_definitions(fogrelay-fog PRIVATE FMT_HEADER_ONLY _FILE_OFFSET_BITS=64)
target_compile_options(fogrelay-fog PRIVATE -O2 -g0 -fPIE -ffunction-sections -fdata-sections
                       -fstack-protector-strong -Wno-psabi)
# glibc has no static position-independent executables for 32-bit ARM.
target_link_options(fogrelay-fog PRIVATE $<IF:$<EQUAL:${CMAKE_SIZEOF_VOID_P},4>,-static,-static-pie>
                    -s -Wl,--gc-sections)
# Saves 120 KB. Only the linker for amd64, whose program is the largest, has the option.
include(CheckLinkerFlag)
check_linker_flag(CXX -Wl,--fatal-warnings,-z,pack-relative-relocs has_packed_relocations)
if(has_packed_relocations)
  target_link_options(fogrelay-fog PRIVATE -Wl,-z,pack-relative-relocs)
endif()
target_link_libraries(fogrelay-fog PRIVATE sodium miniupnpc natpmp nettle)
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")  # The sanitizer runtimes cannot be linked statically.
  set_target_properties(fogrelay-fog PROPERTIES EXCLUDE_FROM_ALL ON)
endif()
