#include "drivers/webrtc/srtp_sender.h"

#include <nettle/ctr.h>
#include <nettle/memxor.h>

namespace fogrelay::webrtc {
namespace {

using Counter = std::array<std::uint8_t, AES_BLOCK_SIZE>;

// The first counter block is `counter` XOR `salt`.
void apply_counter_mode(const aes128_ctx& cipher, const SrtpSalt& salt, Counter counter,
                        ByteView source, std::uint8_t* destination) {
  const auto encrypt_blocks = [](const void* context, std::size_t size, std::uint8_t* output,
                                 const std::uint8_t* input) {
    aes128_encrypt(static_cast<const aes128_ctx*>(context), size, output, input);
  };
  memxor(counter.data(), salt.data(), salt.size());
  ctr_crypt(&cipher, encrypt_blocks, counter.size(), counter.data(), source.size(), destination,
            source.data());
}

}  // namespace

SrtpSessionKeys derive_session_keys(const SrtpMasterKey& master_key) {
  constexpr std::size_t label_offset = 7;
  aes128_ctx cipher{};
  aes128_set_encrypt_key(&cipher, master_key.key.data());
  SrtpSessionKeys keys;
  Counter counter{};
  for (const MutableByteView key :
       std::array<MutableByteView, 3>{keys.cipher_key, keys.authentication_key, keys.salt}) {
    apply_counter_mode(cipher, master_key.salt, counter, key, key.data());
    ++counter[label_offset];
  }
  return keys;
}

SrtpCipher::SrtpCipher(const SrtpSessionKeys& keys, std::uint32_t source_id)
    : salt_(keys.salt), source_id_(source_id) {
  aes128_set_encrypt_key(&cipher_, keys.cipher_key.data());
  hmac_sha1_set_key(&authenticator_, keys.authentication_key.size(),
                    keys.authentication_key.data());
}

void SrtpCipher::apply_keystream(std::uint64_t packet_index, ByteView source,
                                 std::uint8_t* destination) const {
  Counter counter{};
  write_big_endian(&counter[4], source_id_);
  write_big_endian(&counter[8], packet_index << 16);
  apply_counter_mode(cipher_, salt_, counter, source, destination);
}

std::array<std::uint8_t, srtp_tag_size> SrtpCipher::compute_tag(std::uint64_t packet_index,
                                                                ByteView packet) {
  const auto rollover_count = to_big_endian(static_cast<std::uint32_t>(packet_index >> 16));
  hmac_sha1_update(&authenticator_, packet.size(), packet.data());
  hmac_sha1_update(&authenticator_, rollover_count.size(), rollover_count.data());
  std::array<std::uint8_t, srtp_tag_size> tag{};
  hmac_sha1_digest(&authenticator_, tag.size(), tag.data());
  return tag;
}

void write_rtp_header(std::uint8_t payload_type, std::uint64_t packet_index,
                      std::uint32_t timestamp, std::uint32_t source_id, MutableByteView buffer) {
  buffer[0] = 0x80;  // Version 2, without padding, an extension or contributing sources.
  buffer[1] = payload_type;
  write_big_endian(&buffer[2], static_cast<std::uint16_t>(packet_index));
  write_big_endian(&buffer[4], timestamp);
  write_big_endian(&buffer[8], source_id);
}

ByteView SrtpSender::write_packet(std::uint8_t payload_type, std::uint32_t timestamp,
                                  ByteView payload, MutableByteView buffer) {
  write_rtp_header(payload_type, packet_index_, timestamp, cipher_.get_source_id(), buffer);
  cipher_.apply_keystream(packet_index_, payload, &buffer[rtp_header_size]);
  const std::size_t size = rtp_header_size + payload.size();
  copy_bytes(cipher_.compute_tag(packet_index_++, buffer.first(size)), &buffer[size]);
  return buffer.first(size + srtp_tag_size);
}

}  // namespace fogrelay::webrtc
