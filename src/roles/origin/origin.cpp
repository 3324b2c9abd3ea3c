#include "roles/origin/origin.h"

#include <stdexcept>

#include "roles/origin/commit_monitor.h"
#include "roles/origin/input_rate_limiter.h"
#include "roles/origin/ladder_monitor.h"
#include "roles/origin/leadership.h"
#include "roles/origin/logging.h"
#include "roles/origin/replication.h"
#include "roles/origin/track_publisher.h"
#include "roles/origin/wall_clock_election.h"
#include "wire/credentials.h"
#include "wire/stream_access.h"

namespace fogrelay::origin {
namespace {

constexpr Duration max_live_chunk_age = 1s;
constexpr Duration tick_interval = peer_poll_interval;
constexpr Duration cleanup_interval = 1s;
// In one tick. Changes are announced, so a poll only replaces a lost message.
constexpr std::size_t max_poll_count = 48;
// A shorter pause of the process affects neither the input's measurement nor the election.
constexpr Duration min_stall_duration = tick_interval + 100ms;
// A logged wall time is only as good as the clock was across the restart.
constexpr Duration recovered_clock_uncertainty = 1s;
// The stream clock starts here, so that estimates of earlier origin times are still positive.
constexpr Duration initial_stream_time = 10s;

std::vector<Address> get_peer_addresses(const OriginConfig& config) {
  std::vector<Address> addresses = config.origins;
  addresses.erase(addresses.begin() + static_cast<std::ptrdiff_t>(config.origin_index));
  return addresses;
}

// The epoch that this origin leads, for all tracks.
struct Term {
  std::uint32_t epoch = 0;
  TimePoint clock_zero_time;
  std::size_t started_ladder_count = 0;
};

class OriginNode final : public Origin, private OriginClientListener, private ChunkServerOwner {
 public:
  OriginNode(OriginConfig config, OriginServices services, TimePoint now)
      : config_{std::move(config)},
        random_{config_.random_seed},
        identity_{config_.keys, random_, ServerKind::origin},
        log_{config_, services.storage, now},
        peers_{get_peer_addresses(config_), identity_, services.network, *this},
        server_{config_, services.network,           random_,
                log_,    peers_.get_catalog_store(), peers_.get_clocks(),
                *this},
        wall_clock_election_{now, config_.get_wall_clock_offset()},
        leadership_{config_, is_replicated() ? *services.election : wall_clock_election_,
                    peers_.get_links(), now},
        now_{now},
        tick_time_{now} {
    create_tracks(now, services.observer);
    recover_state(now);
  }

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    now_ = now;
    // Another origin is both a server and a client of this one, at one address.
    if (!peers_.handle_datagram(now, source, datagram))
      server_.get_channels().handle_datagram(now, source, datagram);
  }

  void handle_timeout(TimePoint now) override {
    now_ = now;
    if (now >= tick_time_) run_tick(now);
    for (auto& [track_id, publisher] : publishers_) publisher.handle_timeout(now);
    advance_state(now);
    peers_.handle_timeout(now);
  }

  void handle_resume(TimePoint now, Duration pause_duration) override {
    server_.get_channels().handle_resume(now, pause_duration);
    if (pause_duration < min_stall_duration) return;
    for (auto& [track_id, publisher] : publishers_) {
      publisher.get_input().handle_pause(now, pause_duration);
    }
    leadership_.handle_stall(now);
    commit_monitor_.handle_pause();
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    TimePoint timeout = std::min({tick_time_, advance_time_, log_.get_next_timeout(),
                                  leadership_.get_next_timeout(), peers_.get_next_timeout()});
    for (const auto& [track_id, publisher] : publishers_) {
      timeout = std::min(timeout, publisher.get_next_timeout());
    }
    return timeout;
  }

  void handle_input(TimePoint now, TrackId track_id, InputData input) override {
    now_ = now;
    TrackPublisher& publisher = get_publisher(track_id);
    if (is_shut_down_) return publisher.add_final_input(now, input);
    if (!rate_limiter_.admit_input(now, publisher.get_input().get_track(), input.bytes.size()))
      return publisher.get_input().discard_input(now, input);
    input.keyframe_pts = input.switch_point;
    LadderMonitor& ladder = ladders_[ladder_indices_.at(track_id)];
    if (!input.has_video && ladder.is_stopped(now, track_id))
      return publisher.get_input().omit_input(now, input);
    if (input.switch_point && !ladder.add_keyframe(now, track_id, *input.switch_point)) {
      input.switch_point.reset();
    }
    publisher.add_input(now, input);
    if (log_.get_track(track_id).has_unwritten_chunks() && log_.get_next_timeout() <= now)
      advance_state(now);
  }

