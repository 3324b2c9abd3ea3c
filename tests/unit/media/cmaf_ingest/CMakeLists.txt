target_link_libraries(cmaf_ingest_tests PRIVATE fogrelay_cmaf_gateway)
set_source_files_properties(
  upload_store_test.cpp TARGET_DIRECTORY cmaf_ingest_tests
  PROPERTIES COMPILE_DEFINITIONS
             RELEASED_UPLOADS_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/fixtures/release-0.4.0/uploads")
