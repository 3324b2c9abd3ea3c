#include "drivers/webrtc/gcm/gcm_sender.h"

#include <nettle/memxor.h>
#include <sodium.h>

#include <optional>

#include "drivers/webrtc/gcm/aes_gcm.h"

namespace fogrelay::webrtc {
namespace {

// Expanding a key takes 150 ns, less than loading its 1 KiB from memory, so each thread keeps one.
GcmCipher& get_cipher(const Key128& key) {
  thread_local const std::unique_ptr<GcmCipher> cipher = create_fastest_cipher();
  thread_local std::optional<Key128> current_key;
  if (!current_key || crypto_verify_16(current_key->data(), key.data()) != 0)
    cipher->set_key(current_key.emplace(key));
  return *cipher;
}

class GcmSender final : public RtpSender {
 public:
  explicit GcmSender(const SrtpSessionKeys& keys) : key_(keys.cipher_key), salt_(keys.salt) {}

  ByteView write_packet(std::uint8_t payload_type, std::uint32_t timestamp, ByteView payload,
                        MutableByteView buffer) override {
    write_rtp_header(payload_type, packet_index_, timestamp, rtp_source_id, buffer);
    get_cipher(key_).seal_message(make_gcm_nonce(salt_, packet_index_++).data(),
                                  buffer.first(rtp_header_size), payload, &buffer[rtp_header_size]);
    return buffer.first(rtp_header_size + payload.size() + gcm_tag_size);
  }

 private:
  Key128 key_;
  SrtpSalt salt_;
  std::uint64_t packet_index_ = 0;
};

}  // namespace

// Two zero bytes, the source id and the 48-bit index, XOR the salt.
SrtpSalt make_gcm_nonce(const SrtpSalt& session_salt, std::uint64_t packet_index) {
  SrtpSalt nonce{};
  write_big_endian(&nonce[2], rtp_source_id);
  write_big_endian(&nonce[6], packet_index << 16);
  memxor(nonce.data(), session_salt.data(), get_salt_size(SrtpProfile::aes_gcm));
  return nonce;
}

std::unique_ptr<RtpSender> create_gcm_sender(const SrtpMasterKey& master_key) {
  return std::make_unique<GcmSender>(derive_session_keys(master_key));
}

}  // namespace fogrelay::webrtc
