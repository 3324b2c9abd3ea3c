#include "apps/fog_service/fog_config.h"

#include "apps/config/cluster_config.h"
#include "base/random.h"
#include "drivers/posix/address_resolver.h"
#include "wire/credentials.h"

namespace fogrelay::fog_service {
namespace {

BoxIdentity read_identity(const config_file::ConfigTable& table,
                          const std::vector<std::string>& setting_assignments) {
  BoxIdentity identity{.cluster = config::read_cluster_info(table, setting_assignments)};
  identity.token = table.get_secret("token");
  if (!parse_fog_token(identity.token)) {
    table.reject_value(table.has_key("token") ? "token" : "token_file",
                       "expected a token from `fogrelay token fog`");
  }
  return identity;
}

std::string read_http_url(const config_file::ConfigTable& table, std::string_view key) {
  constexpr std::string_view scheme = "http://";
  constexpr std::size_t max_size = 512;
  std::string url = table.get_string(key);
  url.erase(url.find_last_not_of('/') + 1);
  const auto is_invalid = [](unsigned char byte) {
    return std::isgraph(byte) == 0 || byte == '?' || byte == '#';
  };
  if (!url.starts_with(scheme) || url.size() > max_size || std::ranges::any_of(url, is_invalid)) {
    table.reject_value(
        key, "expected http://HOST[:PORT][/PATH]; the response is authenticated without TLS");
  }
  return url;
}

EnrolmentOptions read_enrolment_options(const config_file::ConfigTable& table,
                                        const std::vector<std::string>& setting_assignments) {
  for (const std::string_view key : {"cluster_file", "token", "token_file"}) {
    if (table.has_key(key)) table.reject_value(key, "enrolment_url replaces it");
  }
  const auto code = config::parse_enrolment_code(table.get_secret("enrolment_code"));
  if (!code) {
    table.reject_value(table.has_key("enrolment_code") ? "enrolment_code" : "enrolment_code_file",
                       "expected a code from `fogrelay enrol issue`; look for a typing error");
  }
  const auto override_settings = [table, setting_assignments](Settings& settings) {
    config::override_settings(table, setting_assignments, settings);
  };
  Settings checked_settings;
  override_settings(checked_settings);
  return {read_http_url(table, "enrolment_url"), *code, table.get_path("state_directory"),
          override_settings};
}

UpdateOptions read_update_options(const config_file::ConfigTable& table, const FogFile& file) {
  constexpr double default_interval_s = 600;
  std::string url = read_http_url(table, "update_url");
  if (!file.state_directory)
    table.reject_value("update_url", "it needs state_directory, which stores the programs");
  return {.url = std::move(url),
          .public_key = config::read_key(table, "update_public_key"),
          .poll_interval = scale_duration(
              1s, table.find_number("update_interval_s", 1, 86400).value_or(default_interval_s)),
          .node_id = file.enrolment ? file.enrolment->code.node_id
                                    : parse_fog_token(file.config.token).value_or(0),
          .state_directory = *file.state_directory};
}

}  // namespace

void apply_identity(FogFile& file, const config_file::ConfigTable& table,
                    const BoxIdentity& identity) {
  file.config.cluster = identity.cluster;
  file.config.token = identity.token;
  file.bind_address = config::read_home_bind_address(table, *identity.cluster);
  file.config.resolve_address = posix::create_address_resolver(
      file.bind_address, posix::start_lookup_thread, file.input_silence);
}

FogFile read_fog_config(const config_file::ConfigTable& table,
                        const std::vector<std::string>& setting_assignments) {
  FogFile file;
  fog::FogConfig& config = file.config;
  config.random_seed = generate_system_seed();
  if (table.has_key("enrolment_url") || table.has_key("enrolment_code") ||
      table.has_key("enrolment_code_file")) {
    file.enrolment = read_enrolment_options(table, setting_assignments);
    file.bind_address = table.find_address("bind").value_or(Address{});
    config.location = {table.find_integer("site_id", 0, UINT32_MAX),
                       table.find_integer("domain_id", 0, UINT32_MAX)};
  } else {
    apply_identity(file, table, read_identity(table, setting_assignments));
    config.location = config::read_location(table, *config.cluster);
  }
  config.upload_cap =
      Bitrate::from_mbps(table.get_number("upload_mbps", min_upload_mbps, max_upload_mbps));
  file.admin_address = table.find_address("admin_listen");
  file.state_directory = table.find_path("state_directory");
  if (const auto quota_gb = table.find_number("monthly_quota_gb", 0.001, 1e9)) {
    if (!file.state_directory) {
      table.reject_value("monthly_quota_gb", "it needs state_directory, which stores the usage");
    }
    file.monthly_quota_bytes = static_cast<std::uint64_t>(*quota_gb * 1e9);
  }
  file.port_mapping = static_cast<PortMappingProtocol>(
      table.find_choice("port_mapping", {"off", "upnp", "nat-pmp"}).value_or(0));
  file.uses_udp_offload = table.find_boolean("udp_offload").value_or(true);
  if (table.has_key("update_url") || table.has_key("update_public_key"))
    file.update = read_update_options(table, file);
  table.reject_unknown_keys();
  return file;
}

}  // namespace fogrelay::fog_service
