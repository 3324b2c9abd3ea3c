// The keys, files and processes of a one-site cluster on loopback.
#pragma once

#include "apps/launcher/service_supervisor.h"
#include "drivers/posix/port_reservation.h"
#include "drivers/tokens/viewer_token.h"
#include "load/options.h"
#include "load/test_origin.h"
#include "transport/channel.h"

namespace fogrelay::load {

// Create it before any thread.
class TestCluster {
 public:
  explicit TestCluster(const Options& options);
  ~TestCluster();

  // Each returns once the process is ready. A scheduler gets the controls from the edge.
  pid_t start_edge(Bitrate egress_cap, std::size_t thread_count, std::uint32_t site_id = 0);
  pid_t start_scheduler(std::uint32_t site_id = 0);
  pid_t start_fog(Bitrate upload_cap);
  pid_t start_player();

  [[nodiscard]] const std::shared_ptr<const ClusterInfo>& get_info() const { return info_; }
  [[nodiscard]] const Site& get_site() const { return info_->sites[0]; }
  [[nodiscard]] TestOrigin& get_origin() const { return *origin_; }
  [[nodiscard]] std::string create_token(PeerRole role, std::uint64_t id) const;
  [[nodiscard]] ClientIdentity create_identity(PeerRole role, std::uint64_t id) const;
  // The lease that an edge would give the viewer `id`.
  [[nodiscard]] Bytes create_lease(std::uint64_t id) const;

 private:
  pid_t start_process(std::vector<std::string> arguments, const std::string& config,
                      bool reports_readiness = true);
  [[nodiscard]] std::string format_server_config(const std::string& role,
                                                 std::uint32_t site_id) const;

  const Options& options_;
  std::filesystem::path directory_;
  posix::PortReservation ports_{2 * static_cast<std::uint32_t>(options_.server_pair_count)};
  Key256 cluster_secret_{};
  tokens::ViewerTokenPolicy token_policy_;
  std::shared_ptr<const ClusterInfo> info_;
  std::unique_ptr<launcher::ServiceSupervisor> processes_;
  std::unique_ptr<TestOrigin> origin_;
};

}  // namespace fogrelay::load
