// The options of `fogrelay up`, and the addresses that follow from them.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "drivers/posix/port_reservation.h"
#include "wire/cluster.h"

namespace fogrelay::launcher {

struct LocalClusterOptions {
  std::filesystem::path state_directory;
  std::vector<std::string> inputs{"clock"};  // One, or one for each rendition.
  std::filesystem::path input_passphrase_path;
  std::vector<std::uint16_t> input_program_numbers;  // None, or one for each rendition.
  std::optional<std::filesystem::path> input_ca_path;
  bool has_explicit_rate = false;  // Otherwise an HLS or DASH input sets mean_rate_kbps.
  bool loops_input = false;
  bool adds_aac_audio = false;
  bool is_demo = false;  // The operations page runs fog nodes and viewers, and can make them fail.
  std::string host = "127.0.0.1";  // The IP address of origins, edges and schedulers.
  std::uint16_t base_port = 0;     // 0 selects a free range.
  std::uint32_t origin_count = 1;
  std::uint32_t site_count = 2;
  std::uint32_t fog_count = 30;
  double mean_rate_kbps = 4000;  // These three are of the highest rendition.
  std::optional<double> peak_rate_kbps;
  std::optional<double> buffer_kbit;
  std::vector<double> lower_renditions_kbps;
  double edge_mbps = 200;
  double fog_mbps = 36;
  std::vector<std::string> setting_assignments;
};

// True for an SRT listener without a passphrase of the user's. Only other machines need that one.
[[nodiscard]] bool uses_generated_passphrase(const LocalClusterOptions& options);

// Consecutive ports from the base port. etcd, and HTTP but for the web player, are on loopback.
struct ClusterLayout {
  struct Server {
    Address address;
    Address admin_address;
  };
  struct EtcdMember {
    Address client_address;
    Address peer_address;
  };

  Address player_page_address;
  Address operations_page_address;
  std::vector<Server> origins;
  std::vector<Server> edges;  // By site id.
  std::vector<Server> schedulers;
  std::vector<EtcdMember> etcd_members;
  Address web_player_address;
  std::optional<posix::PortReservation> port_reservation;  // Unset with a base port.
};

// Throws std::runtime_error, naming the port, if a port from options.base_port is in use.
[[nodiscard]] ClusterLayout allocate_cluster_layout(const LocalClusterOptions& options);

}  // namespace fogrelay::launcher
