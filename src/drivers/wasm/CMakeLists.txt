# runtime/ is compiled only for WebAssembly: see web/webassembly.cmake.
add_library(fogrelay_wasm STATIC browser_network.cpp cluster_description.cpp)
target_link_libraries(fogrelay_wasm PUBLIC fogrelay_transport)
