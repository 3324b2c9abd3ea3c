#include "roles/edge/edge.h"

#include <deque>
#include <utility>

#include "roles/edge/capacity/egress_monitor.h"
#include "roles/edge/capacity/headroom_exchange.h"
#include "roles/edge/egress/feed_service.h"
#include "roles/edge/packet_opener.h"
#include "roles/edge/players/player_service.h"
#include "roles/edge/players/stream_reporter.h"
#include "roles/edge/stream/chunk_sequencer.h"
#include "roles/edge/stream/origin_follower.h"
#include "transport/path_probe.h"
#include "transport/site_list.h"
#include "wire/credentials.h"

namespace fogrelay::edge {
namespace {

constexpr Duration tick_interval = 25ms;
constexpr Duration maintenance_interval = 250ms;
constexpr Duration report_interval = 500ms;
constexpr Duration min_index_save_interval = 250ms;
constexpr Duration sweep_interval = 1s;
constexpr Duration pause_threshold = 1s;
constexpr Duration stall_threshold = 2 * tick_interval;
constexpr Duration stale_input_duration = 250ms;
// Admitted players draw little from an edge, so one that has been away takes its reserve for free
// capacity. Within this time those players renew, and the other edges report.
constexpr Duration warm_up_duration = 3s;
constexpr Duration min_break_duration = 1s;  // Without a chunk.
constexpr std::uint64_t min_repair_sample_chunk_count = 4;
constexpr double control_rate_gain = 0.2;
constexpr double saturated_utilization = 0.9;
constexpr Duration saturation_window = 1s;
constexpr Duration max_burst_duration = 1125ms;  // Beyond the window: four samples.

class EdgeImpl final : public Edge, ChannelListener, ChunkListener {
 public:
  EdgeImpl(EdgeConfig config, Network& network, TimePoint now)
      : context_(std::move(config), network, *this, now),
        identity_(context_.config.keys, context_.random),
        follower_(*context_.config.cluster, context_.config.origins, identity_,
                  context_.paced_network, sequencer_, now),
        exchange_(context_.config, context_.config.site_id, identity_, context_.paced_network),
        site_list_(*context_.config.cluster, context_.config.egress_cap),
        probes_(context_.paced_network, context_.config.egress_cap,
                std::bind_front(&PlayerService::try_use_padding_allowance, &players_)),
        feeds_(context_),
        players_(context_, follower_.get_catalog_store(), follower_.get_index()),
        egress_(context_.config.egress_cap, context_.paced_network, context_.server),
        now_(now),
        warm_time_(now + warm_up_duration),
        sweep_time_(now) {
    context_.content_keys = &follower_.get_content_keys();
    context_.index = &follower_.get_index();
    follower_.restore_index(std::move(context_.config.index));
  }

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    advance_time(now);
    if (!follower_.handle_datagram(now, source, datagram) &&
        !exchange_.handle_datagram(now, source, datagram) &&
        !probes_.handle_datagram(now, source, datagram) &&
        !streams_.handle_datagram(now, datagram)) {
      context_.server.handle_datagram(now, source, datagram);
    }
  }

  [[nodiscard]] DecodeResult decode_datagram(ByteView datagram, Bytes& output) const override {
    return opener_.decode_datagram(datagram, output);
  }

  // A request costs more in cache misses than in instructions, so those of a batch overlap.
  void handle_decoded(TimePoint now, std::span<const DecodedDatagram> datagrams) override {
    advance_time(now);
    for (const DecodedDatagram& datagram : datagrams) {
      const PeerIndex peer = PacketOpener::read_message(datagram.bytes).peer;
      context_.server.prefetch_channel(peer);
      context_.queue.prefetch_peer(peer);
      players_.prefetch_session(peer);
    }
    for (const auto& [source, bytes] : datagrams)
      context_.server.handle_opened(now, source, PacketOpener::read_message(bytes));
  }

