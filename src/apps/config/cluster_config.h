// The part of a configuration file that all roles share:
//
//   origin_public_key = "<64 hexadecimal digits>"
//   server_public_key = "<64 hexadecimal digits>"
//   [[sites]]
//   id = 0
//   edge = "192.0.2.1:7000"
//   scheduler = "192.0.2.1:7001"
//   [settings]
//
// A file holds these keys itself, or names a file that does with `cluster_file`. Its own
// [settings] then override those of the cluster file.
#pragma once

#include "base/key_text.h"
#include "drivers/config_file/config_table.h"
#include "wire/cluster.h"

namespace fogrelay::config {

// `setting_assignments` are "KEY=VALUE" texts that override the files.
[[nodiscard]] std::shared_ptr<const ClusterInfo> read_cluster_info(
    const config_file::ConfigTable& table,
    const std::vector<std::string>& setting_assignments = {});
// Reads a cluster file that a newer release may have written: unknown keys and settings are
// ignored.
[[nodiscard]] ClusterInfo read_fetched_cluster_info(const config_file::ConfigTable& table);
// Applies the [settings] of `table`, and then `setting_assignments`.
void override_settings(const config_file::ConfigTable& table,
                       const std::vector<std::string>& setting_assignments, Settings& settings);
// The inverse of read_cluster_info. Top-level keys of a file must precede this text.
[[nodiscard]] std::string format_cluster_info(const ClusterInfo& cluster);
// Those that differ from their defaults.
[[nodiscard]] std::vector<SettingDescription> list_changed_settings(const Settings& settings);
[[nodiscard]] std::string format_public_keys(const ClusterInfo& cluster);

// Returns the site that `site_id` names.
[[nodiscard]] Site read_site(const config_file::ConfigTable& table, const ClusterInfo& cluster);
// Reads a home's `site_id` and `domain_id`, which are optional.
[[nodiscard]] Location read_location(const config_file::ConfigTable& table,
                                     const ClusterInfo& cluster);
// Reads `bind` for a player or fog node. The default is a free port: on loopback if every site is
// on loopback, and otherwise on all interfaces.
[[nodiscard]] Address read_home_bind_address(const config_file::ConfigTable& table,
                                             const ClusterInfo& cluster);

// Returns `text` as a TOML string.
[[nodiscard]] std::string quote_string(std::string_view text);

// Reads 64 hexadecimal digits from `key` or from the file that `<key>_file` names.
[[nodiscard]] Key256 read_key(const config_file::ConfigTable& table, std::string_view key);
using base::format_key;
using base::parse_key;

}  // namespace fogrelay::config
