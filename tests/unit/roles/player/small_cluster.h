// All roles on an ideal network in virtual time, for tests of what a player does and is told.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/pause_detector.h"
#include "base/token_bucket.h"
#include "roles/edge/edge.h"
#include "roles/origin/origin.h"
#include "roles/player/player.h"
#include "testing/fakes/simulated_election.h"
#include "testing/fakes/virtual_disk.h"
#include "wire/messages.h"

namespace fogrelay::player {

class SmallCluster;

// A token whose subject a player can read.
[[nodiscard]] std::string make_jwt(const std::string& subject);

struct TestNode final : Network, PlayerOutput {
  TestNode(SmallCluster& cluster, const Address& address) : cluster(cluster), address(address) {}
  void send(const Address& destination, ByteView header, ByteView payload) override;
  void send_from_alternate_port(const Address& /*destination*/, ByteView /*datagram*/) override {
    ++nat_probe_count;
  }
  void trace_message(Direction direction, const Address& peer, ByteView plaintext) override;
  [[nodiscard]] std::size_t get_datagram_limit(const Address& /*destination*/) const override {
    return datagram_limit;
  }
  void play_chunk(const PlayedChunk& chunk) override {
    const auto frame_step = static_cast<std::uint8_t>(chunk.payload.front() - last_frame);
    if (played_count > 0 &&
        (frame_step > 1 || (chunk.track_id != last_track_id && frame_step == 0)))
      ++frame_jump_count;
    last_frame = chunk.payload.back();
    last_track_id = chunk.track_id;
    fog_byte_count += chunk.fog_bytes;
    ++played_count;
    last_sequence = chunk.sequence;
    last_delay = chunk.delay;
    max_delay = std::max(max_delay, chunk.delay);
  }
  void report_held_chunk() override { ++held_count; }
  void report_skip(SequenceNumber /*sequence*/, SkipReason /*reason*/) override { ++skipped_count; }
  void report_notice(PlayerNotice notice, std::string_view detail) override {
    notices[notice] = detail;
    if (notice == PlayerNotice::ended) released_count_at_end = played_count + skipped_count;
  }
  void report_rendition(const RenditionChange& change) override {
    renditions.emplace_back(change.bitrate.bits_per_second / 1000, change.reason);
  }

  SmallCluster& cluster;
  Address address;
  std::unique_ptr<Node> node;  // Null once it has left.
  PauseDetector pause_detector;
  bool is_frozen = false;                          // It loses its input.
  std::size_t datagram_limit = max_datagram_size;  // Of its new connections.
  std::optional<TokenBucket> downlink;
  Duration kilobyte_duration{};  // These two are of a FIFO downlink with tail drop.
  Duration max_queue_delay = 100ms;
  TestNode* link_owner = nullptr;  // The node whose downlink this one shares.
  TimePoint queue_end_time;
  Duration access_delay = 5ms;  // One way. A path adds those of both ends.
  // May alter a datagram that arrives. Returns false to drop it.
  std::function<bool(const Address& source, Bytes& datagram)> filter_datagram;
  std::function<void(const ControlMessage& message)> observe_message;  // In both directions.
  std::uint64_t offered_byte_count = 0;  // Wire bytes sent towards the node.
  int nat_probe_count = 0;               // They are not delivered.
  int played_count = 0;
  int held_count = 0;
  int skipped_count = 0;
  int released_count_at_end = 0;  // Their sum at the latest PlayerNotice::ended.
  SequenceNumber last_sequence;
  TrackId last_track_id;
  std::uint8_t last_frame = 0;  // Each byte of a frame is the low byte of its index.
  int frame_jump_count = 0;     // Omissions and repetitions.
  std::size_t fog_byte_count = 0;
  std::vector<std::pair<int, SwitchReason>> renditions;  // In kbps.
  Duration last_delay{};
  Duration max_delay{};
  std::set<Address> direct_request_edges;
  std::map<PlayerNotice, std::string> notices;
  std::vector<Duration> retry_durations;
};

// By default the stream has one track of 4 Mbps. Every track has one keyframe per second.
class SmallCluster {
 public:
  static constexpr TrackId track_id{7};  // Not the default, so that a missing track id fails.
  static inline const origin::TrackConfig default_track{
      track_id, {Bitrate::from_mbps(4), Bitrate::from_mbps(4)}};

  SmallCluster(const Settings& settings, double edge_mbps, std::uint32_t fog_count,
               std::uint32_t site_count = 1, bool has_input = true,
               std::vector<origin::TrackConfig> tracks = {default_track},
               std::uint32_t max_stream_count = 0);

