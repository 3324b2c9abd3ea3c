// The player role: assembles stripes into verified chunks and releases them in order.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/node.h"
#include "base/stream/downlink_use.h"
#include "base/stream/player_output.h"
#include "roles/player/chunks/shared_chunk.h"
#include "wire/catalog.h"
#include "wire/cluster.h"
#include "wire/coding/chunk.h"
#include "wire/messages.h"

namespace fogrelay::player {

struct PlayerConfig : NodeConfig {
  std::string token;  // The viewer's JWT.
  Location location;
  bool is_edge_only = false;  // No fog node learns the player's address.
  std::string stream_name;    // Empty selects the cluster's first stream.
  Bitrate max_rate;           // The viewer's ceiling on the rendition's mean rate. Zero means none.
  std::vector<TrackId> excluded_track_ids;  // The renditions that the viewer cannot decode.
  bool has_cdn = false;  // The host plays from a CDN of its own while the player has no stream.
  // Ranks the sites; the default is random. With a hash of the account, a restarted player reaches
  // the edge that holds its session.
  std::optional<std::uint64_t> ranking_key;
};

// For a test harness.
struct PlayerHooks {
  // A simulator shares results between identical inputs.
  bool (*verify_chunk)(ByteView sealed_chunk, const Key256& origin_public_key) = wire::verify_chunk;
  // Edits each report before it is sent, to model a dishonest player.
  std::function<void(ReceiverReport&)> edit_report;
  // The player sets it for its parts. Null selects ClusterInfo::origin_public_key.
  const TrustedKeys* trusted_keys = nullptr;
  SharedChunkFinder find_shared_chunk = nullptr;
};

class Player : public Node {
 public:
  // Replaces the viewer's JWT. `token` must have at most max_token_size bytes.
  virtual void set_token(std::string token) = 0;
  // Replaces PlayerConfig::max_rate, from one of the next keyframes on.
  virtual void set_max_rate(Bitrate max_rate) = 0;
  virtual void set_excluded_tracks(const std::vector<TrackId>& track_ids) = 0;
  // The cluster's streams and renditions. It is empty until an edge has answered.
  [[nodiscard]] virtual const Catalog& get_catalog() const = 0;
  // PlayerConfig::cluster with the latest site list. The next timeout can invalidate the result.
  [[nodiscard]] virtual const ClusterInfo& get_cluster() const = 0;
  // Takes the sites of `cluster`, which must be as trusted as PlayerConfig::cluster, unless its
  // site_list_version is lower than that of the present list.
  virtual void set_sites(const ClusterInfo& cluster) = 0;
  // Also holds between two matches, when PlayerNotice::servers_unreachable is not reported.
  [[nodiscard]] virtual bool are_servers_unreachable() const = 0;
  // For a host that plays from its CDN. A suspended player has left its session, as at an exit from
  // the rollout, but gives no notice and asks for no admission. Afterwards it joins again.
  virtual void set_suspended(TimePoint /*now*/, bool /*is_suspended*/) {}
  [[nodiscard]] virtual DownlinkUse get_downlink_use() const { return {}; }
};

// Starts to join at its first timeout. is_ready(): it has played a chunk.
// `network` and `output` must outlive the result.
[[nodiscard]] std::unique_ptr<Player> create_player(PlayerConfig config, Network& network,
                                                    PlayerOutput& output, TimePoint now,
                                                    PlayerHooks hooks = {});

}  // namespace fogrelay::player
