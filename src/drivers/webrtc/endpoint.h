// Accepts browsers on a node's UDP port. The role sees each as an Address that is_browser(),
// and exchanges the same datagrams with it as with a native player. See docs/protocol.md.
//
//   const auto endpoint = webrtc::create_endpoint(options, loop.get_network());
//   const auto edge = create_edge(config, *endpoint, now);
//   endpoint->set_role(*edge);
//   loop.run_node(*endpoint);
#pragma once

#include "base/node_proxy.h"
#include "drivers/webrtc/dtls_acceptor.h"

namespace fogrelay::webrtc {

struct EndpointGroup;

// The defaults suit a fog node. A handshake holds at most 5 KiB, and a connection 1 KiB.
struct EndpointOptions {
  std::size_t max_handshake_count = 96;
  std::size_t max_connection_count = 8192;
  std::size_t max_unserved_count = 512;
  Executor execute_task = create_worker_thread();
  // Schedulers: an ICE check with a token is a PacketType::introduction_request. One with only
  // the browser's password is answered with an ICE check from the alternate port.
  bool introduces_browsers = false;
  // Schedulers: answers a page's site query, on the thread that reads its ICE check.
  std::function<std::optional<std::uint32_t>(const Address& browser)> find_site_id;
  // AES-GCM saves an edge a fifth of its CPU time for browsers, and costs 6 bytes per packet. A fog
  // node leaves it unset, because its upload is the limit. See journal/dtls-handshake.md.
  std::unique_ptr<RtpSender> (*create_gcm_sender)(const SrtpMasterKey& key) = nullptr;
  // If set, the endpoint sends its own packets there. One thread may then call it as a Node while
  // another calls it as a Network. See posix::EventLoop::list_filter_networks.
  Network* own_network = nullptr;
  // Optional. Each endpoint of a group receives from other browsers, and can send to all of them.
  std::shared_ptr<EndpointGroup> group;
  // One SCTP acknowledgement covers a browser's messages of this long. That saves an edge a send
  // call for most repair requests, and costs a wake-up, so it is off for a fog node, whose browsers
  // rarely send twice in that time. See journal/edge-threads.md.
  Duration acknowledgement_delay{};
};

// The result passes on everything that is not WebRTC. Its collect_metrics omits the role's metrics.
// `network` must outlive it.
[[nodiscard]] std::unique_ptr<NodeProxy> create_endpoint(const EndpointOptions& options,
                                                         Network& network);

}  // namespace fogrelay::webrtc
