add_fogrelay_library(launcher fogrelay_server fogrelay_web_server)

include(../../drivers/http/embed_web_assets.cmake)
set(script_names deploy deploy-functions copy-keys)
list(TRANSFORM script_names PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/scripts/ OUTPUT_VARIABLE script_paths)
embed_files(fogrelay_launcher get_deployment_scripts "${script_names}" "${script_paths}")
