#include "testing/simulator/simulator.h"

#include <algorithm>
#include <numeric>

#include "testing/fakes/simulated_election.h"
#include "testing/fakes/virtual_disk.h"
#include "testing/harness/host/shard.h"
#include "testing/harness/run/core_count.h"
#include "testing/harness/run/heap.h"
#include "testing/simulator/task_pool.h"

namespace fogrelay::simulator {
namespace {

constexpr harness::NodeIndex homes_per_shard = 48;
constexpr harness::NodeIndex max_home_shard_count = 96;
constexpr harness::NodeIndex nodes_per_default_thread = 150;
constexpr std::int64_t max_window_period = 16;
constexpr std::size_t max_default_thread_count = 16;
constexpr harness::NodeIndex max_site_shard_count = 16;
constexpr std::size_t heap_size_per_thread = 128 << 20;
constexpr std::size_t heap_size_per_node = 768 << 10;

class SimulatedOriginBackend final : public harness::OriginBackend {
 public:
  SimulatedOriginBackend(std::uint64_t seed, fakes::SimulatedEtcd& etcd)
      : disk_(seed), election_(etcd) {}

  Storage& open_storage() override { return disk_; }
  Election& open_election() override { return election_; }
  void crash_machine(scenario::DiskState disk) override {
    disk_.crash(static_cast<fogrelay::fakes::DiskState>(disk));
  }
  void set_etcd_reachable(bool is_reachable) override { election_.set_reachable(is_reachable); }

 private:
  fakes::VirtualDisk disk_;
  fakes::SimulatedElection election_;
};

// Shard 0 holds all origins, because they share the modelled etcd. The sites come next, because
// the longest tasks of a window should start first. Homes with similar access delays share a shard.
harness::Placement place_nodes(const harness::World& world) {
  const harness::NodeIndex first_home = world.get_first_node(Role::fog);
  const harness::NodeIndex home_count = world.get_node_count() - first_home;
  const harness::NodeIndex site_shard_count =
      std::min(world.get_scenario().edges.site_count, max_site_shard_count);
  const std::uint64_t home_shard_count =
      std::clamp(home_count / homes_per_shard, harness::NodeIndex{1}, max_home_shard_count);
  std::vector<harness::NodeIndex> homes(home_count);
  std::iota(homes.begin(), homes.end(), first_home);
  std::ranges::stable_sort(
      homes, {}, [&](harness::NodeIndex node) { return world.get_node(node).access_delay_us; });
  std::vector<harness::ShardIndex> shard_indices(world.get_node_count());
  for (harness::NodeIndex rank = 0; rank < home_count; ++rank) {
    shard_indices[homes[rank]] = 1 + site_shard_count + rank * home_shard_count / home_count;
  }
  for (harness::NodeIndex node = world.get_first_node(Role::edge); node < first_home; ++node) {
    shard_indices[node] = 1 + world.get_node(node).site % site_shard_count;
  }
  harness::Placement placement;
  for (harness::NodeIndex node = 0; node < world.get_node_count(); ++node) {
    placement.place_node(node, shard_indices[node]);
  }
  return placement;
}

// What a node sends is under way for at least its access delay, so its shard can lag by that much
// and run only once in several windows. A node then handles several packets while it is in the
// cache.
std::size_t get_window_period(const harness::World& world,
                              std::span<const harness::NodeIndex> nodes) {
  std::size_t period = max_window_period;
  for (const harness::NodeIndex node : nodes) {
    period = std::min<std::size_t>(
        period, Duration{world.get_node(node).access_delay_us} / world.get_min_path_delay());
  }
  return std::max<std::size_t>(period, 1);
}

std::size_t choose_thread_count(const harness::RunPlan& plan, std::size_t shard_count) {
  if (plan.options.thread_count != 0)
    return std::min<std::size_t>(plan.options.thread_count, shard_count);
  return std::clamp<std::size_t>(plan.world.get_node_count() / nodes_per_default_thread, 1,
                                 std::min(harness::get_core_count(), max_default_thread_count));
}

// Packets that one thread has sent in one window, by destination shard.
struct alignas(64) Mailbox {
  std::vector<harness::Packet> packets;
};

// Carries one shard's packets. A fog node sends one stripe to many players, so packets with equal
// payloads share one copy.
class MemoryCarrier final : public harness::PacketCarrier {
 public:
  explicit MemoryCarrier(const harness::Placement& placement) : placement_(placement) {}

  // Every shard has passed `common_time`.
  void begin_window(TimePoint common_time, std::span<Mailbox> mailboxes) {
    arena_.recycle_blocks(common_time);
    mailboxes_ = mailboxes;
  }

  void carry_packet(const harness::Envelope& envelope, ByteView header, ByteView payload) override {
    harness::Packet& packet =
        mailboxes_[placement_.shard_indices[envelope.destination]].packets.emplace_back();
    packet.envelope = envelope;
    packet.order = packet_count_++;
    if (header.size() > harness::Packet::max_prefix_size || payload.size() < min_shared_size) {
      packet.body = arena_.store_bytes(envelope.time, header, payload).data;
      packet.body_size = static_cast<std::uint16_t>(header.size() + payload.size());
      return;
    }
    copy_bytes(header, packet.prefix.data());
    packet.prefix_size = static_cast<std::uint8_t>(header.size());
    packet.body = share_payload(envelope.time, payload);
    packet.body_size = static_cast<std::uint16_t>(payload.size());
  }

