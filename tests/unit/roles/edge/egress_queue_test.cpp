#include "roles/edge/egress/egress_queue.h"

#include <gmock/gmock.h>

#include "edge_fixture.h"
#include "roles/edge/players/direct_allocator.h"

namespace fogrelay::edge {
namespace {

using testing::Each;
using testing::Pair;

constexpr Duration chunk_interval = 50ms;
constexpr PeerIndex player_count = 300;

// A host on which each change of destination, and thus each send call, takes `call_duration`.
class SlowNetwork final : public Network {
 public:
  void send(const Address& destination, ByteView header, ByteView payload) override {
    if (!is_stripe_packet(header)) return control.send(destination, header, payload);
    if (std::exchange(previous_destination_, destination) != destination) {
      now += call_duration;
      ++call_count;
    } else if (header[2] == 1) {
      now += shared_repair_duration;
    }
    const auto chunk_index = read_big_endian<std::uint16_t>(&header[header.size() - 6]);
    ++stripe_counts[{destination.get_ipv4() - 100, chunk_index, header[2]}];
    if (header[2] == 0) max_delay = std::max(max_delay, now - chunk_times.at(chunk_index));
  }
  [[nodiscard]] std::optional<SendProgress> get_send_progress() const override { return {{now}}; }

  RecordingNetwork control;
  TimePoint now{1s};
  Duration call_duration{};
  Duration shared_repair_duration{};  // For stripe 1, unless it starts a send call.
  std::map<std::uint32_t, TimePoint> chunk_times;
  std::map<std::tuple<PeerIndex, std::uint32_t, std::uint8_t>, int> stripe_counts;
  std::size_t call_count = 0;
  Duration max_delay{};  // Of stripe 0.

 private:
  Address previous_destination_;
};

class EgressQueueTest : public testing::Test {
 protected:
  EgressQueueTest() {
    for (PeerIndex peer = 0; peer < player_count; ++peer)
      open_viewer_channel(now, context, network.control, peer);
  }

  void add_chunk() {
    sequence = sequence.get_next();
    network.chunk_times[sequence.get_index()] = chunk_time;
    context.tracks.add_track({}).store.add_chunk({.sequence = sequence}, chunk_time, Bytes(200));
    for (PeerIndex peer = 0; peer < player_count; ++peer) {
      queue.add_stripes(peer, {{}, sequence}, masks[peer], Delivery::direct);
      added_count += count_stripes(masks[peer]);
      if (requests_repairs && !queue.get_cpu_shortage().refuses_repairs())
        queue.add_stripes(peer, {{}, sequence}, 0b10, Delivery::repair);
    }
  }

  void run_edge(Duration duration, bool has_stream = true) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 100us) {
      for (; chunk_time <= now; chunk_time += chunk_interval) {
        if (has_stream) add_chunk();
        queue.release_overdue_stripes(now);
      }
      context.paced_network.advance_time(now);
      if (now >= queue.get_next_timeout()) queue.send_stripes(now);
    }
  }

  // Sending every chunk by itself would take three times the available CPU time.
  void start_shortage() {
    network.call_duration = 3 * chunk_interval / player_count;
    run_edge(3s);
  }

  SlowNetwork network;
  TimePoint& now = network.now;
  TimePoint chunk_time = now;
  SequenceNumber sequence = SequenceNumber::from_parts(1, 0);
  std::vector<StripeMask> masks = std::vector<StripeMask>(player_count, 1);
  std::size_t added_count = 0;
  bool requests_repairs = false;  // Of one further stripe of each chunk, for each player.
  IdleListener listener;
  StreamIndex index;
  EdgeContext context{make_edge_config(), network, listener, now};
  EgressQueue& queue = context.queue;
};

TEST_F(EgressQueueTest, HoldsNothingBackWithEnoughCpuTime) {
  network.call_duration = chunk_interval / 2 / player_count;
  run_edge(2s);
  EXPECT_EQ(queue.get_coalesced_count(), 1);
  EXPECT_LT(network.max_delay, chunk_interval);
}

TEST_F(EgressQueueTest, KeepsUpOnAThirdOfTheCpuTimeAndThenReturnsToTheLowestDelay) {
  start_shortage();
  network.max_delay = {};
  run_edge(2s);
  EXPECT_LT(network.max_delay, 300ms);
  EXPECT_LE(queue.get_backlog_count({}), player_count);

  network.call_duration = {};
  masks = {1};
  masks.resize(player_count);
  run_edge(CoalescingController::max_chunk_count * CoalescingController::decrease_interval);
  network.max_delay = {};
  run_edge(1s);
  EXPECT_LT(network.max_delay, 1ms);
}

