#include <gtest/gtest.h>

#include "edge_fixture.h"
#include "roles/edge/capacity/egress_monitor.h"

namespace fogrelay::edge {
namespace {

TEST(DelayProbeTest, AClientDoesNotAnswerAProbeThatQueuedDuringItsPause) {
  TimePoint now{1s};
  RecordingNetwork network;
  RecordingNetwork client_network;
  IdleListener listener;
  EdgeContext context{make_edge_config(), network, listener, now};
  ClientIdentity identity{context.config.keys, context.random};
  Connection connection{identity, client_network, context.config.cluster->sites[0].edge};
  const auto deliver_to_client = [&] {
    for (const SentDatagram& datagram : network.take_datagrams())
      std::ignore = connection.receive_datagram(now, datagram.bytes);
  };
  connection.send_request(now, HeadroomReport{});
  while (!client_network.datagrams.empty()) {
    for (const SentDatagram& datagram : client_network.take_datagrams())
      context.server.handle_datagram(now, Address::from_ipv4(100, 1), datagram.bytes);
    deliver_to_client();
  }
  const auto count_probe_replies = [&] {
    context.send_message(0, DelayProbe{.send_time = now.time_since_epoch()});
    deliver_to_client();
    return client_network.take_datagrams().size();
  };
  ASSERT_EQ(count_probe_replies(), 1);
  now += 400ms;
  identity.record_pause(now);
  EXPECT_EQ(count_probe_replies(), 0);
  now += 25ms;
  EXPECT_EQ(count_probe_replies(), 1);
}

TEST(DelayProbeTest, OneNeighborDoesNotReplaceThePlayersAsTargets) {
  TimePoint now{1s};
  RecordingNetwork network;
  RecordingNetwork neighbor_network;
  IdleListener listener;
  EdgeContext context{make_edge_config(), network, listener, now};
  constexpr PeerIndex player_count = 6;
  for (PeerIndex peer = 0; peer < player_count; ++peer)
    open_viewer_channel(now, context, network, peer);
  const ClientIdentity identity{context.config.keys, context.random};
  Connection neighbor{identity, neighbor_network, context.config.cluster->sites[0].edge};
  neighbor.send_request(now, HeadroomReport{});
  while (!neighbor_network.datagrams.empty()) {
    for (const SentDatagram& datagram : neighbor_network.take_datagrams())
      context.server.handle_datagram(now, Address::from_ipv4(1, 1), datagram.bytes);
    for (const SentDatagram& datagram : network.take_datagrams())
      std::ignore = neighbor.receive_datagram(now, datagram.bytes);
  }
  EgressMonitor monitor{context.config.egress_cap, context.paced_network, context.server};
  for (PeerIndex peer = 0; peer <= player_count; ++peer)
    monitor.handle_message(now, peer, HeadroomReport{});
  for (const TimePoint end_time = now + 1s; now < end_time; now += 25ms) {
    monitor.advance_time(now, false);
    monitor.send_probe(now, false);
  }
  std::set<Address> targets;
  for (const SentDatagram& datagram : network.datagrams) targets.insert(datagram.destination);
  EXPECT_EQ(targets.size(), player_count + 1);
}

}  // namespace
}  // namespace fogrelay::edge
