#include "apps/packager/packager.h"

#include <spdlog/spdlog.h>

#include "apps/packager/chunk_sequencer.h"
#include "base/map_lookup.h"
#include "media/playback/cdn/pull_server.h"
#include "roles/edge/stream/origin_follower.h"
#include "wire/credentials.h"
#include "wire/stream_access.h"

namespace fogrelay::packager {
namespace {

using playback::PullState;

constexpr Duration tick_interval = 100ms;
// Catch-up chunks are old when they arrive, while their predecessors are still in flight.
constexpr Duration min_reordering_delay = 300ms;
// A start fetches this much from the origin's log, and so has the playlists of any other packager.
constexpr Duration history_duration = playback::max_history_age + 12s;
// Older controls can lack the revocation of an account.
constexpr Duration max_control_age = 2s;
constexpr Duration leader_timeout = 500ms;

class PackagerNode final : public Packager, private edge::ChunkListener {
 public:
  PackagerNode(PackagerConfig config, Network& network, TimePoint now)
      : config_(std::move(config)),
        random_(config_.random_seed),
        identity_(config_.keys, random_),
        follower_(*config_.cluster, config_.origins, identity_, network, *this, now),
        server_(config_.server, *config_.keys),
        key_version_(config_.keys->get_version()),
        tick_time_(now),
        healthy_time_(now) {
    follower_.set_history_duration(history_duration);
    spdlog::info("a CDN can pull {}://{}/index.m3u8", config_.server.tls_context ? "https" : "http",
                 format_address(server_.get_address()));
  }

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    follower_.handle_datagram(now, source, datagram);
    const Catalog& catalog = follower_.get_catalog_store().get_catalog();
    if (std::exchange(catalog_version_, catalog.version) != catalog.version) {
      server_.set_catalog(catalog);
      handle_index_change(now);  // The server ignores a track until a catalog lists it.
    }
  }

  void handle_timeout(TimePoint now) override {
    follower_.handle_timeout(now);
    if (now < tick_time_) return;
    tick_time_ = now + tick_interval;
    if (std::exchange(key_version_, config_.keys->get_version()) != config_.keys->get_version()) {
      server_.set_keys(*config_.keys);
    }
    for (auto& [track_id, sequencer] : sequencers_) package_chunks(now, sequencer);
    update_state(now);
    report_ = server_.get_report();
  }

  void confirm_controls(TimePoint confirmation_time) override { control_time_ = confirmation_time; }

  void replace_origins(const std::vector<Address>& origins) override {
    follower_.replace_origins(origins);
  }
  void set_revoked_viewers(std::set<std::uint64_t> viewer_ids) override {
    server_.set_revoked_viewers(std::move(viewer_ids));
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::min(tick_time_, follower_.get_next_timeout());
  }
  void shut_down(TimePoint /*now*/) override {}
  [[nodiscard]] bool is_ready() const override { return state_ == PullState::serving; }
  void collect_metrics(MetricSink& sink) const override {
    sink.add_count("packager_stalled", "1 while the packager refuses requests as outdated.",
                   state_ == PullState::stalled);
    sink.add_count("packager_has_playlist", "1 while /readyz of the CDN's port answers 200.",
                   report_.is_ready);
    sink.add_count("packager_chunks_total", "Chunks that were packaged.", chunk_count_);
    sink.add_count("packager_gaps_total", "Times that chunks were missing at their deadline.",
                   gap_count_);
  }

 private:
  void handle_chunk(TimePoint now, const ChunkHeader& header, TimePoint origin_time,
                    Bytes sealed_chunk) override {
    ChunkSequencer& sequencer = sequencers_[header.track_id];
    sequencer.add_chunk(
        {.header = header,
         .sealed_chunk = std::move(sealed_chunk),
         .origin_time = origin_time,
         .deadline = std::max(origin_time + config_.cluster->settings.playout_deadline,
                              now + min_reordering_delay)});
    package_chunks(now, sequencer);
  }

  void prepare_poll(OriginPoll& poll) override {
    poll.packager_token = derive_packager_token(config_.server.pull_secret);
    const TimelineCursor* cursor = find_value(report_.cursors, poll.track_id);
    poll.timeline_cursor = cursor != nullptr ? *cursor : TimelineCursor{};
    poll.index_requests = follower_.get_index().make_requests(poll.track_id);
  }

  void handle_index_change(TimePoint now) override {
    const StreamIndex& index = follower_.get_index();
    for (const auto& [key, chain] : index.get_chains()) {
      if (key.second == ChainKind::span)
        server_.update_timeline(key.first, playback::read_timeline(index, key.first));
    }
    MatchTable matches = matches_;
    for (const CatalogStream& stream : follower_.get_catalog_store().get_catalog().streams)
      matches.set_serial(stream.name, index.get_match(derive_stream_id(stream.name)).serial);
    if (std::exchange(matches_, matches) != matches) server_.set_matches(matches);
    for (auto& [track_id, sequencer] : sequencers_) package_chunks(now, sequencer);
  }

