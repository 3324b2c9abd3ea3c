file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(fogrelay ${sources})
target_compile_definitions(fogrelay PRIVATE FOGRELAY_VERSION="${PROJECT_VERSION}")
target_link_libraries(fogrelay PRIVATE fogrelay_bench fogrelay_dashboard fogrelay_fog_service
                      fogrelay_launcher fogrelay_playback fogrelay_player_host fogrelay_rehearsal
                      fogrelay_match_report fogrelay_web_server)
