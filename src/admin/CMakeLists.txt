find_package(spdlog REQUIRED)
add_fogrelay_library(admin fogrelay_config fogrelay_http fogrelay_protocol fogrelay_runtime
                     prometheus-cpp-core spdlog::spdlog)