  void shut_down(TimePoint now) override {
    is_shut_down_ = true;
    for (auto& [track_id, publisher] : publishers_) publisher.stop_term(now, is_replicated());
    // The end of the term would abandon the sealed chunks, which the late input follows.
    if (!is_replicated()) return;
    end_term();
    leadership_.leave_cluster();
    server_.announce_status(now, Audience::origins);
    peers_.close_channels();
  }

  bool poll_final_write(TimePoint now) override {
    for (auto& [track_id, publisher] : publishers_) publisher.flush_late_input(now);
    const bool is_durable = std::ranges::all_of(log_.get_tracks(), [](const auto& track) {
      const TrackLog& log = track.second;
      return std::ranges::all_of(log.get_chunks(),
                                 [&](const auto& entry) { return log.is_durable(entry.first); });
    });
    if (!is_durable) log_.process_writes(now);
    return is_durable;
  }

  void set_contract(TrackId track_id, const StreamContract& contract) override {
    validate_contract(contract);
    get_publisher(track_id).get_input().set_contract(contract);
  }

  // A lone origin that is not active cannot store, so it is of no use to edges.
  [[nodiscard]] bool is_ready() const override {
    if (!is_replicated()) return is_active();
    return leadership_.get_role() != OriginRole::recovering && leadership_.has_quorum(now_) &&
           leadership_.has_joined_input() && log_.is_healthy(now_);
  }
  [[nodiscard]] bool is_active() const override { return leadership_.is_active(now_); }

  [[nodiscard]] MatchTable get_committed_matches() const override {
    std::map<std::string, std::uint32_t> serials;
    for (const TrackConfig& track : config_.tracks) {
      const IndexRecord* span = get_index().get_chain(track.id).find_newest_record();
      const bool is_of_stream =
          span != nullptr && span->match.stream_id == derive_stream_id(track.stream_name);
      std::uint32_t& serial = serials.try_emplace(track.stream_name, UINT32_MAX).first->second;
      serial = std::min(serial, is_of_stream ? span->match.serial : 0);
    }
    MatchTable matches;
    for (const auto& [name, serial] : serials) matches.set_serial(name, serial);
    return matches;
  }

  void replace_origins(const std::vector<Address>& origins) override {
    peers_.replace_origins(origins);
  }

  void set_input_programs(TrackId track_id, const std::vector<std::uint16_t>& numbers) override {
    input_programs_[track_id] = numbers;
  }

  [[nodiscard]] std::vector<std::uint16_t> get_peer_programs(TrackId track_id) const override {
    if (const auto* numbers = find_value(edge_programs_, track_id)) return *numbers;
    std::vector<std::uint16_t> numbers;
    for (const OriginLink& peer : peers_.get_links()) {
      const OriginStatus* status = peer.find_track_status(track_id);
      if (status == nullptr || status->input_programs.empty() || !peer.is_responsive(now_))
        continue;
      if (status->role == OriginRole::leader && !is_active()) return status->input_programs;
      if (!input_programs_.contains(track_id)) numbers = status->input_programs;
    }
    return numbers;
  }

  void set_codec_headers(TrackId track_id, Bytes record) override {
    codec_headers_[track_id] = std::move(record);
  }

  [[nodiscard]] std::vector<Bytes> list_peer_codec_headers(TrackId track_id) const override {
    std::vector<Bytes> records;
    for (const OriginLink& peer : peers_.get_links()) {
      const OriginStatus* status = peer.find_track_status(track_id);
      if (status != nullptr && !status->codec_headers.empty())
        records.push_back(status->codec_headers);
    }
    return records;
  }

  [[nodiscard]] std::optional<ByteView> find_stored_chunk(TrackId track_id,
                                                          SequenceNumber sequence) const override {
    const TrackLog& log = log_.get_track(track_id);
    if (!log.is_durable(sequence)) return std::nullopt;
    return log.find_chunk(sequence)->sealed_chunk;
  }

  [[nodiscard]] std::optional<std::vector<SequenceNumber>> list_stream_chunks(
      TrackId track_id) const override {
    if (!get_reader_status(now_, track_id).is_current) return std::nullopt;
    const Settings& settings = config_.cluster->settings;
    const TrackLog& log = log_.get_track(track_id);
    std::vector<SequenceNumber> sequences;
    for (const ChainLink& link : log.trace_chain(settings, log.find_chain_end(settings))) {
      if (link.chunk != nullptr) sequences.push_back(link.sequence);
    }
    return sequences;
  }

