// The signed file that tells fog nodes which program to run. See journal/fog-updates.md.
//
// It is TOML. Its first line has the Ed25519 signature of the other lines. A reader ignores unknown
// keys, because an update does not replace the reader.
#pragma once

#include <map>
#include <string>

#include "base/bytes.h"
#include "base/units.h"

namespace fogrelay::config {

inline constexpr std::string_view update_manifest_file_name = "update.toml";
inline constexpr std::size_t max_program_size = 8 << 20;
inline constexpr std::int64_t min_ready_timeout_s = 5;
inline constexpr std::int64_t max_ready_timeout_s = 3600;

struct UpdateManifest {
  std::int64_t serial = 0;  // Increases with each change.
  double percent = 0;       // Of the nodes.
  Duration ready_timeout = 2min;
  // By architecture. Each hash is also the name of the program's file, beside the manifest.
  std::map<std::string, std::string> program_hashes;
  bool operator==(const UpdateManifest&) const = default;

  // A larger `percent` selects the same nodes and more, evenly from any range of ids.
  [[nodiscard]] bool selects_node(std::uint64_t node_id) const;
};

[[nodiscard]] std::string sign_update_manifest(const UpdateManifest& manifest,
                                               const Key256& signing_seed);
// Throws std::runtime_error if the signature or the content is invalid.
[[nodiscard]] UpdateManifest open_update_manifest(std::string_view text, const Key256& public_key);

// SHA-256, as 64 hexadecimal digits.
[[nodiscard]] std::string hash_program(std::string_view program);
// Returns the name that tools/build-static-fog uses. Throws std::runtime_error if `program` is no
// complete ELF file for such an architecture.
[[nodiscard]] std::string get_program_architecture(std::string_view program);

}  // namespace fogrelay::config
