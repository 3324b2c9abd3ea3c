#include "roles/edge/players/repair_service.h"

#include <gtest/gtest.h>

#include "edge_fixture.h"
#include "support/recording_network.h"

namespace fogrelay::edge {
namespace {

class RepairServiceTest : public testing::Test {
 protected:
  void SetUp() override {
    context.index = &index;
    open_viewer_channel(now, context, network, peer);
    sessions.apply_event(now, peer, event::AdoptLease{});
    sessions.get_session(peer).track = context.tracks.find_track({});
  }

  RecordingNetwork network;
  IdleListener listener;
  const TimePoint now{1s};
  StreamIndex index;
  EdgeContext context{make_edge_config(), network, listener, now};
  PlayerSessions sessions{context};
  const PeerIndex peer = 0;
};

TEST_F(RepairServiceTest, SendsNoChunkAfterTheMatchOfTheRequester) {
  const auto last_sequence = SequenceNumber::from_parts(1, 5);
  const auto next_sequence = SequenceNumber::from_parts(1, 6);
  const auto first_id = RecordId::from_parts(1, 0);
  index.add_record({{.id = first_id, .first_sequence = first_id, .match = {1, 0}}, {}});
  index.add_record({{.id = RecordId::from_parts(1, 1),
                     .previous_id = first_id,
                     .first_sequence = next_sequence,
                     .predecessor = last_sequence,
                     .match = {1, 2}},
                    {}});
  for (const SequenceNumber sequence : {last_sequence, next_sequence}) {
    context.tracks.find_track({})->store.add_chunk({.sequence = sequence}, now,
                                                   Bytes(data_stripe_count * 16));
  }
  const RepairRequest request{.requests = {{last_sequence, 0b1}, {next_sequence, 0b1}},
                              .is_catch_up = true};
  const auto is_queued = [this](SequenceNumber sequence) {
    return context.queue.get_queued_mask(peer, {{}, sequence}, 0b1) != 0;
  };

  sessions.get_session(peer).match = MatchId{1, 0};
  handle_repair_request(context, sessions, now, peer, request);
  EXPECT_TRUE(is_queued(last_sequence));
  EXPECT_FALSE(is_queued(next_sequence));
  sessions.get_session(peer).match = MatchId{1, 2};
  handle_repair_request(context, sessions, now, peer, request);
  EXPECT_TRUE(is_queued(next_sequence));
}

TEST_F(RepairServiceTest, BacklogOfAHigherRenditionRefusesNoRepairOfTheLowest) {
  const TrackId high_id{};
  const TrackId low_id{1};
  add_ladder(now, context, {{high_id, 4.0}, {low_id, 0.5}});
  context.ledger.set_capacity(context.tracks.get_largest_track().get_stream_rate() * 2);
  context.ledger.set_conditions(now, {});
  sessions.update_reservations(now, peer);
  for (std::uint32_t index = 100; context.get_excess_backlog() < 1500ms; ++index) {
    context.queue.add_stripes(peer, {high_id, SequenceNumber::from_parts(1, index)},
                              all_data_stripes_mask, Delivery::direct);
  }
  const auto is_repair_queued = [&](TrackId id) {
    const auto sequence = SequenceNumber::from_parts(1, 5);
    context.tracks.find_track(id)->store.add_chunk({.sequence = sequence}, now,
                                                   Bytes(data_stripe_count * 16));
    handle_repair_request(context, sessions, now, peer,
                          {.requests = {{sequence, 0b1}}, .is_catch_up = true, .track_id = id});
    return context.queue.get_queued_mask(peer, {id, sequence}) != 0;
  };
  EXPECT_FALSE(is_repair_queued(high_id));
  EXPECT_TRUE(is_repair_queued(low_id));
}

TEST_F(RepairServiceTest, PromotesQueuedCatchUpThatIsRequestedAgainAsARepairOfItsTrack) {
  const auto sequence = SequenceNumber::from_parts(1, 5);
  context.queue.add_stripes(peer, {{}, sequence}, 0b11, Delivery::catch_up);

  // The backlog counts the stripes that are sent before any catch-up.
  RepairRequest request{.requests = {{sequence, 0b11}}, .is_catch_up = true};
  handle_repair_request(context, sessions, now, peer, request);
  EXPECT_EQ(context.queue.get_backlog_count({}), 0);
  request.is_catch_up = false;
  request.track_id = {8};
  handle_repair_request(context, sessions, now, peer, request);
  EXPECT_EQ(context.queue.get_backlog_count({}), 0);
  request.track_id = {};
  handle_repair_request(context, sessions, now, peer, request);
  EXPECT_EQ(context.queue.get_backlog_count({}), 2);
}

}  // namespace
}  // namespace fogrelay::edge
