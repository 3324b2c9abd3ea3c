// The keys that verify and sign viewer tokens: secrets, PEM files and JSON Web Key Sets (RFC 7517).
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/bytes.h"

namespace fogrelay::tokens {

enum class TokenAlgorithm : std::uint8_t { hs256, es256, rs256 };
[[nodiscard]] const char* get_algorithm_name(TokenAlgorithm algorithm);

inline constexpr std::size_t min_token_secret_size = 32;
inline constexpr std::size_t max_key_set_size = 256 << 10;

struct VerificationKey {
  std::optional<std::string> id;  // "kid".
  TokenAlgorithm algorithm{};     // A token cannot select another.
  std::function<bool(ByteView message, ByteView signature)> verify_signature;
};

struct TokenSigner {
  TokenAlgorithm algorithm{};
  std::function<Bytes(ByteView message)> sign_message;
};

// The parsers and create_token_signer throw std::invalid_argument.
// `key` is a secret for HS256, and otherwise a public key in PEM.
[[nodiscard]] VerificationKey parse_verification_key(const std::string& key,
                                                     TokenAlgorithm algorithm);
// The algorithm of a public key in PEM, or HS256 for a secret in the format of `fogrelay keygen`.
// Any other text may be a public key in another encoding, which must not serve as a secret.
[[nodiscard]] TokenAlgorithm identify_algorithm(const std::string& key);
// Ignores keys of other algorithms and uses, so the result can be empty. A set that `is_public`
// has no usable HS256 key.
[[nodiscard]] std::vector<VerificationKey> parse_key_set(std::string_view text, bool is_public);
// True if a key of the set `text`, which parse_key_set accepts, has a secret or a private part.
[[nodiscard]] bool has_signing_key(std::string_view text);
// `key` is an HS256 secret, or a private key in PEM.
[[nodiscard]] TokenSigner create_token_signer(const std::string& key);

// Returns a new private key for ES256, in PEM.
[[nodiscard]] std::string generate_private_key();
// Both keys are in PEM. Throws std::invalid_argument unless `private_key` is one for ES256.
[[nodiscard]] std::string derive_public_key(const std::string& private_key);

}  // namespace fogrelay::tokens
