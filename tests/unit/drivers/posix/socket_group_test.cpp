#include "drivers/posix/socket_group.h"

#include <gmock/gmock.h>

#include <map>

namespace fogrelay::posix {
namespace {

class SocketGroupTest : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(Families, SocketGroupTest, testing::Values("127.0.0.1:1", "[::1]:1"));

TEST_P(SocketGroupTest, SteersEachClientToOneSocketAndOtherPacketsToTheNode) {
  Address loopback = parse_address(GetParam()).value();
  loopback.port = 0;
  constexpr std::size_t thread_count = 3;
  const Bytes client_types{0, 9, 12, 191};
  const Bytes other_types{10, 11, 192, 255};
  const UdpSocket node_socket{loopback};
  const std::vector<UdpSocket> sockets = open_socket_group(
      node_socket, thread_count, [](std::uint8_t type) { return type < 192 && type / 2 != 5; });
  std::vector<UdpSocket> clients;
  UdpSender sender;
  while (clients.size() < 90) {
    const UdpSocket& client = clients.emplace_back(loopback);
    for (const Bytes& types : {client_types, other_types}) {
      for (const std::uint8_t type : types) {
        sender.queue_datagram(client, node_socket.get_local_address(), Bytes{type}, {});
        sender.flush_datagrams();
      }
    }
  }
  UdpReceiver receiver;
  const auto expect_types = [&](const UdpSocket& socket, const Bytes& expected_types) {
    std::map<Address, Bytes> types_by_source;
    while (receiver.receive_datagrams(socket, [&](const Address& source, ByteView datagram) {
      types_by_source[source].push_back(datagram[0]);
    })) {
    }
    EXPECT_THAT(types_by_source, testing::Each(testing::Pair(testing::_, expected_types)));
    return types_by_source.size();
  };
  EXPECT_EQ(expect_types(node_socket, other_types), clients.size());
  std::size_t total_count = 0;
  for (const UdpSocket& socket : std::span{sockets}.first(thread_count)) {
    const std::size_t client_count = expect_types(socket, client_types);
    EXPECT_GT(client_count, 5);
    total_count += client_count;
  }
  EXPECT_EQ(total_count, clients.size());
}

}  // namespace
}  // namespace fogrelay::posix