TEST_F(EgressQueueTest, SendsEveryStripeOnceWhileGrantsChangeAndAfterTheStreamStops) {
  start_shortage();
  for (std::uint64_t step = 0; step < 40; ++step) {
    for (PeerIndex peer = step % 10; peer < player_count; peer += 10)
      masks[peer] = std::array<StripeMask, 4>{0, 1, 0b110, all_data_stripes_mask}.at(
          mix_bits(step + peer) % 4);
    run_edge(30ms);
  }
  run_edge(500ms, /*has_stream=*/false);
  EXPECT_EQ(network.stripe_counts.size(), added_count);
  EXPECT_THAT(network.stripe_counts, Each(Pair(testing::_, 1)));
  EXPECT_EQ(queue.get_backlog_count({}), 0);
  EXPECT_EQ(queue.get_next_timeout(), infinite_future);
}

TEST_F(EgressQueueTest, IgnoresARepairOfAHeldStripeAndCancelsItWithItsPeer) {
  start_shortage();
  run_edge(2 * chunk_interval, /*has_stream=*/false);
  const PeerIndex peer = queue.get_queued_mask(0, {{}, sequence}) != 0 ? 0 : 1;
  ASSERT_EQ(queue.get_queued_mask(peer, {{}, sequence}), 1);
  queue.add_stripes(peer, {{}, sequence}, 1, Delivery::repair);
  EXPECT_EQ(queue.get_backlog_count({}), 0);
  queue.cancel_all(peer);
  run_edge(500ms, /*has_stream=*/false);
  EXPECT_FALSE(network.stripe_counts.contains({peer, sequence.get_index(), 0}));
  EXPECT_EQ(queue.get_backlog_count({}), 0);
}

TEST_F(EgressQueueTest, HoldsTheStripesOfALowRenditionForOneChunkAtMost) {
  start_shortage();
  run_edge(500ms, /*has_stream=*/false);
  ASSERT_GT(queue.get_coalesced_count(), 2);
  StreamMeter& meter = context.tracks.add_track({}).meter;
  meter.add_chunk({.sequence = sequence, .declared_mean_rate = Bitrate::from_mbps(0.5)}, 200);
  ASSERT_GT(meter.get_chunk_interval(), 200ms);
  add_chunk();
  const SequenceNumber first_sequence = sequence;
  add_chunk();
  for (; queue.get_next_timeout() != infinite_future; now += 100us) {
    context.paced_network.advance_time(now);
    queue.send_stripes(now);
  }
  for (PeerIndex peer = 0; peer < player_count; ++peer)
    ASSERT_EQ(queue.get_queued_mask(peer, {{}, first_sequence}), 0) << "peer " << peer;
}

TEST_F(EgressQueueTest, LowestRenditionPrecedesOlderChunksUnlessTheirGrantsAreAboutToExpire) {
  const TrackId low_id{1};
  add_ladder(now, context, {{TrackId{}, 4.0}, {low_id, 0.5}});
  masks.assign(player_count, all_data_stripes_mask);  // They exceed one burst of the egress limit.
  const auto is_lowest_sent_first = [&](Duration age) {
    chunk_time = now - age;
    add_chunk();
    context.tracks.add_track(low_id).store.add_chunk({.sequence = sequence}, now, Bytes(200));
    queue.add_stripes(0, {low_id, sequence}, 0b100, Delivery::repair);
    context.paced_network.advance_time(now += 10ms);
    queue.send_stripes(now);
    const bool is_sent = queue.get_queued_mask(0, {low_id, sequence}) == 0;
    run_edge(500ms, /*has_stream=*/false);
    return is_sent;
  };
  EXPECT_TRUE(is_lowest_sent_first(1s));
  EXPECT_FALSE(is_lowest_sent_first(1500ms));
}

TEST_F(EgressQueueTest, SendsPacedStripesAtOnceAndKeepsHoldingTheOthers) {
  start_shortage();
  run_edge(2 * chunk_interval, /*has_stream=*/false);
  network.call_count = 0;
  for (const PeerIndex peer : {0, 1}) queue.add_paced_stripes(peer, {{}, sequence}, 0b10);
  queue.send_stripes(now);
  EXPECT_EQ(network.call_count, 2);
  EXPECT_EQ(queue.get_queued_mask(0, {{}, sequence}) | queue.get_queued_mask(1, {{}, sequence}), 0);
}

TEST_F(EgressQueueTest, DropsASurgeOfJoinsOnlyIfCoalescingDoesNotSuffice) {
  context.config.defer_datagram = [](auto&&...) { return true; };
  const DatagramDeferrer defer_datagram = context.create_deferrer();
  start_shortage();
  EXPECT_TRUE(defer_datagram({}, {}, {}));
  network.call_duration *= 3;
  run_edge(3s);
  EXPECT_FALSE(defer_datagram({}, {}, {}));
}

