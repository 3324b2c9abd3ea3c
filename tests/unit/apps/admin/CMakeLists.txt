target_link_libraries(admin_tests PRIVATE fogrelay_server)
target_compile_definitions(admin_tests PRIVATE FIXTURE_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/fixtures")
