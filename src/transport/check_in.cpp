#include "transport/check_in.h"

#include "wire/catalog.h"
#include "wire/codec.h"
#include "wire/fog_token.h"
#include "wire/stripe_packet.h"

namespace fogrelay::inline transport {
namespace {

constexpr std::size_t mac_size = sizeof(Key128);

Key128 compute_mac(std::string_view token, ByteView request, ByteView body) {
  const Key256 token_key =
      derive_key({}, "check-in token", {to_byte_view(get_fog_access_token(token))});
  return truncate_key(
      derive_key(derive_key(token_key, "check-in request", {request}), "check-in", {body}));
}

template <typename Message>
Bytes write_packet(PacketType type, const Message& message, std::string_view token,
                   ByteView request) {
  const ByteView encoded = encode_message<std::variant<Message>>(message);
  Bytes packet(1 + encoded.size() + mac_size, static_cast<std::uint8_t>(type));
  std::uint8_t* mac = copy_bytes(encoded, &packet[1]);
  copy_bytes(compute_mac(token, request, {packet.data(), mac}), mac);
  return packet;
}

template <typename Message>
std::optional<Message> parse_packet(PacketType type, ByteView packet) {
  if (!has_packet_type(packet, type) || packet.size() <= mac_size) return std::nullopt;
  auto message =
      decode_message<std::variant<Message>>(packet.subspan(1, packet.size() - 1 - mac_size));
  return message ? std::optional{std::get<Message>(std::move(*message))} : std::nullopt;
}

bool verify_packet(ByteView packet, std::string_view token, ByteView request) {
  return packet.size() > mac_size &&
         are_secrets_equal(packet.last(mac_size),
                           compute_mac(token, request, packet.first(packet.size() - mac_size)));
}

}  // namespace

Bytes write_check_in(CheckIn check_in, std::string_view token, std::uint32_t version) {
  check_in.protocol_version = version;
  return write_packet(PacketType::check_in, check_in, token, {});
}

std::optional<CheckIn> parse_check_in(ByteView packet) {
  std::optional<CheckIn> check_in = parse_packet<CheckIn>(PacketType::check_in, packet);
  // The version becomes a metric's label, so it has the characters of a track's name.
  if (check_in && check_in->state < BoxState::offline && is_valid_track_name(check_in->version)) {
    return check_in;
  }
  return std::nullopt;
}

bool verify_check_in(ByteView packet, std::string_view token) {
  return verify_packet(packet, token, {});
}

Bytes write_check_in_reply(const CheckInReply& reply, std::string_view token, ByteView request) {
  return write_packet(PacketType::check_in_reply, reply, token, request);
}

std::optional<CheckInReply> open_check_in_reply(ByteView packet, std::string_view token,
                                                ByteView request) {
  if (!verify_packet(packet, token, request)) return std::nullopt;
  return parse_packet<CheckInReply>(PacketType::check_in_reply, packet);
}

}  // namespace fogrelay::inline transport
