add_executable(packing_benchmark packing_benchmark.cpp)
target_link_libraries(packing_benchmark PRIVATE fogrelay_ingest fogrelay_origin)

find_package(benchmark REQUIRED)
add_executable(matching_benchmark matching_benchmark.cpp)
target_link_libraries(matching_benchmark PRIVATE fogrelay_scheduler benchmark::benchmark)

# `make bench` builds these, and `make test` the first. Only that needs librtmp.
file(GLOB load_sources CONFIGURE_DEPENDS load/*.cpp)
add_executable(fogrelay-load EXCLUDE_FROM_ALL ${load_sources})
target_include_directories(fogrelay-load PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(fogrelay-load PRIVATE fogrelay_checker fogrelay_fog fogrelay_launcher
                                            fogrelay_webrtc_client OpenSSL::SSL rtmp)

add_executable(fogrelay-library-player EXCLUDE_FROM_ALL library_player.cpp
                                       ${PROJECT_SOURCE_DIR}/src/testing/checker/payload.cpp)
target_include_directories(fogrelay-library-player PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(fogrelay-library-player PRIVATE libfogrelay)