 private:
  static constexpr std::size_t min_shared_size = 256;
  struct SharedPayload {
    harness::PacketArena::Allocation allocation;
    std::uint64_t generation = 0;
    std::size_t size = 0;
  };

  const std::uint8_t* share_payload(TimePoint packet_time, ByteView payload) {
    const auto hash = mix_bits(read_big_endian<std::uint64_t>(&payload[payload.size() / 2]));
    SharedPayload& entry = shared_payloads_[hash % shared_payloads_.size()];
    if (entry.size == payload.size() && entry.generation == entry.allocation.block->generation &&
        std::equal(payload.begin(), payload.end(), entry.allocation.data)) {
      entry.allocation.block->keep_until(packet_time);
    } else {
      entry.allocation = arena_.store_bytes(packet_time, payload);
      entry.generation = entry.allocation.block->generation;
      entry.size = payload.size();
    }
    return entry.allocation.data;
  }

  const harness::Placement& placement_;
  std::span<Mailbox> mailboxes_;
  harness::PacketArena arena_;
  std::array<SharedPayload, 512> shared_payloads_{};
  std::uint32_t packet_count_ = 0;
};

class Simulation {
 public:
  explicit Simulation(const harness::RunPlan& plan)
      : plan_(plan),
        placement_(place_nodes(plan.world)),
        shard_count_(placement_.shard_nodes.size()),
        thread_count_(choose_thread_count(plan, shard_count_)),
        window_(plan.world.get_min_path_delay()),
        progress_(shard_count_),
        mailboxes_(2 * thread_count_ * shard_count_) {
    reserve_thread_heap();
    for (harness::ShardIndex index = 0; index < shard_count_; ++index) {
      periods_.push_back(get_window_period(plan.world, placement_.shard_nodes[index]));
      harness::ShardSetup setup{index, window_ * static_cast<std::int64_t>(periods_.back()),
                                carriers_.emplace_back(placement_), progress_[index],
                                *origin_ledger_};
      if (index == 0) setup.origin_backends = create_origin_backends();
      shards_.emplace_back(plan, placement_, std::move(setup));
    }
  }

  std::vector<harness::ShardResult> run_windows() {
    TaskPool pool(thread_count_, shard_count_, [this] { reserve_thread_heap(); });
    TimePoint progress_time = plan_.to_harness_time(0s);
    for (; window_start_ < plan_.get_end_time(); window_start_ += window_, ++window_index_) {
      pool.run_tasks([this](std::size_t thread, std::size_t shard) { run_shard(thread, shard); });
      if (window_start_ >= progress_time) {
        harness::print_progress(plan_, progress_time, progress_);
        progress_time += 1s;
      }
    }
    std::vector<harness::ShardResult> results(shard_count_);
    pool.run_tasks(
        [&](std::size_t, std::size_t shard) { results[shard] = shards_[shard].finish_run(); });
    return results;
  }

 private:
  void reserve_thread_heap() const {
    harness::reserve_heap(heap_size_per_thread +
                          heap_size_per_node * plan_.world.get_node_count() / thread_count_);
  }

  harness::OriginHarness::Backends create_origin_backends() {
    etcd_.failover_delay = from_seconds(plan_.get_scenario().failover_delay_ms / 1000);
    harness::OriginHarness::Backends backends;
    for (const harness::NodeIndex node : plan_.world.get_nodes(Role::origin)) {
      backends[node] = std::make_unique<SimulatedOriginBackend>(
          harness::derive_seed(plan_.get_scenario().seed, harness::RandomPurpose::disk, node),
          etcd_);
    }
    return backends;
  }

  // Even and odd windows write to separate mailboxes.
  std::span<Mailbox> get_mailboxes(std::size_t window_index, std::size_t thread) {
    return std::span{mailboxes_}.subspan((window_index % 2 * thread_count_ + thread) * shard_count_,
                                         shard_count_);
  }

  void run_shard(std::size_t thread, std::size_t index) {
    harness::Shard& shard = shards_[index];
    for (std::size_t sender = 0; sender < thread_count_; ++sender) {
      std::vector<harness::Packet>& packets =
          get_mailboxes(window_index_ + 1, sender)[index].packets;
      if (packets.empty()) continue;
      for (const harness::Packet& packet : packets) shard.add_packet(packet);
      packets.clear();
    }
    const TimePoint end = std::min(window_start_ + window_, plan_.get_end_time());
    if ((window_index_ + index) % periods_[index] != 0 && end != plan_.get_end_time()) return;
    carriers_[index].begin_window(window_start_ - max_window_period * window_,
                                  get_mailboxes(window_index_, thread));
    shard.advance_to(end);
  }

  const harness::RunPlan& plan_;
  harness::Placement placement_;
  std::size_t shard_count_;
  std::size_t thread_count_;
  Duration window_;
  TimePoint window_start_;
  std::size_t window_index_ = 0;
  fakes::SimulatedEtcd etcd_;
  std::unique_ptr<harness::OriginLedger> origin_ledger_ = std::make_unique<harness::OriginLedger>();
  std::vector<harness::ShardProgress> progress_;
  std::vector<Mailbox> mailboxes_;
  std::vector<std::size_t> periods_;  // By shard.
  std::deque<MemoryCarrier> carriers_;
  std::deque<harness::Shard> shards_;
};

}  // namespace

std::vector<harness::ShardResult> run_simulation(const harness::RunPlan& plan) {
  return Simulation(plan).run_windows();
}

}  // namespace fogrelay::simulator
