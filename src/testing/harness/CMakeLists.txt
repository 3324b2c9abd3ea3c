add_fogrelay_library(harness fogrelay_checker fogrelay_control fogrelay_edge fogrelay_fakes
                     fogrelay_fog fogrelay_origin fogrelay_player fogrelay_scenario fogrelay_scheduler
                     fogrelay_tokens fogrelay_wasm)
