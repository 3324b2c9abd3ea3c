#include "drivers/webrtc/simd/simd_aead.h"

#include <sodium.h>

#include <algorithm>
#include <memory>
#include <stdexcept>
#include <string>

#ifdef __x86_64__
#include <intel-ipsec-mb.h>
#endif

namespace fogrelay::webrtc {

#ifdef __x86_64__
namespace {

using Manager = std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)>;

Manager create_manager(IMB_ARCH* architecture = nullptr) {
  Manager manager{alloc_mb_mgr(0), free_mb_mgr};
  if (!manager) throw std::bad_alloc();
  init_mb_mgr_auto(manager.get(), architecture);
  return manager;
}

// Writes `input` XOR the keystream to `output`, and the ciphertext's tag to `tag`. The library
// completes a job of this cipher in the call that submits it.
void run_job(IMB_CIPHER_DIRECTION direction, const Key256& key, const AeadNonce& nonce,
             ByteView associated_data, ByteView input, std::uint8_t* output, std::uint8_t* tag) {
  thread_local const Manager manager = create_manager();
  IMB_JOB& job = *IMB_GET_NEXT_JOB(manager.get());
  job.cipher_mode = IMB_CIPHER_CHACHA20_POLY1305;
  job.hash_alg = IMB_AUTH_CHACHA20_POLY1305;
  job.cipher_direction = direction;
  job.chain_order = IMB_ORDER_HASH_CIPHER;
  job.enc_keys = job.dec_keys = key.data();
  job.key_len_in_bytes = key.size();
  job.iv = nonce.data();
  job.iv_len_in_bytes = nonce.size();
  job.u.CHACHA20_POLY1305.aad = associated_data.data();
  job.u.CHACHA20_POLY1305.aad_len_in_bytes = associated_data.size();
  job.src = input.data();
  job.dst = output;
  job.cipher_start_src_offset_in_bytes = job.hash_start_src_offset_in_bytes = 0;
  job.msg_len_to_cipher_in_bytes = job.msg_len_to_hash_in_bytes = input.size();
  job.auth_tag_output = tag;
  job.auth_tag_output_len_in_bytes = aead_tag_size;
  if (IMB_SUBMIT_JOB(manager.get()) != &job || job.status != IMB_STATUS_COMPLETED) {
    throw std::logic_error(std::string{"ChaCha20-Poly1305 job failed: "} +
                           imb_get_strerror(imb_get_errno(manager.get())));
  }
}

void seal_message(const Key256& key, const AeadNonce& nonce, ByteView associated_data,
                  ByteView plaintext, std::uint8_t* output) {
  run_job(IMB_DIR_ENCRYPT, key, nonce, associated_data, plaintext, output,
          output + plaintext.size());
}

bool open_message(const Key256& key, const AeadNonce& nonce, ByteView associated_data,
                  ByteView sealed_message, std::uint8_t* output) {
  if (sealed_message.size() < aead_tag_size) return false;
  const ByteView ciphertext = sealed_message.first(sealed_message.size() - aead_tag_size);
  std::array<std::uint8_t, aead_tag_size> tag{};
  run_job(IMB_DIR_DECRYPT, key, nonce, associated_data, ciphertext, output, tag.data());
  if (crypto_verify_16(tag.data(), &sealed_message[ciphertext.size()]) == 0) return true;
  std::fill_n(output, ciphertext.size(), 0);
  return false;
}

}  // namespace
#endif

Aead select_fastest_aead() {
#ifdef __x86_64__
  // Debian's build of the library crashes on some older processors, even in create_manager.
  if (__builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("aes")) {
    IMB_ARCH architecture = IMB_ARCH_NONE;
    create_manager(&architecture);
    if (architecture == IMB_ARCH_AVX512) return {seal_message, open_message};
  }
#endif
  return get_aead();
}

}  // namespace fogrelay::webrtc
