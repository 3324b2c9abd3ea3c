// Holds the codec to messages.proto, with libprotobuf as the reference implementation, and
// both to the schema and the recorded messages of release 0.4.0.
#include <google/protobuf/descriptor.pb.h>
#include <google/protobuf/dynamic_message.h>
#include <gtest/gtest.h>

#include <boost/algorithm/string.hpp>
#include <boost/mp11.hpp>
#include <fstream>

#include "base/random.h"
#include "message_names.h"
#include "support/recorded_release.h"
#include "wire/codec.h"

namespace fogrelay::inline wire {
namespace {

namespace describe = boost::describe;
namespace protobuf = google::protobuf;
using Field = protobuf::FieldDescriptor;
using protobuf::Reflection;

// Two bool fields then differ in some sample, except with a probability of 2^-64.
constexpr int sample_count = 64;
constexpr int recorded_sample_count = 4;

// Gives a member and the field of the same name the same random value. A generator throws
// std::runtime_error if their types differ.
class SampleGenerator {
 public:
  template <typename Struct>
  void generate_message(Struct& value, protobuf::Message& message) {
    using Members = describe::describe_members<Struct, describe::mod_public>;
    constexpr int member_count = boost::pfr::tuple_size_v<Struct>;
    static_assert(boost::mp11::mp_size<Members>::value == member_count,
                  "message_names.h must list every member");
    const protobuf::Descriptor& descriptor = *message.GetDescriptor();
    require_match(descriptor.field_count() == member_count, descriptor.name(), "field count");
    boost::mp11::mp_for_each<Members>([&](auto member) {
      const Field* field = descriptor.FindFieldByName(member.name);
      if (field == nullptr) throw std::runtime_error{descriptor.name() + " lacks " + member.name};
      generate_field(value.*member.pointer, message, *field);
    });
  }

 private:
  static void require_match(bool is_match, const std::string& name, const std::string& property) {
    if (!is_match) throw std::runtime_error{name + " has another " + property + " in C++"};
  }

  template <typename Member>
  void generate_field(Member& member, protobuf::Message& message, const Field& field) {
    require_match(field.is_repeated() == codec::is_repeated<Member> &&
                      field.has_optional_keyword() == codec::is_optional<Member>,
                  field.full_name(), "label");
    if constexpr (codec::is_optional<Member>) {
      if (random_.generate_integer() % 2 == 0) generate_value(member.emplace(), message, field);
    } else if constexpr (codec::is_repeated<Member>) {
      member.resize(random_.generate_integer() % 3);
      for (auto& element : member) generate_value(element, message, field);
    } else {
      generate_value(member, message, field);
    }
  }

  template <typename Value>
  void generate_value(Value& value, protobuf::Message& message, const Field& field) {
    const Reflection& reflection = *message.GetReflection();
    const auto store_scalar = [&](Field::Type type, auto setter, auto adder, const auto& scalar) {
      require_match(field.type() == type, field.full_name(), "type");
      (reflection.*(field.is_repeated() ? adder : setter))(&message, &field, scalar);
    };
    if constexpr (describe::has_describe_members<Value>::value) {
      require_match(field.type() == Field::TYPE_MESSAGE, field.full_name(), "type");
      generate_message(value, field.is_repeated() ? *reflection.AddMessage(&message, &field)
                                                  : *reflection.MutableMessage(&message, &field));
    } else if constexpr (std::is_enum_v<Value>) {
      require_match(field.type() == Field::TYPE_ENUM, field.full_name(), "type");
      store_scalar(Field::TYPE_ENUM, &Reflection::SetEnumValue, &Reflection::AddEnumValue,
                   generate_enumerator(value, *field.enum_type()));
    } else if constexpr (!codec::is_varint<Value>) {
      store_scalar(std::is_same_v<Value, std::string> ? Field::TYPE_STRING : Field::TYPE_BYTES,
                   &Reflection::SetString, &Reflection::AddString, generate_bytes(value));
    } else if constexpr (std::is_same_v<Value, bool>) {
      value = random_.generate_integer() % 2 == 0;
      store_scalar(Field::TYPE_BOOL, &Reflection::SetBool, &Reflection::AddBool, value);
    } else if constexpr (std::is_same_v<Value, Duration>) {
      value = Duration{static_cast<std::int64_t>(generate_integer()) % codec::max_duration_count};
      store_scalar(Field::TYPE_INT64, &Reflection::SetInt64, &Reflection::AddInt64, value.count());
    } else if constexpr (std::is_class_v<Value>) {  // A strong type of one integer.
      generate_value(boost::pfr::get<0>(value), message, field);
    } else if constexpr (std::is_same_v<Value, std::uint64_t>) {
      value = generate_integer();
      store_scalar(Field::TYPE_UINT64, &Reflection::SetUInt64, &Reflection::AddUInt64, value);
    } else {
      value = static_cast<Value>(generate_integer());
      store_scalar(Field::TYPE_UINT32, &Reflection::SetUInt32, &Reflection::AddUInt32, value);
    }
  }

