// The credentials with which operators sign requests, and the file that lists their public keys.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "control/controls.h"

namespace fogrelay::admin {

inline constexpr std::string_view operators_file_name = "operators";

struct OperatorCredential {
  Key256 secret{};   // An Ed25519 seed, or the shared control secret.
  std::string name;  // Empty for the shared control secret.
};

// Authorizes controls and nothing else, so an operator's machine needs no cluster secret.
[[nodiscard]] Key256 derive_control_secret(const Key256& cluster_secret);

// `text` is "NAME:SEED", or the control secret.
[[nodiscard]] std::optional<OperatorCredential> parse_operator_credential(std::string_view text);

// Creates a credential and returns its text. Its public key replaces that of `name` in the file at
// `operators_path`, which has one line "NAME KEY" per operator. If `save_credential` throws, the
// operator's previous credential stays valid.
std::string add_operator(const std::filesystem::path& operators_path, const std::string& name,
                         const std::function<void(const std::string&)>& save_credential = {});
// Returns nullopt if the file or the name is absent. Throws std::runtime_error if it is unreadable.
[[nodiscard]] std::optional<Key256> find_operator_key(const std::filesystem::path& operators_path,
                                                      const std::string& name);

}  // namespace fogrelay::admin
