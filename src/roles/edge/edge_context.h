// The parts of an edge that its services for fog nodes and for players share.
#pragma once

#include "roles/edge/capacity/ledger.h"
#include "roles/edge/capacity/surge_detector.h"
#include "roles/edge/edge.h"
#include "roles/edge/egress/egress_queue.h"
#include "roles/edge/players/provisional_status.h"
#include "roles/edge/players/rollout.h"
#include "roles/edge/stream/track_set.h"
#include "transport/content_key_cache.h"
#include "wire/message_limits.h"

namespace fogrelay::edge {

struct EdgeContext {
  // `network` and `listener` must outlive *this.
  EdgeContext(EdgeConfig edge_config, Network& network, ChannelListener& listener, TimePoint now)
      : config(std::move(edge_config)),
        settings(config.cluster->settings),
        random(config.random_seed),
        paced_network(network, config.egress_cap, now),
        server(config,
               {.max_handshake_rate =
                    ChannelServerOptions{}.max_handshake_rate * config.rate_limit_ratio},
               paced_network, listener, random, create_deferrer()),
        tracks(settings, config.cluster->initial_track_id),
        queue({config.cluster, &settings}, paced_network, server, tracks),
        ledger(settings),
        start_time(now) {}

  // An edge that lacks the CPU time for its viewers drops a surge of joins unread.
  [[nodiscard]] DatagramDeferrer create_deferrer() const {
    if (!config.defer_datagram) return {};
    return [this](const Address& source, ByteView datagram, std::function<void()> task) {
      return !queue.lacks_cpu_time() && config.defer_datagram(source, datagram, std::move(task));
    };
  }
  template <typename Message>
  void send_message(PeerIndex peer, const Message& message) {
    if constexpr (std::same_as<Message, EdgeStatus> || std::same_as<Message, TrackSwitch>) {
      if (server.get_peer(peer).is_provisional)
        return server.send_message(peer, encode_control_message(remove_access(message)));
    }
    const ByteView bytes = encode_control_message(message);
    if constexpr (std::same_as<Message, EdgeStatus>) {
      if (bytes.size() > server.get_peer(peer).get_message_limit())
        return send_long_status(peer, message);
    }
    server.send_message(peer, bytes);
  }
  void send_long_status(PeerIndex peer, EdgeStatus status) {
    const auto announcement = shorten_message(status, server.get_peer(peer).get_message_limit());
    server.send_message(peer, encode_control_message(status));
    if (announcement) server.send_message(peer, encode_control_message(*announcement));
  }
  [[nodiscard]] double get_weight(PeerIndex peer) const {
    return get_stripe_weight(settings, server.get_peer(peer).get_wire_overhead());
  }
  // The egress that one stripe to `peer` takes.
  [[nodiscard]] ByteRate get_stripe_rate(TrackId track_id, PeerIndex peer) const {
    return ledger.get_stripe_rate(track_id) * get_weight(peer);
  }
  // How long the stripes of `track` that are queued for players take to send.
  [[nodiscard]] Duration get_backlog(const EdgeTrack& track) const {
    const ByteRate player_rate = ledger.get_capacity() - ledger.get_rates().feed;
    const double stripes_per_chunk = std::max(1.0, player_rate / ledger.get_stripe_rate(track.id));
    return scale_duration(
        track.meter.get_planning_cost().chunk_interval,
        static_cast<double>(queue.get_backlog_count(track.id)) / stripes_per_chunk);
  }
  [[nodiscard]] Duration get_backlog() const {
    Duration backlog{};
    for (const auto& [id, track] : tracks.get_tracks()) backlog += get_backlog(track);
    return backlog;
  }
  // The backlog beyond the one chunk that a fully loaded edge always has in progress.
  [[nodiscard]] Duration get_excess_backlog() const {
    if (batch_backlog) return *batch_backlog;
    const Duration backlog = get_backlog();
    Duration excess = backlog;
    if (backlog == 0us) return excess;
    for (const auto& [id, track] : tracks.get_tracks()) {
      excess -= scale_duration(track.meter.get_planning_cost().chunk_interval,
                               to_seconds(get_backlog(track)) / to_seconds(backlog));
    }
    return excess;
  }

  EdgeConfig config;
  const Settings& settings;
  std::string overflow_url = settings.overflow_url;
  Rollout rollout;
  Random random;
  PacedNetwork paced_network;
  ChannelServer server;
  TrackSet tracks;
  EgressQueue queue;
  Ledger ledger;
  SurgeDetector surge{config.rate_limit_ratio};
  const ContentKeyCache* content_keys = nullptr;  // Set before a track has a chunk.
  const StreamIndex* index = nullptr;             // Set before the first datagram.
  // The excess backlog at the start of a batch of decoded datagrams, which changes it little.
  std::optional<Duration> batch_backlog;
  TimePoint start_time;
  TimePoint origin_answer_time;    // When an origin last confirmed the latest chunks.
  TimePoint stale_input_end_time;  // Until then, input may have queued while the edge stalled.
  // The measured egress is below the cap, or the stream is above its declared rate.
  bool has_lost_capacity = false;
  // An admitted player may lack stripes that the edges refuse. Fog nodes get this.
  bool may_have_starved_players = true;
  bool is_egress_delayed = false;
  std::optional<TimePoint> overload_start_time;   // Set while the edge is overloaded.
  bool should_hold_keyframes = false;             // As in EdgeStatus.
  std::optional<std::uint32_t> referral_site_id;  // Changes often, which spreads the clients.
  bool is_unavailable = true;                     // Draining, or behind the origin.
};

}  // namespace fogrelay::edge
