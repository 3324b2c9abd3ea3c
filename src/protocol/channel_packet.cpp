#include "protocol/channel_packet.h"

#include <sodium.h>

#include <algorithm>

#include "protocol/credentials.h"

namespace fogrelay {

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
namespace {

std::array<std::uint8_t, crypto_aead_chacha20poly1305_ietf_NPUBBYTES> make_nonce(Sender sender,
                                                                                 ByteView header) {
  std::array<std::uint8_t, crypto_aead_chacha20poly1305_ietf_NPUBBYTES> nonce{
      static_cast<std::uint8_t>(sender)};
  std::ranges::copy(header.last(8), &nonce[4]);
  return nonce;
}

}  // namespace

ChannelKeys derive_channel_keys(const Key256& shared_secret, ByteView cookie,
                                ByteView client_public_key) {
  const Key256 secret = derive_key(shared_secret, "channel", {cookie, client_public_key});
  return {.secret = secret, .tag_key = truncate_key(derive_key(secret, "stripe tag"))};
}

std::array<std::uint8_t, sealed_header_size> make_sealed_header(std::uint64_t counter) {
  std::array<std::uint8_t, sealed_header_size> header{
      static_cast<std::uint8_t>(PacketType::sealed)};
  write_big_endian(&header[1], counter);
  return header;
}

std::uint64_t send_sealed(Network& network, const Address& destination, const ChannelKeys& keys,
                          Sender sender, ByteView header, ByteView plaintext) {
  const std::size_t size = plaintext.size() + mac_size;
  if (header.size() + size > max_datagram_size) return 0;
  thread_local std::array<std::uint8_t, max_datagram_size> ciphertext;
  crypto_aead_chacha20poly1305_ietf_encrypt(ciphertext.data(), nullptr, plaintext.data(),
                                            plaintext.size(), header.data(), header.size(), nullptr,
                                            make_nonce(sender, header).data(), keys.secret.data());
  network.send(destination, header, {ciphertext.data(), size});
  return read_big_endian<std::uint64_t>(&ciphertext[size - 8]);
}

std::optional<ByteView> open_sealed(ByteView datagram, std::size_t header_size,
                                    const ChannelKeys& keys, Sender sender,
                                    ReplayWindow& replay_window) {
  if (datagram.size() < header_size + mac_size || datagram.size() > max_datagram_size) {
    return std::nullopt;
  }
  const ByteView header = datagram.first(header_size);
  const ByteView ciphertext = datagram.subspan(header_size);
  thread_local std::array<std::uint8_t, max_datagram_size> plaintext;
  if (crypto_aead_chacha20poly1305_ietf_decrypt(
          plaintext.data(), nullptr, nullptr, ciphertext.data(), ciphertext.size(), header.data(),
          header.size(), make_nonce(sender, header).data(), keys.secret.data()) != 0 ||
      !replay_window.accept_counter(read_big_endian<std::uint64_t>(header.last(8).data()))) {
    return std::nullopt;
  }
  return ByteView{plaintext.data(), ciphertext.size() - mac_size};
}

}  // namespace channel_packet
}  // namespace fogrelay
