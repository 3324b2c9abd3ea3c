// Origins and edge followers on a faulty network in virtual time, with a record of the stream.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "base/pause_detector.h"
#include "base/token_bucket.h"
#include "roles/edge/stream/origin_follower.h"
#include "roles/origin/log_reader.h"
#include "roles/origin/origin.h"
#include "testing/fakes/simulated_election.h"
#include "testing/fakes/virtual_disk.h"

namespace fogrelay::origin {

struct ClusterOptions {
  std::uint64_t seed = 1;
  std::size_t origin_count = 1;
  std::size_t edge_count = 2;
  Bitrate input_rate = Bitrate::from_mbps(4);
  Settings settings;
  TrackId track_id;
  std::optional<std::uint64_t> buffer_size;  // Of that track.
  std::vector<TrackConfig> other_tracks;
  std::size_t payload_alignment = 1;
  TrackFormat format = TrackFormat::transport_stream;  // For CMAF, the test supplies the input.
};

struct RecordedChunk {
  ChunkHeader header;
  Bytes sealed_chunk;
  Bytes payload;
  TimePoint input_time;  // When the encoder produced the first byte.
  std::uint64_t input_offset = 0;
  std::optional<TimePoint> publication_time;
  bool has_clock_key_id = false;  // Its key id is that of an origin's wall clock.
  bool is_received = false;       // By any edge.
};

struct TestTrack {
  TrackConfig config;
  std::map<SequenceNumber, RecordedChunk> sealed_chunks;
  std::map<std::uint64_t, TimePoint> frame_times;  // By input offset.
  std::uint64_t input_offset = 0;
  std::size_t keyframe_phase = 0;  // In frames.
  std::set<std::size_t> origins_without_input;
  bool ignores_input_delay = false;
};

struct ReceivedChunk {
  TimePoint arrival_time;
  TimePoint origin_time;  // The follower's estimate, on the cluster's clock.
};

inline constexpr std::uint64_t test_packager_token = 1;

class TestCluster;

// What a node sees of the cluster. Origins have the indices from 0, and edges follow.
class TestHost final : public Network, public edge::ChunkListener {
 public:
  TestHost(TestCluster& cluster, std::size_t index, std::uint64_t seed);

  void send(const Address& destination, ByteView header, ByteView payload) override;
  void handle_chunk(TimePoint now, const ChunkHeader& header, TimePoint origin_time,
                    Bytes sealed_chunk) override;
  void prepare_poll(OriginPoll& poll) override {
    ++poll_count;
    if (timeline_cursor) poll.packager_token = test_packager_token;
    poll.timeline_cursor = timeline_cursor;
    if (timeline_cursor) poll.index_requests = follower->get_index().make_requests(poll.track_id);
  }
  // Requires timeline_cursor.
  [[nodiscard]] TimelinePeriod get_newest_period(TrackId track_id) const {
    const RecordChain& chain = follower->get_index().get_chain(track_id, ChainKind::period);
    return chain.get_records().at(chain.get_committed_id()).period.value();
  }

  [[nodiscard]] Node* find_node() const { return origin ? origin.get() : reader.get(); }
  void advance_time();
  [[nodiscard]] TimePoint get_local_time() const;
  [[nodiscard]] TimePoint get_next_timeout() const;  // On the cluster's clock.
  [[nodiscard]] double get_metric(std::string_view name) const;
  [[nodiscard]] bool has_logged(std::string_view text) const;

  TestCluster& cluster;
  std::size_t index;
  fakes::VirtualDisk disk;
  fakes::SimulatedElection election;
  Duration clock_offset{};      // Of the monotonic clock.
  Duration wall_clock_error{};  // Takes effect at the next start.
  PauseDetector pause_detector;
  bool is_paused = false;
  bool receives_input = true;
  // Of the link to this host, in bytes per second. Its queue holds downlink_queue_duration.
  std::optional<double> downlink_rate;
  Duration downlink_queue_duration{};
  TimePoint downlink_idle_time;
  Duration input_delay{};
  std::function<void(Bytes& frame)> modify_frame;      // May be empty.
  std::function<void(InputData& input)> modify_input;  // The same.
  std::size_t max_send_size = max_datagram_size;       // Larger datagrams are dropped.
  std::optional<TokenBucket> stripe_limit;             // In bytes. Stripes beyond it are dropped.
  std::map<TrackId, std::uint64_t> next_input_offsets;
  std::set<TrackId> omitted_track_ids;  // Left out of the configuration at the next start.
  std::vector<std::function<void()>> paused_events;
  std::unique_ptr<Origin> origin;
  std::unique_ptr<ClientIdentity> identity;
  std::unique_ptr<edge::OriginFollower> follower;
  std::unique_ptr<Node> reader;
  std::map<SequenceNumber, ReceivedChunk> received_chunks;  // Of options.track_id.
  std::set<ChunkId> received_chunk_ids;
  std::size_t poll_count = 0;
  std::optional<TimelineCursor> timeline_cursor;  // Set it to poll like a packager.
  std::vector<std::string> log_messages;
};

// Fails the running test if a sequence number is sealed twice, a chunk that was not inherited is
// published after its deadline, or an edge receives a chunk that differs, repeats or was not
// published.
class TestCluster final : public OriginObserver {
 public:
  explicit TestCluster(const ClusterOptions& options);  // Starts every node.

