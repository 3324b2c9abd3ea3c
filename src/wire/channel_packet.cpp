#include "wire/channel_packet.h"

#include "wire/credentials.h"

namespace fogrelay::inline wire {

bool ReplayWindow::accept_counter(std::uint64_t counter) {
  constexpr std::uint64_t window_size = 64;
  if (counter > highest_counter_) {
    const std::uint64_t shift = counter - highest_counter_;
    seen_bits_ = (shift < window_size ? seen_bits_ << shift : 0) | 1;
    highest_counter_ = counter;
    return true;
  }
  const std::uint64_t age = highest_counter_ - counter;
  if (age >= window_size || ((seen_bits_ >> age) & 1) != 0) return false;
  seen_bits_ |= std::uint64_t{1} << age;
  return true;
}

namespace channel_packet {

Key128 make_server_key_id(const Key256& server_public_key) {
  Key128 key_id{};
  copy_bytes(ByteView{server_public_key}.first(8), &key_id[8]);
  return key_id;
}

ChannelKeys derive_channel_keys(const noise::TransportKeys& transport_keys) {
  const Key256 secret = derive_key(transport_keys.initiator_key, "channel secret");
  return {.client_key = transport_keys.responder_key,
          .server_key = transport_keys.initiator_key,
          .secret = secret,
          .tag_key = truncate_key(derive_key(secret, "stripe tag"))};
}

Key128 compute_denial_mac(const ChannelKeys& keys, std::uint8_t cause) {
  return truncate_key(derive_key(keys.secret, "denial", {to_big_endian(cause)}));
}

std::array<std::uint8_t, prefix_size> make_prefix(PacketType type, std::uint64_t identifier) {
  std::array<std::uint8_t, prefix_size> prefix{static_cast<std::uint8_t>(type)};
  write_big_endian(&prefix[1], identifier);
  return prefix;
}

ByteView seal_packet(const Key256& key, ByteView prefix, std::uint64_t counter,
                     ByteView plaintext) {
  thread_local std::array<std::uint8_t, max_datagram_size> packet;
  const std::size_t header_size = prefix.size() + counter_size;
  const std::size_t size = header_size + plaintext.size() + noise::mac_size;
  if (size > packet.size()) return {};
  write_big_endian(copy_bytes(prefix, packet.data()), counter);
  noise::encrypt_message(key, counter, {packet.data(), header_size}, plaintext,
                         &packet[header_size]);
  return {packet.data(), size};
}

std::optional<OpenedPacket> open_packet(const Key256& key, ByteView datagram,
                                        std::size_t header_size) {
  thread_local std::array<std::uint8_t, max_datagram_size> plaintext;
  if (datagram.size() < header_size + noise::mac_size || datagram.size() > plaintext.size()) {
    return std::nullopt;
  }
  const ByteView header = datagram.first(header_size);
  const ByteView ciphertext = datagram.subspan(header_size);
  const auto counter = read_big_endian<std::uint64_t>(header.last(counter_size).data());
  if (!noise::decrypt_message(key, counter, header, ciphertext, plaintext.data())) {
    return std::nullopt;
  }
  return OpenedPacket{counter, {plaintext.data(), ciphertext.size() - noise::mac_size}};
}

}  // namespace channel_packet
}  // namespace fogrelay::inline wire
