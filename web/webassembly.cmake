# Compiles the player to WebAssembly with Debian's Clang and WASI libraries.
find_program(WASM_COMPILER clang-19 REQUIRED)

# Debian has these libraries for WebAssembly only as source.
set(debian_sources ${CMAKE_CURRENT_BINARY_DIR}/debian-sources)
if(NOT EXISTS ${debian_sources}/mbedtls)
  execute_process(COMMAND ${PROJECT_SOURCE_DIR}/tools/fetch-debian-sources ${debian_sources}
                          libisal libsodium mbedtls COMMAND_ERROR_IS_FATAL ANY)
endif()
set(sodium ${debian_sources}/libsodium/src/libsodium)
set(sodium_patterns
    crypto_aead/chacha20poly1305/* crypto_auth/hmacsha256/* crypto_core/ed25519/ref10/*
    crypto_generichash/* crypto_hash/* crypto_onetimeauth/* crypto_scalarmult/* crypto_shorthash/*
    crypto_sign/* crypto_stream/chacha20/* crypto_verify/* sodium/codecs sodium/utils)
list(TRANSFORM sodium_patterns REPLACE ".+" "${sodium}/\\0.c")
file(GLOB_RECURSE library_sources ${sodium_patterns})
list(APPEND library_sources ${debian_sources}/libisal/erasure_code/ec_base.c
     ${debian_sources}/mbedtls/library/aes.c ${debian_sources}/mbedtls/library/platform_util.c)

# Sets `output` to the source files of the given components.
function(get_component_sources output)
  set(paths "")
  foreach(component ${ARGN})
    get_target_property(directory fogrelay_${component} SOURCE_DIR)
    get_target_property(sources fogrelay_${component} SOURCES)
    list(TRANSFORM sources PREPEND ${directory}/ REGEX "^[^/]")
    list(APPEND paths ${sources})
  endforeach()
  set(${output} ${paths} PARENT_SCOPE)
endfunction()

set(source_directory ${PROJECT_SOURCE_DIR}/src)
set(runtime_directory ${source_directory}/drivers/wasm/runtime)
get_component_sources(player_sources base wire transport policy player wasm remux containers
                      cmaf)
# These need OpenSSL or FFmpeg.
list(FILTER player_sources EXCLUDE REGEX
     "/(chunk_cipher|audio_transcoder|(ffmpeg|flv)/[a-z_]+)\\.cpp$")
file(GLOB module_sources CONFIGURE_DEPENDS ${runtime_directory}/*.cpp
     ${source_directory}/apps/wasm_player/*.cpp ${source_directory}/media/cmaf_gateway/gateway.cpp
     ${source_directory}/media/cmaf_gateway/object_*.cpp
     ${source_directory}/media/cmaf_gateway/subscription_policy.cpp
     ${source_directory}/media/cmaf_gateway/url_rewrite.cpp
     ${source_directory}/drivers/http/http_message.cpp)
list(APPEND player_sources ${module_sources} ${source_directory}/media/playback/frame_source.cpp
     ${source_directory}/media/playback/viewer_messages.cpp)

# Chromium 69 and Node.js 8 have only the first version of WebAssembly.
set(wasm_flags --target=wasm32-wasi -mcpu=mvp -DNDEBUG
    -I${runtime_directory} -isystem${debian_sources}/mbedtls/include
    "-DMBEDTLS_CONFIG_FILE=<mbedtls_config.h>")
set(wasm_c_flags -O2 -w -D_WASI_EMULATED_SIGNAL -DCONFIGURED -DNATIVE_LITTLE_ENDIAN -I${sodium}/include/sodium
    -I${debian_sources}/libisal/include)
set(wasm_cxx_flags -std=c++20 -Os -fignore-exceptions -Wno-c++11-narrowing -I${source_directory}
    "-DFMT_STATIC_THOUSANDS_SEPARATOR=','"
    -DJSON_NO_IO -DJSON_HAS_FILESYSTEM=0 -DJSON_HAS_EXPERIMENTAL_FILESYSTEM=0)
set(prelude ${runtime_directory}/prelude.h)
# For clang-tidy and clangd.
string(JOIN "\n" flag_lines ${wasm_flags} ${wasm_cxx_flags} -include${prelude})
file(WRITE ${CMAKE_CURRENT_BINARY_DIR}/compile_flags.txt "${flag_lines}\n")

# Sets `output` to a result for each of `sources`. Further arguments are the compiler's command.
function(compile_to_wasm output sources dependencies)
  set(objects "")
  foreach(source ${sources})
    string(REPLACE ${debian_sources}/ "" name ${source})
    string(REPLACE ${source_directory}/ "" name ${name})
    string(REPLACE / - object ${name}.o)
    set(object ${CMAKE_CURRENT_BINARY_DIR}/objects/${object})
    add_custom_command(
      OUTPUT ${object}
      COMMAND ${ARGN} ${wasm_flags} -MD -MF ${object}.d -c ${source} -o ${object}
      DEPENDS ${source} ${dependencies}
      DEPFILE ${object}.d
      COMMENT "Compiling ${name} to WebAssembly"
      VERBATIM)
    list(APPEND objects ${object})
  endforeach()
  set(${output} ${objects} PARENT_SCOPE)
endfunction()

file(MAKE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/objects)
compile_to_wasm(wasm_objects "${library_sources}" "" ${CMAKE_CXX_COMPILER_LAUNCHER}
                ${WASM_COMPILER} ${wasm_c_flags})
compile_to_wasm(precompiled_prelude ${prelude} "" ${WASM_COMPILER} ${wasm_cxx_flags} -xc++-header
                -fpch-instantiate-templates)
compile_to_wasm(player_objects "${player_sources}" ${precompiled_prelude} ${WASM_COMPILER}
                ${wasm_cxx_flags} -include-pch ${precompiled_prelude})
list(APPEND wasm_objects ${player_objects})
add_custom_command(
  OUTPUT ${site_directory}/player.wasm
  COMMAND ${WASM_COMPILER} --target=wasm32-wasi -mexec-model=reactor ${wasm_objects} -lc++ -lc++abi
          -Wl,--strip-all,--compress-relocations,--stack-first,-z,stack-size=1048576 -o
          ${site_directory}/player.wasm
  DEPENDS ${wasm_objects}
  VERBATIM)
