#include "testing/swarm/server_process.h"

#include <fmt/format.h>

#include "drivers/posix/event_loop.h"
#include "testing/swarm/real_origin_backend.h"
#include "testing/swarm/tunnel.h"

namespace fogrelay::swarm {
namespace {

constexpr Duration server_step = 1ms;
constexpr Duration max_slice = 2ms;
constexpr Duration max_backlog = 200ms;  // Beyond it, datagrams are lost as from a full socket.
constexpr double edge_mbps_per_send_thread = 750;
constexpr int socket_buffer_size = 16 << 20;

// Gives each datagram of the role to the event loop, as a bundle of one record.
class EventLoopTunnel final : public Tunnel {
 public:
  EventLoopTunnel(const HostState& host, harness::ShardIndex index, Network& network)
      : Tunnel(host, index), network_(network) {}
  void set_addresses(std::vector<Address> addresses) { addresses_ = std::move(addresses); }

 private:
  void send_record(harness::ShardIndex destination, ByteView header, ByteView payload) override {
    network_.send(addresses_[destination], header, payload);
  }

  Network& network_;
  std::vector<Address> addresses_;
};

// Presents a shard with one server to the event loop as a Node.
class ServerProcess final : public Node {
 public:
  ServerProcess(const HostState& host, harness::ShardIndex index)
      : host_(host),
        index_(index),
        loop_({.bind_address = host.deployment.shard_addresses[index],
               .socket_options = {socket_buffer_size, socket_buffer_size},
               .send_thread_count = static_cast<std::size_t>(
                   host.plan.world.get_node(index).rate_mbps / edge_mbps_per_send_thread)}),
        tunnel_(host, index, loop_.get_network()),
        shard_(host.plan, host.deployment.placement,
               {index, server_step, tunnel_, host.progress[index], host.origin_ledger[0],
                create_origin_backends()}) {}

  void run_to_end() {
    launch_ = host_.wait_for_launch(index_, loop_.get_local_address().port).time_since_epoch();
    tunnel_.set_addresses(host_.get_shard_addresses());
    loop_.run_node(*this);
    host_.write_result(index_, shard_.finish_run());
  }

  void handle_datagram(TimePoint /*now*/, const Address& /*source*/, ByteView datagram) override {
    if (backlog_ > max_backlog) return;
    copy_bytes(datagram, tunnel_.get_receive_buffer(shard_).data());
    tunnel_.accept_bundle(shard_, datagram.size());
  }

  void handle_timeout(TimePoint now) override {
    const TimePoint time = std::min(now - launch_, host_.plan.get_end_time() - 1us);
    // An overloaded role takes its backlog in slices, with its timeouts in between, as it would
    // from a socket. Otherwise its pacer would stop for as long as the backlog takes.
    const TimePoint end =
        std::min(time + 1us, std::max(shard_.get_time(), shard_.get_next_event_time()) + max_slice);
    shard_.advance_to(end, time);
    backlog_ = time - end;
    if (backlog_ > 0us) shard_.wake_nodes(time);
    if (shard_.get_time() == host_.plan.get_end_time()) loop_.request_stop();
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::max(shard_.get_time() + server_step, shard_.get_next_event_time()) + launch_;
  }
  // Datagrams are only queued until the next step, so they need not wake the process before it.
  [[nodiscard]] bool can_defer_input() const override {
    return shard_.get_next_event_time() <= shard_.get_time() + server_step;
  }
  void shut_down(TimePoint /*now*/) override {}
  [[nodiscard]] bool is_ready() const override { return true; }
  void collect_metrics(MetricSink& /*sink*/) const override {}

 private:
  harness::OriginHarness::Backends create_origin_backends() {
    harness::OriginHarness::Backends backends;
    if (host_.plan.world.get_node(index_).role != Role::origin) return backends;
    backends[index_] = create_real_origin_backend(
        host_.work_directory / fmt::format("origin-{}", index_), host_.etcd_endpoints, [this] {
          loop_.post([this](TimePoint now) {
            handle_timeout(now);
            shard_.wake_nodes(shard_.get_time());
          });
        });
    return backends;
  }

  const HostState& host_;
  harness::ShardIndex index_;
  Duration launch_{};
  Duration backlog_{};  // The age of the oldest packet that is due and not yet handled.
  posix::EventLoop loop_;
  EventLoopTunnel tunnel_;
  harness::Shard shard_;
};

}  // namespace

void run_server(const HostState& host, harness::ShardIndex index) {
  ServerProcess(host, index).run_to_end();
}

}  // namespace fogrelay::swarm