  void handle_timeout(TimePoint now) override {
    advance_time(now);
    if (now >= follower_.get_next_timeout()) follower_.handle_timeout(now);
    const bool is_tick_due = now >= tick_time_;
    if (is_tick_due) run_tick();
    if (now >= get_send_time()) context_.queue.send_stripes(now);
    // The estimator assumes that a probe follows everything else that is sent at the same time.
    if (is_tick_due) egress_.send_probe(now);
  }

  void handle_resume(TimePoint now, Duration pause_duration) override {
    context_.server.handle_resume(now, pause_duration);
    identity_.record_pause(now);
    if (pause_duration > stall_threshold)
      context_.stale_input_end_time = now + stale_input_duration;
    advance_time(now);
    if (pause_duration <= pause_threshold) return;
    warm_time_ = now + warm_up_duration;
    run_tick();
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::max(now_, std::min({tick_time_, follower_.get_next_timeout(), get_send_time()}));
  }

  bool reserve_upload(TimePoint now, std::size_t wire_size, TrafficClass kind) override {
    advance_time(now);
    return context_.paced_network.reserve_upload(wire_size, kind);
  }

  void shut_down(TimePoint /*now*/) override {}  // Clients fail over; a drain moves them first.

  [[nodiscard]] bool is_ready() const override {
    return !context_.is_unavailable && now_ >= warm_time_;
  }

  void collect_metrics(MetricSink& sink) const override {
    const Ledger& ledger = context_.ledger;
    const EgressCounters& counters = context_.queue.get_counters();
    players_.collect_metrics(sink);
    sink.add_count("edge_fog_feeds", "Fog nodes being fed.", feeds_.get_feed_count());
    sink.add_count("edge_sent_bytes_total", "Wire bytes sent.",
                   context_.paced_network.get_sent_byte_count());
    sink.add_count("edge_player_bytes_total", "Stripe data sent to players.",
                   counters.player_byte_count);
    sink.add_count("edge_feed_stripes_total", "Stripes sent to fog nodes.", counters.feed_count);
    sink.add_count("edge_repair_stripes_total", "Stripes sent on request.", counters.repair_count);
    sink.add_count("edge_catch_up_stripes_total", "Stripes sent to start players.",
                   counters.catch_up_count);
    sink.add_count("edge_expired_stripes_total", "Queued stripes that missed the deadline.",
                   counters.expired_count);
    sink.add_count("edge_site_list_version", "Version of the site list in use.",
                   site_list_.get_cluster().site_list_version);
    sink.add_count("edge_site_list_pages_total", "Pages of the site list sent to homes.",
                   site_list_.get_page_count());
    context_.server.collect_metrics("edge", sink);
    sink.add_metric("edge_egress_cap_bytes_per_second",
                    "The lesser of the configured cap and the measured egress.",
                    egress_.get_capacity().get_bytes_per_second());
    sink.add_metric("edge_committed_bytes_per_second",
                    "Egress that feeds and admitted players may call on, the reserve included.",
                    ledger.get_committed().bytes_per_second);
    sink.add_metric("edge_reserve_bytes_per_second", "Egress that the configured fog loss needs.",
                    ledger.get_reserve().bytes_per_second);
    sink.add_metric("edge_spare_bytes_per_second", "Egress that is not in continuous use.",
                    clamp_to_positive(ledger.get_capacity() - ledger.get_load()).bytes_per_second);
    sink.add_metric("edge_queue_delay_seconds", "Time to send the stripes queued for players.",
                    to_seconds(context_.get_backlog()));
    sink.add_count("edge_coalesced_chunks", "Chunks whose direct stripes share one send call.",
                   context_.queue.get_coalesced_count());
    sink.add_count("edge_origin_current", "1 if the edge is current with the origin.",
                   follower_.is_current(now_));
  }

