# The static fogrelay-fog for routers. It compiles its own copy of the sources, because Debian has
# fmt and spdlog only as shared libraries. tools/build-static-fog also uses this directory as a
# project of its own, to cross-compile without the other roles' dependencies.
cmake_minimum_required(VERSION 3.25)
if(CMAKE_SOURCE_DIR STREQUAL CMAKE_CURRENT_SOURCE_DIR)
  file(STRINGS ../../../CMakeLists.txt project_line REGEX "^project")
  string(REGEX MATCH "[0-9]+\\.[0-9]+\\.[0-9]+" version "${project_line}")
  project(fogrelay_fog VERSION ${version} LANGUAGES C CXX)
  set(CMAKE_CXX_STANDARD 20)
  set(CMAKE_CXX_EXTENSIONS OFF)
  include(cross.cmake)
endif()

# Most of the resident memory is code, so only what runs for each packet is optimized for speed.
file(GLOB forwarding_sources CONFIGURE_DEPENDS ../../roles/fog/forwarder.cpp
     ../../wire/stripe_packet.cpp ../../wire/rtp_payload.cpp ../../transport/paced_network.cpp
     ../../transport/send_window.cpp ../../drivers/posix/udp_socket.cpp ../../drivers/webrtc/srtp*.cpp)
file(GLOB other_sources CONFIGURE_DEPENDS ../../base/*.cpp ../../wire/*.cpp ../../transport/*.cpp
     ../../policy/*.cpp ../../roles/fog/*.cpp ../../drivers/posix/*.cpp ../../drivers/webrtc/*.cpp
     ../../drivers/config_file/*.cpp ../config/*.cpp ../fog_service/*.cpp main.cpp)
list(REMOVE_ITEM other_sources ${forwarding_sources})
# The linker would discard these. Omitting them saves compile time for each architecture.
list(FILTER other_sources EXCLUDE REGEX
     "/(.*_model|admission|rendition_mix|origin_.*|overflow_url|gossip|stream_counter)\\.cpp$")
add_executable(fogrelay-fog ${forwarding_sources} ${other_sources})
include(../config/commit.cmake)
add_commit_source(fogrelay-fog)
set_source_files_properties(${other_sources} PROPERTIES
                            COMPILE_OPTIONS $<IF:$<CXX_COMPILER_ID:Clang>,-Oz,-Os>)
set_target_properties(fogrelay-fog PROPERTIES POSITION_INDEPENDENT_CODE OFF
                                              EXPORT_COMPILE_COMMANDS OFF)
set_property(SOURCE main.cpp ../fog_service/fog_command.cpp APPEND PROPERTY COMPILE_DEFINITIONS
             FOGRELAY_VERSION="${PROJECT_VERSION}")
target_include_directories(fogrelay-fog PRIVATE ../..)
target_compile_definitions(fogrelay-fog PRIVATE FMT_HEADER_ONLY _FILE_OFFSET_BITS=64)
target_compile_options(fogrelay-fog PRIVATE -O2 -g0 -ffunction-sections -fdata-sections
                       -fstack-protector-strong -Wno-psabi)
target_link_options(fogrelay-fog PRIVATE -s -Wl,--gc-sections)
if(NOT CMAKE_CROSSCOMPILING)
  target_compile_options(fogrelay-fog PRIVATE -fPIE)
  target_link_options(fogrelay-fog PRIVATE -static-pie)
  # Saves 120 KB. Only the linker for amd64 has the option.
  include(CheckLinkerFlag)
  check_linker_flag(CXX -Wl,--fatal-warnings,-z,pack-relative-relocs has_packed_relocations)
  if(has_packed_relocations)
    target_link_options(fogrelay-fog PRIVATE -Wl,-z,pack-relative-relocs)
  endif()
endif()
target_link_libraries(fogrelay-fog PRIVATE sodium miniupnpc natpmp nettle)
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")  # The sanitizer runtimes cannot be linked statically.
  set_target_properties(fogrelay-fog PROPERTIES EXCLUDE_FROM_ALL ON)
endif()
