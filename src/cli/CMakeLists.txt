file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(fogrelay ${sources})
target_compile_definitions(fogrelay PRIVATE FOGRELAY_VERSION="${PROJECT_VERSION}")
target_link_libraries(fogrelay PRIVATE
  fogrelay_admin
  fogrelay_bench
  fogrelay_config
  fogrelay_dashboard

  fogrelay_core
  fogrelay_fog_service
  fogrelay_launcher

  fogrelay_origin
  fogrelay_playback
  fogrelay_plan
  fogrelay_runtime
)
