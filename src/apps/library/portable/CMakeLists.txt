# The portable library: fogrelay_start_player() and the calls that apply to its result. It compiles
# its dependencies from source, so a target needs only a C++20 compiler. See docs/library.md.
cmake_minimum_required(VERSION 3.25)
cmake_path(SET repository NORMALIZE ${CMAKE_CURRENT_SOURCE_DIR}/../../../..)
file(STRINGS ${repository}/CMakeLists.txt project_line REGEX "^project")
string(REGEX MATCH "[0-9]+\\.[0-9]+\\.[0-9]+" version "${project_line}")
project(fogrelay_portable VERSION ${version} LANGUAGES C CXX)
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_C_VISIBILITY_PRESET hidden)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_VISIBILITY_INLINES_HIDDEN ON)
option(BUILD_SHARED_LIBS "Build a shared library instead of a static one" ON)
include(../sources.cmake)
include(${repository}/packaging/cross/dependencies.cmake)
fetch_source_packages(libisal mbedtls)
link_host_headers(boost fmt nlohmann protozero tl)
file(CREATE_LINK ${DEPENDENCY_DIRECTORY}/libisal/include ${include_directory}/isa-l SYMBOLIC)
include_directories(SYSTEM ${DEPENDENCY_DIRECTORY}/mbedtls/include)
include_directories(${source_directory} ${runtime_directory})
add_compile_definitions("MBEDTLS_CONFIG_FILE=<mbedtls_config.h>")

add_library(dependencies OBJECT ${DEPENDENCY_DIRECTORY}/libisal/erasure_code/ec_base.c
            ${runtime_directory}/erasure_kernel.cpp
            ${DEPENDENCY_DIRECTORY}/mbedtls/library/aes.c
            ${DEPENDENCY_DIRECTORY}/mbedtls/library/platform_util.c)
target_include_directories(dependencies PRIVATE ${DEPENDENCY_DIRECTORY}/libisal/include)
target_compile_options(dependencies PRIVATE -O2 -w)

find_sources(player_sources base/*.cpp wire/*.cpp transport/*.cpp policy/*.cpp roles/player/*.cpp
             drivers/portable/*.cpp drivers/wasm/cluster_description.cpp media/cmaf/*.cpp
             media/remux/*.cpp)
list(FILTER player_sources EXCLUDE REGEX "/chunk_cipher\\.cpp$")
add_library(fogrelay ${library_sources} ${serving_sources} ${container_sources} ${player_sources}
            ${runtime_directory}/mbedtls_cipher.cpp ${runtime_directory}/fmt_library.cpp)
target_include_directories(fogrelay PUBLIC ${repository}/include)
target_precompile_headers(fogrelay PRIVATE ${runtime_directory}/prelude.h)
if(CMAKE_DISABLE_PRECOMPILE_HEADERS)
  target_compile_options(fogrelay PRIVATE "SHELL:-include \"${runtime_directory}/prelude.h\"")
endif()
target_compile_options(fogrelay PRIVATE -Os -Wno-narrowing -Wno-psabi)
# Only what runs for each packet or byte is optimized for speed.
find_sources(hot_sources wire/coding/*.cpp wire/stripe_packet.cpp media/remux/frame_splitters.cpp
             media/remux/mp4_fragment.cpp media/containers/ts/*.cpp roles/player/chunks/*.cpp
             drivers/portable/cipher_instructions.cpp)
set_source_files_properties(${hot_sources} PROPERTIES COMPILE_OPTIONS -O2 SKIP_PRECOMPILE_HEADERS ON)
set_property(SOURCE ${hot_sources} APPEND PROPERTY COMPILE_OPTIONS -include${runtime_directory}/prelude.h)
if(CMAKE_SYSTEM_PROCESSOR MATCHES "aarch64" AND NOT APPLE)  # The file tests the processor first.
  set_property(SOURCE ${source_directory}/drivers/portable/cipher_instructions.cpp APPEND
               PROPERTY COMPILE_OPTIONS -march=armv8-a+crypto)
endif()
target_compile_definitions(fogrelay PRIVATE FOGRELAY_VERSION="${PROJECT_VERSION}" JSON_NO_IO
                           "FMT_STATIC_THOUSANDS_SEPARATOR=','")
find_package(Threads REQUIRED)
target_link_libraries(fogrelay PRIVATE sodium dependencies Threads::Threads)
if(WIN32)
  file(CONFIGURE OUTPUT ${include_directory}/arpa/inet.h CONTENT "#include <ws2tcpip.h>\n")
  target_compile_definitions(fogrelay PRIVATE _WIN32_WINNT=0x0a00 NOMINMAX WIN32_LEAN_AND_MEAN
                             FOGRELAY_EXPORTS)
  target_link_libraries(fogrelay PRIVATE ws2_32 mswsock)
  target_link_options(fogrelay PRIVATE -static LINKER:--gc-sections)
elseif(APPLE)
  target_link_options(fogrelay PRIVATE LINKER:-dead_strip,-x)
else()
  # nodelete: a lookup thread of drivers/portable can outlive its player.
  target_link_options(fogrelay PRIVATE LINKER:--gc-sections,--no-undefined,-z,nodelete
                      LINKER:--version-script=${source_directory}/apps/library/exports.map)
endif()
option(STRIP_LIBRARY "Omit the symbols that only a debugger or a profiler reads" ON)
if(STRIP_LIBRARY)
  target_link_options(fogrelay PRIVATE -s)
endif()

add_executable(serve_stream ${repository}/examples/library/serve_stream.c)
target_link_libraries(serve_stream PRIVATE fogrelay)
target_link_options(serve_stream PRIVATE -Os -s)
