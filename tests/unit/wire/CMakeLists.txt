find_package(Protobuf REQUIRED GLOBAL)

set(schema_directory ${PROJECT_SOURCE_DIR}/src/wire)
set(descriptor_path ${CMAKE_CURRENT_BINARY_DIR}/messages.desc)
add_custom_command(
  OUTPUT ${descriptor_path}
  COMMAND protobuf::protoc --proto_path=${schema_directory}
          --descriptor_set_out=${descriptor_path} messages.proto
  DEPENDS ${schema_directory}/messages.proto)
add_custom_target(generate_message_descriptors DEPENDS ${descriptor_path})
add_dependencies(wire_tests generate_message_descriptors)
target_compile_definitions(wire_tests PRIVATE DESCRIPTOR_PATH="${descriptor_path}")
target_link_libraries(wire_tests PRIVATE protobuf::libprotobuf)