  void handle_status(TimePoint now, const OriginStatus& status) override {
    const bool is_leader = status.role == OriginRole::leader;
    if (is_leader) {
      leader_time_ = now;
      is_token_refused_ = !status.wall_time;
    }
    if (is_leader && status.wall_time) {
      // The midpoint of a long round trip says little about the origin's clock.
      const Duration round_trip = now.time_since_epoch() - status.echoed_send_time.value_or(0us);
      if (round_trip < leader_timeout) {
        origin_clock_offset_ = *status.wall_time + round_trip / 2 - now.time_since_epoch();
      }
    }
    if (!is_leader && now - leader_time_ < leader_timeout) return;
    ChunkSequencer& sequencer = sequencers_[status.track_id];
    sequencer.confirm_periods(status.published_sequence);
    package_chunks(now, sequencer);
  }

  // A skip would make the following audio differ from that of other packagers, so no deadline
  // applies while an origin can still supply the predecessor.
  [[nodiscard]] std::optional<SequencedChunk> release_chunk(TimePoint now,
                                                            ChunkSequencer& sequencer) const {
    const std::optional<ChunkId> predecessor = sequencer.find_missing_predecessor();
    if (predecessor && follower_.is_downloading(*predecessor)) return std::nullopt;
    return sequencer.release_chunk(now, follower_.get_index());
  }

  void package_chunks(TimePoint now, ChunkSequencer& sequencer) {
    while (const std::optional<SequencedChunk> chunk = release_chunk(now, sequencer)) {
      const ChunkHeader& header = chunk->header;
      const StreamIndex& index = follower_.get_index();
      const IndexRecord* span = index.get_chain(header.track_id).find_record(header.sequence);
      if (span == nullptr) {  // It may belong to a break.
        unindexed_track_ids_.insert(header.track_id);
        continue;
      }
      const bool follows_skip =
          unindexed_track_ids_.erase(header.track_id) > 0 || chunk->follows_skip;
      const ContentKey* key = follower_.get_content_keys().find_key(header.track_id, header.key_id);
      const std::optional<ChunkContent> content =
          key != nullptr ? open_chunk(chunk->sealed_chunk, *key, buffer_) : std::nullopt;
      if (!content) {
        spdlog::error("cannot unpack chunk {} of track {}", header.sequence.value,
                      header.track_id.value);
        continue;
      }
      ++chunk_count_;
      gap_count_ += follows_skip && state_ != PullState::starting ? 1 : 0;
      server_.add_chunk(now.time_since_epoch() + origin_clock_offset_,
                        {.sequence = header.sequence,
                         .payload = content->payload,
                         .random_access_offset = header.random_access_offset,
                         .preamble = content->preamble,
                         .is_discontinuity = header.is_discontinuity,
                         .delay = now - chunk->origin_time,
                         .track_id = header.track_id,
                         .frame_end_mask = header.frame_end_mask},
                        follows_skip,
                        {span->match, cue_readers_[header.track_id].read_cues(
                                          index, header.track_id, header.sequence, span->match)});
    }
  }

  void update_state(TimePoint now) {
    const bool is_healthy =
        follower_.is_current(now) && control_time_ > now - max_control_age && !is_token_refused_ &&
        std::ranges::none_of(sequencers_,
                             [](const auto& entry) { return entry.second.is_starting(); });
    if (is_healthy) {
      healthy_time_ = now;
      state_ = PullState::serving;
    } else if (now - healthy_time_ > playback::stall_timeout && state_ != PullState::stalled) {
      state_ = PullState::stalled;
      spdlog::error("the packager refuses requests: {}",
                    is_token_refused_
                        ? "the origin takes it for a site; set the same pull_secret_file in the "
                          "origins' configuration, and restart them"
                        : "no origin answers, or its chunks fail verification; check `origins` and "
                          "the cluster secret");
    }
    server_.update_state(state_);
  }

  PackagerConfig config_;
  Random random_;
  ClientIdentity identity_;
  edge::OriginFollower follower_;
  playback::PullServer server_;
  playback::PullReport report_;
  PullState state_ = PullState::starting;
  std::uint32_t key_version_;
  TimePoint tick_time_;
  TimePoint healthy_time_;
  TimePoint leader_time_ = infinite_past;   // Of its latest status.
  MatchTable matches_;                      // As last given to server_.
  TimePoint control_time_ = infinite_past;  // When an origin last confirmed the controls.
  bool is_token_refused_ = false;  // By the leader, which then withholds the log and its clock.
  Duration origin_clock_offset_ = config_.get_wall_clock_offset();
  SequenceNumber catalog_version_;
  std::map<TrackId, ChunkSequencer> sequencers_;
  std::map<TrackId, playback::IndexedCueReader> cue_readers_;
  std::set<TrackId> unindexed_track_ids_;  // Their last chunk was discarded.
  Bytes buffer_;
  std::uint64_t chunk_count_ = 0;
  std::uint64_t gap_count_ = 0;
};

}  // namespace

std::unique_ptr<Packager> create_packager(PackagerConfig config, Network& network, TimePoint now) {
  return std::make_unique<PackagerNode>(std::move(config), network, now);
}

}  // namespace fogrelay::packager