  void set_joins_frozen(bool is_frozen) override {
    are_joins_frozen_ = is_frozen;
    update_conditions();
  }
  void set_fog_loss_reserve(double fraction) override {
    context_.ledger.set_fog_loss_reserve(fraction);
  }
  void set_expected_viewers(std::optional<std::uint32_t> viewer_count) override {
    renditions_.set_expected_viewers(viewer_count.value_or(context_.settings.expected_viewers));
  }
  [[nodiscard]] std::vector<TrackAudience> list_audiences() const override {
    std::vector<TrackAudience> audiences;
    for (const auto& [id, track] : tracks_) {
      if (track.stream != nullptr)
        audiences.push_back({id, track.stream->name, context_.ledger.get_lease_count(id)});
    }
    return audiences;
  }
  void set_revoked_nodes(std::set<std::uint64_t> node_ids) override {
    feeds_.close_feeds(node_ids);
    revoked_nodes_ = std::move(node_ids);
  }
  void set_revoked_viewers(std::set<std::uint64_t> viewer_ids) override {
    context_.server.set_revoked_viewers(std::move(viewer_ids));
  }
  void set_site_list(Bytes signed_list) override {
    if (site_list_.set_signed_list(std::move(signed_list),
                                   context_.config.keys->list_origin_keys())) {
      exchange_.set_sites(site_list_.get_cluster());
      streams_.set_sites(site_list_.get_cluster());
    }
  }
  void set_overflow_url(std::optional<std::string> url) override {
    context_.overflow_url = std::move(url).value_or(context_.settings.overflow_url);
  }
  void set_rollout(double fraction) override { context_.rollout.set_fraction(now_, fraction); }
  void set_ended_streams(std::set<std::string> stream_names) override {
    players_.set_ended_streams(now_, stream_names);
  }
  [[nodiscard]] std::map<std::string, std::uint64_t> take_player_byte_counts() override {
    std::map<std::string, std::uint64_t> byte_counts;
    for (const auto& [track_id, total] : context_.queue.get_counters().player_byte_counts) {
      const EdgeTrack* track = context_.tracks.find_track(track_id);
      byte_counts[track != nullptr && track->stream != nullptr ? track->stream->name : ""] +=
          total - std::exchange(taken_byte_counts_[track_id], total);
    }
    const std::uint64_t rehearsal_total = context_.queue.get_counters().rehearsal_byte_count;
    if (const auto count = rehearsal_total - std::exchange(taken_rehearsal_count_, rehearsal_total))
      byte_counts.emplace(rehearsal_match_name, count);
    return byte_counts;
  }
  void set_draining(bool is_draining) override { is_draining_ = is_draining; }
  [[nodiscard]] bool is_drained() const override {
    return is_draining_ && feeds_.get_feed_count() == 0 && !players_.has_direct_stripes() &&
           context_.ledger.get_lease_count() == 0;
  }

 private:
  void handle_open(TimePoint /*now*/, PeerIndex peer) override {
    opener_.add_channel(context_.server.get_connection_id(peer), peer,
                        context_.server.get_peer(peer).keys.client_key);
  }

  void handle_message(TimePoint now, PeerIndex peer, ByteView bytes) override {
    const PeerRole role = context_.server.get_peer(peer).role;
    if (role == PeerRole::fog && revoked_nodes_.contains(context_.server.get_peer(peer).id)) {
      return feeds_.handle_close(peer);
    }
    const std::optional<ControlMessage> message = decode_control_message(bytes);
    if (!message) return;
    if (role == PeerRole::viewer) {
      players_.handle_message(now, peer, *message);
    } else if (role == PeerRole::fog && std::holds_alternative<FeedUpdate>(*message)) {
      feeds_.handle_update(now, peer, std::get<FeedUpdate>(*message));
    } else if (role == PeerRole::server && std::holds_alternative<HeadroomReport>(*message)) {
      const auto& request = std::get<HeadroomReport>(*message);
      overload_.merge_report(now, request);
      HeadroomReport reply = make_report();
      reply.request_time = request.request_time;
      context_.send_message(peer, reply);
    }
    egress_.handle_message(now, peer, *message);
    send_site_list_page(now, peer, std::get_if<PlayerUpdate>(&*message));
    send_site_list_page(now, peer, std::get_if<FeedUpdate>(&*message));
  }

