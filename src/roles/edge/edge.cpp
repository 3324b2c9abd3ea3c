#include "roles/edge/edge.h"

#include <atomic>
#include <utility>

#include "roles/edge/admission_controller.h"
#include "roles/edge/capacity/egress_monitor.h"
#include "roles/edge/egress/feed_service.h"
#include "roles/edge/egress/reply_batch.h"
#include "roles/edge/packet_opener.h"
#include "roles/edge/players/player_service.h"
#include "roles/edge/players/stream_reporter.h"
#include "roles/edge/stream/chunk_sequencer.h"
#include "roles/edge/stream/origin_follower.h"
#include "transport/path_probe.h"
#include "transport/site_list.h"
#include "wire/credentials.h"
#include "wire/index_query.h"
#include "wire/stream_access.h"

namespace fogrelay::edge {
namespace {

constexpr Duration tick_interval = 25ms;
constexpr Duration maintenance_interval = 250ms;
constexpr Duration sweep_interval = 1s;
constexpr Duration pause_threshold = 1s;
constexpr Duration stall_threshold = 2 * tick_interval;
constexpr Duration stale_input_duration = 250ms;
constexpr Duration min_break_duration = 1s;  // Without a chunk.
constexpr std::uint64_t min_repair_sample_chunk_count = 4;
constexpr double control_rate_gain = 0.2;

class EdgeImpl final : public Edge, ChannelListener, ChunkListener {
 public:
  EdgeImpl(EdgeConfig config, Network& network, TimePoint now)
      : context_(std::move(config), network, *this, now),
        replies_(context_.paced_network, network),
        identity_(context_.config.keys, context_.random),
        follower_(*context_.config.cluster, context_.config.origins, identity_,
                  context_.paced_network, sequencer_, now),
        site_list_(*context_.config.cluster, context_.config.egress_cap),
        probes_(context_.paced_network, context_.config.egress_cap,
                std::bind_front(&PlayerService::try_use_padding_allowance, &players_)),
        feeds_(context_),
        players_(context_, follower_.get_catalog_store(), follower_.get_index()),
        egress_(context_.config.egress_cap, context_.paced_network, context_.server),
        admission_(context_, identity_, players_, feeds_, now),
        now_(now),
        sweep_time_(now) {
    context_.content_keys = &follower_.get_content_keys();
    context_.index = &follower_.get_index();
    context_.config.get_committed_match = std::bind_front(&StreamIndex::get_match, context_.index);
    follower_.restore_index(std::move(context_.config.index), context_.config.save_record);
    follower_.restore_program_choices(context_.config.program_choices,
                                      context_.config.save_program_choices);
  }

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    advance_time(now);
    if (has_packet_type(datagram, PacketType::index_query)) {
      const Bytes reply =
          answer_index_query(follower_.get_index(), datagram, [&](TrackId id, Duration age) {
            const EdgeTrack* track = context_.tracks.find_track(id);
            return track != nullptr ? track->store.find_expired_sequence(now - age)
                                    : SequenceNumber{};
          });
      if (!reply.empty()) context_.paced_network.send(source, reply, {});
    } else if (!follower_.handle_datagram(now, source, datagram) &&
               !admission_.handle_datagram(now, source, datagram) &&
               !probes_.handle_datagram(now, source, datagram) &&
               !streams_.handle_datagram(now, datagram)) {
      context_.server.handle_datagram(now, source, datagram);
    }
  }

  [[nodiscard]] DecodeResult decode_datagram(ByteView datagram, Bytes& output) const override {
    const DecodeResult result = opener_.decode_datagram(datagram, output);
    // In a surge, players pace their requests, and a repair finishes the rendition that they leave.
    return result == DecodeResult::sheddable && has_surge_.load(std::memory_order_relaxed)
               ? DecodeResult::essential
               : result;
  }

  // A request costs more in cache misses than in instructions, so those of a batch overlap.
  void handle_decoded(TimePoint now, std::span<const DecodedDatagram> datagrams) override {
    advance_time(now);
    constexpr std::size_t prefetch_distance = 3;
    const auto prefetch_sender = [&](std::size_t index) {
      if (index >= datagrams.size()) return;
      const PeerIndex peer = PacketOpener::read_message(datagrams[index].bytes).peer;
      context_.server.prefetch_channel(peer);
      context_.queue.prefetch_peer(peer);
      players_.prefetch_session(peer);
    };
    for (std::size_t index = 0; index < prefetch_distance; ++index) prefetch_sender(index);
    context_.batch_backlog = context_.get_excess_backlog();
    context_.server.set_reply_sink(&replies_);
    for (std::size_t index = 0; index < datagrams.size(); ++index) {
      prefetch_sender(index + prefetch_distance);
      const auto& [source, bytes] = datagrams[index];
      context_.server.handle_opened(now, source, PacketOpener::read_message(bytes));
    }
    context_.server.set_reply_sink(nullptr);
    context_.batch_backlog.reset();
    replies_.flush_replies();
  }

  void handle_timeout(TimePoint now) override {
    advance_time(now);
    if (now >= follower_.get_next_timeout()) follower_.handle_timeout(now);
    const bool is_tick_due = now >= tick_time_;
    if (is_tick_due) run_tick();
    if (now >= get_send_time()) context_.queue.send_stripes(now);
    // The estimator assumes that a probe follows everything else that is sent at the same time.
    if (is_tick_due) egress_.send_probe(now, context_.queue.lacks_cpu_time());
  }

  void handle_resume(TimePoint now, Duration pause_duration) override {
    context_.server.handle_resume(now, pause_duration);
    identity_.record_pause(now);
    if (pause_duration > stall_threshold)
      context_.stale_input_end_time = now + stale_input_duration;
    advance_time(now);
    if (pause_duration <= pause_threshold) return;
    admission_.restart_warm_up(now);
    run_tick();
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::max(now_, std::min({tick_time_, follower_.get_next_timeout(), get_send_time()}));
  }

