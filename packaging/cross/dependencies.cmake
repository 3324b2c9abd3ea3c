# For builds that use none of the host's libraries. Defines the object library `sodium`.
set(HEADER_DIRECTORY /usr/include CACHE PATH "Has the header-only libraries, such as boost/")
set(DEPENDENCY_DIRECTORY ${PROJECT_BINARY_DIR}/debian-sources CACHE PATH
    "Has a directory for each source package, such as libsodium/")
set(include_directory ${PROJECT_BINARY_DIR}/include)
file(MAKE_DIRECTORY ${include_directory})
include_directories(SYSTEM ${include_directory})

# Unpacks the Debian source packages that DEPENDENCY_DIRECTORY lacks.
function(fetch_source_packages)
  foreach(package ${ARGN})
    if(NOT EXISTS ${DEPENDENCY_DIRECTORY}/${package})
      list(APPEND missing_packages ${package})
    endif()
  endforeach()
  if(missing_packages)
    execute_process(COMMAND ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/../../tools/fetch-debian-sources
                            ${DEPENDENCY_DIRECTORY} ${missing_packages} COMMAND_ERROR_IS_FATAL ANY)
  endif()
endfunction()

# Links keep the host's C library off the target's include path.
function(link_host_headers)
  foreach(name ${ARGN})
    file(CREATE_LINK ${HEADER_DIRECTORY}/${name} ${include_directory}/${name} SYMBOLIC)
  endforeach()
endfunction()

fetch_source_packages(libsodium)
set(sodium ${DEPENDENCY_DIRECTORY}/libsodium/src/libsodium)
set(VERSION 1.0.18)
set(SODIUM_LIBRARY_VERSION_MAJOR 10)
set(SODIUM_LIBRARY_VERSION_MINOR 3)
configure_file(${sodium}/include/sodium/version.h.in ${include_directory}/sodium/version.h)
include_directories(SYSTEM ${sodium}/include ${sodium}/include/sodium)
add_compile_definitions(NDEBUG SODIUM_STATIC)
add_compile_options(-g0)
if(NOT WIN32)  # There, the sections' padding exceeds what the linker removes.
  add_compile_options(-ffunction-sections -fdata-sections)
endif()

file(GLOB_RECURSE sodium_sources ${sodium}/*.c)
list(FILTER sodium_sources EXCLUDE REGEX "/(scryptsalsa208sha256|randombytes/internal)/|/version.c$")
add_library(sodium OBJECT ${sodium_sources})
target_compile_options(sodium PRIVATE -O2 -w)
target_compile_definitions(sodium PRIVATE CONFIGURED _GNU_SOURCE
  $<$<NOT:$<BOOL:${WIN32}>>:HAVE_PTHREAD> $<$<EQUAL:${CMAKE_SIZEOF_VOID_P},8>:HAVE_TI_MODE>
  $<$<STREQUAL:${CMAKE_C_BYTE_ORDER},LITTLE_ENDIAN>:NATIVE_LITTLE_ENDIAN>)
