// What a node knows about its cluster before it sends anything.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/host_port.h"
#include "base/settings.h"
#include "wire/denial.h"
#include "wire/key_ring.h"
#include "wire/track.h"

namespace fogrelay::inline wire {

inline constexpr std::uint32_t default_server_weight = 100;

// The order of the members is the format of a signed site list: only append.
struct Site {
  std::uint32_t id = 0;  // Stable and unique. Sites with consecutive ids are neighbours.
  Address edge;          // Both are unset if the service has only host names.
  Address scheduler;
  // All "HOST:PORT" texts of a service that has a host name or several addresses; otherwise empty.
  std::vector<std::string> edge_hosts;
  std::vector<std::string> scheduler_hosts;
  // Set if this entry is a further edge and scheduler of that site, and serves the site's homes.
  std::optional<std::uint32_t> parent_id;
  // The capacities relative to those of other servers. Unset means default_server_weight.
  std::optional<std::uint32_t> edge_weight;
  std::optional<std::uint32_t> scheduler_weight;

  bool operator==(const Site&) const = default;
};

// Public and immutable; the nodes of one process share it.
struct ClusterInfo {
  Settings settings;
  std::vector<Site> sites;
  Key256 origin_public_key{};           // Ed25519. Verifies chunks, and identifies the stream.
  Key256 server_public_key{};           // X25519. Authenticates origins, edges and schedulers.
  std::uint32_t site_list_version = 0;  // A signed list with a higher version replaces `sites`.
  TrackId initial_track_id;             // The track on which every role starts.
  // Those that the client trusted before origin_public_key. One may have signed the site list.
  std::vector<Key256> earlier_origin_keys;
};

// Where a home is. A member that is not set is unknown.
struct Location {
  std::optional<std::uint32_t> site_id;    // The nearest site.
  std::optional<std::uint32_t> domain_id;  // The failure domain within that site.
  std::optional<std::uint32_t> isp_id;     // Only a PrefixTable sets it.
  auto operator<=>(const Location&) const = default;
};

struct NodeConfig {
  std::shared_ptr<const ClusterInfo> cluster;
  Key256 random_seed{};             // Must differ at every start.
  AddressResolver resolve_address;  // Empty: only Site::edge and Site::scheduler are used.
};

// The claims of a valid viewer token that lists the streams which its subject may watch.
struct RestrictedViewer {
  std::string subject;
  std::vector<std::string> stream_names;

  bool operator==(const RestrictedViewer&) const = default;
};

// The subject of a valid viewer token for all streams, a restricted viewer, or why the token is
// invalid.
using TokenVerdict = std::variant<std::string, RestrictedViewer, DenialCause>;
// `wall_time` is the time since the Unix epoch.
using ViewerTokenVerifier = std::function<TokenVerdict(std::string_view token, Duration wall_time)>;

struct TokenClaims {
  std::string subject;
  Duration expiry{};  // Since the Unix epoch. It includes the verifier's clock tolerance.
};

struct Denial {
  DenialCause cause{};
  std::optional<std::uint64_t> viewer_id;  // Set if the client has proved its account.
};

struct ServerConfig : NodeConfig {
  // Shared by origins, edges and schedulers. Between two calls of the role, the driver may assign a
  // successor to the ring.
  std::shared_ptr<const KeyRing> keys = make_key_ring({});
  // The operators' requests. Between two calls of the role, the driver may assign the table of its
  // controls.
  std::shared_ptr<MatchTable> matches = std::make_shared<MatchTable>();
  // A role that has the stream index sets it to StreamIndex::get_match.
  std::function<MatchId(std::uint64_t stream_id)> get_committed_match;
  // True while the server may lack controls. The driver sets it in the same way.
  std::shared_ptr<bool> is_catching_up = std::make_shared<bool>(false);
  // The driver's present difference between the wall clock and the node's clock. It changes when
  // the wall clock is stepped, so do not store the result.
  std::function<Duration()> get_wall_clock_offset = [] { return Duration{}; };
  ViewerTokenVerifier verify_viewer_token;  // Empty: no viewer is accepted.
  // Changes whenever the keys of verify_viewer_token do.
  std::function<std::uint64_t()> get_login_key_version = [] { return std::uint64_t{0}; };
  // The remaining members are optional. This one does not verify `token`.
  std::function<TokenClaims(std::string_view token)> read_token_claims;
  std::function<void(TimePoint now, const Address& source, const Denial& denial)> report_denial;
  std::function<void(std::uint64_t connection_id, const Key256& client_key,
                     const Key256& server_key)>
      log_channel_keys;

  // The time since the Unix epoch.
  [[nodiscard]] Duration get_wall_time(TimePoint time) const {
    return time.time_since_epoch() + get_wall_clock_offset();
  }
  [[nodiscard]] MatchId get_current_match(std::uint64_t stream_id) const {
    return get_committed_match ? get_committed_match(stream_id) : matches->get_match(stream_id);
  }
};

enum class SiteService : std::uint8_t { edge, scheduler };

// Returns at most `max_count` sites in the order in which the node should try them. Edges are
// ranked by `node_id` alone, so each edge's players are a sample of the country, and so is the
// reserve of any region. With PoolPolicy::local, the first two schedulers are those of the home's
// site, or its only one and one that all its homes share. Each choice follows the servers' weights.
[[nodiscard]] std::vector<Site> rank_sites(const ClusterInfo& cluster, SiteService service,
                                           std::uint64_t node_id,
                                           std::optional<std::uint32_t> home_site_id,
                                           std::size_t max_count);

// Returns the usable addresses of `service`, IPv4 first: players are matched with fog nodes of
// their own address family, and most homes have IPv4. If there is none, returns one unset address.
[[nodiscard]] std::vector<Address> resolve_site(const Site& site, SiteService service,
                                                const AddressResolver& resolve_address);

}  // namespace fogrelay::inline wire
