// An origin's log in real files, and its election in a real etcd.
#pragma once

#include "drivers/posix/port_reservation.h"
#include "drivers/posix/process_group.h"
#include "testing/harness/host/origin_harness.h"

namespace fogrelay::swarm {

// Worker threads call `notify_completion` after each write and each campaign.
[[nodiscard]] std::unique_ptr<harness::OriginBackend> create_real_origin_backend(
    std::filesystem::path directory, std::vector<Address> etcd_endpoints,
    std::function<void()> notify_completion);

struct EtcdCluster {
  std::vector<Address> client_addresses;
  posix::PortReservation ports;
};

// Starts three etcd members on loopback, and returns once they answer. Throws std::runtime_error if
// they do not.
[[nodiscard]] EtcdCluster start_etcd(posix::ProcessGroup& processes,
                                     const std::filesystem::path& directory);

}  // namespace fogrelay::swarm