  void send_site_list_page(TimePoint now, PeerIndex peer, const auto* update) {
    if (update == nullptr) return;
    const auto page = site_list_.make_page(now, update->site_list.value_or(SiteListProgress{}));
    if (page) context_.send_message(peer, *page);
  }

  void handle_close(TimePoint /*now*/, PeerIndex peer) override {
    opener_.remove_channel(context_.server.get_connection_id(peer));
    context_.queue.cancel_all(peer);
    feeds_.handle_close(peer);
    egress_.handle_close(peer);
    players_.handle_close(peer);
  }

  void handle_chunk(TimePoint now, const ChunkHeader& header, TimePoint origin_time,
                    Bytes sealed_chunk) override {
    EdgeTrack& track = context_.tracks.add_track(header.track_id);
    if (header.sequence > track.store.get_latest_header().sequence) {
      track.meter.add_chunk(header, sealed_chunk.size());
      track.latest_origin_time = origin_time;
      ++track.sample_chunk_count;
      update_capacity();
    }
    track.switch_points.add_chunk(header, origin_time);
    track.store.add_chunk(header, origin_time, std::move(sealed_chunk),
                          follower_.get_clock_uncertainty(now));
    track.store.remove_expired(now);
    if (track.store.find_chunk(header.sequence) == nullptr) return;
    feeds_.push_chunk(header);
    // A busy edge leaves the start of a long outage to repairs, or all later chunks would be late
    // too.
    const Duration backlog = scale_duration(
        sequencer_.get_held_duration(track.id, origin_time),
        context_.ledger.get_load() / std::max(ByteRate{1}, context_.ledger.get_capacity()));
    if (backlog > get_discard_backlog(context_.settings)) return;
    players_.push_chunk(now, header);
  }

  // Otherwise players would wait for the chunk until its successor's deadline.
  void handle_expired_chunk(const ChunkHeader& header) override {
    context_.tracks.add_track(header.track_id).store.mark_expired(header.sequence);
  }

  void handle_index_change(TimePoint /*now*/) override { has_unsaved_records_ = true; }

  // The origins remember what this edge has committed, for the players that miss its restart.
  void prepare_poll(OriginPoll& poll) override {
    if (context_.ledger.has_been_warm())
      poll.committed_rate = context_.ledger.get_lasting_rate().to_bitrate();
  }
  void handle_status(TimePoint /*now*/, const OriginStatus& status) override {
    context_.ledger.add_previous_commitments(
        {status.previous_committed_rate.get_bytes_per_second()}, status.previous_commitment_age);
  }

  // A pause ends with the probe of a tick.
  [[nodiscard]] TimePoint get_send_time() const {
    return egress_.is_paused() ? infinite_future : context_.queue.get_next_timeout();
  }

  void advance_time(TimePoint now) {
    now_ = now;
    egress_.advance_time(now, context_.queue.get_next_timeout() != infinite_future);
  }

