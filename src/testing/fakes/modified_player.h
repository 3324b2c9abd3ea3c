// A viewer with a valid token that breaks the protocol, to test the servers' limits on it.
#pragma once

#include <memory>

#include "base/node.h"
#include "wire/cluster.h"

namespace fogrelay::fakes {

struct ModifiedPlayerConfig : NodeConfig {
  std::string token;
  std::size_t home_index = 0;              // In ClusterInfo::sites, modulo their number.
  std::optional<std::uint64_t> player_id;  // The default is random.

  // Towards edges. After a denial, it always connects again and presents its lease.
  bool requests_direct_stream = false;  // From its home edge.
  bool reuses_lease = false;            // For a further stream from each other edge.
  bool uses_repair_requests = false;    // For those further streams, without a PlayerUpdate.
  bool freezes_clock = false;           // PlayerUpdate::send_time stays constant.
  bool clears_is_home = false;          // Once it has a lease.

  // Towards its home scheduler.
  bool lists_nodes = false;               // Requests tickets for nodes that it does not know yet.
  bool reports_granted_nodes = false;     // As corrupt and lossy, with their receipts.
  std::uint64_t max_guessed_node_id = 0;  // Reports ids 1 to this likewise, without a receipt.

  // Subscribes to the fog nodes of its first tickets, and never confirms a replacement.
  bool withholds_replacement = false;
};

// Its metrics are `stream_count` (the edges that now send it stripes), `denial_count`,
// `known_node_count`, `subscription_count`, `handover_count` and `report_count`.
// `network` must outlive the result.
[[nodiscard]] std::unique_ptr<Node> create_modified_player(ModifiedPlayerConfig config,
                                                           Network& network);

}  // namespace fogrelay::fakes
