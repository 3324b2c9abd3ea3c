target_link_libraries(transport_tests PRIVATE fogrelay_policy)
target_compile_definitions(transport_tests PRIVATE RELEASE_DIRECTORY="${release_directory}")