  void collect_metrics(MetricSink& sink) const override {
    sink.add_count("origin_active", "1 while this origin publishes.", is_active());
    sink.add_metric("origin_epoch", "The newest epoch that this origin knows.",
                    leadership_.get_epoch());
    sink.add_count("origin_peers", "Other origins that answer.",
                   leadership_.count_responsive_peers(now_));
    sink.add_count("origin_published_chunks_total", "Chunks that this origin published.",
                   published_count_);
    sink.add_metric("origin_publication_delay_seconds",
                    "From the last chunk's first input byte to its publication.",
                    to_seconds(publication_delay_));
    InputMetrics total;
    for (const TrackConfig& track : config_.tracks)
      merge_input_metrics(total, get_input_metrics(track.id));
    export_input_metrics(total, "origin_", sink);
    log_.collect_metrics(now_, sink);
    server_.collect_metrics(now_, sink);
  }

  void collect_track_metrics(TrackId track_id, MetricSink& sink) const override {
    export_input_metrics(get_input_metrics(track_id), "origin_track_", sink);
  }

 private:
  [[nodiscard]] bool is_replicated() const { return config_.origins.size() > 1; }

  [[nodiscard]] const StreamIndex& get_index() const { return log_.get_index_log().get_index(); }

  [[nodiscard]] InputMetrics get_input_metrics(TrackId track_id) const {
    InputMetrics metrics = ladders_[ladder_indices_.at(track_id)].get_input_metrics(track_id);
    const PackingMonitor& packing = publishers_.at(track_id).get_packing_monitor();
    metrics.packing_ratio = packing.get_measured_ratio();
    metrics.has_packing_alarm = packing.has_shortfall() ? 1 : 0;
    return metrics;
  }

  TrackPublisher& get_publisher(TrackId track_id) {
    if (TrackPublisher* publisher = find_value(publishers_, track_id)) return *publisher;
    throw std::invalid_argument{fmt::format("no track has the id {}", track_id.value)};
  }

  void create_tracks(TimePoint now, OriginObserver* observer) {
    std::map<std::string, std::size_t> stream_indices;
    std::vector<std::vector<const TrackInput*>> inputs_by_stream;
    for (const TrackConfig& track : config_.tracks) {
      const PublisherServices services{config_, log_.open_track(track.id),     server_,
                                       peers_,  timelines_[track.stream_name], observer,
                                       log_};
      const auto entry = publishers_.try_emplace(track.id, services, track, now).first;
      const std::size_t stream_index =
          stream_indices.try_emplace(track.stream_name, stream_indices.size()).first->second;
      inputs_by_stream.resize(stream_indices.size());
      inputs_by_stream[stream_index].push_back(&entry->second.get_input());
      ladder_indices_[track.id] = stream_index;
    }
    for (const auto& inputs : inputs_by_stream) ladders_.emplace_back(config_, inputs);
  }

  void recover_state(TimePoint now) {
    std::size_t chunk_count = 0;
    for (const auto& [track_id, log] : log_.get_tracks()) {
      for (const auto& [sequence, chunk] : log.get_chunks()) {
        const TimePoint origin_time{chunk.wall_time - config_.get_wall_clock_offset()};
        // A time in the future means that the wall clock was set back, so the age is unknown.
        if (log.get_chunks().rbegin()->second.wall_time <= config_.get_wall_time(now)) {
          peers_.get_clocks().add_reading(
              origin_time,
              {sequence.get_epoch(), chunk.header.origin_time, recovered_clock_uncertainty});
        }
        observe_key(std::min(now, origin_time), track_id, chunk.header.key_id);
        leadership_.observe_epoch(now, sequence.get_epoch());
        ++chunk_count;
      }
    }
    for (const auto& [track_id, log] : log_.get_tracks()) {
      leadership_.observe_epoch(now, log_.get_index_log().get_head_id(track_id).get_epoch());
      if (const IndexRecord* span = get_index().get_chain(track_id).find_newest_record())
        observe_key(now, track_id, span->key_id);
    }
    for (auto& [track_id, publisher] : publishers_) publisher.resume_key(now);
    needs_edge_programs_ = !is_replicated() && chunk_count == 0;
    has_lost_disk_ = is_replicated() && chunk_count == 0;
    if (has_lost_disk_) unverified_epoch_ = 0;
    write_log(config_, OriginLogLevel::info, "recovered {} chunks from the log", chunk_count);
  }

