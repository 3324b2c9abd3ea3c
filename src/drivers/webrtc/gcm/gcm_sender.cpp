#include "drivers/webrtc/gcm/gcm_sender.h"

#include <nettle/memxor.h>
#include <openssl/evp.h>

#include <stdexcept>

namespace fogrelay::webrtc {
namespace {

constexpr std::size_t tag_size = get_tag_size(SrtpProfile::aes_gcm);

void check_result(int result) {
  if (result != 1) throw std::runtime_error("OpenSSL cannot encrypt with AES-128-GCM");
}

class GcmSender final : public RtpSender {
 public:
  explicit GcmSender(const SrtpSessionKeys& keys) : salt_(keys.salt) {
    static const EVP_CIPHER* const cipher = EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr);
    check_result(
        EVP_EncryptInit_ex2(context_.get(), cipher, keys.cipher_key.data(), nullptr, nullptr));
  }

  ByteView write_packet(std::uint8_t payload_type, std::uint32_t timestamp, ByteView payload,
                        MutableByteView buffer) override {
    write_rtp_header(payload_type, packet_index_, timestamp, rtp_source_id, buffer);
    EVP_CIPHER_CTX* context = context_.get();
    std::uint8_t* tag = &buffer[rtp_header_size + payload.size()];
    int size = 0;
    check_result(EVP_EncryptInit_ex2(context, nullptr, nullptr,
                                     make_gcm_nonce(salt_, packet_index_++).data(), nullptr));
    check_result(EVP_EncryptUpdate(context, nullptr, &size, buffer.data(), rtp_header_size));
    check_result(EVP_EncryptUpdate(context, &buffer[rtp_header_size], &size, payload.data(),
                                   static_cast<int>(payload.size())));
    check_result(EVP_EncryptFinal_ex(context, tag, &size));
    check_result(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, tag_size, tag));
    return buffer.first(rtp_header_size + payload.size() + tag_size);
  }

 private:
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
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
