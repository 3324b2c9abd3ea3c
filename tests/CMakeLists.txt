find_package(GTest REQUIRED)
include(GoogleTest)

# Each directory unit/<component> becomes the executable <component>_tests, linked with
# fogrelay_<component>. A CMakeLists.txt in the directory can add dependencies.
file(GLOB test_directories CONFIGURE_DEPENDS LIST_DIRECTORIES true unit/*)
foreach(test_directory ${test_directories})
  get_filename_component(component ${test_directory} NAME)
  file(GLOB sources CONFIGURE_DEPENDS ${test_directory}/*.cpp)
  add_executable(${component}_tests ${sources})
  target_include_directories(${component}_tests PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(${component}_tests PRIVATE fogrelay_${component} GTest::gmock_main)
  if(EXISTS ${test_directory}/CMakeLists.txt)
    add_subdirectory(${test_directory})
  endif()
  gtest_discover_tests(${component}_tests DISCOVERY_MODE PRE_TEST)
endforeach()

add_subdirectory(e2e)
add_subdirectory(fuzz)
