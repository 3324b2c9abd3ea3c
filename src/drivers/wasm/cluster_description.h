// The public JSON document from which a browser learns its cluster.
#pragma once

#include <map>
#include <span>
#include <tl/expected.hpp>

#include "wire/cluster.h"

namespace fogrelay::wasm {

struct ClusterDescription {
  ClusterInfo cluster;
  // For each "HOST:PORT" of Site::edge_hosts and scheduler_hosts. A page cannot resolve names.
  std::map<std::string, std::vector<Address>> addresses;

  [[nodiscard]] std::vector<Address> find_addresses(const std::string& host_port) const;
  // The "HOST:PORT" that an edge's TLS certificate would name. `sites` is the current list, since
  // `addresses` also has the earlier names of a site.
  [[nodiscard]] std::string find_host_port(const Address& edge, std::span<const Site> sites) const;
};

[[nodiscard]] std::string format_cluster_description(const ClusterDescription& description);
// Ignores the members and settings that a later version may add. Throws std::invalid_argument.
[[nodiscard]] ClusterDescription parse_cluster_description(std::string_view text);
// Reads all but the settings, and returns an error instead of throwing, which would end the
// WebAssembly module.
[[nodiscard]] tl::expected<ClusterDescription, std::string> parse_site_description(
    std::string_view text);

}  // namespace fogrelay::wasm
