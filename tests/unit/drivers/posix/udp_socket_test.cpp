#include "drivers/posix/udp_socket.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <map>
#include <random>

#include "base/node.h"
#include "drivers/posix/called_addresses.h"
#include "drivers/posix/send_error_monitor.h"
#include "drivers/posix/socket_address.h"

namespace fogrelay::posix {
namespace {

const Address ipv4_loopback = Address::from_ipv4(0x7f000001, 0);

std::vector<Bytes> receive_all(const UdpSocket& socket) {
  UdpReceiver receiver{4};
  std::vector<Bytes> datagrams;
  const auto store_datagram = [&](const Address& /*source*/, ByteView datagram) {
    datagrams.emplace_back(datagram.begin(), datagram.end());
  };
  while (receiver.receive_datagrams(socket, store_datagram)) continue;
  return datagrams;
}

TEST(UdpSocketTest, EqualDatagramsToOneDestinationShareOneBuffer) {
  const UdpSocket source{ipv4_loopback};
  const UdpSocket destination{ipv4_loopback};
  const UdpSocket other_destination{ipv4_loopback};
  UdpSender sender;
  for (std::uint8_t index = 0; index < 20; ++index) {
    sender.queue_datagram(source, destination.get_local_address(), {&index, 1}, Bytes(1000));
  }
  sender.queue_datagram(source, other_destination.get_local_address(), Bytes(5), {});
  sender.flush_datagrams();

  EXPECT_EQ(sender.get_counters().buffer_count, 2);
  EXPECT_EQ(receive_all(destination).size(), 20);
  EXPECT_EQ(receive_all(other_destination).size(), 1);
}

TEST(UdpSocketTest, KeepsTheContentAndOrderOfRandomTraffic) {
  std::mt19937 random{1};
  const UdpSocket source{ipv4_loopback};
  std::vector<UdpSocket> destinations;
  for (int count = 0; count < 60; ++count) destinations.emplace_back(ipv4_loopback);
  UdpSender sender;
  for (int round = 0; round < 20; ++round) {
    std::map<std::size_t, std::vector<Bytes>> expected;
    for (int count = 0; count < 700; ++count) {
      const std::size_t index = random() % 8 == 0 ? round % 3 : random() % destinations.size();
      Bytes datagram(std::array{1UL, 9UL, 700UL, 700UL, 700UL, max_datagram_size}[random() % 6]);
      std::ranges::generate(datagram, std::ref(random));
      const std::size_t header_size = random() % datagram.size();
      sender.queue_datagram(source, destinations[index].get_local_address(),
                            ByteView{datagram}.first(header_size),
                            ByteView{datagram}.subspan(header_size));
      expected[index].push_back(std::move(datagram));
    }
    sender.flush_datagrams();
    for (const auto& [index, datagrams] : expected) {
      ASSERT_EQ(receive_all(destinations[index]), datagrams) << "round " << round;
    }
  }
}

TEST(UdpSocketTest, DropsOversizedAndUnroutableDatagramsAndSendsTheRest) {
  const UdpSocket socket{ipv4_loopback};
  UdpSender sender;
  sender.queue_datagram(socket, *parse_address("[::1]:9"), Bytes(1), {});
  sender.queue_datagram(socket, ipv4_loopback, Bytes(1), {});  // Port 0.
  sender.queue_datagram(socket, socket.get_local_address(), Bytes(max_datagram_size + 1), {});
  sender.flush_datagrams();
  sender.queue_datagram(socket, socket.get_local_address(), Bytes{7}, {});
  sender.flush_datagrams();

  EXPECT_EQ(sender.get_counters().dropped_count, 2);
  EXPECT_THAT(receive_all(socket), testing::ElementsAre(Bytes{7}));
}

TEST(UdpSocketTest, BindErrorNamesTheAddress) {
  const UdpSocket socket{ipv4_loopback};
  EXPECT_THAT([&] { UdpSocket{socket.get_local_address()}; },
              testing::ThrowsMessage<std::system_error>(
                  testing::HasSubstr(format_address(socket.get_local_address()))));
}

TEST(UdpSocketTest, AnIcmpErrorCostsNoDatagramToAnotherDestination) {
  const UdpSocket source{ipv4_loopback, {.reports_send_errors = true}};
  const Address closed_address = UdpSocket{ipv4_loopback}.get_local_address();
  UdpSender sender;
  for (int count = 0; count < 20; ++count) {
    for (const Address& destination : {source.get_local_address(), closed_address}) {
      sender.queue_datagram(source, destination, Bytes{7}, {});
      sender.flush_datagrams();
    }
  }
  EXPECT_EQ(sender.get_counters().dropped_count, 0);
  EXPECT_EQ(receive_all(source).size(), 20);
  pollfd descriptor{.fd = source.get_descriptor()};
  EXPECT_EQ(poll(&descriptor, 1, 0), 1);
  source.discard_errors();
  EXPECT_EQ(poll(&descriptor, 1, 0), 0);
}

TEST(SendErrorMonitorTest, ReportsEachRecurringCauseOnceAMinute) {
  SendErrorMonitor monitor;
  UdpSendCounters counters;
  counters.add_failure({EPERM, 1, ipv4_loopback});
  std::vector<std::string> warnings;
  for (TimePoint now; now < TimePoint{60s}; now += SendErrorMonitor::check_interval) {
    counters.add_failure({EAFNOSUPPORT, 10, *parse_address("[::1]:9")});
    counters.add_failure({ENOBUFS, 500, ipv4_loopback});
    std::ranges::move(monitor.check_counters(now, ipv4_loopback, counters),
                      std::back_inserter(warnings));
  }
  EXPECT_THAT(warnings, testing::ElementsAre(
                            testing::HasSubstr("[::1]:9: the destination's address family is IPv6"),
                            testing::HasSubstr("No buffer space available (1000 datagrams")));
}

TEST(CalledAddressesTest, KeepsTheLatestAddressOfEachPeer) {
  CalledAddresses addresses;
  const auto get_ip = [](std::uint32_t index) { return Address::from_ipv4(index % 3, 0).ip; };
  constexpr std::uint32_t peer_count = 10'000;
  for (std::uint32_t index = 0; index < peer_count; ++index) {
    addresses.record_call(Address::from_ipv4(index, 1), get_ip(index + 1));
    addresses.record_call(Address::from_ipv4(index, 1), get_ip(index));
  }
  for (std::uint32_t index = 0; index < peer_count; ++index) {
    const auto* ip = addresses.find_local_ip(Address::from_ipv4(index, 1));
    ASSERT_TRUE(ip != nullptr && *ip == get_ip(index)) << index;
  }
  addresses.forget_peer(Address::from_ipv4(5, 1));
  EXPECT_EQ(addresses.find_local_ip(Address::from_ipv4(5, 1)), nullptr);
  EXPECT_EQ(addresses.find_local_ip(Address::from_ipv4(5, 2)), nullptr);
}

TEST(UdpSocketTest, StopsUsingRefusedOffloadAndLosesNothing) {
  const UdpSocket source{ipv4_loopback};
  const UdpSocket destination{ipv4_loopback};
  // Linux refuses GSO without checksums.
  ASSERT_TRUE(set_socket_option(source.get_descriptor(), SOL_SOCKET, SO_NO_CHECK, 1));
  UdpSender sender;
  std::uint64_t earlier_buffer_count = 0;
  for (int round = 0; round < 20; ++round) {
    earlier_buffer_count = sender.get_counters().buffer_count;
    for (int count = 0; count < 4; ++count) {
      sender.queue_datagram(source, destination.get_local_address(), Bytes(100), {});
    }
    sender.flush_datagrams();
    ASSERT_EQ(receive_all(destination).size(), 4);
  }
  EXPECT_EQ(sender.get_counters().buffer_count - earlier_buffer_count, 4);
}

TEST(UdpSocketTest, ReportsTheGrantedBufferSizes) {
  const UdpSocket socket{ipv4_loopback, {.receive_buffer_size = 8192, .send_buffer_size = 16384}};
  EXPECT_EQ(socket.get_buffer_size(SO_RCVBUF), 8192);
  EXPECT_EQ(socket.get_buffer_size(SO_SNDBUF), 16384);
}

}  // namespace
}  // namespace fogrelay::posix
