add_fogrelay_library(config fogrelay_config_file fogrelay_wire spdlog::spdlog)
include(commit.cmake)
add_commit_source(fogrelay_config)