TEST_F(EgressQueueTest, SendsEveryRepairOnceOnAThirdOfTheCpuTimeBySharingSendCalls) {
  start_shortage();
  requests_repairs = true;
  const std::size_t previous_count = std::exchange(added_count, 0);
  run_edge(3s);
  EXPECT_FALSE(queue.get_cpu_shortage().is_active(now));
  run_edge(1s, /*has_stream=*/false);
  EXPECT_EQ(queue.get_counters().repair_count, added_count);
  EXPECT_EQ(network.stripe_counts.size(), previous_count + 2 * added_count);
  EXPECT_THAT(network.stripe_counts, Each(Pair(testing::_, 1)));
  EXPECT_EQ(queue.get_backlog_count({}), 0);
  EXPECT_EQ(queue.get_next_timeout(), infinite_future);
}

TEST_F(EgressQueueTest, SendsRepairsInTheOrderOfTheirChunksWithEnoughCpuTime) {
  masks.assign(player_count, 0);
  requests_repairs = true;
  add_chunk();
  add_chunk();
  run_edge(40ms, /*has_stream=*/false);
  EXPECT_EQ(queue.get_counters().repair_count, 2 * player_count);
  EXPECT_EQ(network.call_count, 2 * player_count);
}

TEST_F(EgressQueueTest, RefusesRepairsAndKeepsEveryGrantWhileCpuTimeIsShort) {
  start_shortage();
  const CpuShortage& shortage = queue.get_cpu_shortage();
  EXPECT_FALSE(shortage.is_active(now));
  requests_repairs = true;
  network.shared_repair_duration = network.call_duration;
  run_edge(3s);
  network.max_delay = {};
  const std::uint64_t repair_count = queue.get_counters().repair_count;
  run_edge(3s);
  EXPECT_LT(network.max_delay, 400ms);
  EXPECT_GT(queue.get_counters().repair_count, repair_count + player_count);
  EXPECT_TRUE(shortage.is_active(now));
  EXPECT_GT(shortage.get_retry_duration(), 500ms);
  EXPECT_LE(shortage.get_retry_duration(), 1s);

  network.call_duration = network.shared_repair_duration = {};
  run_edge(100ms);
  EXPECT_FALSE(shortage.refuses_repairs());
  run_edge(2s);
  EXPECT_FALSE(shortage.is_active(now));
  EXPECT_EQ(shortage.get_retry_duration(), 0us);
}

TEST_F(EgressQueueTest, RefusesAGrantForARenewalIntervalWhileCpuTimeIsShort) {
  context.is_unavailable = false;
  context.index = &index;
  PlayerSessions sessions{context};
  DirectAllocator allocator{context, sessions};
  ASSERT_TRUE(sessions.attach_session(now, 0, {}));
  sessions.apply_event(now, 0, event::AdoptLease{});
  const auto request_stripe = [&] {
    allocator.request_stripes(now, 0, 1, Demand::urgent_grant);
    return sessions.make_status(now, 0).retry_after;
  };
  EXPECT_LT(request_stripe(), 1200ms);
  network.call_duration = 9 * chunk_interval / player_count;
  run_edge(3s);
  EXPECT_GT(request_stripe(), 1400ms);
}

TEST_F(EgressQueueTest, SendsAFogNodesQueuedStripesInOneCallWhileCpuTimeIsTheLimit) {
  constexpr std::size_t chunk_count = 5;
  network.call_duration = 20us;
  masks.assign(player_count, 0);
  for (std::size_t index = 0; index < chunk_count; ++index) {
    add_chunk();
    for (PeerIndex peer = 0; peer < player_count; ++peer)
      queue.add_feed(peer, {{}, sequence}, Bytes{30}, /*is_repair=*/false);
    queue.add_feed(index, {{}, sequence}, Bytes{31}, /*is_repair=*/true);
  }
  queue.cancel_all(player_count - 1);
  run_edge(100ms, /*has_stream=*/false);
  EXPECT_EQ(network.stripe_counts.size(), chunk_count * player_count);
  EXPECT_THAT(network.stripe_counts, Each(Pair(testing::_, 1)));
  EXPECT_LT(network.call_count, 2 * player_count);
  EXPECT_FALSE(queue.has_queued_feed(0));
}

TEST_F(EgressQueueTest, ReturnsToTheEventLoopAfterATimeSlice) {
  network.call_duration = 20us;
  add_chunk();
  queue.send_stripes(now);
  EXPECT_LT(network.call_count, player_count);
  EXPECT_LE(queue.get_next_timeout(), now);
}

}  // namespace
}  // namespace fogrelay::edge
