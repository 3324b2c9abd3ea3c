# Faulty peers for the end-to-end tests.
foreach(program credit_forger faulty_fog lease_forger modified_player receipt_forger repair_flooder stolen_site)
  add_executable(${program} ${program}.cpp)
  target_compile_definitions(${program} PRIVATE FOGRELAY_VERSION="${PROJECT_VERSION}")
  target_link_libraries(${program} PRIVATE fogrelay_fog_service fogrelay_player_host)
endforeach()
target_link_libraries(modified_player PRIVATE fogrelay_fakes)
target_link_libraries(stolen_site PRIVATE fogrelay_control)
target_link_libraries(receipt_forger PRIVATE fogrelay_scheduler)

add_executable(offline_relay offline_relay.cpp)
target_link_libraries(offline_relay PRIVATE fogrelay_origin fogrelay_ingest fogrelay_playback)
target_include_directories(offline_relay PRIVATE ${PROJECT_SOURCE_DIR}/tests)

# This codec back end takes precedence over the library's.
add_executable(offline_remux offline_remux.cpp
                             ${PROJECT_SOURCE_DIR}/src/apps/wasm_player/codec_backend.cpp)
target_link_libraries(offline_remux PRIVATE fogrelay_remux)

add_executable(stall_monitor stall_monitor.cpp)
target_link_libraries(stall_monitor PRIVATE fogrelay_posix)

add_library(keep_priority MODULE keep_priority.cpp)