  // Lets a failover keep the content key, which players would otherwise have to request.
  void follow_match(TrackId track_id) {
    TrackPublisher* publisher = find_value(publishers_, track_id);
    const CatalogStream* stream =
        find_stream_of_track(peers_.get_catalog_store().get_catalog(), track_id);
    if (publisher != nullptr && stream != nullptr &&
        stream->name == publisher->get_input().get_track().stream_name) {
      publisher->continue_match();
    }
  }

  // No earlier leader can publish anything during this term, so no viewer gets its further keys.
  [[nodiscard]] bool is_fenced(SequenceNumber sequence) const {
    return term_ && sequence.get_epoch() < term_->epoch;
  }

  void observe_key(TimePoint time, TrackId track_id, std::uint32_t key_id) {
    if (TrackPublisher* publisher = find_value(publishers_, track_id);
        publisher != nullptr && key_id != 0)
      publisher->observe_key(time, key_id);
  }

  void run_tick(TimePoint now) {
    tick_time_ = now + tick_interval;
    for (auto& [track_id, publisher] : publishers_) publisher.get_input().update_rates(now);
    for (LadderMonitor& ladder : ladders_) {
      ladder.update_renditions(now, peers_.get_catalog_store().get_catalog(),
                               leadership_.expects_takeover(now));
    }
    const std::vector<TrackId> track_ids = select_polled_tracks();
    changed_track_ids_.insert(track_ids.begin(), track_ids.end());
    for (std::size_t index = 0; index < peers_.get_links().size(); ++index) {
      for (const TrackId track_id : track_ids) {
        peers_.send_poll(now, index,
                         {.kind = OriginClientKind::origin,
                          .range_cursor = pager_.get_cursor(index, track_id),
                          .track_id = track_id,
                          .index_requests = get_index().make_requests(track_id),
                          .head_id = log_.get_index_log().get_head_id(track_id)});
      }
    }
    if (term_) announce_term(now);
    if (now >= cleanup_time_ || log_.is_expiry_in_progress()) log_.remove_expired_chunks(now);
    if (now < cleanup_time_) return;
    cleanup_time_ = now + cleanup_interval;
    server_.get_channels().close_idle_channels(now);
  }

  std::vector<TrackId> select_polled_tracks() {
    const std::map<TrackId, TrackLog>& tracks = log_.get_tracks();
    std::vector<TrackId> track_ids;
    for (auto entry = tracks.upper_bound(poll_cursor_);
         track_ids.size() < std::min(tracks.size(), max_poll_count); ++entry) {
      if (entry == tracks.end()) entry = tracks.begin();
      track_ids.push_back(poll_cursor_ = entry->first);
    }
    return track_ids;
  }

  // Updates the stream clock and the catalog. Each epoch has a catalog of its own, because an
  // earlier leader may have signed a change that this origin missed.
  void announce_term(TimePoint now) {
    peers_.get_clocks().add_reading(now, {term_->epoch, now - term_->clock_zero_time, 0us});
    CatalogStore& store = peers_.get_catalog_store();
    const Catalog& previous = store.get_catalog();
    Catalog catalog{std::max(previous.version, SequenceNumber::from_parts(term_->epoch, 0))};
    for (const LadderMonitor& ladder : ladders_) {
      for (CatalogTrack& track :
           catalog.streams.emplace_back(ladder.get_catalog_entry()).renditions) {
        track.planning_rate =
            publishers_.at(track.id).get_packing_monitor().get_packed_rate(track.planning_rate);
      }
    }
    const Generation generation = config_.keys->get_phase().active;
    const bool has_new_key = std::exchange(catalog_generation_, generation) != generation;
    if ((catalog == previous && !has_new_key) || catalog.version.get_epoch() != term_->epoch)
      return;
    catalog.version = catalog.version.get_next();
    store.sign_catalog(std::move(catalog),
                       derive_signing_key(config_.keys->get_active().signing_seed.value()));
    server_.announce_status(now, Audience::edges);
  }

