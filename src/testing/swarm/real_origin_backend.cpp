#include "testing/swarm/real_origin_backend.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "drivers/etcd/etcd_election.h"
#include "drivers/posix/clock.h"
#include "drivers/storage/file_storage.h"
#include "testing/fakes/simulated_election.h"

namespace fogrelay::swarm {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t etcd_member_count = 3;
constexpr Duration etcd_start_timeout = 30s;

// Leaves the older half of the bytes of an append-only log.
void discard_newest_half(const fs::path& directory) {
  std::set<fs::path> paths(fs::directory_iterator{directory}, {});
  std::uintmax_t remaining_size = 0;
  for (const fs::path& path : paths) remaining_size += fs::file_size(path);
  remaining_size /= 2;
  for (const fs::path& path : paths) {
    const std::uintmax_t size = std::min(remaining_size, fs::file_size(path));
    fs::resize_file(path, size);
    if (size == 0) fs::remove(path);
    remaining_size -= size;
  }
}

// As an Election, it passes each campaign to etcd, or lets it time out during a partition.
class RealOriginBackend final : public harness::OriginBackend, private Election {
 public:
  RealOriginBackend(fs::path directory, std::vector<Address> etcd_endpoints,
                    std::function<void()> notify_completion)
      : directory_(std::move(directory)),
        etcd_endpoints_(std::move(etcd_endpoints)),
        notify_completion_(std::move(notify_completion)) {
    unreachable_election_.set_reachable(false);
  }

  Storage& open_storage() override {
    storage_ = storage::create_file_storage(directory_, notify_completion_);
    return *storage_;
  }

  Election& open_election() override {
    etcd_election_ = etcd::create_etcd_election({.endpoints = etcd_endpoints_}, notify_completion_);
    current_election_ = etcd_election_.get();
    return *this;
  }

  void crash_machine(scenario::DiskState disk) override {
    storage_.reset();
    etcd_election_.reset();
    if (disk == scenario::DiskState::empty) fs::remove_all(directory_);
    if (disk == scenario::DiskState::stale && fs::exists(directory_))
      discard_newest_half(directory_);
  }

  void set_etcd_reachable(bool is_reachable) override {
    is_etcd_reachable_ = is_reachable;
    monitored_election_.set_reachable(is_reachable);
  }

 private:
  void start_campaign(TimePoint now, Campaign campaign) override {
    current_election_ = is_etcd_reachable_ ? etcd_election_.get() : &unreachable_election_;
    current_election_->start_campaign(now, campaign);
  }
  std::optional<CampaignResult> poll_campaign_result(TimePoint now) override {
    return current_election_->poll_campaign_result(now);
  }
  [[nodiscard]] TimePoint get_next_timeout() const override {
    return current_election_->get_next_timeout();
  }
  [[nodiscard]] bool is_degraded(TimePoint now) override {
    return monitored_election_.is_degraded(now);
  }

  fs::path directory_;
  std::vector<Address> etcd_endpoints_;
  std::function<void()> notify_completion_;
  std::unique_ptr<Storage> storage_;
  std::unique_ptr<Election> etcd_election_;
  fakes::SimulatedEtcd unused_etcd_;
  fakes::SimulatedElection unreachable_election_{unused_etcd_};
  fakes::SimulatedElection monitored_election_{unused_etcd_};
  Election* current_election_ = nullptr;
  bool is_etcd_reachable_ = true;
};

void wait_for_etcd(posix::ProcessGroup& processes, const std::vector<Address>& endpoints) {
  const TimePoint deadline = posix::get_monotonic_time() + etcd_start_timeout;
  const std::unique_ptr<Election> election =
      etcd::create_etcd_election({.endpoints = endpoints}, [] {});
  election->start_campaign(posix::get_monotonic_time(), {});
  while (true) {
    std::this_thread::sleep_for(100ms);
    processes.check_children();
    const TimePoint now = posix::get_monotonic_time();
    const std::optional<CampaignResult> result = election->poll_campaign_result(now);
    if (!result) continue;
    if (result->error.empty()) return;
    if (now > deadline) throw std::runtime_error("etcd did not start: " + result->error);
    election->start_campaign(now, {});
  }
}

}  // namespace

std::unique_ptr<harness::OriginBackend> create_real_origin_backend(
    fs::path directory, std::vector<Address> etcd_endpoints,
    std::function<void()> notify_completion) {
  return std::make_unique<RealOriginBackend>(std::move(directory), std::move(etcd_endpoints),
                                             std::move(notify_completion));
}

EtcdCluster start_etcd(posix::ProcessGroup& processes, const fs::path& directory) {
  posix::PortReservation ports{2 * etcd_member_count};
  std::vector<Address> addresses;
  for (std::uint32_t index = 0; index < 2 * etcd_member_count; ++index)
    addresses.push_back(Address::from_ipv4(0x7f000001, ports.get_port(index)));
  const auto get_url = [&](std::size_t index) {
    return "http://" + format_address(addresses[index]);
  };
  std::vector<std::string> members;
  for (std::size_t index = 0; index < etcd_member_count; ++index) {
    members.push_back(fmt::format("etcd-{}={}", index, get_url(etcd_member_count + index)));
  }
  for (std::size_t index = 0; index < etcd_member_count; ++index) {
    const std::string name = fmt::format("etcd-{}", index);
    const std::string peer_url = get_url(etcd_member_count + index);
    processes.start_program(
        name,
        {"etcd", "--name", name, "--data-dir", directory / name, "--listen-client-urls",
         get_url(index), "--advertise-client-urls", get_url(index), "--listen-peer-urls", peer_url,
         "--initial-advertise-peer-urls", peer_url, "--initial-cluster",
         fmt::format("{}", fmt::join(members, ","))},
        directory / (name + ".log"));
  }
  addresses.resize(etcd_member_count);
  wait_for_etcd(processes, addresses);
  return {std::move(addresses), std::move(ports)};
}

}  // namespace fogrelay::swarm
