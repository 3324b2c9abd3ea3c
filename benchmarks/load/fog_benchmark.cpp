// A fog node process with a full uplink, and a player on libfogrelay. Real servers supply both.
#include <deque>

#include "load/browser_client.h"
#include "load/channel_peer.h"
#include "roles/fog/fog_node.h"
#include "transport/subscription_packet.h"

namespace fogrelay::load {
namespace {

constexpr Duration retry_interval = 500ms;
constexpr Duration chunk_interval = 54ms;

// Gets a ticket for one stripe from the scheduler, subscribes, and renews as a player does.
class Subscriber final : public ChannelPeer {
 public:
  Subscriber(const TestCluster& cluster, const ClientContext& context, Progress& progress,
             Duration start_delay)
      : ChannelPeer(cluster, context, PeerRole::viewer, cluster.get_site().scheduler),
        progress_(progress),
        network_(context.network),
        address_(context.address),
        lease_(cluster.create_lease(id_)),
        counter_(cluster.get_origin(), progress.window, context.tally),
        timeout_(posix::get_monotonic_time() + start_delay) {}

  [[nodiscard]] TimePoint get_next_timeout() const override { return timeout_; }

  void handle_timeout(TimePoint now) override {
    timeout_ = now + (is_accepted_ ? subscription_renewal_interval : retry_interval);
    if (is_accepted_) {
      send_update({});
    } else {
      send_message(now, AssignmentRequest{.request_id = ++request_count_,
                                          .lease = lease_,
                                          .nat_type = NatType::open,
                                          .needed_count = 1});
    }
  }

 private:
  void send_update(const SubscriptionUpdate& update) {
    send_subscription_packet(network_, grant_.address, PacketType::subscription_update, grant_.key,
                             ++update_count_, encode_control_message(update));
  }

  void handle_message(TimePoint /*now*/, const ControlMessage& message) override {
    const auto* assignment = std::get_if<Assignment>(&message);
    if (assignment == nullptr || assignment->grants.empty() || is_accepted_) return;
    grant_ = assignment->grants[0];
    send_update({.ticket = grant_.ticket, .ticket_address = address_});
  }

  void handle_other_packet(TimePoint now, ByteView datagram) override {
    if (is_stripe_packet(datagram)) {
      counter_.count_packet(now, datagram, grant_.key);
      return;
    }
    const auto packet = parse_subscription_packet(datagram);
    const auto message = packet ? decode_control_message(packet->message) : std::nullopt;
    const auto* status = message ? std::get_if<SubscriptionStatus>(&*message) : nullptr;
    if (status == nullptr || status->state != SubscriptionState::accepted) return;
    counter_.add_reference(status->first_sequence);
    if (!std::exchange(is_accepted_, true)) ++progress_.ready_count;
  }

  Progress& progress_;
  Network& network_;
  Address address_;
  Bytes lease_;
  StripeCounter counter_;
  TimePoint timeout_;
  FogGrant grant_;
  std::uint32_t request_count_ = 0;
  std::uint32_t update_count_ = 0;
  bool is_accepted_ = false;
};

// A full fog node spreads its subscribers over the chunk interval, so a player's stripes arrive
// one by one. This node has one subscriber, and gets the same effect by holding its feed back.
class DelayedFogNode final : public Client {
 public:
  DelayedFogNode(std::unique_ptr<Node> node, Duration delay)
      : node_(std::move(node)), delay_(delay) {}

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    if (is_stripe_packet(datagram)) {
      stripes_.push_back({now + delay_, source, {datagram.begin(), datagram.end()}});
    } else {
      node_->handle_datagram(now, source, datagram);
    }
  }
  void handle_timeout(TimePoint now) override {
    for (; !stripes_.empty() && stripes_.front().time <= now; stripes_.pop_front()) {
      node_->handle_datagram(now, stripes_.front().source, stripes_.front().datagram);
    }
    node_->handle_timeout(now);
  }
  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::min(node_->get_next_timeout(),
                    stripes_.empty() ? infinite_future : stripes_.front().time);
  }

 private:
  struct HeldStripe {
    TimePoint time;
    Address source;
    Bytes datagram;
  };
  std::unique_ptr<Node> node_;
  Duration delay_;
  std::deque<HeldStripe> stripes_;
};

void start_servers(TestCluster& cluster) {
  { const ServerCores cores(1); }
  cluster.start_edge(Bitrate::from_mbps(100), 1);
  cluster.start_scheduler();
}

}  // namespace

Json run_fog_benchmark(const Options& options) {
  const double viewer_count = static_cast<double>(options.client_count) / data_stripe_count;
  TestCluster cluster(options);
  start_servers(cluster);
  const pid_t pid = [&] {
    const ServerCores cores(1);
    // Headers, control traffic and the node's own margin take the rest.
    return cluster.start_fog(Bitrate::from_mbps((options.uses_webrtc ? 1.075 : 1.06) *
                                                options.stream_mbps * viewer_count));
  }();
  Progress progress;
  const auto subscribers = create_udp_clients(
      {options.client_count, 1}, select_transport(options, [&](const ClientContext& context) {
        return std::make_unique<Subscriber>(
            cluster, context, progress,
            spread_delay(subscription_renewal_interval, context.index, options.client_count));
      }));
  subscribers->start_threads();
  wait_until("the fog node serves every subscriber", 30s,
             [&] { return progress.ready_count == options.client_count; });
  std::this_thread::sleep_for(2s);
  const Usage usage = measure_process(pid, progress.window, options.get_duration());
  const Tally tally = subscribers->stop_threads();
  Json result = describe_delivery(usage, tally, viewer_count);
  if (options.uses_webrtc) return result;  // The tally has the sizes of native packets.
  result["wire_mbps"] = static_cast<double>(tally.wire_bytes) * 8 / usage.seconds / 1e6;
  return result;
}

// The player exits at a wrong byte or a gap, which fails the benchmark.
Json run_player_benchmark(const Options& options) {
  TestCluster cluster(options);
  start_servers(cluster);
  const auto fog_nodes = create_udp_clients(
      {options.fog_count, options.client_thread_count}, [&](const ClientContext& context) {
        fog::FogConfig config;
        config.cluster = cluster.get_info();
        config.random_seed = generate_system_seed();
        config.token = cluster.create_token(PeerRole::fog, context.index + 1);
        config.location.domain_id = static_cast<std::uint32_t>(context.index);
        config.upload_cap = Bitrate::from_mbps(36);
        config.local_address = context.address;
        return std::make_unique<DelayedFogNode>(
            fog::create_fog_node(std::move(config), context.network, posix::get_monotonic_time()),
            spread_delay(chunk_interval, context.index, options.fog_count));
      });
  fog_nodes->start_threads();
  std::this_thread::sleep_for(2s);
  const pid_t pid = [&] {
    const ServerCores cores(1);
    return cluster.start_player();
  }();
  std::this_thread::sleep_for(3s);
  Window window;
  const Usage usage = measure_process(pid, window, options.get_duration());
  fog_nodes->stop_threads();
  return {{"cores", usage.core_count}, {"resident_mib", usage.peak_resident_mib}};
}

}  // namespace fogrelay::load
