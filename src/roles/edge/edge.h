// The edge role: follows the origin, feeds fog nodes, admits players and fills their gaps.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/input_decoder.h"
#include "base/node.h"
#include "roles/edge/stream/program_choice.h"
#include "transport/datagram_deferrer.h"
#include "wire/cluster.h"
#include "wire/messages.h"
#include "wire/stream_index.h"

namespace fogrelay::edge {

// One update of a player, and the edge's answer. The references are valid only during the call.
struct PlayerSample {
  std::uint64_t viewer_id;
  Transport transport;
  Bitrate mean_rate;  // Of the player's rendition.
  const PlayerUpdate& update;
  const EdgeStatus& status;
  // The edge has recently refused repairs, and only because of the player's downlink.
  bool are_refusals_due_to_downlink = false;
  Address address;
  std::string_view stream_name;        // Empty until the catalog has named it.
  Duration min_chunk_interval = 50ms;  // Of the edge's fastest track, at its peak rate.
  bool is_refused = false;  // The edge has no session: it lacks the stream, or the match has ended.
  bool is_outside_rollout = false;
  bool is_stale = false;  // The update has waited in the socket, so its player may have moved on.
};

struct EdgeConfig : ServerConfig {
  std::uint32_t site_id = 0;
  std::vector<Address> origins;
  Bitrate egress_cap;                           // Wire rate, control traffic included.
  double rate_limit_ratio = 1;                  // Multiplies the limit on handshakes.
  std::uint32_t max_stream_count = 4;           // Per account, over all edges. 0 means no limit.
  std::vector<std::string> unlimited_accounts;  // Token subjects without that limit.
  std::function<void(TimePoint now, const PlayerSample& sample)> observe_player;  // Optional.
  // The streams of the previous process's catalog, of which the first is the default. They count
  // until an origin sends a catalog.
  std::vector<std::string> stream_names;
  std::function<void(const std::vector<std::string>& names)> save_stream_names;  // Optional.
  StreamIndex index;                          // Of the previous process.
  RecordHandler save_record;                  // For each new record of the index. Optional.
  ProgramChoices program_choices;             // Of the previous process.
  ProgramChoiceHandler save_program_choices;  // Optional.
  // At most how long the datagram that is being handled has waited in the driver's input queue.
  std::function<Duration()> get_input_delay = [] { return Duration{}; };
  DatagramDeferrer defer_datagram;  // Optional; see ChannelServer.
};

struct TrackAudience {
  TrackId track_id;
  std::string stream_name;
  int player_count = 0;
};

// is_ready(): the edge is current with the origin, past its warm-up and not draining.
class Edge : public Node, public InputDecoder {
 public:
  virtual void set_joins_frozen(bool is_frozen) = 0;
  virtual void set_fog_loss_reserve(double fraction) = 0;
  // nullopt selects Settings::expected_viewers.
  virtual void set_expected_viewers(std::optional<std::uint32_t> viewer_count) = 0;
  // One entry for each track that a catalog has listed.
  [[nodiscard]] virtual std::vector<TrackAudience> list_audiences() const = 0;
  // These fog nodes lose their feeds with their next message.
  virtual void set_revoked_nodes(std::set<std::uint64_t> node_ids) = 0;
  // These viewers are denied, and lose their channels within a second.
  virtual void set_revoked_viewers(std::set<std::uint64_t> viewer_ids) = 0;
  // Hands the result of sign_site_list on to fog nodes and players. Throws std::invalid_argument,
  // with no effect, if it is not authentic or is older than the edge's own list.
  virtual void set_site_list(Bytes signed_list) = 0;
  // Waiting players get the URL with their next answer. nullopt selects Settings::overflow_url.
  virtual void set_overflow_url(std::optional<std::string> url) = 0;
  // Only this share of the accounts is admitted. The players of the others are asked to leave.
  // As OriginClient::replace_origins.
  virtual void replace_origins(const std::vector<Address>& origins) = 0;
  virtual void set_rollout(double fraction) = 0;
  // The serials in the stream index, for the streams of the last catalog.
  [[nodiscard]] virtual MatchTable get_committed_matches() const = 0;
  // The stripe data sent to players since the last call, by stream name or rehearsal_match_name.
  [[nodiscard]] virtual std::map<std::string, std::uint64_t> take_player_byte_counts() = 0;
  [[nodiscard]] virtual const ClusterInfo& get_cluster() const = 0;  // With the latest site list.
  // These two carry each FileRequest and FilePage to and from other edges. A message may be lost.
  virtual void send_file_message(TimePoint now, std::uint32_t site_id,
                                 const ControlMessage& message) = 0;
  virtual void set_file_handler(std::function<void(const ControlMessage&)> handler) = 0;
  // A draining edge keeps serving, and asks its fog nodes and players to move.
  virtual void set_draining(bool is_draining) = 0;
  // True once a draining edge feeds no fog node and serves no player.
  [[nodiscard]] virtual bool is_drained() const = 0;
};

// `network` must outlive the result.
[[nodiscard]] std::unique_ptr<Edge> create_edge(EdgeConfig config, Network& network, TimePoint now);

}  // namespace fogrelay::edge