  // Runs after each event that can change the role or commit a chunk.
  void advance_state(TimePoint now) {
    advance_time_ = infinite_future;
    std::set<TrackId> announced_track_ids = log_.process_writes(now);
    changed_track_ids_.insert(announced_track_ids.begin(), announced_track_ids.end());
    update_role(now);
    for (const TrackId track_id : std::exchange(changed_track_ids_, {})) {
      TrackPublisher* publisher = find_value(publishers_, track_id);
      if (publisher == nullptr) continue;
      for (const LoggedChunk* chunk : publisher->publish_chunks(now)) {
        ++published_count_;
        publication_delay_ =
            now - peers_.get_clocks().find_origin_time(chunk->header).value_or(now);
        announced_track_ids.insert(track_id);
      }
    }
    const OriginStatus status = leadership_.get_status(now);
    const std::tuple summary{status.role, status.epoch, status.has_leader, status.vote_mask};
    if (std::exchange(announced_summary_, summary) != summary) {
      return server_.announce_status(now, Audience::origins);
    }
    for (const TrackId track_id : announced_track_ids) {
      server_.announce_status(now, Audience::origins, track_id);
    }
  }

  void update_role(TimePoint now) {
    LocalHealth health{
        .input_duration = Duration::max(),
        .commit_stall_duration = commit_monitor_.get_stall_duration(now, leadership_.get_epoch()),
        .is_storage_healthy = log_.is_healthy(now),
        .has_caught_up =
            replicator_.replicate_chunks(now, log_, pager_, peers_, changed_track_ids_)};
    bool has_expired_chunk = false;
    for (auto& [track_id, publisher] : publishers_) {
      if (publisher.get_input().has_input(now)) {
        ++health.input_count;
        health.is_input_continuous &= publisher.get_input().is_continuous(now);
        health.input_duration =
            std::min(health.input_duration, publisher.get_input().get_input_duration(now));
        health.damage_mask |= publisher.get_input().get_damage_mask();
        if (!leadership_.has_joined_input() && publisher.can_continue_chain(now)) {
          ++health.joined_input_count;
        }
      }
      has_expired_chunk |= publisher.has_expired_chunk(now);
    }
    const bool was_recovering = leadership_.get_role() == OriginRole::recovering;
    leadership_.update_role(now, health);
    if (unverified_epoch_) verify_log(now, health.has_caught_up, was_recovering);
    if (leadership_.get_role() == OriginRole::leader && has_expired_chunk) {
      leadership_.resign_epoch(now, is_replicated()
                                        ? "a chunk was not durable on two origins in time"
                                        : "a chunk was not durable in time");
    }
    if (leadership_.get_role() != OriginRole::leader) end_term();
    if (leadership_.get_role() == OriginRole::candidate && has_fenced_earlier_epochs()) {
      start_term(now);
    } else if (term_ && term_->started_ladder_count < ladders_.size()) {
      start_next_ladder(now);
    }
  }

  // An origin that has lost its disk votes with a single peer, so that the stream continues. The
  // chunks that it shared only with the third origin are then unknown until that one answers.
  void verify_log(TimePoint now, bool has_caught_up, bool is_recovering) {
    if (is_recovering && has_lost_disk_) unverified_epoch_ = leadership_.get_epoch();
    const std::size_t peer_count = leadership_.count_responsive_peers(now);
    if (!has_caught_up || peer_count == 0) return;
    // The newest epoch's leader has every published chunk, also after it has resigned.
    const std::uint32_t epoch = leadership_.get_status(now).epoch;
    const bool follows_leader =
        is_recovering && epoch != 0 &&
        std::ranges::any_of(peers_.get_links(), [&](const OriginLink& peer) {
          const OriginStatus& status = peer.status;
          const bool has_led = status.role == OriginRole::leader ||
                               (status.ended_epoch == epoch && !leadership_.may_lack_epoch(status));
          return peer.is_responsive(now) && status.epoch == epoch && has_led;
        });
    const bool is_new_cluster =
        !is_recovering && std::ranges::all_of(log_.get_tracks(), [](const auto& entry) {
          return entry.second.get_chunks().empty();
        });
    if (peer_count == peers_.get_links().size() || follows_leader || is_new_cluster) {
      unverified_epoch_.reset();
      has_lost_disk_ = false;
    }
  }

  // True once one other origin refuses earlier epochs, and its unpublished entries are copied.
  [[nodiscard]] bool has_fenced_earlier_epochs() const {
    const auto has_fenced = [this](const OriginLink& peer) {
      return std::ranges::all_of(config_.tracks, [&](const TrackConfig& track) {
        const OriginStatus* status = peer.find_track_status(track.id);
        if (status == nullptr || !leadership_.has_voted(*status) ||
            status->head_id > log_.get_index_log().get_head_id(track.id)) {
          return false;
        }
        const TrackLog& log = log_.get_track(track.id);
        const SequenceSet missing_set = find_missing_chunks(log, *status);
        return missing_set.empty() ||
               boost::icl::last(missing_set) <= log.get_published_sequence().value;
      });
    };
    return !is_replicated() ||
           (leadership_.has_won_epoch() && std::ranges::any_of(peers_.get_links(), has_fenced));
  }

