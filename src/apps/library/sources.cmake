# The source files that the Linux library and the portable library (portable/) share.
cmake_path(SET source_directory NORMALIZE ${CMAKE_CURRENT_LIST_DIR}/../..)
set(runtime_directory ${source_directory}/drivers/wasm/runtime)

# Sets `output` to the files under src/ that match the further arguments, also in subdirectories.
function(find_sources output)
  list(TRANSFORM ARGN PREPEND ${source_directory}/)
  file(GLOB_RECURSE paths CONFIGURE_DEPENDS ${ARGN})
  set(${output} ${paths} PARENT_SCOPE)
endfunction()

# The page's codec back end replaces the one that loads FFmpeg.
find_sources(library_sources apps/library/common_calls.cpp apps/library/callback_output.cpp
             apps/library/local/*.cpp apps/wasm_player/codec_backend.cpp)
find_sources(serving_sources drivers/http/http_message.cpp media/playback/hls/*.cpp
             media/playback/frame_source.cpp media/playback/viewer_messages.cpp
             media/cmaf_gateway/gateway.cpp media/cmaf_gateway/object_*.cpp
             media/cmaf_gateway/subscription_policy.cpp media/cmaf_gateway/url_rewrite.cpp)
find_sources(container_sources media/containers/*.cpp)
list(FILTER container_sources EXCLUDE REGEX
     "/(audio_transcoder|(ffmpeg|flv)/[a-z_]+)\\.cpp$")