  void run_tick() {
    tick_time_ = now_ + tick_interval;
    sequencer_.run_tick(now_);
    save_index();
    context_.queue.release_overdue_stripes(now_);
    measure_egress();
    for (auto& [id, track] : tracks_) track.store.remove_expired(now_);
    context_.is_unavailable = is_draining_ || !follower_.is_current(now_) || !has_stream();
    // Before the first chunk, only players from before a restart need time to request their
    // stripes.
    if (is_draining_ || !follower_.is_current(now_) || (!has_stream() && has_audience()))
      warm_time_ = now_ + warm_up_duration;
    context_.origin_answer_time = std::max(TimePoint{}, follower_.get_confirmation_time());
    spare_neighbor_id_ = exchange_.find_spare_neighbor(now_, context_.random);
    context_.referral_site_id =
        exchange_.choose_referral(now_, context_.is_unavailable, context_.random);
    relayed_join_referral_ = exchange_.choose_join_referral(now_, context_.random);
    players_.get_queue().set_referral(relayed_join_referral_);
    exchange_.update_detector(now_, make_report(), overload_, follower_.are_origins_silent(now_));
    follower_.set_local_overload(overload_.get_history());
    renditions_.set_remote_audience(exchange_.estimate_audience(now_));
    update_conditions();
    players_.run_tick(now_);
    streams_.send_claims(now_, players_.get_limiter().collect_claims(now_));
    if (now_ >= maintenance_time_) {
      maintenance_time_ = now_ + maintenance_interval;
      measure_saturation();
      players_.run_maintenance(now_);
    }
    if (now_ >= report_time_) {
      report_time_ = now_ + report_interval;
      measure_population();
      exchange_.send_reports(now_, make_report());
    }
    if (now_ - sweep_time_ >= sweep_interval) run_sweep();
  }

  void update_conditions() {
    context_.ledger.set_fog_stripes_verified(now_ - break_time_ > warm_up_duration);
    const OverloadHistory remote_history =
        exchange_.has_silent_neighbor(now_) ? follower_.get_cluster_overload() : OverloadHistory{};
    const bool is_overloaded = overload_.is_overloaded(now_, remote_history);
    context_.may_have_starved_players = context_.ledger.get_starved_count() > 0 ||
                                        exchange_.has_starved_players(now_) || is_overloaded ||
                                        exchange_.has_silent_neighbor(now_) || now_ < warm_time_;
    context_.ledger.set_conditions(
        now_, {.foreign_rate = exchange_.get_deficit_share(now_, get_largest_stream_rate()),
               .backlog = context_.get_excess_backlog(),
               .stream_backlog = context_.tracks.get_largest_track().meter.get_backlog(),
               .is_available = !context_.is_unavailable,
               .is_warm = now_ >= warm_time_,
               .are_joins_frozen = are_joins_frozen_,
               .has_debt = renditions_.has_own_lowered_players() ||
                           exchange_.has_uncovered_players(now_) || is_overloaded});
  }

  void measure_population() {
    Ledger& ledger = context_.ledger;
    const auto [node_count, size_variation, load_variation] = feeds_.measure_population();
    feed_count_ = node_count;
    const double other_node_count = exchange_.estimate_sum(now_, &HeadroomReport::feed_count);
    ledger.set_fog_population(node_count + other_node_count, size_variation, load_variation);
    const auto get_share = [](double own_count, double other_count) {
      return 1 / (1 + other_count / std::max(1.0, own_count));
    };
    ledger.set_client_shares(get_share(ledger.get_lease_count(),
                                       exchange_.estimate_sum(now_, &HeadroomReport::player_count)),
                             get_share(node_count, other_node_count));
  }

  void measure_egress() {
    egress_.update_estimate(now_, context_.ledger.get_load().to_bitrate());
    context_.is_egress_delayed = egress_.is_delayed();
    if (egress_.is_saturated()) overload_.record_saturation(now_);
    update_capacity();
  }

  void measure_saturation() {
    const std::uint64_t sent_count = context_.paced_network.get_sent_byte_count();
    sent_byte_counts_.emplace_back(now_, sent_count);
    const auto [start_time, start_count] = sent_byte_counts_.front();
    if (now_ - start_time < saturation_window) return;
    sent_byte_counts_.pop_front();
    if (static_cast<double>(sent_count - start_count) >
        saturated_utilization * get_sustained_rate(egress_.get_capacity()) *
            to_seconds(now_ - start_time)) {
      overload_.record_burst(now_);
      if (now_ - unsaturated_time_ > max_burst_duration) overload_.record_saturation(now_);
    } else {
      unsaturated_time_ = now_;
    }
  }

