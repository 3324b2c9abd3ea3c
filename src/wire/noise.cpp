#include "wire/noise.h"

#include <sodium.h>

#include "wire/aead.h"
#include "wire/credentials.h"

namespace fogrelay::inline wire::noise {
namespace {

constexpr std::string_view static_key_protocol_name = "Noise_KN_25519_ChaChaPoly_SHA256";
constexpr std::string_view preshared_key_protocol_name = "Noise_NNpsk2_25519_ChaChaPoly_SHA256";

using HmacState = crypto_auth_hmacsha256_state;

HmacState start_hmac(const Key256& key) {
  HmacState state;
  crypto_auth_hmacsha256_init(&state, key.data(), key.size());
  return state;
}

Key256 finish_hmac(HmacState state, std::initializer_list<ByteView> parts) {
  for (const ByteView part : parts) crypto_auth_hmacsha256_update(&state, part.data(), part.size());
  Key256 mac{};
  crypto_auth_hmacsha256_final(&state, mac.data());
  return mac;
}

// libsodium has HKDF only from version 1.0.19.
template <std::size_t OutputCount>
std::array<Key256, OutputCount> compute_hkdf(const Key256& chaining_key, ByteView key_material) {
  const HmacState state = start_hmac(finish_hmac(start_hmac(chaining_key), {key_material}));
  std::array<Key256, OutputCount> outputs{};
  ByteView previous_output;
  std::uint8_t counter = 0;
  for (Key256& output : outputs) {
    output = finish_hmac(state, {previous_output, to_big_endian(++counter)});
    previous_output = output;
  }
  return outputs;
}

AeadNonce make_nonce(std::uint64_t counter) {
  AeadNonce nonce{};
  std::ranges::reverse_copy(to_big_endian(counter), &nonce[4]);
  return nonce;
}

class HandshakeState {
 public:
  // The state after the responder's token "e". `transcript` must outlive *this.
  HandshakeState(const Transcript& transcript, const Key256& responder_public_key)
      : preshared_key_(transcript.preshared_key) {
    const ByteView name =
        to_byte_view(preshared_key_ ? preshared_key_protocol_name : static_key_protocol_name);
    if (name.size() > hash_.size()) {
      crypto_hash_sha256(hash_.data(), name.data(), name.size());
    } else {
      copy_bytes(name, hash_.data());
    }
    chaining_key_ = hash_;
    mix_hash(transcript.prologue);
    if (!preshared_key_) mix_hash(transcript.static_public_key);
    mix_ephemeral_key(transcript.ephemeral_public_key);
    if (preshared_key_) {
      Bytes ciphertext(transcript.payload.size() + mac_size);
      encrypt_message(cipher_key_, 0, hash_, transcript.payload, ciphertext.data());
      mix_hash(ciphertext);
    } else {
      mix_hash(transcript.payload);
    }
    mix_ephemeral_key(responder_public_key);
  }

  [[nodiscard]] bool mix_shared_secret(const Key256& secret_key, const Key256& public_key) {
    Key256 secret{};
    if (crypto_scalarmult(secret.data(), secret_key.data(), public_key.data()) != 0) return false;
    mix_key(secret);
    return true;
  }

  // The last token: "psk", or "se" of the given keys.
  [[nodiscard]] bool mix_authenticator(const Key256& secret_key, const Key256& public_key) {
    if (!preshared_key_) return mix_shared_secret(secret_key, public_key);
    const auto outputs = compute_hkdf<3>(chaining_key_, *preshared_key_);
    chaining_key_ = outputs[0];
    mix_hash(outputs[1]);
    cipher_key_ = outputs[2];
    return true;
  }

  [[nodiscard]] std::array<std::uint8_t, mac_size> seal_empty_payload() const {
    std::array<std::uint8_t, mac_size> mac{};
    encrypt_message(cipher_key_, 0, hash_, {}, mac.data());
    return mac;
  }

  [[nodiscard]] TransportKeys split_keys() const {
    const auto outputs = compute_hkdf<2>(chaining_key_, {});
    return {outputs[0], outputs[1]};
  }

 private:
  void mix_hash(ByteView data) {
    crypto_hash_sha256_state state;
    crypto_hash_sha256_init(&state);
    crypto_hash_sha256_update(&state, hash_.data(), hash_.size());
    crypto_hash_sha256_update(&state, data.data(), data.size());
    crypto_hash_sha256_final(&state, hash_.data());
  }

  void mix_key(ByteView key_material) {
    const auto outputs = compute_hkdf<2>(chaining_key_, key_material);
    chaining_key_ = outputs[0];
    cipher_key_ = outputs[1];
  }

  void mix_ephemeral_key(const Key256& public_key) {
    mix_hash(public_key);
    if (preshared_key_) mix_key(public_key);
  }

  const std::optional<Key256>& preshared_key_;
  Key256 hash_{};
  Key256 chaining_key_{};
  Key256 cipher_key_{};
};

}  // namespace

KeyPair derive_key_pair(const Key256& secret_key) {
  KeyPair key_pair{.secret_key = secret_key};
  crypto_scalarmult_base(key_pair.public_key.data(), secret_key.data());
  return key_pair;
}

KeyPair KeyPairGenerator::generate_key_pair() {
  const Key256 secret_key = derive_key(state_, "ephemeral key");
  state_ = derive_key(state_, "next state");
  return derive_key_pair(secret_key);
}

std::optional<TransportKeys> write_response(const Transcript& transcript,
                                            const KeyPair& ephemeral_key_pair, Response& response) {
  HandshakeState state{transcript, ephemeral_key_pair.public_key};
  if (!state.mix_shared_secret(ephemeral_key_pair.secret_key, transcript.ephemeral_public_key) ||
      !state.mix_authenticator(ephemeral_key_pair.secret_key, transcript.static_public_key)) {
    return std::nullopt;
  }
  copy_bytes(state.seal_empty_payload(),
             copy_bytes(ephemeral_key_pair.public_key, response.data()));
  return state.split_keys();
}

std::optional<TransportKeys> read_response(const Transcript& transcript,
                                           const Key256& static_secret_key,
                                           const Key256& ephemeral_secret_key,
                                           const Response& response) {
  Key256 public_key{};
  copy_bytes(ByteView{response}.first(public_key_size), public_key.data());
  HandshakeState state{transcript, public_key};
  if (!state.mix_shared_secret(ephemeral_secret_key, public_key) ||
      !state.mix_authenticator(static_secret_key, public_key) ||
      !are_secrets_equal(state.seal_empty_payload(), ByteView{response}.last(mac_size))) {
    return std::nullopt;
  }
  return state.split_keys();
}

void encrypt_message(const Key256& key, std::uint64_t counter, ByteView associated_data,
                     ByteView plaintext, std::uint8_t* ciphertext) {
  get_aead().seal_message(key, make_nonce(counter), associated_data, plaintext, ciphertext);
}

bool decrypt_message(const Key256& key, std::uint64_t counter, ByteView associated_data,
                     ByteView ciphertext, std::uint8_t* plaintext) {
  return get_aead().open_message(key, make_nonce(counter), associated_data, ciphertext, plaintext);
}

}  // namespace fogrelay::inline wire::noise
