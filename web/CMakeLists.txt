# The browser player: the static site in site/, which `fogrelay web` embeds, and the npm package.
add_library(site_files STATIC)
target_link_libraries(site_files PRIVATE fogrelay_http)
option(BUILD_WEB_PLAYER "Compile the browser player; without it, its site is empty" ON)
if(NOT BUILD_WEB_PLAYER)
  embed_files(site_files get_site_files "" "")
  return()
endif()

set(site_directory ${CMAKE_CURRENT_BINARY_DIR}/site)
file(MAKE_DIRECTORY ${site_directory})
include(webassembly.cmake)

find_program(ESBUILD_EXECUTABLE esbuild REQUIRED)
set(bundle ${CMAKE_COMMAND} -E env NODE_PATH=${npm_directory}/node_modules
           ${ESBUILD_EXECUTABLE} --bundle --target=chrome69 --log-level=warning --entry-names=[name])
# A module worker needs Chromium 80.
set(bundle_worker ${bundle} --format=iife package/src/worker.js)
file(GLOB web_sources CONFIGURE_DEPENDS node/* watch/* player/* package/*.* package/src/*.*
     package/src/cmaf/*)
set(hls_directory ${npm_directory}/node_modules/hls.js)

set(site_names index.html watch.js watch.css worker.js legacy.js hls.js cmaf_page.js)
list(TRANSFORM site_names PREPEND ${site_directory}/ OUTPUT_VARIABLE site_paths)
add_custom_command(
  OUTPUT ${site_paths}
  COMMAND ${bundle} --format=esm --minify --outdir=${site_directory} --loader:.html=copy
          --alias:hls.js=./hls.js --external:./hls.js --external:./cmaf_page.js watch/index.html
          watch/watch.js watch/watch.css watch/cmaf_page.js ${hls_directory}/dist/hls.mjs
  COMMAND ${bundle_worker} --minify --outdir=${site_directory}
  COMMAND ${bundle} --target=chrome53 --format=iife --outdir=${site_directory} watch/legacy.js
  DEPENDS ${web_sources} ${hls_directory}/dist/hls.min.js
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
  VERBATIM)

list(APPEND site_names player.wasm)
foreach(name IN LISTS site_names)
  add_custom_command(
    OUTPUT ${site_directory}/${name}.gz
    COMMAND gzip --best --no-name --stdout ${site_directory}/${name} > ${site_directory}/${name}.gz
    DEPENDS ${site_directory}/${name})
  list(APPEND site_names ${name}.gz)
endforeach()
list(TRANSFORM site_names PREPEND ${site_directory}/ OUTPUT_VARIABLE site_paths)
embed_files(site_files get_site_files "${site_names}" "${site_paths}")

# Writes fogrelay-player-<version>.tgz to the build directory.
set(package_directory ${CMAKE_CURRENT_BINARY_DIR}/package)
set(package_path ${PROJECT_BINARY_DIR}/fogrelay-player-${PROJECT_VERSION}.tgz)
configure_file(package/package.json.in ${package_directory}/package.json @ONLY)
add_custom_command(
  OUTPUT ${package_path}
  COMMAND ${bundle} --format=esm --outdir=${package_directory} --external:hls.js package/src/index.js
          package/src/cmaf/cmaf.js
  COMMAND ${bundle_worker} --outdir=${package_directory}
  COMMAND ${bundle} --platform=node --target=node8 --inject:node/globals.js node/index.js
          --outfile=${package_directory}/node.cjs
  COMMAND ${CMAKE_COMMAND} -E copy package/index.d.ts package/cmaf.d.ts package/node.d.cts
          package/README.md ../LICENSE ${site_directory}/player.wasm ${package_directory}
  COMMAND ${CMAKE_COMMAND} -E cat ${debian_sources}/libsodium/LICENSE ${debian_sources}/libisal/LICENSE
          ${debian_sources}/mbedtls/LICENSE ${npm_directory}/node_modules/@svta/cml-608/LICENSE
          ${npm_directory}/node_modules/core-js/LICENSE
          > ${package_directory}/LICENSE.third-party
  COMMAND ${NPM_EXECUTABLE} pack ${package_directory} --pack-destination ${PROJECT_BINARY_DIR}
          --offline --loglevel=error
  DEPENDS ${web_sources} ${site_directory}/player.wasm
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
  VERBATIM)
add_custom_target(npm_package ALL DEPENDS ${package_path})
add_dependencies(npm_package site_files)
