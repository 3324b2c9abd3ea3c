#include "roles/edge/players/repair_service.h"

#include <gtest/gtest.h>

#include "edge_fixture.h"
#include "support/recording_network.h"

namespace fogrelay::edge {
namespace {

TEST(RepairServiceTest, PromotesQueuedCatchUpThatIsRequestedAgainAsARepairOfItsTrack) {
  RecordingNetwork network;
  IdleListener listener;
  const TimePoint now{1s};
  EdgeContext context{make_edge_config(), network, listener, now};
  const StreamIndex index;
  context.index = &index;
  PlayerSessions sessions{context};
  const PeerIndex peer = 0;
  open_viewer_channel(now, context, network, peer);
  sessions.apply_event(now, peer, event::AdoptLease{});
  sessions.get_session(peer).track = context.tracks.find_track({});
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
