#include "drivers/webrtc/client_hello.h"

#include <utility>

#include "base/byte_writer.h"

namespace fogrelay::webrtc {
namespace {

constexpr std::size_t random_offset = 2;  // After the version.
constexpr std::uint16_t renegotiation_info_suite = 0x00ff;

std::size_t read_24_bits(const std::uint8_t* source) {
  return std::size_t{source[0]} << 16 | read_big_endian<std::uint16_t>(source + 1);
}

// Removes a vector whose size takes `length_size` bytes, 1 or 2, from the start of `input`. If it
// is truncated, returns nullopt and empties `input`.
std::optional<ByteView> take_vector(ByteView& input, std::size_t length_size) {
  const ByteView bytes = std::exchange(input, {});
  if (bytes.size() < length_size) return std::nullopt;
  const std::size_t size =
      length_size == 1 ? bytes[0] : read_big_endian<std::uint16_t>(bytes.data());
  if (bytes.size() < length_size + size) return std::nullopt;
  input = bytes.subspan(length_size + size);
  return bytes.subspan(length_size, size);
}

// Removes the fields of a ClientHello up to and including its cookie.
std::optional<ByteView> take_cookie(ByteView& hello) {
  hello = hello.subspan(std::min(hello.size(), random_offset + sizeof(ClientHello::random)));
  (void)take_vector(hello, 1);  // The session id.
  return take_vector(hello, 1);
}

bool contains_code(const std::optional<ByteView>& list, std::uint16_t code) {
  for (std::size_t offset = 0; list && offset + sizeof(code) <= list->size();
       offset += sizeof(code)) {
    if (read_big_endian<std::uint16_t>(&(*list)[offset]) == code) return true;
  }
  return false;
}

std::optional<ByteView> find_extension(ByteView extensions, ExtensionType expected_type) {
  while (extensions.size() >= sizeof(ExtensionType)) {
    const auto type = read_big_endian<ExtensionType>(extensions.data());
    extensions = extensions.subspan(sizeof(type));
    const std::optional<ByteView> value = take_vector(extensions, 2);
    if (type == expected_type) return value;
  }
  return std::nullopt;
}

bool offers_code(ByteView extensions, ExtensionType type, std::uint16_t code) {
  ByteView value = find_extension(extensions, type).value_or(ByteView{});
  return contains_code(take_vector(value, 2), code);
}

}  // namespace

void append_vector(Bytes& destination, std::size_t length_size, ByteView value) {
  append_bytes(destination, ByteView{to_big_endian<std::uint32_t>(value.size())}.last(length_size));
  append_bytes(destination, value);
}

Bytes write_message(MessageType type, std::uint16_t message_number, ByteView body) {
  Bytes message;
  message.reserve(message_header_size + body.size());
  append_integer<std::uint32_t>(message, static_cast<std::size_t>(type) << 24 | body.size());
  append_integer<std::uint64_t>(message, std::uint64_t{message_number} << 48 | body.size());
  append_bytes(message, body);
  return message;
}

std::optional<HelloFragment> parse_hello_fragment(const DtlsRecord& record) {
  const ByteView body = record.body;
  if (record.type != RecordType::handshake || record.is_encrypted() ||
      body.size() < message_header_size ||
      static_cast<MessageType>(body[0]) != MessageType::client_hello) {
    return std::nullopt;
  }
  HelloFragment fragment{.record_number = record.number,
                         .message_number = read_big_endian<std::uint16_t>(&body[4]),
                         .message_size = read_24_bits(&body[1]),
                         .offset = read_24_bits(&body[6]),
                         .bytes = body.subspan(message_header_size)};
  if (ByteView fields = fragment.bytes; fragment.offset == 0) fragment.cookie = take_cookie(fields);
  if (read_24_bits(&body[9]) != fragment.bytes.size() ||
      fragment.message_size > max_client_hello_size ||
      fragment.offset + fragment.bytes.size() > fragment.message_size ||
      (fragment.offset == 0 && !fragment.cookie)) {
    return std::nullopt;
  }
  return fragment;
}

std::optional<ClientHello> parse_client_hello(ByteView body) {
  ByteView fields = body;
  (void)take_cookie(fields);
  const std::optional<ByteView> suites = take_vector(fields, 2);
  (void)take_vector(fields, 1);  // Every client offers the null compression.
  const ByteView extensions = take_vector(fields, 2).value_or(ByteView{});
  const auto offers_profile = [&](SrtpProfile profile) {
    return offers_code(extensions, ExtensionType::use_srtp, static_cast<std::uint16_t>(profile));
  };
  if (!contains_code(suites, cipher_suite) ||
      !offers_code(extensions, ExtensionType::supported_groups, x25519_group) ||
      !offers_profile(SrtpProfile::aes_cm_hmac_sha1) ||
      !find_extension(extensions, ExtensionType::extended_master_secret)) {
    return std::nullopt;
  }
  ClientHello hello{
      .has_renegotiation_info = contains_code(suites, renegotiation_info_suite) ||
                                find_extension(extensions, ExtensionType::renegotiation_info),
      .offers_gcm = offers_profile(SrtpProfile::aes_gcm)};
  copy_bytes(body.subspan(random_offset, hello.random.size()), hello.random.data());
  return hello;
}

Bytes write_hello_verify_request(const HelloFragment& fragment, ByteView cookie) {
  Bytes body;
  append_integer<std::uint16_t>(body, dtls_1_0);
  append_vector(body, 1, cookie);
  Bytes datagram;
  append_record(datagram,
                {RecordType::handshake, dtls_1_0, fragment.record_number,
                 write_message(MessageType::hello_verify_request, fragment.message_number, body)});
  return datagram;
}

std::optional<HelloFragment> HelloAssembler::add_fragment(const HelloFragment& fragment) {
  if (fragment.message_number != message_number_ || fragment.offset > message_.size() ||
      fragment.offset + fragment.bytes.size() <= message_.size()) {
    return std::nullopt;
  }
  append_bytes(message_, fragment.bytes.subspan(message_.size() - fragment.offset));
  if (message_.size() < fragment.message_size) return std::nullopt;
  return HelloFragment{fragment.record_number, message_number_, message_.size(), 0, message_};
}

}  // namespace fogrelay::webrtc
