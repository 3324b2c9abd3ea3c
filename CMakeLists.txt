cmake_minimum_required(VERSION 3.25)
project(fogrelay VERSION 0.1.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-semantic-interposition)

find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(OpenSSL REQUIRED)

# Defines the static library fogrelay_<name> from the sources in the current directory tree.
# Further arguments are its dependencies.
function(add_fogrelay_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_library(fogrelay_${name} STATIC ${sources})
  target_include_directories(fogrelay_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(fogrelay_${name} PUBLIC ${ARGN})
endfunction()

file(GLOB component_files CONFIGURE_DEPENDS src/*/CMakeLists.txt)
foreach(component_file ${component_files})
  get_filename_component(component_directory ${component_file} DIRECTORY)
  add_subdirectory(${component_directory})
endforeach()

add_subdirectory(benchmarks)

add_subdirectory(packaging)

include(CTest)
if(BUILD_TESTING)
  add_subdirectory(tests)
endif()
