// Edges repair the last chunks of a match for its viewers, also after the next match has started.
#include <gmock/gmock.h>

#include "small_cluster.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

TEST(LastChunksTest, ViewerWithAnExpiredTokenGetsThemAfterAShortBreakAndNoLaterChunk) {
  SmallCluster cluster{{}, 40, 0, 2};
  cluster.set_token_lifetime("expiring", 3s);
  const TestNode& reference = cluster.add_player();
  TestNode& player = cluster.add_viewer("", "expiring");
  cluster.run_for(8s);
  player.filter_datagram = [](const Address& /*source*/, Bytes& datagram) {
    return !is_stripe_packet(datagram);
  };
  cluster.run_for(300ms);
  cluster.advance_match("main", 1);
  cluster.run_for(200ms);
  const SequenceNumber last_sequence = reference.last_sequence;
  ASSERT_LT(player.last_sequence, last_sequence);
  cluster.advance_match("main", 1);
  cluster.run_for(100ms);
  int later_stripe_count = 0;
  player.filter_datagram = [&](const Address& /*source*/, Bytes& datagram) {
    if (const auto packet = parse_stripe_packet(datagram)) {
      const auto step =
          static_cast<std::int16_t>(packet->header.sequence.value - last_sequence.value);
      later_stripe_count += step > 0 ? 1 : 0;
    }
    return true;
  };
  cluster.run_for(4s);
  EXPECT_EQ(player.last_sequence, last_sequence);
  EXPECT_EQ(player.skipped_count, 0);
  EXPECT_EQ(later_stripe_count, 0);
}

}  // namespace
}  // namespace fogrelay::player
