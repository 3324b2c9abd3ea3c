#include "transport/lease_issuer.h"

#include "wire/credentials.h"

namespace fogrelay::inline transport {
namespace {

// Long enough to tolerate clock skew between servers. An edge counts a lease only while the
// player renews its session, so the lifetime costs no capacity.
constexpr Duration lease_lifetime = 15min;
constexpr Duration lease_refresh_interval = 1min;
constexpr Duration min_clock_step = 10s;
// A step of the wall clock, a key rotation or a new match invalidates the viewer's lease. Its
// replacement is repeated for this long, because the message that carries it may be lost.
constexpr Duration replacement_duration = 10s;

Lease describe_access(const ServerConfig& config, TimePoint now, const Peer& viewer) {
  return {.viewer_id = viewer.id,
          .access_expiry = config.get_wall_time(now) + (viewer.access_expiry - now),
          .match = viewer.match.value_or(MatchId{})};
}

// A renewal does not move an unconfirmed claim to a later generation.
const Key256& select_secret(const KeyRing& keys, const Peer& viewer) {
  return keys.get_generations()[viewer.claim_generation.value_or(keys.get_phase().active)].secret;
}

}  // namespace

Bytes issue_queue_lease(const ServerConfig& config, TimePoint now, const Peer& viewer) {
  const Lease lease = describe_access(config, now, viewer);
  if (!viewer.match || (lease.access_expiry <= viewer.token_expiry &&
                        viewer.stream_access.allows_stream(viewer.match->stream_id))) {
    return {};
  }
  return issue_lease(select_secret(*config.keys, viewer), lease);
}

Bytes LeaseIssuer::refresh_lease(const ServerConfig& config, TimePoint now, const Peer& viewer,
                                 bool is_required, TrackId track_id) {
  // A lease without a match would open every stream.
  if (!viewer.match && viewer.stream_access.stream_ids) return {};
  Lease lease = describe_access(config, now, viewer);
  const Duration wall_time = config.get_wall_time(now);
  const Duration offset = wall_time - now.time_since_epoch();
  const Generation generation = config.keys->get_phase().active;
  if (generation != generation_.value_or(generation) || (generation_ && lease.match != match_) ||
      std::chrono::abs(offset - wall_clock_offset_.value_or(offset)) > min_clock_step) {
    replacement_time_ = now;
  }
  wall_clock_offset_ = offset;
  generation_ = generation;
  match_ = lease.match;
  if (!is_required && now - issue_time_ <= lease_refresh_interval &&
      now - replacement_time_ > replacement_duration) {
    return {};
  }
  issue_time_ = now;
  lease.expiry = wall_time + lease_lifetime;
  lease.track_id = track_id;
  lease.player_id = player_id;
  lease.start_time = start_time;
  lease.predecessor_player_id = predecessor_player_id;
  return issue_lease(select_secret(*config.keys, viewer), lease);
}

}  // namespace fogrelay::inline transport
