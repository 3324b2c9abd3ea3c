# As a script, writes the definition of get_commit() to OUTPUT, unless that is current.
if(CMAKE_SCRIPT_MODE_FILE)
  execute_process(COMMAND git describe --always --dirty --exclude=*
                  WORKING_DIRECTORY ${CMAKE_CURRENT_LIST_DIR} OUTPUT_VARIABLE commit
                  OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
  if(NOT commit)
    set(commit unknown)
  endif()
  file(CONFIGURE OUTPUT ${OUTPUT} CONTENT [[
#include "apps/config/commit.h"
const char* fogrelay::config::get_commit() { return "@commit@"; }
]] @ONLY)
  return()
endif()

# Adds that definition to `target`, and updates it in each build.
function(add_commit_source target)
  set(path ${CMAKE_CURRENT_BINARY_DIR}/commit.cpp)
  add_custom_target(${target}_commit BYPRODUCTS ${path}
                    COMMAND ${CMAKE_COMMAND} -DOUTPUT=${path} -P ${CMAKE_CURRENT_FUNCTION_LIST_FILE})
  add_dependencies(${target} ${target}_commit)
  target_sources(${target} PRIVATE ${path})
endfunction()