  void run_sweep() {
    const double elapsed = to_seconds(now_ - std::exchange(sweep_time_, now_));
    context_.server.close_idle_channels(now_);
    save_stream_names();
    const std::uint64_t byte_count = context_.paced_network.get_control_byte_count();
    const ByteRate rate{
        static_cast<double>(byte_count - std::exchange(control_byte_count_, byte_count)) / elapsed};
    control_rate_ += (rate - control_rate_) * control_rate_gain;
    sample_repairs();
  }

  void save_index() {
    if (!has_unsaved_records_ || now_ < index_save_time_ || !context_.config.save_index) return;
    has_unsaved_records_ = false;
    index_save_time_ = now_ + min_index_save_interval;
    context_.config.save_index(follower_.get_index());
  }

  void save_stream_names() {
    EdgeConfig& config = context_.config;
    std::vector<std::string> names;
    for (const CatalogStream& stream : follower_.get_catalog_store().get_catalog().streams)
      names.push_back(stream.name);
    if (names.empty() || names == config.stream_names) return;
    config.stream_names = names;
    if (config.save_stream_names) config.save_stream_names(names);
  }

  void sample_repairs() {
    if (std::ranges::all_of(tracks_, [](const auto& entry) {
          return entry.second.sample_chunk_count < min_repair_sample_chunk_count;
        })) {
      return;
    }
    ByteRate rate;
    for (auto& [id, track] : tracks_) {
      if (track.sample_chunk_count == 0) continue;
      track.sample_repair_count -=
          std::min(track.sample_repair_count, std::exchange(track.sample_omitted_count, 0));
      rate += track.meter.get_planning_cost().rate *
              static_cast<double>(std::exchange(track.sample_repair_count, 0)) /
              static_cast<double>(std::exchange(track.sample_chunk_count, 0));
    }
    context_.ledger.add_repair_sample(rate);
  }

  void update_capacity() {
    const Catalog& catalog = follower_.get_catalog_store().get_catalog();
    context_.tracks.update_streams(now_, catalog);
    // Players may hold leases on a track of which this edge has had no chunk.
    for (auto& [id, track] : tracks_) {
      if (track.stream == nullptr) continue;
      if (track.is_live && now_ - track.latest_origin_time > min_break_duration) {
        track.meter.set_declared_rate(std::max(track.mean_rate, track.planning_rate));
        if (context_.ledger.get_lease_count(id) > 0) break_time_ = now_;
      }
      context_.ledger.set_track_stopped(id, track.is_stopped);
      context_.ledger.set_stripe_rate(
          id, track.get_stream_rate() > ByteRate{}
                  ? track.meter.get_planning_cost().rate
                  : get_stripe_cost(context_.settings, track.planning_rate).rate);
    }
    if (context_.tracks.get_stream_count() == 0) return;
    // The backlog of a shorter loss can still be sent in time.
    context_.has_lost_capacity =
        egress_.get_shortfall_duration(now_) > get_discard_backlog(context_.settings);
    for (const auto& [id, track] : tracks_)
      context_.has_lost_capacity |= track.is_live && track.meter.is_above_declared_rate();
    context_.ledger.set_capacity(ByteRate{get_sustained_rate(egress_.get_capacity())} -
                                 control_rate_);
    context_.queue.set_capacity_lost(context_.has_lost_capacity);
  }

  [[nodiscard]] bool has_stream() const { return context_.tracks.get_largest_track().is_live; }
  [[nodiscard]] bool has_audience() const {
    return context_.ledger.get_lease_count() > 0 ||
           exchange_.estimate_sum(now_, &HeadroomReport::player_count) > 0;
  }

