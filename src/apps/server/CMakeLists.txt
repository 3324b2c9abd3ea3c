add_fogrelay_library(server fogrelay_admin fogrelay_edge fogrelay_etcd fogrelay_fleet fogrelay_ingest
                     fogrelay_origin fogrelay_packager fogrelay_scheduler fogrelay_storage
                     fogrelay_tokens fogrelay_webrtc fogrelay_websocket fogrelay_prefix_file fogrelay_sessions
                     fogrelay_cmaf_ingest curl spdlog::spdlog)
