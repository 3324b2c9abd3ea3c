cmake_minimum_required(VERSION 3.25)
project(fogrelay VERSION 0.4.0 LANGUAGES C CXX)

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
find_package(spdlog REQUIRED)

# Defines the static library fogrelay_<name> from the sources in the current directory tree.
# Further arguments are its dependencies.
function(add_fogrelay_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_library(fogrelay_${name} STATIC ${sources})
  target_include_directories(fogrelay_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(fogrelay_${name} PUBLIC ${ARGN})
endfunction()

# Boost.URL 1.81 has no binary library: one translation unit must compile it.
file(CONFIGURE OUTPUT boost_url.cpp CONTENT "#include <boost/url/src.hpp>\n")
add_library(boost_url STATIC ${PROJECT_BINARY_DIR}/boost_url.cpp)

# A component is a directory src/<layer> or src/<layer>/<name> with a CMakeLists.txt.
file(GLOB component_directories CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src
     src/*/CMakeLists.txt src/*/*/CMakeLists.txt)
list(TRANSFORM component_directories REPLACE "/CMakeLists.txt$" "")
foreach(component_directory ${component_directories})
  add_subdirectory(src/${component_directory})
endforeach()

add_subdirectory(web)

add_subdirectory(benchmarks)

add_subdirectory(packaging)

include(CTest)
if(BUILD_TESTING)
  add_subdirectory(tests)
endif()