  [[nodiscard]] ByteRate get_largest_stream_rate() const {
    return context_.ledger.get_stripe_rate(context_.tracks.get_largest_track().id) *
           data_stripe_count;
  }

  [[nodiscard]] HeadroomReport make_report() const {
    const Ledger& ledger = context_.ledger;
    // Silent players and a silent neighbor are each only a suspicion, and stop no joins together.
    const std::size_t silent_count =
        overload_.is_any_edge_saturated(now_) ? players_.get_silent_count() : 0;
    const ByteRate capacity = ledger.get_admission_capacity();
    const ByteRate stream_rate = get_largest_stream_rate();
    HeadroomReport report{
        .committed_rate = ledger.get_claimed_rate().to_bitrate(),
        .capacity = context_.is_unavailable ? Bitrate{} : capacity.to_bitrate(),
        .has_starved_players = ledger.get_starved_count() > 0,
        .feed_count = feed_count_,
        .player_count = static_cast<std::uint32_t>(ledger.get_lease_count()),
        .skipping_count = static_cast<std::uint32_t>(players_.get_skipping_count() + silent_count),
        .has_spare_stream = !context_.is_unavailable && ledger.get_load() + stream_rate < capacity,
        .referral_site_id = spare_neighbor_id_,
        .impaired_count =
            static_cast<std::uint32_t>(players_.get_slow_line_count() + silent_count)};
    report.audience = renditions_.get_report();
    report.serves_all_players =
        ledger.get_rates().unfilled + ledger.get_claimed_rate() - ledger.get_committed() <
        ByteRate{1};
    const std::uint32_t class_mask = players_.get_queue().get_open_class_mask(now_, stream_rate);
    report.join_referral = class_mask != 0 ? JoinReferral{context_.config.site_id, class_mask}
                                           : relayed_join_referral_;
    overload_.fill_report(now_, report);
    return report;
  }

  EdgeContext context_;
  std::map<TrackId, EdgeTrack>& tracks_ = context_.tracks.get_tracks();
  PacketOpener opener_;
  ClientIdentity identity_;
  ChunkSequencer sequencer_{context_.settings, *this};
  OriginFollower follower_;
  HeadroomExchange exchange_;
  SiteListServer site_list_;
  PathProbeResponder probes_;
  FeedService feeds_;
  PlayerService players_;
  RenditionPlanner& renditions_ = players_.get_renditions();
  StreamReporter streams_{context_.config, context_.paced_network,
                          std::bind_front(&StreamLimiter::handle_verdict, &players_.get_limiter())};
  EgressMonitor egress_;
  OverloadDetector overload_;
  std::set<std::uint64_t> revoked_nodes_;
  std::map<TrackId, std::uint64_t> taken_byte_counts_;
  std::uint64_t taken_rehearsal_count_ = 0;
  bool is_draining_ = false;
  bool are_joins_frozen_ = false;
  std::uint32_t feed_count_ = 0;
  std::optional<JoinReferral> relayed_join_referral_;
  std::optional<std::uint32_t> spare_neighbor_id_;
  std::deque<std::pair<TimePoint, std::uint64_t>> sent_byte_counts_;
  ByteRate control_rate_;
  std::uint64_t control_byte_count_ = 0;
  TimePoint now_;
  TimePoint warm_time_;
  TimePoint sweep_time_;
  TimePoint unsaturated_time_;
  bool has_unsaved_records_ = false;
  TimePoint index_save_time_ = infinite_past;  // The earliest of the next save.
  TimePoint break_time_ = infinite_past;       // When a track with players was last in a break.
  TimePoint tick_time_;
  TimePoint maintenance_time_;
  TimePoint report_time_;
};

}  // namespace

std::unique_ptr<Edge> create_edge(EdgeConfig config, Network& network, TimePoint now) {
  return std::make_unique<EdgeImpl>(std::move(config), network, now);
}

}  // namespace fogrelay::edge
