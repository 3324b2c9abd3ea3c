add_fogrelay_library(cmaf_ingest fogrelay_cmaf fogrelay_http fogrelay_http_client pugixml
                     spdlog::spdlog z)
