#include "roles/edge/packet_opener.h"

#include <gtest/gtest.h>

#include "edge_fixture.h"

namespace fogrelay::edge {
namespace {

// An edge without an origin, which answers each PlayerUpdate with a status.
class PacketOpenerTest : public testing::Test {
 protected:
  PacketOpenerTest() {
    connection.send_request(now, PlayerUpdate{});
    while (!client_network.datagrams.empty()) {
      for (const SentDatagram& datagram : client_network.take_datagrams())
        edge->handle_datagram(now, client_address, datagram.bytes);
      for (const SentDatagram& datagram : network.take_datagrams())
        std::ignore = connection.receive_datagram(now, datagram.bytes);
    }
  }

  Bytes seal_message(const auto& message) {
    connection.send_request(now, message);
    return client_network.take_datagrams().back().bytes;
  }

  DecodeResult decode_datagram(ByteView datagram) {
    output.clear();
    return edge->decode_datagram(datagram, output);
  }

  // Returns the types of the edge's replies.
  std::vector<PacketType> deliver_output(const Address& source) {
    edge->handle_decoded(now, std::array{DecodedDatagram{source, output}});
    std::vector<PacketType> types;
    for (const SentDatagram& datagram : network.take_datagrams()) {
      types.push_back(static_cast<PacketType>(datagram.bytes.at(0)));
      if (types.back() == PacketType::sealed_reply)
        reply = connection.receive_datagram(now, datagram.bytes);
    }
    return types;
  }

  const TimePoint now{1s};
  const Address client_address = Address::from_ipv4(100, 1);
  const EdgeConfig config = make_edge_config();
  RecordingNetwork network;
  RecordingNetwork client_network;
  const std::unique_ptr<Edge> edge = create_edge(config, network, now);
  Random random{expand_test_seed(2)};
  const ClientIdentity identity{PeerRole::viewer, "viewer", config.cluster->server_public_key,
                                random};
  Connection connection{identity, client_network, config.cluster->sites[0].edge};
  Bytes output;
  Reception reply;
};

TEST_F(PacketOpenerTest, DeliversAMessageOnceAndOnlyFromItsChannelsAddress) {
  ASSERT_EQ(decode_datagram(seal_message(PlayerUpdate{.send_time = 1s})), DecodeResult::essential);
  EXPECT_EQ(deliver_output(Address::from_ipv4(101, 1)), std::vector{PacketType::path_challenge});
  EXPECT_EQ(deliver_output(client_address), std::vector{PacketType::sealed_reply});
  ASSERT_NE(reply.find_message<EdgeStatus>(), nullptr);
  EXPECT_EQ(reply.find_message<EdgeStatus>()->echoed_send_time, 1s);
  EXPECT_TRUE(deliver_output(client_address).empty());
}

TEST_F(PacketOpenerTest, MarksARepairRequestAsSheddable) {
  EXPECT_EQ(decode_datagram(seal_message(RepairRequest{})), DecodeResult::sheddable);
}

TEST_F(PacketOpenerTest, DecodesNoTruncatedOrModifiedPacket) {
  const Bytes packet = seal_message(PlayerUpdate{});
  for (std::size_t index = 0; index < packet.size(); ++index) {
    Bytes modified_packet = packet;
    modified_packet[index] ^= 1U;
    EXPECT_EQ(decode_datagram(modified_packet), DecodeResult::not_decoded);
    EXPECT_EQ(decode_datagram(ByteView{packet}.first(index)), DecodeResult::not_decoded);
  }
}

TEST_F(PacketOpenerTest, IgnoresAMessageWhoseChannelHasClosedSince) {
  const Bytes packet = seal_message(PlayerUpdate{});
  ASSERT_EQ(decode_datagram(packet), DecodeResult::essential);
  const TimePoint close_time = now + channel_idle_timeout + 1s;
  edge->handle_timeout(close_time);
  network.datagrams.clear();
  edge->handle_decoded(close_time, std::array{DecodedDatagram{client_address, output}});
  EXPECT_TRUE(network.datagrams.empty());
  EXPECT_EQ(decode_datagram(packet), DecodeResult::not_decoded);
}

}  // namespace
}  // namespace fogrelay::edge
