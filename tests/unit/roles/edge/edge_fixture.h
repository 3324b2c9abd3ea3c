// What the tests of an edge's parts share.
#pragma once

#include "roles/edge/edge_context.h"
#include "support/recording_network.h"
#include "transport/connection.h"
#include "wire/credentials.h"

namespace fogrelay::edge {

struct IdleListener : ChannelListener {
  void handle_open(TimePoint /*now*/, PeerIndex /*peer*/) override {}
  void handle_message(TimePoint /*now*/, PeerIndex /*peer*/, ByteView /*message*/) override {}
  void handle_close(TimePoint /*now*/, PeerIndex /*peer*/) override {}
};

// The edge of site n has the IPv4 address n. Every viewer token is valid.
inline EdgeConfig make_edge_config(std::uint32_t site_count = 1) {
  EdgeConfig config;
  config.keys = make_key_ring(expand_test_seed(1));
  ClusterInfo cluster{.server_public_key = derive_server_public_key(config.keys->get_secret())};
  for (std::uint32_t id = 0; id < site_count; ++id) {
    cluster.sites.push_back({.id = id, .edge = Address::from_ipv4(id, 1)});
  }
  config.cluster = std::make_shared<ClusterInfo>(cluster);
  config.egress_cap = Bitrate::from_mbps(100);
  config.verify_viewer_token = [](std::string_view token, Duration) { return std::string{token}; };
  return config;
}

// `peer` must be the next free index. The viewer has the IPv4 address 100 + `peer`.
inline void open_viewer_channel(TimePoint now, EdgeContext& context, RecordingNetwork& network,
                                PeerIndex peer) {
  RecordingNetwork player_network;
  const ClusterInfo& cluster = *context.config.cluster;
  const ClientIdentity identity{PeerRole::viewer, std::to_string(peer), cluster.server_public_key,
                                context.random};
  Connection connection{identity, player_network, cluster.sites[0].edge};
  connection.send_request(now, PlayerUpdate{});
  while (!player_network.datagrams.empty()) {
    for (const SentDatagram& datagram : player_network.take_datagrams()) {
      context.server.handle_datagram(now, Address::from_ipv4(100 + peer, 1), datagram.bytes);
    }
    for (const SentDatagram& datagram : network.take_datagrams()) {
      std::ignore = connection.receive_datagram(now, datagram.bytes);
    }
  }
}

// Starts the stream "main". Each rendition has its rate in Mbps, and the highest is first.
inline void add_ladder(TimePoint now, EdgeContext& context,
                       const std::vector<std::pair<TrackId, double>>& renditions) {
  Catalog catalog{.streams = {{"main", {}}}};
  for (const auto& [id, mbps] : renditions) {
    const Bitrate rate = Bitrate::from_mbps(mbps);
    catalog.streams[0].renditions.push_back({.id = id, .mean_rate = rate});
    ChunkHeader header{.sequence = SequenceNumber::from_parts(1, 5), .declared_mean_rate = rate};
    header.switch_point = 1;
    EdgeTrack& track = context.tracks.add_track(id);
    track.meter.add_chunk(header, 25'000);
    track.switch_points.add_chunk(header, now);
    context.ledger.set_stripe_rate(id, track.meter.get_planning_cost().rate);
  }
  context.tracks.update_streams(now, catalog);
}

}  // namespace fogrelay::edge
