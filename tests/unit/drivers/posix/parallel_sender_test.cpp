#include "drivers/posix/parallel_sender.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <future>
#include <random>

#include "drivers/posix/clock.h"

namespace fogrelay::posix {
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
      const Address address = destinations[index].get_local_address();
      Bytes& datagram = expected[index].emplace_back(header.begin(), header.end());
      datagram.insert(datagram.end(), sent_payload.begin(), sent_payload.end());
      if (random() % 2 == 0) {
        sender.queue_datagram(address, header, sent_payload);
      } else {
        sender.queue_task(
            datagram.size() + address.get_wire_overhead(),
            [address, datagram](Network& network) { network.send(address, datagram, {}); });
      }
      if (number % 3000 > 2500 && number % 3 == 0) sender.flush_datagrams();
    }
    sender.flush_datagrams();
    EXPECT_EQ(sender.get_counters().dropped_count, 0);
  }
  UdpReceiver receiver;
  for (std::size_t index = 0; index < destinations.size(); ++index) {
    std::vector<Bytes> received;
    const auto store_datagram = [&](const Address& address, ByteView datagram) {
      EXPECT_EQ(address, source.get_local_address());
      received.emplace_back(datagram.begin(), datagram.end());
    };
    while (receiver.receive_datagrams(destinations[index], store_datagram)) continue;
    std::ranges::sort(received);
    EXPECT_EQ(received, expected[index]);
  }
}

TEST(ParallelSenderTest, ReportsATaskAsUnsentUntilAThreadHasRunIt) {
  const UdpSocket source{Address::from_ipv4(0x7f000001, 0)};
  std::promise<void> release;
  ParallelSender sender{source, 2};
  sender.queue_task(100'000, [released = release.get_future().share()](Network& /*network*/) {
    released.wait();
  });
  sender.flush_datagrams();
  EXPECT_EQ(sender.get_progress().unsent_size, 100'000);
  const TimePoint release_time = get_monotonic_time();
  release.set_value();
  SendProgress progress = sender.get_progress();
  while (progress.unsent_size > 0 && get_monotonic_time() < release_time + 10s)
    progress = sender.get_progress();
  EXPECT_EQ(progress.unsent_size, 0);
  EXPECT_GE(progress.time, release_time);
}

// The one thread is blocked, so only the caller can run the later tasks.
class BackloggedSenderTest : public testing::Test {
 protected:
  BackloggedSenderTest() {
    std::promise<void> start;
    sender.queue_task(task_size, [&start, released = release.get_future().share()](Network&) {
      start.set_value();
      released.wait();
    });
    start.get_future().wait();
    shard->start_reading(filter, nullptr);
  }
  ~BackloggedSenderTest() override {
    shard->stop_reading();
    release.set_value();
  }

  void queue_tasks(int task_count) {
    for (; task_count > 0; --task_count)
      sender.queue_task(task_size, [this](Network&) { ++run_count; });
  }
  void add_overdue_input() {
    shard->filter_datagram({}, Bytes{1});
    std::this_thread::sleep_for(3ms);
  }

  static constexpr std::size_t task_size = 100'000;
  const UdpSocket source{Address::from_ipv4(0x7f000001, 0)};
  SocketNetwork network{source};
  NodeProxy filter{network};
  std::promise<void> release;
  std::atomic<int> run_count = 0;
  std::optional<InputShard> shard;
  ParallelSender sender{source,
                        1,
                        {[](std::uint8_t) { return true; },
                         [this](const UdpSocket& socket) -> InputShard& {
                           return shard.emplace(socket, nullptr, [] {});
                         }}};
};

TEST_F(BackloggedSenderTest, CallerHelpsWhileNoInputWaits) {
  queue_tasks(20);
  EXPECT_GE(run_count, 4);
}

TEST_F(BackloggedSenderTest, CallerLeavesTheBacklogToTheThreadsWhileInputWaits) {
  add_overdue_input();
  const TimePoint start_time = get_monotonic_time();
  queue_tasks(20);
  if (get_monotonic_time() - start_time > 20ms) GTEST_SKIP() << "the host stalled this thread";
  EXPECT_EQ(run_count, 0);
  EXPECT_TRUE(sender.get_progress().is_backlogged);
}

TEST_F(BackloggedSenderTest, QueueIsBoundedWhileInputWaits) {
  add_overdue_input();
  queue_tasks(200);
  EXPECT_GE(run_count, 100);
}

TEST(ParallelSenderTest, LeavesThePortAndAllItsDatagramsToTheNodesSocket) {
  const Address loopback = Address::from_ipv4(0x7f000001, 0);
  const UdpSocket socket{loopback};
  const ParallelSender sender{socket, 3};
  EXPECT_THROW(UdpSocket{socket.get_local_address()}, std::system_error);
  UdpSender peer_sender;
  for (int count = 0; count < 100; ++count) {
    const UdpSocket peer{loopback};
    peer_sender.queue_datagram(peer, socket.get_local_address(), Bytes(10), {});
    peer_sender.flush_datagrams();
  }
  int received_count = 0;
  UdpReceiver receiver;
  while (receiver.receive_datagrams(
      socket, [&](const Address& /*source*/, ByteView /*datagram*/) { ++received_count; }))
    continue;
  EXPECT_EQ(received_count, 100);
}

TEST(ParallelSenderTest, SendsEachTasksDatagramsOnceAndInOrderBeforeItReturns) {
  const Address loopback = Address::from_ipv4(0x7f000001, 0);
  const UdpSocket source{loopback};
  std::vector<UdpSocket> destinations;
  while (destinations.size() < 100) destinations.emplace_back(loopback);
  ParallelSender sender{source, 3};
  UdpReceiver receiver{4};
  const std::vector<Bytes> expected{Bytes(1300, 1), Bytes(1300, 2), Bytes(10, 3)};
  std::size_t expected_count = 0;
  for (std::size_t task_count = 0; task_count <= destinations.size(); ++task_count) {
    sender.run_tasks(task_count, [&](std::size_t index, Network& network) {
      for (const Bytes& datagram : expected)
        network.send(destinations[index].get_local_address(), {}, datagram);
    });
    expected_count += task_count * expected.size();
    ASSERT_EQ(sender.get_counters().datagram_count, expected_count);
    for (std::size_t index = 0; index < task_count; ++index) {
      std::vector<Bytes> received;
      const auto store_datagram = [&](const Address& /*source*/, ByteView datagram) {
        received.emplace_back(datagram.begin(), datagram.end());
      };
      while (receiver.receive_datagrams(destinations[index], store_datagram)) continue;
      ASSERT_TRUE(received == expected) << "destination " << index;
    }
  }
}

}  // namespace
}  // namespace fogrelay::posix