  void start_term(TimePoint now) {
    term_ = Term{leadership_.get_epoch(), now - initial_stream_time};
    for (auto& [stream_name, timeline] : timelines_) timeline.start_term();
    start_next_ladder(now);
    leadership_.activate_epoch();
    announce_term(now);
  }

  // One stream in each step, so that the origin answers its peers in between.
  void start_next_ladder(TimePoint now) {
    Term& term = term_.value();
    std::vector<TrackPublisher*> renditions;
    for (auto& [track_id, publisher] : publishers_) {
      if (ladder_indices_.at(track_id) != term.started_ladder_count) continue;
      publisher.start_term(now, term.epoch, term.clock_zero_time);
      renditions.push_back(&publisher);
      changed_track_ids_.insert(track_id);
    }
    TrackPublisher::replay_inputs(now, renditions);
    if (++term.started_ladder_count < ladders_.size()) advance_time_ = now;
  }

  void end_term() {
    if (!term_) return;
    ended_epoch_ = term_->epoch;
    term_.reset();
    for (auto& [track_id, publisher] : publishers_) publisher.end_term();
  }

  void observe_publication(TimePoint now, TrackId track_id, SequenceNumber sequence) {
    leadership_.observe_epoch(now, sequence.get_epoch());
    if (!sequence.is_set() || !log_.open_track(track_id).observe_publication(sequence)) return;
    if (TrackPublisher* publisher = find_value(publishers_, track_id)) {
      publisher->observe_publication(sequence);
    }
    const LoggedChunk* chunk = log_.get_track(track_id).find_chunk(sequence);
    if (chunk != nullptr && leadership_.get_role() == OriginRole::standby) {
      server_.push_chunks(now, Audience::relayed_edges, {chunk});
    }
  }

  void handle_status(TimePoint now, std::size_t link_index, const OriginStatus& status) override {
    for (const TrackId track_id : status.track_ids) log_.open_track(track_id);
    if (!status.stored_ranges.empty()) {
      leadership_.observe_epoch(now, status.stored_ranges.front().first.get_epoch());
    }
    leadership_.handle_peer_status(now, link_index, peers_.get_links()[link_index].status);
    observe_publication(now, status.track_id, status.published_sequence);
    TrackLog& log = log_.open_track(status.track_id);
    log.observe_epoch_end(status.ended_epoch);
    std::uint64_t ended_mask = status.ended_range_mask;
    for (const SequenceRange& range : status.stored_ranges) {
      if ((ended_mask & 1) != 0) log.observe_epoch_end(range.first.get_epoch());
      ended_mask >>= 1;
    }
    for (const EpochStart& start : status.epoch_starts) log.observe_epoch_start(start);
    // Both origins of the quorum remember it, so that the restart of one does not clear it.
    if (status.role != OriginRole::recovering) {
      unverified_epoch_ = std::max(unverified_epoch_, status.unverified_epoch);
    }
    for (std::size_t index = 0; index < std::min(status.checkpoints.size(), chain_kinds.size());
         ++index)
      log_.add_checkpoint(status.track_id, chain_kinds[index], status.checkpoints[index]);
    pager_.handle_status(link_index, status, log);
    commit_monitor_.handle_status(now, status, log);
    mark_change(now, status.track_id);
  }

  void add_records(TimePoint now, const std::vector<Bytes>& signed_records, RecordState state,
                   std::span<const Key256> origin_keys) {
    for (const Bytes& signed_bytes : signed_records) {
      const std::optional<SignedRecord> record = parse_record(signed_bytes);
      if (!record ||
          get_index()
              .get_chain(record->track_id, record->kind)
              .get_records()
              .contains(record->id) ||
          !verify_record(*record, origin_keys)) {
        continue;
      }
      leadership_.observe_epoch(now, record->id.get_epoch());
      if (state == RecordState::committed || !is_fenced(record->id))
        observe_key(now, record->track_id, record->key_id);
      if (state == RecordState::committed)
        observe_publication(now, record->track_id, record->predecessor);
      log_.add_record(*record, state);
      mark_change(now, record->track_id);
    }
  }

  void mark_change(TimePoint now, TrackId track_id) {
    changed_track_ids_.insert(track_id);
    advance_time_ = now;
  }

  void handle_index_update(TimePoint now, const IndexUpdate& update) override {
    add_records(now, update.signed_records, RecordState::committed,
                identity_.keys.get_origin_keys());
  }

