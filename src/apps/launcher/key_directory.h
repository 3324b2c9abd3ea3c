// The directory in which `fogrelay keygen` stores a cluster's keys.
#pragma once

#include <filesystem>

#include "drivers/tokens/viewer_token.h"

namespace fogrelay::launcher {

inline constexpr std::string_view cluster_secret_file_name = "cluster_secret";
inline constexpr std::string_view signing_seed_file_name = "signing_seed";
inline constexpr std::string_view viewer_token_secret_file_name = "viewer_token_secret";
inline constexpr std::string_view input_passphrase_file_name = "input_passphrase";
inline constexpr std::string_view control_secret_file_name = "control_secret";  // Optional.
inline constexpr std::string_view pull_secret_file_name = "pull_secret";
inline constexpr std::string_view enrolment_secret_file_name = "enrolment_secret";
// An ES256 key pair that replaces viewer_token_secret while the public key's file exists.
inline constexpr std::string_view viewer_token_private_key_file_name = "viewer_token_private_key";
inline constexpr std::string_view viewer_token_public_key_file_name = "viewer_token_public_key";
inline constexpr std::array generated_key_file_names{
    cluster_secret_file_name,   signing_seed_file_name, viewer_token_secret_file_name,
    input_passphrase_file_name, pull_secret_file_name,  enrolment_secret_file_name};

// Creates the key files that `directory` lacks, readable only by their owner, and never replaces
// one. Returns the paths that it created.
std::vector<std::filesystem::path> generate_missing_keys(const std::filesystem::path& directory);

// These throw std::runtime_error, naming the file.
// Returns the active key, if the file has several.
[[nodiscard]] Key256 read_key_file(const std::filesystem::path& path);
[[nodiscard]] KeyRing read_key_ring(const std::filesystem::path& directory);
// Writes the shared control secret of the active generation, unless a named operator's credential
// has its file name.
void write_control_secret(const std::filesystem::path& directory);
// Also updates the shared control secret, if the directory has it.
void write_key_ring(const std::filesystem::path& directory, const KeyRing& ring);
[[nodiscard]] std::string issue_fog_token(const std::filesystem::path& directory,
                                          std::uint64_t node_id);
// Returns a ClusterInfo that has only its public keys.
[[nodiscard]] ClusterInfo derive_public_keys(const std::filesystem::path& directory);
// Writes the public key of viewer tokens, and first creates the private key if both are absent.
// Throws if the private key is an earlier one, whose public key has been replaced.
void write_viewer_token_key_pair(const std::filesystem::path& directory);
// True if fog tokens that an earlier enrolment secret has issued are still valid.
[[nodiscard]] bool has_new_enrolment_secret(const std::filesystem::path& directory);
// Call it once no fog token of an earlier enrolment secret is valid.
void record_fog_token_issuer(const std::filesystem::path& directory);
// The result has the key that signs viewer tokens.
[[nodiscard]] tokens::ViewerTokenPolicy read_viewer_token_policy(
    const std::filesystem::path& directory);

}  // namespace fogrelay::launcher
