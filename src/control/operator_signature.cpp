// A named operator's signature is "SIGNATURE:NAME". That of the shared control secret is the
// signature, the public key and the certificate. All bytes are in base64url.
#include "control/operator_signature.h"

#include "wire/jwt_encoding.h"

namespace fogrelay::inline control {
namespace {

constexpr std::size_t certified_signature_size = 2 * sizeof(Signature) + sizeof(Key256);

Key256 hash_control_key(const Key256& public_key) {
  return derive_key({}, "control key certificate", {public_key});
}

}  // namespace

OperatorCredential derive_control_secret(const Key256& signing_seed) {
  const Key256 secret = derive_key(signing_seed, "control secret");
  return {.secret = secret,
          .certificate = sign_message(hash_control_key(derive_origin_public_key(secret)),
                                      derive_signing_key(signing_seed))};
}

std::string sign_as_operator(const OperatorCredential& credential, const Key256& digest) {
  const Signature signature = sign_message(digest, derive_signing_key(credential.secret));
  if (!credential.name.empty()) return encode_base64url(signature) + ':' + credential.name;
  Bytes bytes(certified_signature_size);
  copy_bytes(credential.certificate, copy_bytes(derive_origin_public_key(credential.secret),
                                                copy_bytes(signature, bytes.data())));
  return encode_base64url(bytes);
}

std::optional<std::string> verify_operator_signature(std::string_view signature,
                                                     const Key256& digest, const KeyRing& keys,
                                                     const OperatorKeyFinder& find_operator_key) {
  const std::size_t colon_index = signature.find(':');
  const Bytes bytes = decode_base64url(signature.substr(0, colon_index));
  if (colon_index != std::string_view::npos) {
    std::string name{signature.substr(colon_index + 1)};
    const std::optional<OperatorKey> key = find_operator_key(name);
    const auto has_signed = [&](const OperatorKey::Predecessor& predecessor) {
      return predecessor.last_generation >= keys.get_phase().first_accepted &&
             verify_signature(bytes, digest, predecessor.public_key);
    };
    if (!key || (!verify_signature(bytes, digest, key->public_key) &&
                 std::ranges::none_of(key->predecessors, has_signed))) {
      return std::nullopt;
    }
    return name;
  }
  if (bytes.size() != certified_signature_size) return std::nullopt;
  const ByteView view = bytes;
  Key256 public_key{};
  copy_bytes(view.subspan(sizeof(Signature), public_key.size()), public_key.data());
  const auto has_certified = [&](const KeyGeneration& generation) {
    return verify_signature(view.last(sizeof(Signature)), hash_control_key(public_key),
                            generation.certificate.origin_public_key);
  };
  if (!verify_signature(view.first(sizeof(Signature)), digest, public_key) ||
      std::ranges::none_of(keys.get_accepted_generations(), has_certified)) {
    return std::nullopt;
  }
  return "";
}

}  // namespace fogrelay::inline control
