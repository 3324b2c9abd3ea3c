// Reads fog.toml. docs/configuration.md lists its keys.
#pragma once

#include "apps/fog_service/enrolment_client.h"
#include "apps/fog_service/port_mapper.h"
#include "apps/fog_service/update_supervisor.h"
#include "drivers/config_file/config_table.h"
#include "drivers/posix/silence_monitor.h"
#include "roles/fog/fog_node.h"

namespace fogrelay::fog_service {

inline constexpr double min_upload_mbps = 0.1;
inline constexpr double max_upload_mbps = 100'000;

struct FogFile {
  fog::FogConfig config;  // Without local_address.
  Address bind_address;
  std::optional<EnrolmentOptions>
      enrolment;  // If set, the file is incomplete until apply_identity.
  // Shared by the event loop and the resolver.
  std::shared_ptr<posix::SilenceMonitor> input_silence = std::make_shared<posix::SilenceMonitor>();
  std::optional<Address> admin_address;
  std::optional<std::filesystem::path> state_directory;  // Enables the owner's commands.
  std::optional<std::uint64_t> monthly_quota_bytes;
  PortMappingProtocol port_mapping = PortMappingProtocol::off;
  bool uses_udp_offload = true;
  std::optional<UpdateOptions> update;
};

[[nodiscard]] FogFile read_fog_config(const config_file::ConfigTable& table,
                                      const std::vector<std::string>& setting_assignments);
// Sets the members of `file` that depend on the box's identity. `table` is that of the file.
void apply_identity(FogFile& file, const config_file::ConfigTable& table,
                    const BoxIdentity& identity);

}  // namespace fogrelay::fog_service
