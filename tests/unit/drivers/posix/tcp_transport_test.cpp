#include "drivers/posix/tcp_transport.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <deque>

#include "drivers/posix/port_reservation.h"
#include "wire/stripe_packet.h"

namespace fogrelay::posix {
namespace {

TEST(TcpEvictionTest, NewClientDisplacesOnlyOneThatHasOpenedNoChannel) {
  const PortReservation reservation{1};
  Address server_address = Address::from_ipv4(0x7f002401, reservation.get_port(0));
  server_address.transport = Transport::tcp;
  TcpTransport server{2};
  server.start_listening(server_address);
  std::deque<TcpTransport> clients;
  const Bytes hello{static_cast<std::uint8_t>(PacketType::hello)};
  // Returns the client's address once its first frame has arrived.
  const auto connect_client = [&] {
    TcpTransport& client = clients.emplace_back(1);
    client.queue_datagram({}, server_address, hello, {});
    client.flush_datagrams();
    std::optional<Address> address;
    for (int count = 0; count < 3000 && !address; ++count) {
      client.handle_events({}, [](const Address&, ByteView) {});
      server.handle_events({}, [&](const Address& source, ByteView) { address = source; });
      pollfd descriptor{.fd = server.get_descriptor(), .events = POLLIN};
      if (!address) poll(&descriptor, 1, 10);
    }
    return address.value();
  };
  const auto is_connected = [&](const Address& address, PacketType reply_type) {
    const std::uint64_t dropped_count = server.get_dropped_count();
    server.queue_datagram({}, address, Bytes{static_cast<std::uint8_t>(reply_type)}, {});
    return server.get_dropped_count() == dropped_count;
  };

  const Address viewer = connect_client();
  const Address stranger = connect_client();
  EXPECT_TRUE(is_connected(viewer, PacketType::sealed_reply));
  EXPECT_TRUE(is_connected(stranger, PacketType::cookie));
  const Address new_viewer = connect_client();
  EXPECT_TRUE(is_connected(viewer, PacketType::sealed_reply));
  EXPECT_TRUE(is_connected(new_viewer, PacketType::cookie));
  EXPECT_FALSE(is_connected(stranger, PacketType::cookie));
}

// Connects clients from one IP address until the server refuses one. Returns the accepted count.
std::size_t count_accepted_clients(PacketType reply_type) {
  const PortReservation reservation{1};
  Address server_address = Address::from_ipv4(0x7f002402, reservation.get_port(0));
  server_address.transport = Transport::tcp;
  TcpTransport server{64};
  server.start_listening(server_address);
  std::deque<TcpTransport> clients;
  std::size_t answered_count = 0;
  for (int count = 0; count < 3000 && server.get_refused_count() == 0; ++count) {
    if (clients.size() == answered_count) {
      clients.emplace_back(1).queue_datagram(
          {}, server_address, Bytes{static_cast<std::uint8_t>(PacketType::hello)}, {});
      clients.back().flush_datagrams();
    }
    clients.back().handle_events({}, [](const Address&, ByteView) {});
    pollfd descriptor{.fd = server.get_descriptor(), .events = POLLIN};
    poll(&descriptor, 1, 10);
    server.handle_events({}, [&](const Address& source, ByteView) {
      server.queue_datagram({}, source, Bytes{static_cast<std::uint8_t>(reply_type)}, {});
      ++answered_count;
    });
  }
  return server.get_connection_count();
}

TEST(TcpLimitTest, OneAddressExceedsItsShareOnlyWithChannelsAndLeavesAQuarterFree) {
  EXPECT_EQ(count_accepted_clients(PacketType::cookie), 4);
  EXPECT_EQ(count_accepted_clients(PacketType::sealed_reply), 48);
}

}  // namespace
}  // namespace fogrelay::posix
