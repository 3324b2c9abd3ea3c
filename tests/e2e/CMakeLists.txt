# Faulty peers for the end-to-end tests.
foreach(program faulty_fog repair_flooder)
  add_executable(${program} ${program}.cpp)
  target_compile_definitions(${program} PRIVATE FOGRELAY_VERSION="${PROJECT_VERSION}")
  target_link_libraries(${program} PRIVATE fogrelay_fog_service)
endforeach()
