find_package(GTest REQUIRED)
include(GoogleTest)

add_library(abort_on_invariant OBJECT support/abort_on_invariant.cpp)
target_link_libraries(abort_on_invariant PRIVATE fogrelay_base)

set(release_directory ${CMAKE_CURRENT_SOURCE_DIR}/fixtures/protocol-3)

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

# Only web/ builds wasm_player, so its tests compile the sources that need no browser.
set(page_sources codec_backend.cpp page_cues.cpp page_gateway.cpp page_output.cpp)
list(TRANSFORM page_sources PREPEND ${PROJECT_SOURCE_DIR}/src/apps/wasm_player/)
add_executable(wasm_player_tests unit/apps/wasm_player/page_output_test.cpp ${page_sources})
target_include_directories(wasm_player_tests PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(wasm_player_tests PRIVATE fogrelay_playback fogrelay_remux GTest::gmock_main
                                                abort_on_invariant)
gtest_discover_tests(wasm_player_tests DISCOVERY_MODE PRE_TEST)

add_subdirectory(e2e)
add_subdirectory(fuzz)
