// Viewer tokens: JSON Web Tokens (RFC 7519) from the broadcaster's login service.
#pragma once

#include <string>

#include "drivers/tokens/token_keys.h"
#include "wire/cluster.h"

namespace fogrelay::tokens {

// The allowance for a login service whose clock differs from the server's.
inline constexpr Duration token_clock_tolerance = 30s;

struct ViewerTokenPolicy {
  TokenAlgorithm algorithm = TokenAlgorithm::hs256;  // Of `keys`.
  // HS256: shared secrets. Otherwise: public keys in PEM. A token may match any of them, so the
  // login service can change its key during a match.
  std::vector<std::string> keys;
  std::string issuer;  // If not empty, "iss" must equal it.
  // "aud" must name it, or "client_id" in a token without "aud". If empty, a token must have no
  // "aud".
  std::string audience;
  // If not empty, this claim must have or list required_value. A dot selects a nested claim.
  std::string required_claim;
  std::string required_value;
};

// A token needs "sub" and "exp". With "streams", a name or an array of names, it is valid only for
// those streams. Throws std::invalid_argument if a key does not suit the algorithm.
// `keys` are accepted besides those of `policy`. A token's "kid" excludes those with another id.
[[nodiscard]] ViewerTokenVerifier create_viewer_token_verifier(
    const ViewerTokenPolicy& policy, std::vector<VerificationKey> keys = {});

// Does not verify `token`. A claim that is absent or has another type is left at its default.
[[nodiscard]] TokenClaims read_token_claims(std::string_view token);

// Signs a token with the first key of `policy`: a secret, or a private key in PEM. `expiry` is a
// time since the Unix epoch. With no `stream_names`, the token is valid for all streams.
[[nodiscard]] std::string issue_viewer_token(const ViewerTokenPolicy& policy,
                                             const std::string& subject, Duration expiry,
                                             const std::vector<std::string>& stream_names = {},
                                             const std::string& key_id = {});

}  // namespace fogrelay::tokens
