# Each <name>_fuzzer.cpp becomes a libFuzzer program in the build type Fuzz (`make fuzz`), with the
# seeds in corpus/<name> if that exists. Other build types only compile the files.
add_library(fuzzer_dependencies INTERFACE)
target_include_directories(fuzzer_dependencies INTERFACE ${PROJECT_SOURCE_DIR}/tests)
foreach(component_directory ${component_directories})
  get_filename_component(component ${component_directory} NAME)
  if(TARGET fogrelay_${component})
    target_link_libraries(fuzzer_dependencies INTERFACE fogrelay_${component})
  endif()
endforeach()

# libFuzzer's mutations depend on addresses, so a seed repeats its run only without address space
# randomization. Some containers do not allow disabling it.
execute_process(COMMAND setarch -R true RESULT_VARIABLE setarch_result ERROR_QUIET)
if(setarch_result EQUAL 0)
  set(without_aslr setarch -R)
endif()

file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cpp)
if(NOT CMAKE_BUILD_TYPE STREQUAL Fuzz)
  add_library(fuzzers OBJECT EXCLUDE_FROM_ALL ${sources})
  target_link_libraries(fuzzers PRIVATE fuzzer_dependencies)
  return()
endif()

add_custom_target(fuzzers)
foreach(source ${sources})
  get_filename_component(target ${source} NAME_WE)
  add_executable(${target} ${source})
  target_link_libraries(${target} PRIVATE fuzzer_dependencies -fsanitize=fuzzer)
  add_dependencies(fuzzers ${target})

  # libFuzzer writes new inputs into the first directory.
  string(REGEX REPLACE "_fuzzer$" "" name ${target})
  set(corpora ${CMAKE_CURRENT_BINARY_DIR}/corpus/${name})
  file(REMOVE_RECURSE ${corpora})
  file(MAKE_DIRECTORY ${corpora})
  if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/corpus/${name})
    list(APPEND corpora ${CMAKE_CURRENT_SOURCE_DIR}/corpus/${name})
  endif()
  add_test(NAME ${target}
           COMMAND ${without_aslr} $<TARGET_FILE:${target}> -seed=1 -reload=0 -runs=${FUZZ_RUNS}
                   -max_total_time=30 -timeout=20 -verbosity=0 -print_funcs=0 ${corpora})
  set_tests_properties(${target} PROPERTIES LABELS fuzz)
endforeach()
target_sources(remux_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/src/apps/wasm_player/codec_backend.cpp)