  // Often zero, which is transmitted only in an optional or repeated field.
  std::uint64_t generate_integer() {
    return random_.generate_integer() % 4 == 0 ? 0 : random_.generate_integer();
  }

  template <typename Enum>
  int generate_enumerator(Enum& value, const protobuf::EnumDescriptor& descriptor) {
    constexpr int count = boost::mp11::mp_size<describe::describe_enumerators<Enum>>::value;
    require_match(descriptor.value_count() == count, descriptor.name(), "value count");
    const auto& enumerator =
        *descriptor.value(static_cast<int>(random_.generate_integer() % count));
    value = static_cast<Enum>(enumerator.number());
    require_match(boost::iends_with(enumerator.name(), describe::enum_to_string(value, "?")),
                  enumerator.name(), "number");
    return enumerator.number();
  }

  template <typename Value>
  std::string generate_bytes(Value& value) {
    if constexpr (std::is_same_v<Value, std::string>) {
      return value = std::to_string(generate_integer());
    } else if constexpr (std::is_same_v<Value, Address>) {
      const bool is_ipv4 = random_.generate_integer() % 2 == 0;
      value = Address::from_ipv4(0, static_cast<std::uint16_t>(generate_integer()));
      const MutableByteView ip = MutableByteView{value.ip}.last(is_ipv4 ? 4 : 16);
      random_.fill_bytes(ip);
      return std::string{to_string_view(ip)}.append(to_string_view(to_big_endian(value.port)));
    } else {
      if constexpr (std::is_same_v<Value, Bytes>) value.resize(generate_integer() % 200);
      if (!value.empty()) random_.fill_bytes(value);
      return std::string{to_string_view(value)};
    }
  }

  Random random_{expand_test_seed(1)};
};

class Schema {
 public:
  explicit Schema(const char* descriptor_path) {
    std::ifstream stream{descriptor_path, std::ios::binary};
    protobuf::FileDescriptorSet files;
    if (files.ParseFromIstream(&stream)) file_ = pool_.BuildFile(files.file(0));
    if (file_ == nullptr) throw std::runtime_error{std::string{descriptor_path} + " is invalid"};
  }

  [[nodiscard]] const protobuf::FileDescriptor& get_file() const { return *file_; }
  std::unique_ptr<protobuf::Message> create_message(const std::string& name) {
    return std::unique_ptr<protobuf::Message>{
        factory_.GetPrototype(file_->FindMessageTypeByName(name))->New()};
  }
  // Returns the fields of `bytes` that this schema has, as text.
  std::string format_known_fields(const std::string& name, ByteView bytes) {
    const auto message = create_message(name);
    EXPECT_TRUE(message->ParseFromString(std::string{to_string_view(bytes)})) << name;
    message->DiscardUnknownFields();
    return message->DebugString();
  }

