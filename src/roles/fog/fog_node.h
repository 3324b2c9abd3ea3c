// The fog node role: forwards a few stripes from an edge to players, within a home's spare upload.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/node.h"
#include "roles/fog/receipt_collector.h"
#include "transport/check_in.h"
#include "wire/cluster.h"

namespace fogrelay::fog {

struct FogConfig : NodeConfig {
  std::string token;  // From issue_fog_token.
  Location location;
  Bitrate upload_cap;     // The owner's limit: wire rate, control traffic included.
  Address local_address;  // The socket's own address. Another observed address means a NAT.
  // If set, replaces local_address, which on a wildcard socket depends on the route to `server`.
  std::function<Address(const Address& server)> get_source_address;
  // Sends UDP with that IP TTL. Empty where no NAT tracks unsolicited packets, as in a simulation.
  std::function<void(const Address& destination, ByteView datagram, int hop_limit)>
      send_with_hop_limit;
  // Servers have sent new sites, new public keys or a new token.
  std::function<void(const ClusterInfo& cluster, const std::string& token)> handle_identity_change =
      [](const ClusterInfo&, const std::string&) {};
  std::uint64_t initial_sent_byte_count = 0;
  std::vector<HeldReceipt> initial_receipts;  // Those that an earlier node has left.
};

// is_ready(): the node is registered with a scheduler and receives its feed.
class FogNode : public Node {
 public:
  virtual void set_upload_cap(Bitrate upload_cap) = 0;
  // A paused node hands its players over and accepts no new ones.
  virtual void set_paused(bool is_paused) = 0;
  // The external address of the router's port mapping for this node, if there is one.
  virtual void set_mapped_address(std::optional<Address> address) = 0;
  // Wire bytes since the start.
  [[nodiscard]] virtual std::uint64_t get_sent_byte_count() const = 0;
  [[nodiscard]] virtual BoxState get_state() const = 0;
  [[nodiscard]] virtual bool has_subscribers() const = 0;
  [[nodiscard]] virtual const ReceiptCollector& get_receipts() const = 0;
};

// `network` must outlive the result. Throws std::invalid_argument if config.token is malformed.
[[nodiscard]] std::unique_ptr<FogNode> create_fog_node(FogConfig config, Network& network,
                                                       TimePoint now);

}  // namespace fogrelay::fog
