target_link_libraries(player_tests PRIVATE fogrelay_edge fogrelay_fakes fogrelay_fog fogrelay_origin
                      fogrelay_scheduler fogrelay_sessions)
