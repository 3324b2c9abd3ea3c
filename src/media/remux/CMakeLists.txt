# The MP4 writer, and frame parsing without FFmpeg for the WebAssembly player and the library.
add_fogrelay_library(remux fogrelay_containers)
