#include "wire/aead.h"

#include <sodium.h>

namespace fogrelay::inline wire {
namespace {

void seal_message(const Key256& key, const AeadNonce& nonce, ByteView associated_data,
                  ByteView plaintext, std::uint8_t* output) {
  crypto_aead_chacha20poly1305_ietf_encrypt(output, nullptr, plaintext.data(), plaintext.size(),
                                            associated_data.data(), associated_data.size(), nullptr,
                                            nonce.data(), key.data());
}

bool open_message(const Key256& key, const AeadNonce& nonce, ByteView associated_data,
                  ByteView sealed_message, std::uint8_t* output) {
  return crypto_aead_chacha20poly1305_ietf_decrypt(
             output, nullptr, nullptr, sealed_message.data(), sealed_message.size(),
             associated_data.data(), associated_data.size(), nonce.data(), key.data()) == 0;
}

constinit Aead selected_aead{seal_message, open_message};

}  // namespace

const Aead& get_aead() { return selected_aead; }
void set_aead(const Aead& aead) { selected_aead = aead; }

}  // namespace fogrelay::inline wire
