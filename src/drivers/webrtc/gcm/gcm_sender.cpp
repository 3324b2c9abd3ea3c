#include "drivers/webrtc/gcm/gcm_sender.h"

#include <nettle/ctr.h>
#include <nettle/memxor.h>
#include <openssl/modes.h>

#include <cstring>
#include <stdexcept>

namespace fogrelay::webrtc {
namespace {

constexpr std::size_t tag_size = get_tag_size(SrtpProfile::aes_gcm);

void encrypt_blocks(const void* cipher, std::size_t size, std::uint8_t* output,
                    const std::uint8_t* input) {
  aes128_encrypt(static_cast<const aes128_ctx*>(cipher), size, output, input);
}

void encrypt_block(const std::uint8_t* input, std::uint8_t* output, const void* cipher) {
  encrypt_blocks(cipher, AES_BLOCK_SIZE, output, input);
}

// GCM increments 32 bits of the counter and ctr_crypt all 128. They agree below 64 GiB a packet.
void apply_counter_mode(const std::uint8_t* input, std::uint8_t* output, std::size_t block_count,
                        const void* cipher, const std::uint8_t* first_counter) {
  std::array<std::uint8_t, AES_BLOCK_SIZE> counter{};
  std::memcpy(counter.data(), first_counter, counter.size());
  ctr_crypt(cipher, encrypt_blocks, counter.size(), counter.data(), block_count * AES_BLOCK_SIZE,
            output, input);
}

// It bypasses EVP, which looks up parameters by name for each packet. See journal/sender-alone.md.
class GcmSender final : public RtpSender {
 public:
  explicit GcmSender(const SrtpSessionKeys& keys) : salt_(keys.salt) {
    aes128_set_encrypt_key(&cipher_, keys.cipher_key.data());
    context_.reset(CRYPTO_gcm128_new(&cipher_, encrypt_block));
    if (!context_) throw std::bad_alloc();
  }
  GcmSender(GcmSender&&) = delete;  // context_ points to cipher_.

  ByteView write_packet(std::uint8_t payload_type, std::uint32_t timestamp, ByteView payload,
                        MutableByteView buffer) override {
    write_rtp_header(payload_type, packet_index_, timestamp, rtp_source_id, buffer);
    GCM128_CONTEXT* context = context_.get();
    CRYPTO_gcm128_setiv(context, make_gcm_nonce(salt_, packet_index_++).data(),
                        get_salt_size(SrtpProfile::aes_gcm));
    if (CRYPTO_gcm128_aad(context, buffer.data(), rtp_header_size) != 0 ||
        CRYPTO_gcm128_encrypt_ctr32(context, payload.data(), &buffer[rtp_header_size],
                                    payload.size(), apply_counter_mode) != 0) {
      throw std::runtime_error("OpenSSL cannot encrypt with AES-128-GCM");
    }
    CRYPTO_gcm128_tag(context, &buffer[rtp_header_size + payload.size()], tag_size);
    return buffer.first(rtp_header_size + payload.size() + tag_size);
  }

 private:
  aes128_ctx cipher_{};
  std::unique_ptr<GCM128_CONTEXT, decltype(&CRYPTO_gcm128_release)> context_{nullptr,
                                                                             CRYPTO_gcm128_release};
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
