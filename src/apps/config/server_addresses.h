// Addresses of servers in a configuration file, whose host may be a name.
#pragma once

#include "drivers/config_file/config_table.h"

namespace fogrelay::config {

// `text` is the value of `key`, or one of its elements. Throws ConfigError unless it is
// "HOST:PORT".
[[nodiscard]] std::string validate_host_port(const config_file::ConfigTable& table,
                                             std::string_view key, std::string text);
// Blocks, and prefers IPv4. Logs a warning, and returns nullopt, for a name without an address.
[[nodiscard]] std::optional<Address> resolve_host_port(const std::string& text);
// False for the placeholder of a name without an address. Nothing is sent to it.
[[nodiscard]] inline bool is_resolved(const Address& address) { return address.port != 0; }
// Resolves each element of the array `key` once. A name without an address gets a placeholder that
// depends on its index. Throws ConfigError if no element has an address.
[[nodiscard]] std::vector<Address> read_server_addresses(const config_file::ConfigTable& table,
                                                         std::string_view key);

}  // namespace fogrelay::config
