#include "roles/player/edges/tcp_port_selector.h"

#include <gmock/gmock.h>

#include "support/recording_network.h"

namespace fogrelay::player {
namespace {

using testing::ElementsAre;

Address make_tcp_address(std::uint32_t ip, std::uint16_t port) {
  return {Address::from_ipv4(ip, 0).ip, port, Transport::tcp};
}

class TcpPortSelectorTest : public testing::Test {
 protected:
  // Returns the ports to which one datagram for `destination` goes at `time`.
  std::vector<std::uint16_t> send_datagram(Duration time, const Address& destination) {
    selector.set_time(TimePoint{time});
    selector.send(destination, Bytes{1}, {});
    std::vector<std::uint16_t> ports;
    for (const SentDatagram& datagram : network.take_datagrams())
      ports.push_back(datagram.destination.port);
    return ports;
  }

  RecordingNetwork network;
  TcpPortSelector selector{network, 443, {}};
  Address edge = make_tcp_address(1, 7001);
  Address web_address = make_tcp_address(1, 443);
};

TEST_F(TcpPortSelectorTest, ChangesNoUdpAddressAndNothingWithoutAWebPort) {
  const Address udp_address = Address::from_ipv4(1, 7001);
  EXPECT_THAT(send_datagram(0s, udp_address), ElementsAre(7001));
  EXPECT_EQ(selector.translate_source(udp_address), udp_address);
  TcpPortSelector{network, 0, {}}.send(edge, Bytes{1}, {});
  EXPECT_EQ(network.datagrams.at(0).destination, edge);
}

TEST_F(TcpPortSelectorTest, UsesOnlyAWebPortThatAnswers) {
  EXPECT_THAT(send_datagram(0ms, edge), ElementsAre(443));
  EXPECT_THAT(send_datagram(300ms, edge), ElementsAre(443));
  EXPECT_EQ(selector.translate_source(web_address), edge);
  EXPECT_THAT(send_datagram(1s, edge), ElementsAre(443));
  EXPECT_THAT(send_datagram(3s, edge), ElementsAre(443));
}

TEST_F(TcpPortSelectorTest, SelectsTheSitesPortIfItAnswersFirst) {
  EXPECT_THAT(send_datagram(0ms, edge), ElementsAre(443));
  EXPECT_THAT(send_datagram(600ms, edge), ElementsAre(443, 7001));
  EXPECT_EQ(selector.translate_source(edge), edge);
  EXPECT_EQ(selector.translate_source(web_address), std::nullopt);
  EXPECT_THAT(send_datagram(700ms, edge), ElementsAre(7001));
  EXPECT_THAT(send_datagram(700ms, make_tcp_address(2, 7011)), ElementsAre(7011));
}

TEST_F(TcpPortSelectorTest, SelectsAgainAfterAChangeOfNetwork) {
  send_datagram(0ms, edge);
  ASSERT_EQ(selector.translate_source(edge), edge);
  EXPECT_THAT(send_datagram(1s, edge), ElementsAre(7001));
  EXPECT_THAT(send_datagram(3s, edge), ElementsAre(7001, 443));
  EXPECT_EQ(selector.translate_source(web_address), edge);
  EXPECT_THAT(send_datagram(4s, edge), ElementsAre(443));
}

}  // namespace
}  // namespace fogrelay::player
