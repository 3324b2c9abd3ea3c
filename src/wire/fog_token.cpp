#include "wire/fog_token.h"

#include <fmt/format.h>
#include <sodium.h>

#include "wire/jwt_encoding.h"
#include "wire/noise.h"

namespace fogrelay::inline wire {
namespace {

constexpr std::size_t certificate_index = 2;
constexpr std::size_t secret_index = 3;
constexpr std::size_t certificate_size = sizeof(Key256) + sizeof(Signature);

std::string_view get_first_fields(std::string_view token, std::size_t field_count) {
  std::size_t size = 0;
  while (size < token.size() && (token[size] != '.' || --field_count > 0)) ++size;
  return token.substr(0, size);
}

// The result is empty if `token` lacks the field.
Bytes decode_field(std::string_view token, std::size_t index) {
  const std::size_t offset = get_first_fields(token, index).size() + 1;
  return offset > token.size()
             ? Bytes{}
             : decode_base64url(get_first_fields(token, index + 1).substr(offset));
}

Key256 derive_certificate_seed(const Key256& enrolment_secret) {
  return derive_key(enrolment_secret, "renewal certificate seed");
}

Key256 hash_renewal_key(std::uint64_t node_id, const Key256& public_key) {
  return derive_key({}, "renewal certificate", {to_big_endian(node_id), public_key});
}

// Each result encrypts only one plaintext, so the nonce is constant.
std::optional<Key256> derive_sealing_key(const std::uint8_t* secret_key, const Key256& public_key) {
  Key256 shared_secret{};
  if (crypto_scalarmult(shared_secret.data(), secret_key, public_key.data()) != 0) {
    return std::nullopt;
  }
  return derive_key(shared_secret, "renewed fog token");
}

}  // namespace

Key256 derive_enrolment_public_key(const Key256& enrolment_secret) {
  return derive_origin_public_key(derive_certificate_seed(enrolment_secret));
}

std::string issue_renewable_fog_token(const Key256& cluster_secret, const Key256& enrolment_secret,
                                      std::uint64_t node_id) {
  const noise::KeyPair keys =
      noise::derive_key_pair(derive_key(enrolment_secret, "renewal key", {to_big_endian(node_id)}));
  const Signature signature =
      sign_message(hash_renewal_key(node_id, keys.public_key),
                   derive_signing_key(derive_certificate_seed(enrolment_secret)));
  Bytes certificate(certificate_size);
  copy_bytes(signature, copy_bytes(keys.public_key, certificate.data()));
  return fmt::format("{}.{}.{}", issue_fog_token(cluster_secret, node_id),
                     encode_base64url(certificate), encode_base64url(keys.secret_key));
}

std::string_view get_fog_access_token(std::string_view token) {
  return get_first_fields(token, certificate_index);
}

std::string_view get_presented_fog_token(std::string_view token) {
  return get_first_fields(token, secret_index);
}

Bytes seal_renewed_fog_token(const KeyRing& ring, std::string_view presented_token) {
  const KeyGeneration& generation = ring.get_active();
  const std::optional<std::uint64_t> node_id = parse_fog_token(presented_token);
  const Bytes certificate = decode_field(presented_token, certificate_index);
  if (!node_id || certificate.size() != certificate_size || !generation.enrolment_public_key) {
    return {};
  }
  Key256 public_key{};
  copy_bytes(ByteView{certificate}.first(public_key.size()), public_key.data());
  if (!verify_signature(ByteView{certificate}.last(sizeof(Signature)),
                        hash_renewal_key(*node_id, public_key), *generation.enrolment_public_key)) {
    return {};
  }
  const std::optional<Key256> key =
      derive_sealing_key(derive_server_secret_key(generation.secret).data(), public_key);
  if (!key) return {};
  const std::string access_token = issue_fog_token(generation.secret, *node_id);
  Bytes sealed_token(access_token.size() + noise::mac_size);
  noise::encrypt_message(*key, 0, {}, to_byte_view(access_token), sealed_token.data());
  return sealed_token;
}

std::optional<std::string> open_renewed_fog_token(std::string_view token,
                                                  const Key256& server_public_key,
                                                  ByteView sealed_token) {
  const Bytes secret_key = decode_field(token, secret_index);
  if (secret_key.size() != sizeof(Key256) || sealed_token.size() <= noise::mac_size) {
    return std::nullopt;
  }
  const std::optional<Key256> key = derive_sealing_key(secret_key.data(), server_public_key);
  Bytes plaintext(sealed_token.size() - noise::mac_size);
  if (!key || !noise::decrypt_message(*key, 0, {}, sealed_token, plaintext.data())) {
    return std::nullopt;
  }
  const std::string_view access_token = to_string_view(plaintext);
  if (parse_fog_token(access_token) != parse_fog_token(token)) return std::nullopt;
  return fmt::format("{}{}", get_fog_access_token(access_token),
                     token.substr(get_fog_access_token(token).size()));
}

}  // namespace fogrelay::inline wire
