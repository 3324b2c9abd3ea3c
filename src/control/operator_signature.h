// Operators' Ed25519 signatures. A server verifies them with public keys alone.
#pragma once

#include <functional>

#include "wire/key_ring.h"

namespace fogrelay::inline control {

struct OperatorCredential {
  Key256 secret{};          // An Ed25519 seed.
  std::string name;         // Empty for the shared control secret.
  Signature certificate{};  // Of the shared control secret's public key, by the signing key.
};

// The public key of a named operator.
struct OperatorKey {
  struct Predecessor {
    Key256 public_key{};
    Generation last_generation = 0;  // It is valid until this generation is retired.
  };
  Key256 public_key{};
  // Of replaced credentials. They still verify the controls that no origin has signed yet.
  std::vector<Predecessor> predecessors;
};
using OperatorKeyFinder = std::function<std::optional<OperatorKey>(const std::string& name)>;

// It authorizes only controls and queries, until the generation of `signing_seed` is retired.
[[nodiscard]] OperatorCredential derive_control_secret(const Key256& signing_seed);

// The result needs no escaping in an HTTP header or in a URL's query.
[[nodiscard]] std::string sign_as_operator(const OperatorCredential& credential,
                                           const Key256& digest);
// Returns OperatorCredential::name, or nullopt if `signature` is invalid.
[[nodiscard]] std::optional<std::string> verify_operator_signature(
    std::string_view signature, const Key256& digest, const KeyRing& keys,
    const OperatorKeyFinder& find_operator_key);

}  // namespace fogrelay::inline control
