find_package(spdlog REQUIRED)
# FFmpeg and libsrt are loaded at run time: see shared_library.h.
add_fogrelay_library(media fogrelay_runtime spdlog::spdlog ${CMAKE_DL_LIBS})
