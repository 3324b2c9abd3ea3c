find_package(spdlog REQUIRED)
add_fogrelay_library(server fogrelay_access fogrelay_admin fogrelay_edge fogrelay_election
                     fogrelay_media fogrelay_origin fogrelay_scheduler fogrelay_storage
                     spdlog::spdlog)
