#include "runtime/parallel_sender.h"

#include <gmock/gmock.h>

#include <random>

namespace fogrelay {
namespace {

TEST(ParallelSenderTest, KeepsOrderPerDestinationAcrossInlineAndThreadedBatches) {
  const Address loopback = Address::from_ipv4(0x7f000001, 0);
  const UdpSocket source{loopback};
  std::vector<UdpSocket> destinations;
  while (destinations.size() < 100) destinations.emplace_back(loopback);
  std::vector<std::vector<Bytes>> expected(destinations.size());
  std::mt19937 random{1};
  {
    ParallelSender sender{source, 3};
    // Each destination gets 50 datagrams, which the smallest receive buffer holds.
    for (std::uint32_t run_index = 0; run_index < 5 * destinations.size(); ++run_index) {
      const std::size_t index = run_index % destinations.size();
      for (std::uint8_t count = 0; count < 10; ++count) {
        Bytes& datagram = expected[index].emplace_back(1300, count);
        write_big_endian(datagram.data(), run_index);
        sender.queue_datagram(destinations[index].get_local_address(), {}, datagram);
      }
      if (random() % (run_index % 250 < 150 ? 60 : 2) == 0) sender.flush_datagrams();
    }
    sender.flush_datagrams();
  }
  UdpReceiver receiver{4};
  for (std::size_t index = 0; index < destinations.size(); ++index) {
    std::vector<Bytes> received;
    const auto store_datagram = [&](const Address& /*source*/, ByteView datagram) {
      received.emplace_back(datagram.begin(), datagram.end());
    };
    while (receiver.receive_datagrams(destinations[index], store_datagram)) continue;
    ASSERT_TRUE(received == expected[index]) << "destination " << index;
  }
}

}  // namespace
}  // namespace fogrelay
