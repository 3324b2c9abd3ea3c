add_fogrelay_library(playback fogrelay_containers fogrelay_http fogrelay_posix fogrelay_wire
                     fogrelay_cmaf_gateway fogrelay_remux fogrelay_tokens spdlog::spdlog z)
