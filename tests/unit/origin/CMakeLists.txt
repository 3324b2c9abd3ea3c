target_sources(origin_tests PRIVATE ${PROJECT_SOURCE_DIR}/src/edge/origin_follower.cpp)
