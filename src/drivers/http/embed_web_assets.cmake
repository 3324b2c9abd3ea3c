# Adds get_embedded_files() to `target`: the files in the subdirectories of web/, and the browser
# libraries that npm installs from web/package-lock.json.
function(embed_web_assets target)
  set(web_directory ${PROJECT_SOURCE_DIR}/web)
  set(npm_directory ${CMAKE_CURRENT_BINARY_DIR}/npm CACHE INTERNAL "")
  set(names vendor/hls.js vendor/cml-608.js)
  set(paths ${npm_directory}/node_modules/hls.js/dist/hls.min.js
            ${npm_directory}/node_modules/@svta/cml-608/dist/index.js)

  find_program(NPM_EXECUTABLE npm REQUIRED)
  set(manifests ${web_directory}/package.json ${web_directory}/package-lock.json)
  file(MAKE_DIRECTORY ${npm_directory})
  add_custom_command(
    OUTPUT ${paths}
    COMMAND ${CMAKE_COMMAND} -E copy ${manifests} .
    COMMAND ${NPM_EXECUTABLE} ci --omit=dev --ignore-scripts --no-audit --no-fund --prefer-offline
            --loglevel=error
    COMMAND ${CMAKE_COMMAND} -E touch_nocreate ${paths}
    DEPENDS ${manifests}
    WORKING_DIRECTORY ${npm_directory}
    COMMENT "Installing browser libraries with npm")

  file(GLOB pages CONFIGURE_DEPENDS RELATIVE ${web_directory} ${web_directory}/*/*.html
       ${web_directory}/*/*.css ${web_directory}/*/*.js ${web_directory}/*/*.svg)
  list(APPEND names ${pages})
  list(TRANSFORM pages PREPEND ${web_directory}/)
  list(APPEND paths ${pages})
  embed_files(${target} get_embedded_files "${names}" "${paths}")
endfunction()

# Adds the function `getter` of embedded_files.h to `target`.
function(embed_files target getter names paths)
  set(assembly "")
  set(declarations "")
  set(entries "")
  foreach(name path IN ZIP_LISTS names paths)
    string(MAKE_C_IDENTIFIER "fogrelay_${getter}_${name}" symbol)
    string(APPEND assembly ".global ${symbol}, ${symbol}_end\n"
           "${symbol}:\n.incbin \"${path}\"\n${symbol}_end:\n")
    string(APPEND declarations "extern \"C\" const char ${symbol}[], ${symbol}_end[];\n")
    string(APPEND entries "{\"${name}\", {${symbol}, ${symbol}_end}},\n")
  endforeach()
  file(CONFIGURE OUTPUT embedded_files.s
       CONTENT ".section .rodata\n${assembly}.section .note.GNU-stack,\"\",%progbits\n")
  file(CONFIGURE OUTPUT embedded_files.cpp
       CONTENT "#include \"drivers/http/embedded_files.h\"\n${declarations}
std::vector<fogrelay::http::EmbeddedFile>
fogrelay::http::${getter}() { return {${entries}}; }\n")
  # A custom command, because a compiler cache does not track the files that .incbin reads.
  add_custom_command(
    OUTPUT embedded_files.o
    COMMAND ${CMAKE_C_COMPILER} -c embedded_files.s -o embedded_files.o
    DEPENDS ${paths} ${CMAKE_CURRENT_BINARY_DIR}/embedded_files.s)
  target_sources(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/embedded_files.cpp
                                   ${CMAKE_CURRENT_BINARY_DIR}/embedded_files.o)
endfunction()
