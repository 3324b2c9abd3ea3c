// The options of `fogrelay up` that follow from an HLS or DASH input.
#pragma once

#include "apps/launcher/cluster_layout.h"
#include "drivers/http_client/http_url.h"

namespace fogrelay::launcher {

// Returns nullopt for another kind of input. Throws std::runtime_error for an invalid URL.
[[nodiscard]] std::optional<http_client::HttpUrl> find_manifest_url(
    const LocalClusterOptions& options);
// Sets the renditions to those of the source, unless the options list them. Throws
// std::runtime_error if that is needed, and the manifest cannot be read.
void adopt_source_ladder(LocalClusterOptions& options);
// The keys of player.toml that make the source's host the CDN.
[[nodiscard]] std::string format_cdn_keys(const LocalClusterOptions& options);

}  // namespace fogrelay::launcher
