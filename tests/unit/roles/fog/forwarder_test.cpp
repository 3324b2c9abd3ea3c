#include "roles/fog/forwarder.h"

#include <gmock/gmock.h>

#include "support/recording_network.h"

namespace fogrelay::fog {
namespace {

constexpr TrackId high_track_id{7};
constexpr TrackId low_track_id{9};
constexpr std::uint8_t primary_index = 30;
constexpr std::uint8_t previous_session_id = 1;
constexpr Duration chunk_interval = 50ms;
constexpr auto latest_sequence = SequenceNumber::from_parts(1, 1000);

// The only subscriber has just stepped down from the high track to the low one.
class ForwarderTest : public testing::Test {
 protected:
  ForwarderTest() {
    tracks.handle_status(now, {.latest_sequence = latest_sequence,
                               .stripe_rate = {200'000},
                               .chunk_interval = chunk_interval,
                               .track_id = high_track_id,
                               .other_tracks = {{low_track_id, latest_sequence, {25'000}, 250ms}}});
    table.get_subscribers().push_back({.path = {Address::from_ipv4(5, 1), max_datagram_size},
                                       .state = SubscriberState::active,
                                       .stripe_index = primary_index,
                                       .secondary_count = 1,
                                       .session_id = 2,
                                       .track_id = low_track_id,
                                       .previous_session_id = previous_session_id,
                                       .previous_track_id = high_track_id});
  }

  // Stores and requests six substitutes of the high track's next chunk. Returns the sent count.
  std::size_t request_substitutes() {
    paced_network.advance_time(now += chunk_interval);
    const SequenceNumber sequence{++tracks.get_tracks().at(high_track_id).latest_sequence.value};
    SubscriberSubstitutes substitutes;
    for (std::uint32_t position = 1; position <= max_secondary_count; ++position) {
      const std::uint8_t index = get_secondary_index(primary_index, position);
      forwarder.add_stripe(
          now, {{.sequence = sequence, .stripe_index = index, .track_id = high_track_id}, data});
      substitutes.requests.push_back({high_track_id, index, sequence, 1});
    }
    std::vector<SubstituteRequest> fetch_requests;
    EXPECT_FALSE(forwarder.add_substitutes(now, substitutes, fetch_requests));
    forwarder.send_stripes(now);
    const std::vector<SentDatagram> datagrams = network.take_datagrams();
    for (const SentDatagram& datagram : datagrams)
      EXPECT_EQ(parse_stripe_packet(datagram.bytes).value().header.session_id, previous_session_id);
    return datagrams.size();
  }

  TimePoint now{100s};
  Bytes data = Bytes(100);
  Random random{expand_test_seed(1)};
  ClusterInfo cluster{.sites = {{.id = 0, .scheduler = Address::from_ipv4(1, 1)}}};
  SiteSelector sites{cluster, 1, {}};
  ClientIdentity identity{PeerRole::fog, "token", derive_server_public_key({}), random};
  RecordingNetwork network;
  PacedNetwork paced_network{network, Bitrate::from_mbps(100), now};
  Registration registration{sites, identity, network, random};
  ReceiptCollector receipts{cluster.settings, [](auto&&...) {}};
  FeedTracks tracks{high_track_id};
  SubscriberTable table{cluster.settings, network, registration, receipts, tracks, {}};
  Forwarder forwarder{cluster.settings, paced_network, tracks, table};
};

TEST_F(ForwarderTest, FetchesSecondaryStripesOfAChunkThatNoStatusHasNamed) {
  const SequenceNumber start_sequence = latest_sequence.get_next();
  EXPECT_EQ(forwarder.add_backfill(now, {.start_sequence = start_sequence}), start_sequence);
}

TEST_F(ForwarderTest, LimitsSubstitutesToAQuarterOfTheSlotAfterABurst) {
  for (int index = 0; index < 20; ++index) EXPECT_EQ(request_substitutes(), max_secondary_count);
  for (int index = 0; index < 100; ++index) request_substitutes();
  std::size_t sent_count = 0;
  for (int index = 0; index < 200; ++index) sent_count += request_substitutes();
  EXPECT_NEAR(static_cast<double>(sent_count), 200.0 / 4, 1);
}

}  // namespace
}  // namespace fogrelay::fog