  void handle_pending_records(TimePoint now, const PendingRecords& records) override {
    add_records(now, records.signed_records, RecordState::pending,
                identity_.keys.get_origin_keys());
  }

  // Edges outlive an origin's disk. Only origins get pending records, so these are committed.
  void handle_edge_records(TimePoint now, const IndexUpdate& update) override {
    add_records(now, update.signed_records, RecordState::committed,
                identity_.keys.get_accepted_origin_keys());
  }

  [[nodiscard]] bool needs_chunk(ChunkId chunk_id) const override {
    return !boost::icl::contains(log_.get_track(chunk_id.track_id).get_unneeded_set(),
                                 chunk_id.sequence.value);
  }

  void handle_chunk(TimePoint now, const ChunkHeader& header, Bytes sealed_chunk) override {
    const std::optional<TimePoint> origin_time = peers_.get_clocks().find_origin_time(header);
    leadership_.observe_epoch(now, header.sequence.get_epoch());
    if (!is_fenced(header.sequence)) observe_key(now, header.track_id, header.key_id);
    if (origin_time && now - *origin_time < max_live_chunk_age) follow_match(header.track_id);
    const Duration wall_time = origin_time ? config_.get_wall_time(*origin_time) : 0us;
    log_.open_track(header.track_id).add_chunk(now, {header, wall_time, std::move(sealed_chunk)});
    mark_change(now, header.track_id);
  }

  // True if the edge has more of this term's epoch than this process can have sent it.
  [[nodiscard]] bool is_epoch_repeated(const OriginPoll& poll, bool is_first_poll) const {
    const auto is_foreign = [&](SequenceNumber reported, SequenceNumber latest) {
      return reported.get_epoch() == term_.value().epoch && (is_first_poll || reported > latest);
    };
    return is_foreign(poll.catalog_version, peers_.get_catalog_store().get_catalog().version) ||
           is_foreign(poll.latest_sequence, log_.get_track(poll.track_id).get_published_sequence());
  }

  // Track ids can change with the lost disk, so `poll.track_id` only distinguishes renditions of
  // one stream that have equal rates.
  void record_edge_programs(const OriginPoll& poll) {
    const auto is_reported = [&](const TrackConfig& track) {
      return track.stream_name == poll.input_stream_name &&
             track.contract.mean_rate == poll.input_mean_rate;
    };
    const bool is_unique = std::ranges::count_if(config_.tracks, is_reported) == 1;
    for (const TrackConfig& track : config_.tracks) {
      if (is_reported(track) && (is_unique || track.id == poll.track_id))
        edge_programs_.try_emplace(track.id, poll.input_programs);
    }
  }

  // Edges outlive an origin's disk, so they guard against a lost log and a clock that was set back.
  void handle_edge_poll(TimePoint now, const OriginPoll& poll) override {
    if (const bool is_first_poll = !std::exchange(has_served_edge_, true);
        !is_replicated() && term_ && is_epoch_repeated(poll, is_first_poll)) {
      leadership_.resign_epoch(now, "an edge has its chunks from before a step of the clock");
    }
    leadership_.observe_epoch(now, poll.catalog_version.get_epoch());
    if (poll.latest_sequence.is_set()) observe_key(now, poll.track_id, poll.key_id);
    observe_publication(now, poll.track_id, poll.latest_sequence);
    if (needs_edge_programs_ && !poll.input_programs.empty()) record_edge_programs(poll);
    if (TrackPublisher* publisher = find_value(publishers_, poll.track_id)) {
      if (poll.timeline_cursor) publisher->get_timeline().merge_cursor(*poll.timeline_cursor);
    }
    if (term_ && leadership_.get_role() != OriginRole::leader) advance_state(now);
  }

  [[nodiscard]] OriginStatus get_status(TimePoint now, TrackId track_id) const override {
    OriginStatus status = leadership_.get_status(now);
    status.origin_time = now.time_since_epoch();
    status.track_id = track_id;
    const TrackLog& log = log_.get_track(track_id);
    status.published_sequence = log.get_published_sequence();
    status.retained_sequence = log.get_retained_sequence();
    if (log.get_retained_sequence().get_epoch() <= unverified_epoch_) {
      status.unverified_epoch = unverified_epoch_;
    }
    status.ended_epoch = ended_epoch_;
    if (const auto* numbers = find_value(input_programs_, track_id))
      status.input_programs = *numbers;
    if (const Bytes* record = find_value(codec_headers_, track_id)) status.codec_headers = *record;
    status.clocks = peers_.get_clocks().get_readings(now);
    if (const TrackPublisher* publisher = find_value(publishers_, track_id)) {
      status.sealed_sequence = publisher->get_sealed_sequence();
      if (publisher->has_term()) {
        status.chain_end = {publisher->get_chain_end(), now - leadership_.get_quorum_time(now)};
      }
    }
    return status;
  }