  bool reserve_upload(TimePoint now, std::size_t wire_size, TrafficClass kind) override {
    if (now != now_) advance_time(now);
    return context_.paced_network.reserve_upload(wire_size, kind);
  }

  void shut_down(TimePoint /*now*/) override {}  // Clients fail over; a drain moves them first.

  [[nodiscard]] bool is_ready() const override {
    return !context_.is_unavailable && admission_.is_warm(now_);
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

  void set_joins_frozen(bool is_frozen) override { admission_.set_joins_frozen(now_, is_frozen); }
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
      admission_.set_sites(site_list_.get_cluster());
      streams_.set_sites(site_list_.get_cluster());
    }
  }
  void set_overflow_url(std::optional<std::string> url) override {
    context_.overflow_url = std::move(url).value_or(context_.settings.overflow_url);
  }
  void replace_origins(const std::vector<Address>& origins) override {
    follower_.replace_origins(origins);
  }
  void set_rollout(double fraction) override { context_.rollout.set_fraction(now_, fraction); }
  [[nodiscard]] MatchTable get_committed_matches() const override {
    MatchTable matches;
    for (const std::string& name : context_.config.stream_names)
      matches.set_serial(name, context_.index->get_match(derive_stream_id(name)).serial);
    return matches;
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
  [[nodiscard]] const ClusterInfo& get_cluster() const override { return site_list_.get_cluster(); }
  void send_file_message(TimePoint now, std::uint32_t site_id,
                         const ControlMessage& message) override {
    advance_time(now);
    const auto site = std::ranges::find(get_cluster().sites, site_id, &Site::id);
    if (site != get_cluster().sites.end())
      admission_.get_exchange().send_message(now, *site, message);
  }
  void set_file_handler(std::function<void(const ControlMessage&)> handler) override {
    handle_file_message_ = std::move(handler);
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
      admission_.handle_report(now, peer, std::get<HeadroomReport>(*message));
    } else if (role == PeerRole::server && handle_file_message_) {
      handle_file_message_(*message);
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
                          follower_.get_clock_uncertainty(now, header.sequence.get_epoch()));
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

  void handle_index_change(TimePoint now) override { players_.follow_matches(now); }

  void prepare_poll(OriginPoll& poll) override { admission_.prepare_poll(poll); }
  void handle_status(TimePoint now, const OriginStatus& status) override {
    admission_.handle_status(now, status);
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
    context_.queue.release_overdue_stripes(now_);
    measure_egress();
    for (auto& [id, track] : tracks_) track.store.remove_expired(now_);
    context_.is_unavailable = is_draining_ || !follower_.is_current(now_) || !has_stream();
    // Before the first chunk, only players from before a restart need time to request their
    // stripes.
    if (is_draining_ || !follower_.is_current(now_) ||
        (!has_stream() && admission_.has_audience(now_)))
      admission_.restart_warm_up(now_);
    context_.origin_answer_time = std::max(TimePoint{}, follower_.get_confirmation_time());
    admission_.run_tick(now_, {get_sustained_rate(egress_.get_capacity())},
                        follower_.are_origins_silent(now_));
    players_.run_tick(now_);
    if (const bool has_surge = context_.surge.has_surge(now_); has_surge != has_surge_)
      has_surge_ = has_surge;
    streams_.send_claims(now_, players_.get_limiter().collect_claims(now_));
    if (now_ >= maintenance_time_) {
      maintenance_time_ = now_ + maintenance_interval;
      feeds_.release_silent_supply(now_);
      players_.run_maintenance(now_);
    }
    if (now_ - sweep_time_ >= sweep_interval) run_sweep();
  }

  void measure_egress() {
    egress_.update_estimate(now_, context_.ledger.get_load().to_bitrate());
    context_.is_egress_delayed = egress_.is_delayed();
    if (egress_.is_saturated()) admission_.record_saturation(now_);
    update_capacity();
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
        if (context_.ledger.get_lease_count(id) > 0) admission_.record_break(now_);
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

  EdgeContext context_;
  std::map<TrackId, EdgeTrack>& tracks_ = context_.tracks.get_tracks();
  PacketOpener opener_;
  std::atomic<bool> has_surge_ = false;  // For decode_datagram.
  ReplyBatch replies_;
  ClientIdentity identity_;
  ChunkSequencer sequencer_{context_.settings, *this};
  OriginFollower follower_;
  SiteListServer site_list_;
  PathProbeResponder probes_;
  FeedService feeds_;
  PlayerService players_;
  RenditionPlanner& renditions_ = players_.get_renditions();
  StreamReporter streams_{context_.config, context_.paced_network,
                          std::bind_front(&StreamLimiter::handle_verdict, &players_.get_limiter())};
  EgressMonitor egress_;
  AdmissionController admission_;
  std::set<std::uint64_t> revoked_nodes_;
  std::map<TrackId, std::uint64_t> taken_byte_counts_;
  std::uint64_t taken_rehearsal_count_ = 0;
  std::function<void(const ControlMessage&)> handle_file_message_;
  bool is_draining_ = false;
  ByteRate control_rate_;
  std::uint64_t control_byte_count_ = 0;
  TimePoint now_;
  TimePoint sweep_time_;
  TimePoint tick_time_;
  TimePoint maintenance_time_;
};

}  // namespace

std::unique_ptr<Edge> create_edge(EdgeConfig config, Network& network, TimePoint now) {
  return std::make_unique<EdgeImpl>(std::move(config), network, now);
}

}  // namespace fogrelay::edge
