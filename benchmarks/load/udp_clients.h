// Runs many UDP clients, each with its own IP address.
#pragma once

#include "base/node.h"
#include "load/poller.h"
#include "load/wire_meter.h"

namespace fogrelay::load {

// A Node with only the calls that a benchmark makes.
class Client : public Node {
 public:
  void shut_down(TimePoint /*now*/) override {}
  [[nodiscard]] bool is_ready() const override { return true; }
  void collect_metrics(MetricSink& /*sink*/) const override {}
  // A browser then closes its connections.
  [[nodiscard]] virtual bool has_left() const { return false; }
};

struct ClientContext {
  std::size_t index;
  Address address;
  Network& network;
  Tally& tally;
  // When the kernel received the datagram that is being handled, if records_arrival_time is set.
  const TimePoint& arrival_time;
};

struct UdpClientOptions {
  std::size_t client_count = 0;
  std::size_t thread_count = 1;
  bool has_receive_offload = true;
  std::size_t max_socket_count = 4000;  // More clients than this share sockets.
  bool records_arrival_time = false;
  WireMeter* wire_meter = nullptr;  // Needs records_arrival_time.
};

// Returns a poller that is not yet started.
[[nodiscard]] std::unique_ptr<Poller> create_udp_clients(
    const UdpClientOptions& options,
    const std::function<std::unique_ptr<Node>(const ClientContext&)>& create_client);

}  // namespace fogrelay::load
