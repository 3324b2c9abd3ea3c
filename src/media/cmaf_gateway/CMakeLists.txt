add_fogrelay_library(cmaf_gateway fogrelay_cmaf fogrelay_cmaf_ingest fogrelay_http
                     fogrelay_http_client spdlog::spdlog)
