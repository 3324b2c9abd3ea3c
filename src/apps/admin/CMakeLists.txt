add_fogrelay_library(admin fogrelay_config fogrelay_control fogrelay_http prometheus-cpp-core spdlog::spdlog)
