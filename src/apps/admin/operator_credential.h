// The credentials with which operators sign requests, and the file that lists their public keys.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "control/controls.h"
#include "control/operator_signature.h"

namespace fogrelay::admin {

inline constexpr std::string_view operators_file_name = "operators";

// The text of derive_control_secret: "SEED.CERTIFICATE".
[[nodiscard]] std::string format_control_secret(const Key256& signing_seed);
// `text` is "NAME:SEED", or the control secret.
[[nodiscard]] std::optional<OperatorCredential> parse_operator_credential(std::string_view text);

// Creates a credential and returns its text. Its public key replaces that of `name` in the file at
// `operators_path`, which has one line "NAME KEY [REPLACED_KEY LAST_GENERATION]..." per operator.
// `generation` is the cluster's newest. If `save_credential` throws, the operator's previous
// credential stays valid.
std::string add_operator(const std::filesystem::path& operators_path, const std::string& name,
                         Generation generation = 0,
                         const std::function<void(const std::string&)>& save_credential = {});
// Returns nullopt if the file or the name is absent. Throws std::runtime_error if it is unreadable.
[[nodiscard]] std::optional<OperatorKey> find_operator_key(
    const std::filesystem::path& operators_path, const std::string& name);

}  // namespace fogrelay::admin