 private:
  protobuf::DescriptorPool pool_;
  protobuf::DynamicMessageFactory factory_;
  const protobuf::FileDescriptor* file_ = nullptr;
};

class SchemaTest : public testing::Test {
 protected:
  // Checks both directions for random samples of each alternative. The message `name` is the oneof
  // of Variant, or an envelope around it.
  template <typename Variant>
  void expect_same_encoding(const std::string& name, const auto& encode, const auto& decode) {
    RecordedRelease release{name};
    boost::mp11::mp_for_each<Variant>([&]<typename Struct>(const Struct& /*alternative*/) {
      for (int index = 0; index < sample_count && !HasFailure(); ++index) {
        Variant value = Struct{};
        const auto expected = schema.create_message(name);
        protobuf::Message* oneof = expected.get();
        const Reflection* reflection = oneof->GetReflection();
        if (oneof->GetDescriptor()->oneof_decl_count() == 0) {
          oneof = reflection->MutableMessage(oneof, oneof->GetDescriptor()->field(0));
          reflection = oneof->GetReflection();
        }
        ASSERT_EQ(oneof->GetDescriptor()->field_count(), std::variant_size_v<Variant>);
        const Field* field = oneof->GetDescriptor()->field(static_cast<int>(value.index()));
        generator.generate_message(std::get<Struct>(value),
                                   *reflection->MutableMessage(oneof, field));

        const std::string encoded{to_string_view(encode(value))};
        if (index < recorded_sample_count) release.record_message(to_byte_view(encoded));
        const auto parsed = schema.create_message(name);
        ASSERT_TRUE(parsed->ParseFromString(encoded)) << field->name();
        ASSERT_EQ(parsed->DebugString(), expected->DebugString());

        // The encoder is now known to be right, so equal encodings mean equal members.
        const std::optional<Variant> decoded = decode(to_byte_view(expected->SerializeAsString()));
        EXPECT_EQ(decoded ? to_string_view(encode(*decoded)) : "", encoded) << field->name();
      }
    });

    // This build decodes each message of the release, and the release reads the same values back.
    EXPECT_FALSE(release.get_messages().empty());
    for (const Bytes& recorded : release.get_messages()) {
      const std::string expected = released_schema.format_known_fields(name, recorded);
      const std::optional<Variant> decoded = decode(recorded);
      ASSERT_TRUE(decoded) << expected;
      EXPECT_EQ(released_schema.format_known_fields(name, encode(*decoded)), expected);
    }
  }

  Schema schema{DESCRIPTOR_PATH};
  Schema released_schema{RELEASED_DESCRIPTOR_PATH};
  SampleGenerator generator;
};

// Names are compared too: a number that got another meaning would still decode.
TEST_F(SchemaTest, EveryReleasedFieldAndEnumeratorKeepsItsNameNumberAndType) {
  const protobuf::FileDescriptor& released = released_schema.get_file();
  const protobuf::DescriptorPool& pool = *schema.get_file().pool();
  for (int type_index = 0; type_index < released.message_type_count(); ++type_index) {
    const protobuf::Descriptor& type = *released.message_type(type_index);
    for (int index = 0; index < type.field_count(); ++index) {
      const Field* field = pool.FindFieldByName(type.field(index)->full_name());
      EXPECT_EQ(field ? field->DebugString() : "", type.field(index)->DebugString()) << type.name();
    }
  }
  for (int type_index = 0; type_index < released.enum_type_count(); ++type_index) {
    const protobuf::EnumDescriptor& type = *released.enum_type(type_index);
    for (int index = 0; index < type.value_count(); ++index) {
      const auto* value = pool.FindEnumValueByName(type.value(index)->full_name());
      EXPECT_EQ(value ? value->DebugString() : "", type.value(index)->DebugString());
    }
  }
}

TEST_F(SchemaTest, ControlMessagesMatchTheProtoFile) {
  const auto encode = [](const ControlMessage& message) {
    return std::visit([](const auto& value) { return encode_control_message(value); }, message);
  };
  expect_same_encoding<ControlMessage>("ControlMessage", encode, decode_control_message);
}

TEST_F(SchemaTest, OriginMessagesMatchTheProtoFile) {
  expect_same_encoding<OriginMessage>("OriginEnvelope", encode_origin_message,
                                      decode_origin_message);
}

TEST_F(SchemaTest, KeyMessagesMatchTheProtoFile) {
  const auto encode = [](const KeyMessage& message) {
    return std::visit([](const auto& value) { return encode_message<KeyMessage>(value); }, message);
  };
  expect_same_encoding<KeyMessage>("KeyMessage", encode, decode_message<KeyMessage>);
}

TEST_F(SchemaTest, IndexRecordMatchesTheProtoFile) {
  const auto encode = [](const IndexRecordMessage& message) {
    return encode_message<IndexRecordMessage>(std::get<IndexRecord>(message));
  };
  expect_same_encoding<IndexRecordMessage>("IndexRecordMessage", encode,
                                           decode_message<IndexRecordMessage>);
}

TEST_F(SchemaTest, CatalogMatchesTheProtoFile) {
  const auto encode = [](const CatalogMessage& message) {
    return encode_message<CatalogMessage>(std::get<Catalog>(message));
  };
  expect_same_encoding<CatalogMessage>("CatalogMessage", encode, decode_message<CatalogMessage>);
}

}  // namespace
}  // namespace fogrelay::inline wire