  void run_for(Duration duration);
  void schedule_event(Duration delay, std::function<void()> event);
  void start_node(std::size_t index);
  // Unlike start_node, it keeps the stream index and the choice of programs, which are on disk.
  void restart_edge(std::size_t edge_index);
  void kill_origin(std::size_t index, fakes::DiskState state);
  void set_paused(std::size_t index, bool is_paused);
  // Runs a log reader, on a new host, until it ends.
  LogCopy read_log(std::size_t origin_index, TrackId track_id = {},
                   bool accepts_incomplete_log = false);
  void set_isolated(std::size_t index, bool is_isolated);
  // An origin that cannot reach etcd then never asks for votes: its campaigns fail before they are
  // overdue, and its monitor reports nothing.
  void disable_elections_without_etcd() {
    etcd.request_timeout = 490ms;
    etcd.detection_delay = 1h;
  }
  void transmit_datagram(std::size_t source_index, const Address& destination, Bytes datagram);

  [[nodiscard]] TestHost& get_host(std::size_t index) { return *hosts_.at(index); }
  [[nodiscard]] TestHost& get_edge(std::size_t index) {
    return get_host(options.origin_count + index);
  }
  // The index of the running origin that is active in the newest epoch. Throws if there is none.
  [[nodiscard]] std::size_t get_leader_index() const;
  [[nodiscard]] std::vector<const RecordedChunk*> get_published_chunks(
      std::optional<TrackId> track_id = std::nullopt) const;
  [[nodiscard]] std::vector<const RecordedChunk*> get_published_chunks_of_all_tracks() const;
  // The longest time between the first bytes of consecutive published chunks, or until now.
  [[nodiscard]] Duration get_longest_gap(std::optional<TrackId> track_id = std::nullopt) const;
  // The next three cover all tracks.
  // Each published chunk names the previous one, and key ids never decrease. It continues that
  // chunk's input unless it marks a discontinuity. It includes expect_exact_index.
  void expect_unbroken_chain() const;
  // As far as an edge's index reaches, it names exactly the published chunks, and their keys.
  void expect_exact_index(TrackId track_id) const;
  // The origin stores every chunk that was published from 60 s to 1 s ago, unchanged.
  void expect_complete_log(std::size_t index) const;
  // The edge has every chunk that was published from `start_time` to 1 s ago.
  void expect_complete_edge(std::size_t edge_index, TimePoint start_time);

  void handle_sealed_chunk(TimePoint now, const SealedChunk& chunk) override;
  void handle_published_chunk(TimePoint now, TrackId track_id, SequenceNumber sequence) override;

  ClusterOptions options;
  TimePoint now{};
  std::shared_ptr<KeyRing> keys = make_key_ring(expand_test_seed(1), expand_test_seed(2));
  std::shared_ptr<MatchTable> matches = std::make_shared<MatchTable>();
  fakes::SimulatedEtcd etcd;
  Random random;
  double loss_probability = 0;
  Duration latency = 2ms;
  Duration jitter{};
  Duration stall_duration{};  // The start of a stall's burst is published this much later.
  double input_ratio = 1;     // Scales the encoder's rate, but not the declared rate.
  std::set<std::pair<std::size_t, std::size_t>> blocked_paths;  // (source, destination)
  std::map<TrackId, TestTrack> tracks;
  std::map<SequenceNumber, RecordedChunk>& sealed_chunks = tracks[options.track_id].sealed_chunks;

 private:
  void produce_frames();
  void produce_frame(TestTrack& track);
  void expect_unbroken_chain(TrackId track_id) const;
  void deliver_event(TestHost& host, std::function<void()> event);

  std::shared_ptr<const ClusterInfo> cluster_info_;
  std::vector<Address> origin_addresses_;
  std::vector<std::unique_ptr<TestHost>> hosts_;
  std::multimap<TimePoint, std::function<void()>> events_;
};

}  // namespace fogrelay::origin
