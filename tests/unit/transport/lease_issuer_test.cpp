#include "transport/lease_issuer.h"

#include <gtest/gtest.h>

#include "transport/channel_authentication.h"
#include "wire/credentials.h"

namespace fogrelay::inline transport {
namespace {

class LeaseIssuerTest : public testing::Test {
 protected:
  LeaseIssuerTest() {
    config.get_wall_clock_offset = [this] { return wall_clock_offset; };
  }
  Bytes refresh_lease() { return issuer.refresh_lease(config, now += 2s, viewer, false); }
  [[nodiscard]] bool can_open_channel(const Bytes& lease) const {
    return std::holds_alternative<Principal>(authenticate_peer(
        config, now, PeerRole::viewer, {.kind = CredentialKind::lease, .bytes = lease}));
  }

  Duration wall_clock_offset = 1'800'000'000s;
  ServerConfig config{.verify_viewer_token = [](auto...) { return DenialCause::expired; }};
  TimePoint now{100s};
  Peer viewer{{}, {.id = 7, .access_expiry = now + lease_access_duration}};
  LeaseIssuer issuer;
};

TEST_F(LeaseIssuerTest, RepeatsAValidLeaseAfterAClockStepInEitherDirection) {
  EXPECT_FALSE(refresh_lease().empty());
  for (const Duration step : {2h, -2h, 100'000h, -100'000h}) {
    now += 10s;
    EXPECT_TRUE(refresh_lease().empty());
    wall_clock_offset += step;
    for (int repeat = 0; repeat < 4; ++repeat) {
      const Bytes lease = refresh_lease();
      EXPECT_TRUE(config.keys->verify_lease(viewer.id, lease, config.get_wall_time(now)));
      EXPECT_TRUE(can_open_channel(lease));
    }
  }
}

TEST_F(LeaseIssuerTest, LeaseFromAClockFarAheadGivesNoLastingAccess) {
  const Bytes lease = refresh_lease();
  wall_clock_offset -= 2h;
  EXPECT_TRUE(can_open_channel(lease));
  wall_clock_offset -= 1000h;
  EXPECT_FALSE(can_open_channel(lease));
}

TEST_F(LeaseIssuerTest, LeaseOpensChannelsOnlyForItsMatch) {
  const std::uint64_t stream_id = derive_stream_id("final");
  for (const std::uint32_t serial : {0, 2, 500'000}) {
    config.matches->set_serial("final", serial);
    ASSERT_EQ(authorize_viewer(config, now, viewer, stream_id), MatchAccess::granted);
    const Bytes lease = issuer.refresh_lease(config, now, viewer, false, TrackId{3});
    EXPECT_EQ(lease.size(), 110);
    EXPECT_EQ(config.keys->open_lease(lease).value_or(Lease{}).track_id, TrackId{3});
    auto holder = std::get<Principal>(authenticate_peer(
        config, now, PeerRole::viewer, {.kind = CredentialKind::lease, .bytes = lease}));
    EXPECT_EQ(authorize_viewer(config, now, holder, stream_id), MatchAccess::granted);
    EXPECT_EQ(authorize_viewer(config, now, holder, derive_stream_id("derby")),
              MatchAccess::needs_token);
    config.matches->set_serial("final", serial + 1);
    EXPECT_EQ(authorize_viewer(config, now, holder, stream_id, lease), MatchAccess::needs_token);
  }
}

TEST_F(LeaseIssuerTest, RotationRenewsOnlyALeaseOfARunningMatch) {
  const std::uint64_t stream_id = derive_stream_id("final");
  const std::uint64_t later_stream_id = derive_stream_id("derby");
  const KeyRing activated = config.keys->stage_generation({1}, {2}).activate_generation();
  for (const MatchId claim : {MatchId{stream_id, 2}, MatchId{stream_id, 4}, MatchId{0, 4},
                              MatchId{0, 0}, MatchId{later_stream_id, 0}}) {
    SCOPED_TRACE(testing::Message() << claim.stream_id << " " << claim.serial);
    const bool is_running = claim == MatchId{stream_id, 2};
    config.matches->set_serial("final", 2);
    config.keys = std::make_shared<KeyRing>(activated);
    const Bytes lease = issue_lease(
        {}, {.viewer_id = 7, .access_expiry = config.get_wall_time(now) + 1h, .match = claim});
    Peer holder{
        {},
        std::get<Principal>(authenticate_peer(config, now, PeerRole::viewer,
                                              {.kind = CredentialKind::lease, .bytes = lease}))};
    std::ignore = authorize_viewer(config, now, holder, stream_id);
    const Bytes renewed_lease = issuer.refresh_lease(config, now, holder, true);
    EXPECT_TRUE(can_open_channel(renewed_lease));

    config.keys = std::make_shared<KeyRing>(activated.retire_generations());
    EXPECT_EQ(can_open_channel(renewed_lease), is_running);
    EXPECT_EQ(authorize_viewer(config, now, holder, stream_id) == MatchAccess::granted, is_running);
    config.matches->set_serial("final", 4);
    for (const std::uint64_t id : {stream_id, later_stream_id}) {
      EXPECT_EQ(authorize_viewer(config, now, holder, id, renewed_lease), MatchAccess::needs_token);
    }
  }
}

TEST_F(LeaseIssuerTest, QueueLeaseProvesNoAdmission) {
  viewer.token_expiry = config.get_wall_time(now) + 1min;
  EXPECT_TRUE(issue_queue_lease(config, now, viewer).empty());
  ASSERT_EQ(authorize_viewer(config, now, viewer, derive_stream_id("final")), MatchAccess::granted);
  const Bytes lease = issue_queue_lease(config, now, viewer);
  now += 1h;
  EXPECT_TRUE(can_open_channel(lease));
  EXPECT_FALSE(config.keys->verify_lease(viewer.id, lease, config.get_wall_time(now)));
}

}  // namespace
}  // namespace fogrelay::inline transport