  [[nodiscard]] OriginStatus get_reader_status(TimePoint now, TrackId track_id) const override {
    OriginStatus status = get_status(now, track_id);
    std::size_t verified_count = status.unverified_epoch ? 0 : 1;
    bool lacks_chunks = false;
    for (const OriginLink& peer : peers_.get_links()) {
      const OriginStatus* peer_status = peer.find_track_status(track_id);
      if (peer_status == nullptr || !peer.is_responsive(now)) continue;
      verified_count += peer_status->unverified_epoch ? 0 : 1;
      lacks_chunks |= !find_missing_chunks(log_.get_track(track_id), *peer_status).empty();
      if (peer_status->chain_end && peer_status->epoch == status.epoch) {
        status.chain_end = {std::max(peer_status->chain_end->sequence, status.published_sequence),
                            now - peer.answered_time + peer_status->chain_end->age};
      }
    }
    status.is_current &= 2 * verified_count > config_.origins.size();
    if (!status.chain_end) {
      // A leader that does not answer may have published every chunk that it shared with a peer.
      status.is_current &= !lacks_chunks;
      status.chain_end = {log_.get_track(track_id).find_chain_end(config_.cluster->settings),
                          now - leadership_.get_quorum_time(now)};
    }
    // An absent origin may know that the unconfirmed end of the chain was never published.
    if (const SequenceNumber last = status.chain_end->sequence; last > status.published_sequence) {
      status.is_current &= leadership_.count_responsive_peers(now) == peers_.get_links().size() &&
                           !log_.get_track(track_id).has_epoch_ended(last.get_epoch());
    }
    return status;
  }

  OriginConfig config_;
  Random random_;
  ClientIdentity identity_;
  ChunkLog log_;
  OriginClient peers_;
  ChunkServer server_;
  RangePager pager_;
  Replicator replicator_;
  CommitMonitor commit_monitor_;
  WallClockElection wall_clock_election_;
  Leadership leadership_;
  InputRateLimiter rate_limiter_;
  std::map<std::string, TimelineSequencer> timelines_;  // By stream name.
  std::map<TrackId, TrackPublisher> publishers_;        // None for a track that is only replicated.
  std::vector<LadderMonitor> ladders_;  // One for each stream, in the configured order.
  std::map<TrackId, std::size_t> ladder_indices_;
  std::map<TrackId, std::vector<std::uint16_t>> input_programs_;
  std::map<TrackId, std::vector<std::uint16_t>> edge_programs_;  // The first report of each track.
  bool needs_edge_programs_ = false;  // A lone origin has started with an empty disk.
  std::map<TrackId, Bytes> codec_headers_;
  std::optional<Term> term_;
  std::uint32_t ended_epoch_ = 0;
  // Published chunks up to this epoch may be unknown; see verify_log.
  std::optional<std::uint32_t> unverified_epoch_;
  bool has_lost_disk_ = false;  // Otherwise, unverified_epoch_ is from another origin.
  bool has_served_edge_ = false;
  bool is_shut_down_ = false;
  Generation catalog_generation_ = 0;
  std::tuple<OriginRole, std::uint32_t, bool, std::optional<std::uint32_t>> announced_summary_;
  TimePoint now_;
  TimePoint tick_time_;
  TrackId poll_cursor_{UINT16_MAX};
  // For the next call of advance_state, which a batch of peers' messages shares.
  std::set<TrackId> changed_track_ids_;
  TimePoint advance_time_ = infinite_future;
  TimePoint cleanup_time_;
  Duration publication_delay_{};
  std::uint64_t published_count_ = 0;
};

}  // namespace

std::unique_ptr<Origin> create_origin(OriginConfig config, OriginServices services, TimePoint now) {
  validate_config(config);
  if (config.origins.size() > 1 && services.election == nullptr) {
    throw std::invalid_argument{"three origins need etcd endpoints"};
  }
  for (TrackConfig& track : config.tracks) {
    if (track.rendition_name.empty()) {
      track.rendition_name = get_default_rendition_name(track.contract);
    }
  }
  return std::make_unique<OriginNode>(std::move(config), services, now);
}

}  // namespace fogrelay::origin
