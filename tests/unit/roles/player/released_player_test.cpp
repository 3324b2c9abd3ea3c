// Open bugs that affect only players up to 0.2.0, which these tests emulate by their messages.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "small_cluster.h"
#include "transport/connection.h"
#include "wire/catalog.h"

namespace fogrelay::player {
namespace {

// Sends the updates of a player of 0.2.0 that has seen no ladder: they have no
// running_duration, queue_lease or playback_sequence, and it ignores every TrackSwitch. It joins
// again after StreamError::ended, and decodes no chunks.
class ReleasedPlayer {
 public:
  explicit ReleasedPlayer(SmallCluster& cluster) : cluster_{cluster}, host_{cluster.add_player()} {
    host_.node.reset();
    host_.filter_datagram = [this](const Address& /*source*/, Bytes& datagram) {
      const Reception reception = connection_.receive_datagram(cluster_.get_time(), datagram);
      if (const auto* status = reception.find_message<EdgeStatus>()) handle_status(*status);
      return false;
    };
    start_session();
  }

  void start_session() {
    update_ = {.is_home = true,
               .needs_start = true,
               .player_id = random_.generate_integer(),
               .track_id = SmallCluster::track_id};
    is_admitted_ = false;
    catalog_ = {};
    connection_.discard_channel();
  }

  void send_due_update() {
    const TimePoint now = cluster_.get_time();
    if (now < request_time_) return;
    update_.send_time = now.time_since_epoch();
    update_.catalog_version = catalog_.get_catalog().version;
    if (reports_running_duration) update_.running_duration = now - start_time_;
    connection_.send_request(now, update_);
    request_time_ = now + connection_.get_retry_timeout();
  }

  [[nodiscard]] bool is_admitted() const { return is_admitted_; }
  [[nodiscard]] std::uint64_t get_received_size() const { return host_.offered_byte_count; }

  bool reports_running_duration = false;  // As later releases do.

 private:
  void handle_status(const EdgeStatus& status) {
    request_time_ = cluster_.get_time() + (status.is_admitted ? 800ms : status.retry_after);
    catalog_.update_catalog(status.catalog, connection_.get_trusted_keys());
    if (status.stream_error == StreamError::ended) return start_session();
    if (!status.is_admitted) return;
    if (!std::exchange(is_admitted_, true)) update_.track_id = status.track_id;
    if (!status.lease.empty()) update_.lease = status.lease;
    update_.is_discovery_complete = true;
    update_.direct_mask = all_data_stripes_mask;
    update_.needs_start &= !status.start_sequence.is_set();
    for (const ContentKey& key : status.keys)
      update_.newest_key_id = std::max(update_.newest_key_id, key.id);
  }

  SmallCluster& cluster_;
  TestNode& host_;
  Random random_{expand_test_seed(host_.address.get_ipv4())};
  ClientIdentity identity_{PeerRole::viewer, std::to_string(host_.address.get_ipv4()),
                           cluster_.get_keys().get_active().certificate.server_public_key, random_};
  Connection connection_{identity_, host_, cluster_.get_edges().front()->address};
  CatalogStore catalog_;
  PlayerUpdate update_;
  TimePoint start_time_ = cluster_.get_time();
  TimePoint request_time_;
  bool is_admitted_ = false;
};

void run_players(SmallCluster& cluster, std::deque<ReleasedPlayer>& players, Duration duration) {
  for (; duration > 0ms; duration -= 10ms) {
    for (ReleasedPlayer& player : players) player.send_due_update();
    cluster.run_for(10ms);
  }
}

// Returns the arrival indices of the 2 of 10 waiting players that a restarted edge admits.
std::vector<std::size_t> list_admissions_after_restart(bool reports_running_duration) {
  SmallCluster cluster{{}, 10, 0};
  dynamic_cast<edge::Edge&>(*cluster.get_edges().front()->node).set_joins_frozen(true);
  std::deque<ReleasedPlayer> players;
  while (players.size() < 10) {
    players.emplace_back(cluster).reports_running_duration = reports_running_duration;
    run_players(cluster, players, 700ms);
  }
  cluster.restart_edges();
  run_players(cluster, players, 10s);
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < players.size(); ++index) {
    if (players[index].is_admitted()) indices.push_back(index);
  }
  return indices;
}

// journal/bugs/edge-restart-shuffles-released-players.md
TEST(ReleasedPlayerTest, OpenBugRestartedEdgeKeepsTheOrderOfReleasedPlayers) {
  const std::vector<std::size_t> expected_indices{0, 1};
  ASSERT_EQ(list_admissions_after_restart(/*reports_running_duration=*/true), expected_indices);
  const auto admitted_indices = list_admissions_after_restart(/*reports_running_duration=*/false);
  ASSERT_EQ(admitted_indices.size(), 2U);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(admitted_indices, expected_indices), "admitted_indices");
}

// journal/bugs/released-player-ignores-new-track-id.md
TEST(ReleasedPlayerTest, OpenBugReleasedPlayerFollowsItsOnlyRenditionToANewTrackId) {
  SmallCluster cluster{{}, 40, 0};
  std::deque<ReleasedPlayer> players;
  ReleasedPlayer& player = players.emplace_back(cluster);
  // Returns the bytes that arrive in one second, after 35 s.
  const auto measure_received_size = [&] {
    run_players(cluster, players, 35s);
    const std::uint64_t initial_size = player.get_received_size();
    run_players(cluster, players, 1s);
    return player.get_received_size() - initial_size;
  };
  constexpr std::uint64_t min_size = 450'000;  // 90% of the stream.
  ASSERT_GT(measure_received_size(), min_size);
  cluster.start_origin();
  ASSERT_GT(measure_received_size(), min_size);

  origin::TrackConfig track = SmallCluster::default_track;
  ++track.id.value;
  cluster.set_tracks({track});
  cluster.start_origin();
  const std::uint64_t received_size = measure_received_size();
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(received_size, min_size), "received_size");
  player.start_session();
  EXPECT_GT(measure_received_size(), min_size);
}

}  // namespace
}  // namespace fogrelay::player
