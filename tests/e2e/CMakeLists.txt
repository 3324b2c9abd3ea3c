add_executable(faulty_fog faulty_fog.cpp)
target_compile_definitions(faulty_fog PRIVATE FOGRELAY_VERSION="${PROJECT_VERSION}")
target_link_libraries(faulty_fog PRIVATE fogrelay_fog_service)
