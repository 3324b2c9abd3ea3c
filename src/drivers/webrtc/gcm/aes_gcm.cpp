#include "drivers/webrtc/gcm/aes_gcm.h"

#include <nettle/gcm.h>

#ifdef __x86_64__
#include <intel-ipsec-mb.h>
#endif

namespace fogrelay::webrtc {
namespace {

class NettleCipher final : public GcmCipher {
 public:
  void set_key(const Key128& key) override { gcm_aes128_set_key(&context_, key.data()); }
  void seal_message(const std::uint8_t* nonce, ByteView associated_data, ByteView plaintext,
                    std::uint8_t* output) override {
    gcm_aes128_set_iv(&context_, gcm_nonce_size, nonce);
    gcm_aes128_update(&context_, associated_data.size(), associated_data.data());
    gcm_aes128_encrypt(&context_, plaintext.size(), output, plaintext.data());
    gcm_aes128_digest(&context_, gcm_tag_size, output + plaintext.size());
  }

 private:
  gcm_aes128_ctx context_{};
};

#ifdef __x86_64__
class IntelCipher final : public GcmCipher {
 public:
  // The manager holds over 100 KiB of queues for other algorithms, so it only selects the
  // functions.
  IntelCipher() {
    const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager{alloc_mb_mgr(0), free_mb_mgr};
    if (!manager) throw std::bad_alloc();
    init_mb_mgr_auto(manager.get(), nullptr);
    expand_key_ = manager->gcm128_pre;
    encrypt_message_ = manager->gcm128_enc;
  }

  void set_key(const Key128& key) override { expand_key_(key.data(), &key_); }
  void seal_message(const std::uint8_t* nonce, ByteView associated_data, ByteView plaintext,
                    std::uint8_t* output) override {
    encrypt_message_(&key_, &context_, output, plaintext.data(), plaintext.size(), nonce,
                     associated_data.data(), associated_data.size(), output + plaintext.size(),
                     gcm_tag_size);
  }

 private:
  alignas(64) gcm_key_data key_{};
  gcm_context_data context_{};
  aes_gcm_pre_t expand_key_ = nullptr;
  aes_gcm_enc_dec_t encrypt_message_ = nullptr;
};
#endif

}  // namespace

std::unique_ptr<GcmCipher> create_portable_cipher() { return std::make_unique<NettleCipher>(); }

std::unique_ptr<GcmCipher> create_fastest_cipher() {
#ifdef __x86_64__
  // Debian's build of the library crashes without these, as on QEMU's default CPU.
  if (__builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") &&
      __builtin_cpu_supports("sse4.2")) {
    return std::make_unique<IntelCipher>();
  }
#endif
  return create_portable_cipher();
}

}  // namespace fogrelay::webrtc
