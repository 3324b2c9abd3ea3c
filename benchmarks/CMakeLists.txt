add_executable(origin_benchmark origin_benchmark.cpp ${PROJECT_SOURCE_DIR}/src/edge/origin_follower.cpp)
target_link_libraries(origin_benchmark PRIVATE fogrelay_origin fogrelay_runtime)
