#include <gtest/gtest.h>

#include "edge_fixture.h"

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

}  // namespace
}  // namespace fogrelay::edge
