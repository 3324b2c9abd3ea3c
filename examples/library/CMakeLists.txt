cmake_minimum_required(VERSION 3.16)
project(record_stream LANGUAGES C)

find_package(fogrelay 0.1 REQUIRED)
add_executable(record_stream record_stream.c)
target_link_libraries(record_stream PRIVATE fogrelay::fogrelay)
add_executable(serve_stream serve_stream.c)
target_link_libraries(serve_stream PRIVATE fogrelay::fogrelay)
