# Compiles the libraries of fogrelay-fog from Debian's source packages, for a target with musl.
add_compile_options(-flto)
# Zig compiles the C and C++ libraries when it links. With -Os, its memmove copies single bytes.
add_link_options(-static -flto -O2)
if(CMAKE_SIZEOF_VOID_P EQUAL 8)
  add_compile_options(-fPIE)
  add_link_options(-pie)
endif()
include(../../../packaging/cross/dependencies.cmake)
fetch_source_packages(libnatpmp miniupnpc nettle)
link_host_headers(boost CLI fmt miniupnpc natpmp.h natpmp_declspec.h nettle nlohmann protozero
                  spdlog tl toml++)

# Defines the object library `name` from the files of `package` that match the further arguments.
function(add_source_library name package)
  list(TRANSFORM ARGN PREPEND ${DEPENDENCY_DIRECTORY}/${package}/)
  file(GLOB sources ${ARGN})
  add_library(${name} OBJECT ${sources})
  target_compile_options(${name} PRIVATE -w)
  target_compile_definitions(${name} PRIVATE _GNU_SOURCE)
endfunction()

add_source_library(natpmp libnatpmp natpmp.c getgateway.c)
target_compile_options(natpmp PRIVATE -Os)
target_compile_definitions(natpmp PRIVATE ENABLE_STRNATPMPERR)

add_source_library(miniupnpc miniupnpc/src addr_is_reserved.c connecthostport.c igd_desc_parse.c
                   minisoap.c minissdpc.c miniupnpc.c miniwget.c minixml.c portlistingparse.c
                   receivedata.c upnpcommands.c upnpdev.c upnperrors.c upnpreplyparse.c)
file(STRINGS ${DEPENDENCY_DIRECTORY}/miniupnpc/VERSION MINIUPNPC_VERSION)
configure_file(${DEPENDENCY_DIRECTORY}/miniupnpc/miniupnpcstrings.h.cmake include/miniupnpcstrings.h)
target_include_directories(miniupnpc PRIVATE ${DEPENDENCY_DIRECTORY}/miniupnpc/include)
target_compile_options(miniupnpc PRIVATE -Os)
target_compile_definitions(miniupnpc PRIVATE MINIUPNPC_SET_SOCKET_TIMEOUT)

add_source_library(nettle nettle aes-enc*.c aes-set-key-internal.c aes128-enc*.c aes128-set-enc*.c
                   ctr.c ctr16.c hmac.c hmac-sha1.c hmac-sha256.c memxor.c memxor3.c sha1.c
                   sha1-*.c sha256.c sha256-*.c write-be32.c)
target_compile_options(nettle PRIVATE -O2 -idirafter ${include_directory}/nettle)
target_compile_definitions(nettle PRIVATE
                           $<$<STREQUAL:${CMAKE_C_BYTE_ORDER},BIG_ENDIAN>:WORDS_BIGENDIAN>)

# libc++ 19 has std::jthread only as an experimental feature.
add_compile_definitions(_LIBCPP_ENABLE_EXPERIMENTAL)
add_compile_definitions(_LARGEFILE64_SOURCE)  # spdlog calls fstat64.
add_compile_options(-Wno-narrowing
  "SHELL:-include \"${CMAKE_CURRENT_LIST_DIR}/../../drivers/wasm/runtime/prelude.h\"")
