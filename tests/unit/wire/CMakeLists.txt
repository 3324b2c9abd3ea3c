find_package(Protobuf REQUIRED GLOBAL)

# Defines the macro `name` as the path of the descriptors of messages.proto in `schema_directory`.
function(add_message_descriptors name schema_directory)
  set(descriptor_path ${CMAKE_CURRENT_BINARY_DIR}/${name}.desc)
  add_custom_command(
    OUTPUT ${descriptor_path}
    COMMAND protobuf::protoc --proto_path=${schema_directory}
            --descriptor_set_out=${descriptor_path} messages.proto
    DEPENDS ${schema_directory}/messages.proto)
  add_custom_target(generate_${name} DEPENDS ${descriptor_path})
  add_dependencies(wire_tests generate_${name})
  target_compile_definitions(wire_tests PRIVATE ${name}="${descriptor_path}")
endfunction()

add_message_descriptors(DESCRIPTOR_PATH ${PROJECT_SOURCE_DIR}/src/wire)
add_message_descriptors(RELEASED_DESCRIPTOR_PATH ${release_directory})
target_compile_definitions(wire_tests PRIVATE RELEASE_DIRECTORY="${release_directory}")
target_link_libraries(wire_tests PRIVATE protobuf::libprotobuf)
