// The formats of the files `cluster_secret` and `signing_seed`.
//
// `cluster_secret` is TOML with all generations, and `signing_seed` has one seed per line, the
// active one first. Up to 0.3.0, `cluster_secret` was one key until the first rotation.
#pragma once

#include "drivers/config_file/config_table.h"
#include "wire/cluster.h"

namespace fogrelay::config {

// These two throw std::runtime_error or std::invalid_argument.
[[nodiscard]] std::vector<Key256> parse_signing_seeds(std::string_view text);
// `origin_public_key` completes a `text` of one key. Each generation gets its seed, if that is
// among `signing_seeds`.
[[nodiscard]] KeyRing parse_key_ring(std::string_view text, const Key256& origin_public_key,
                                     const std::vector<Key256>& signing_seeds = {});
[[nodiscard]] std::string format_key_ring(const KeyRing& ring);
// The line with which a ring names the secrets that it replaces without a rotation, each by the
// server_public_key of its first generation. It is a comment, because 0.4.0 rejects unknown keys.
[[nodiscard]] std::string format_replaced_secrets(const std::vector<std::string>& key_texts);
// `text` is that of the whole file.
[[nodiscard]] std::vector<std::string> parse_replaced_secrets(std::string_view text);
// Omits the seeds of retired generations.
[[nodiscard]] std::string format_signing_seeds(const KeyRing& ring);
// True if `ring` has the signing seeds of the active and all later generations.
[[nodiscard]] bool has_signing_seeds(const KeyRing& ring);

// Reads `cluster_secret`, and for an origin `signing_seed`. The public keys of `cluster` may be
// those of any generation. The default `signing_seed_file` is beside `cluster_secret_file`. Throws
// ConfigError.
[[nodiscard]] KeyRing read_key_ring(const config_file::ConfigTable& table,
                                    const ClusterInfo& cluster, bool is_origin = false);

}  // namespace fogrelay::config
