find_package(spdlog REQUIRED)
add_fogrelay_library(fog_service fogrelay_config fogrelay_fog fogrelay_runtime miniupnpc natpmp
                     spdlog::spdlog)