  void start_input() { has_input_ = true; }
  void stop_input() { has_input_ = false; }
  void set_stopped_track(std::optional<TrackId> id) { stopped_track_id_ = id; }
  // Its input continues without video, as audio and tables would.
  void set_track_without_video(std::optional<TrackId> id) { track_id_without_video_ = id; }
  // The encoder of `id` sends each frame this much later. `lag` is a multiple of 20 ms.
  void set_input_lag(TrackId id, Duration lag) { input_lags_[id] = lag; }
  // The encoders send this share of their declared rates.
  void set_input_rate_ratio(double ratio) { input_rate_ratio_ = ratio; }
  // `interval` is a multiple of 20 ms.
  void set_keyframe_interval(Duration interval) { keyframe_interval_ = interval; }
  void remove_last_track() { tracks_.pop_back(); }  // Call start_origin next.
  void start_origin(std::size_t index = 0);         // Replaces the running one.
  // Adds two origins whose input is `input_lag` later, a multiple of 20 ms. Restarts the first
  // origin and the edges.
  void add_standby_origins(Duration input_lag);
  void shut_down_origin(std::size_t index);
  void restart_edge(std::size_t index);
  void restart_edges();
  void set_edges_catching_up(bool is_catching_up) {
    for (auto& [edge, config] : edge_configs_) *config.is_catching_up = is_catching_up;
  }
  void erase_saved_stream_names() {
    for (auto& [edge, config] : edge_configs_) config.stream_names.clear();
  }
  void erase_saved_index(std::size_t index) { edge_configs_.at(index).second.index = {}; }
  // These two apply from the next start of the origin.
  void set_tracks(std::vector<origin::TrackConfig> tracks) { tracks_ = std::move(tracks); }
  void rename_stream(const std::string& name) {
    for (origin::TrackConfig& track : tracks_) track.stream_name = name;
  }
  // Call before a server has verified `token`.
  void set_token_lifetime(const std::string& token, Duration lifetime);
  // Raises MatchId::serial on all servers.
  void advance_match(const std::string& stream_name, std::uint32_t increment = 2);
  // These two give a request for "main" to edges only, so that it stays pending.
  void set_edge_serial(const TestNode& edge, std::uint32_t serial);
  void set_edge_serials(std::uint32_t serial);
  // Sets the serial of "main" on the origins and the schedulers only.
  void set_origin_serial(std::uint32_t serial) { matches_->set_serial("main", serial); }
  // Applies to the nodes that start afterwards.
  void set_initial_track(TrackId id);
  // Applies to the players that start afterwards. nullopt gives each an account of its own.
  void set_account(std::optional<std::string> account) { account_ = std::move(account); }
  // Gives `keys` to one server after each `interval`. Successive calls use the opposite order.
  void distribute_keys(const KeyRing& keys, Duration interval);
  [[nodiscard]] const KeyRing& get_keys() const { return keys_; }
  TestNode& add_fog_node(const std::optional<std::string>& token = {});
  [[nodiscard]] const Key256& get_enrolment_secret() const { return secret_; }
  TestNode& add_player(bool is_edge_only = false, const PlayerHooks& hooks = {});
  // A `token` of the form SUBJECT:STREAM is valid only for that stream.
  TestNode& add_viewer(const std::string& stream_name, const std::string& token = "viewer",
                       Bitrate max_rate = {});
  void remove_player(TestNode& player);
  [[nodiscard]] std::vector<TestNode*> get_edges();
  [[nodiscard]] std::deque<TestNode>& get_nodes() { return nodes_; }
  [[nodiscard]] std::vector<TestNode*> get_schedulers();
  [[nodiscard]] const std::vector<TestNode*>& get_fog_nodes() const { return fog_nodes_; }
  void kill_fog_nodes(std::size_t count);  // Evenly spaced in the order of their ids.
  [[nodiscard]] bool is_edge(const Address& address) const;
  [[nodiscard]] TimePoint get_time() const { return now_; }
  // For EdgeConfig::observe_player of each edge.
  std::function<void(std::uint32_t site_id, const edge::PlayerSample& sample)> observe_player;
  Duration scheduler_input_delay{};  // The result of each SchedulerConfig::get_input_delay.
  void run_for(Duration duration);
  void transmit_datagram(const Address& source, const Address& destination, Bytes datagram);

 private:
  struct Packet {
    Address source;
    Address destination;
    Bytes datagram;
  };
  struct OriginHost {
    OriginHost(TestNode& host, fakes::SimulatedEtcd& etcd) : host(host), election(etcd) {}
    TestNode& host;
    fakes::VirtualDisk disk{1};
    fakes::SimulatedElection election;
    Duration input_lag{};
    origin::Origin* origin = nullptr;  // Null after shut_down_origin.
  };
  TestNode& add_node();
  [[nodiscard]] std::vector<Address> list_origin_addresses() const;
  void send_frames(const OriginHost& target);
  template <typename Config>
  Config make_config();

  TimePoint now_{1s};
  bool has_input_;
  std::vector<origin::TrackConfig> tracks_;
  std::optional<TrackId> stopped_track_id_;
  std::optional<TrackId> track_id_without_video_;
  std::map<TrackId, Duration> input_lags_;
  double input_rate_ratio_ = 1;
  Duration keyframe_interval_ = 1s;
  Key256 secret_;
  KeyRing keys_ = *make_key_ring(secret_, secret_);
  std::vector<std::shared_ptr<KeyRing>> key_rings_;  // One for each server.
  std::optional<std::string> account_;
  std::map<std::string, Duration, std::less<>> token_expiries_;
  // Of the origins and the schedulers. Each edge has a table of its own.
  std::shared_ptr<MatchTable> matches_ = std::make_shared<MatchTable>();
  std::uint64_t seed_count_ = 0;
  std::shared_ptr<ClusterInfo> info_ = std::make_shared<ClusterInfo>();
  fakes::SimulatedEtcd etcd_;
  std::deque<OriginHost> origins_;
  std::deque<TestNode> nodes_;  // The index is the IPv4 address.
  std::vector<TestNode*> fog_nodes_;
  std::vector<std::pair<TestNode*, edge::EdgeConfig>> edge_configs_;
  std::multimap<TimePoint, Packet> packets_;  // By arrival time.
};

}  // namespace fogrelay::player
