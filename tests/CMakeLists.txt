find_package(GTest REQUIRED)
include(GoogleTest)

add_library(abort_on_invariant OBJECT support/abort_on_invariant.cpp)
target_link_libraries(abort_on_invariant PRIVATE fogrelay_base)

set(release_directory ${CMAKE_CURRENT_SOURCE_DIR}/fixtures/protocol-bb1ba53)

# unit/ mirrors src/. The tests of each component become the executable <component>_tests, linked
# with fogrelay_<component>. A CMakeLists.txt in their directory can add dependencies.
foreach(component_directory ${component_directories})
  get_filename_component(component ${component_directory} NAME)
  set(test_directory ${CMAKE_CURRENT_SOURCE_DIR}/unit/${component_directory})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${test_directory}/*.cpp)
  if(NOT sources)
    continue()
  endif()
  add_executable(${component}_tests ${sources})
  target_include_directories(${component}_tests PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(${component}_tests PRIVATE fogrelay_${component} GTest::gmock_main
                                                   abort_on_invariant)
  if(EXISTS ${test_directory}/CMakeLists.txt)
    add_subdirectory(${test_directory})
  endif()
  gtest_discover_tests(${component}_tests DISCOVERY_MODE PRE_TEST)
endforeach()

add_subdirectory(e2e)
add_subdirectory(fuzz)
