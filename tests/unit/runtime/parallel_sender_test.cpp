#include "runtime/parallel_sender.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>

namespace fogrelay {
namespace {

// The payload buffer is rewritten at one address, as a role's scratch buffer is, and the flushes
// alternate between a few datagrams, which the caller sends itself, and many.
TEST(ParallelSenderTest, DeliversEachDatagramOnceWithItsContent) {
  const Address loopback = Address::from_ipv4(0x7f000001, 0);
  std::mt19937 random{1};
  const UdpSocket source{loopback};
  std::vector<UdpSocket> destinations;
  while (destinations.size() < 100) destinations.emplace_back(loopback);
  std::vector<std::vector<Bytes>> expected(destinations.size());
  {
    ParallelSender sender{source, 3};
    Bytes payload(300);
    for (std::uint32_t number = 0; number < 9000; ++number) {
      if (random() % 4 == 0)
        payload[random() % payload.size()] = static_cast<std::uint8_t>(random());
      const std::size_t index = random() % destinations.size();
      const ByteView sent_payload = ByteView{payload}.first(random() % 8 == 0 ? 0 : payload.size());
      const auto header = to_big_endian(number);
      sender.queue_datagram(destinations[index].get_local_address(), header, sent_payload);
      Bytes& datagram = expected[index].emplace_back(header.begin(), header.end());
      datagram.insert(datagram.end(), sent_payload.begin(), sent_payload.end());
      if (number % 3000 > 2500 && number % 3 == 0) sender.flush_datagrams();
    }
    sender.flush_datagrams();
    EXPECT_EQ(sender.get_counters().dropped_count, 0);
  }
  UdpReceiver receiver;
  for (std::size_t index = 0; index < destinations.size(); ++index) {
    std::vector<Bytes> received;
    const auto store_datagram = [&](const Address& /*source*/, ByteView datagram) {
      received.emplace_back(datagram.begin(), datagram.end());
    };
    while (receiver.receive_datagrams(destinations[index], store_datagram)) continue;
    std::ranges::sort(received);
    EXPECT_EQ(received, expected[index]);
  }
}

}  // namespace
}  // namespace fogrelay
