#include "roles/player/player.h"

#include "base/input_deferral.h"
#include "roles/player/delivery_metrics.h"
#include "roles/player/edges/edge_client.h"
#include "roles/player/edges/tcp_port_selector.h"
#include "roles/player/edges/transport_selector.h"
#include "roles/player/fog/scheduler_client.h"
#include "roles/player/match_end.h"
#include "roles/player/match_follower.h"
#include "roles/player/renditions/link_prober.h"
#include "roles/player/renditions/rendition_switcher.h"
#include "roles/player/repair/repair_scheduler.h"
#include "roles/player/repair/request_hedger.h"
#include "roles/player/status_notices.h"
#include "wire/index_query.h"

namespace fogrelay::player {
namespace {

constexpr Duration min_tick_interval = 10ms;
constexpr std::int64_t ticks_per_chunk = 6;
constexpr Duration max_tick_deferral = 100ms;
constexpr Duration max_discovery_duration = 1200ms;
constexpr Duration max_join_tick_interval = 150ms;
constexpr Duration pause_threshold = 700ms;
constexpr Duration fetch_poll_interval = 100ms;
constexpr Duration idle_poll_interval = 250ms;
// A WebRTC handshake delivers about 1.5 kB, which takes 0.1 s at this rate.
constexpr Bitrate rate_per_handshake{125'000};
constexpr std::uint64_t min_fog_batch_size = 4;  // A smaller one needs direct stripes for longer.
constexpr Duration min_corruption_report_interval = 200ms;

// With this supply, the player requests no direct stripe.
FogSupply make_complete_supply() {
  const StripeSet stripes = StripeSet{all_data_stripes_mask} << data_stripe_count;
  return {stripes, stripes, stripes, stripes};
}

class PlayerImpl final : public Session {
 public:
  PlayerImpl(PlayerConfig config, Network& network, const SessionContext& context, TimePoint now,
             PlayerHooks hooks)
      : config_(std::move(config)),
        hooks_(std::move(hooks)),
        settings_(config_.cluster->settings),
        network_(network, settings_.edge_web_port, now),
        output_(context.output),
        random_(config_.random_seed),
        sites_(*config_.cluster, config_.ranking_key.value_or(random_.generate_integer()),
               config_.location, config_.resolve_address),
        identity_(PeerRole::viewer, config_.token, config_.cluster->server_public_key, random_,
                  config_.cluster->origin_public_key),
        timeline_(*config_.cluster, hooks_, network_, random_, context.log),
        edges_(sites_.get_sites(SiteService::edge), identity_, network_, lease_, timeline_),
        schedulers_(config_, sites_, identity_, network_, random_, fog_),
        transport_(settings_, network_, random_, client_, now),
        next_timeout_(now),
        tick_time_(now) {
    hooks_.trusted_keys = &identity_.keys;
    lease_.accept_queue_lease(context.previous_lease);
  }

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    network_.set_time(now);
    const auto is_in_gap = [this] {
      return timeline_.get_log().is_in_gap(timeline_.get_stream().get_track_id());
    };
    const bool was_in_gap = is_in_gap();
    if (const std::optional<Address> peer = network_.translate_source(source))
      dispatch_datagram(now, *peer, datagram);
    // The chunk that has ended a gap may be overdue itself, and a tick then reports the next gap.
    if (was_in_gap && !is_in_gap()) {
      next_timeout_ = now;
      can_defer_tick_ = false;
    }
  }

  void dispatch_datagram(TimePoint now, const Address& source, ByteView datagram) {
    if (const std::optional<IndexUpdate> update = parse_index_reply(datagram))
      return handle_index_reply(now, source, *update);
    if (is_stopped_ || transport_.handle_datagram(now, source, datagram)) return;
    const std::optional<StripePacket> packet = parse_stripe_packet(datagram);
    if (packet) {
      link_.add_packet(now, *packet, datagram.size() + ipv4_udp_overhead);
      handle_retired_stripe(now, source, *packet);
    } else {
      link_.add_control_packet(now, datagram.size() + ipv4_udp_overhead);
    }
    EdgeConnection* edge = edges_.find_server(source);
    if (packet && edge == nullptr) {
      fog_.handle_stripe_packet(now, *packet);
    } else if (has_packet_type(datagram, PacketType::subscription_status)) {
      timeline_.handle_index_update(now, fog_.handle_status_packet(now, source, datagram),
                                    identity_.keys.get_accepted_origin_keys());
    } else if (has_packet_type(datagram, PacketType::punch)) {
      fog_.handle_punch(now, source, datagram);
    } else if (packet) {
      if (const auto stripe = timeline_.handle_edge_stripe(now, *edge, *packet))
        edges_.record_stripe(now, *edge, *stripe);
    } else if (edge != nullptr) {
      handle_edge_control(now, *edge, datagram);
    } else if (schedulers_.handle_datagram(now, source, datagram)) {
      if (transport_.handle_answer(now, source.transport)) reconnect_edges(now);
      next_timeout_ = now;
      can_defer_tick_ = false;
    } else if (edges_.is_late_cookie(now, source, datagram)) {
      handle_late_cookie(now, source, datagram);
    }
  }

  void handle_timeout(TimePoint now) override {
    network_.set_time(now);
    if (now < next_timeout_ || stop_if_denied(now)) return;
    if (client_.end_expired_session(now, std::exchange(tick_time_, now))) restart_join(now);
    can_defer_tick_ = false;
    const bool has_switched = transport_.check_transport(now, link_);
    if (has_switched) change_transport(now);
    if (can_use_fog()) schedulers_.locate_site(now);
    update_sites(now, has_switched && !transport_.has_reached_server());
    if (std::exchange(needs_hello_, false) && !lease_.is_active()) schedulers_.send_hello();
    notices_.report_network_state(now, transport_, link_);
    notices_.report_denial(now);
    if (match_end_.run_tick(now)) return output_.report_notice(PlayerNotice::ended, {});
    if (!client_.is_discovery_complete())
      client_.set_nat_type(schedulers_.detect_nat_type(edges_.get_current()));
    timeline_.run_tick(now);
    if (lease_.is_active())
      LinkProber{settings_, timeline_, client_, link_}.run_tick(now, switcher_.is_lowering());
    if (switcher_.run_tick(now)) start_track(now);
    if (!lease_.is_active()) {
      if (report_time_ && now >= *report_time_ + report_interval_) send_report(now);
      next_timeout_ = std::min(client_.run_join(now), now + max_join_tick_interval);
      return;
    }
    next_timeout_ =
        now +
        std::max(min_tick_interval,
                 is_busy() ? 0us : timeline_.get_stream().get_chunk_interval() / ticks_per_chunk);
    // A line that proves too slow could not shed new sources in time.
    must_avoid_sources_ = link_.is_insufficient() || switcher_.is_link_overloaded() ||
                          has_backlog(now) ||
                          (link_.awaits_measurement() && !timeline_.has_released() &&
                           !client_.is_discovery_complete());
    if (can_use_fog() && !must_avoid_sources_) {
      run_fog_tick(now);
    } else if (transport_.may_udp_return(now)) {
      fog_.run_tick(now, false);
    } else if (fog_.has_sources()) {
      fog_.leave_all(now);  // An assignment may also arrive after the change to TCP.
    }
    if (timeline_.needs_relayed_index(now))
      fog_.request_index(now, timeline_.make_index_requests().front());
    const FogSupply& supply = fog_.get_supply();
    const bool has_connected = schedulers_.has_searched() && supply.live == supply.expected;
    if (!client_.is_discovery_complete()) check_discovery(now, has_connected);
    const bool is_in_discovery = !client_.is_discovery_complete();
    planned_supply_ = must_avoid_sources_ && (!is_in_discovery || !timeline_.has_released())
                          ? make_complete_supply()
                          : supply;
    // Without sources, only statuses name the new chunks.
    if (link_.get_rate() && (must_avoid_sources_ || is_in_discovery)) {
      edges_.get_current().expedite_request(
          now, std::max(link_.is_insufficient() ? idle_poll_interval : fetch_poll_interval,
                        link_.get_min_poll_interval()));
    }
    client_.run_tick(now, planned_supply_,
                     RequestHedger{timeline_.get_current(), client_}.select_stream_edges(now));
    report_starvation(now);
    request_repairs(now);
    can_defer_tick_ = client_.is_discovery_complete() && has_connected && !is_busy();
    if (!report_time_ || now >= *report_time_ + report_interval_ ||
        (fog_.has_new_corruption_report() &&
         now >= *report_time_ + min_corruption_report_interval)) {
      send_report(now);
    }
  }

  void handle_resume(TimePoint now, Duration pause_duration) override {
    if (pause_duration > pause_threshold) transport_.restart_silence(now);
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    if (!can_defer_tick_) return next_timeout_;
    // With no chunk to repair, the next chunk's first stripe starts the next tick. A repair that
    // waits for the chunk's earliest release still starts before that of its slowest stripe would.
    const TimePoint latest_time =
        next_timeout_ + std::min(timeline_.get_stream().get_chunk_interval(), max_tick_deferral);
    return timeline_.get_assembler().has_pending_work()
               ? std::clamp(timeline_.get_assembler().get_earliest_release_time(), next_timeout_,
                            latest_time)
               : latest_time;
  }

  // Only ticks start repairs, so between them only the stripe that completes a chunk is urgent.
  [[nodiscard]] bool can_defer_input() const override {
    return can_defer_tick_ && timeline_.get_assembler().is_far_from_release() &&
           (next_timeout_ - tick_time_ <= max_input_delay ||
            next_timeout_ <= timeline_.get_assembler().get_earliest_release_time());
  }

  void shut_down(TimePoint now) override {
    if (!is_shut_down_ && lease_.is_active() && !notices_.find_session_denial(now))
      timeline_.end_session(now);
    is_shut_down_ = true;
    send_report(now);
    fog_.leave_all(now);
    schedulers_.send_final_receipts(now);
    client_.leave_edges(now);
    schedulers_.close_channels();
  }

  [[nodiscard]] bool is_ready() const override { return timeline_.get_counters().played_count > 0; }

  void set_token(std::string token) override {
    if (token == identity_.token) return;
    identity_.replace_token(std::move(token));
    if (lease_.is_active()) return;
    for (EdgeConnection& edge : edges_) edge.next_request_time = tick_time_;
  }
  void set_max_rate(Bitrate max_rate) override { config_.max_rate = max_rate; }
  void set_excluded_tracks(const std::vector<TrackId>& track_ids) override {
    config_.excluded_track_ids = track_ids;
  }
  [[nodiscard]] const Catalog& get_catalog() const override { return client_.get_catalog(); }
  [[nodiscard]] const ClusterInfo& get_cluster() const override { return sites_.get_cluster(); }
  void set_sites(const ClusterInfo& cluster) override {
    if (cluster.sites != get_cluster().sites) sites_.get_site_list().set_sites(cluster);
  }
  [[nodiscard]] bool are_servers_unreachable() const override {
    return notices_.are_servers_unreachable();
  }
  [[nodiscard]] DownlinkUse get_downlink_use() const override {
    const CatalogTrack* track = find_track(get_catalog(), timeline_.get_stream().get_track_id());
    const std::optional<Bitrate> rate = link_.get_rate();
    if (!lease_.is_active() || track == nullptr || !rate) return {};
    return {*rate, Bitrate::from_bytes_per_second(rate->get_bytes_per_second() *
                                                  link_.get_load(track->mean_rate))};
  }
  [[nodiscard]] bool is_channel_stale(TimePoint now) const override {
    const PlaybackCounters& counters = timeline_.get_counters();
    return !is_stopped_ && counters.played_count + counters.skipped_count > 0 &&
           std::ranges::none_of(edges_, [&](const EdgeConnection& edge) {
             return edge.is_home && edge.echo_time > now - channel_idle_timeout / 2 &&
                    !edge.is_silent(now);
           });
  }
  [[nodiscard]] bool are_edges_silent(TimePoint now) const override {
    return std::ranges::all_of(edges_,
                               [&](const EdgeConnection& edge) { return edge.is_silent(now); });
  }
  [[nodiscard]] bool needs_index_queries() const override {
    return is_shut_down_ || timeline_.get_log().awaits_cutoff() ||
           std::ranges::any_of(edges_, &EdgeConnection::is_denied);
  }
  void send_index_queries(TimePoint now) override {
    network_.set_time(now);
    for (const IndexRequest& request :
         timeline_.get_log().make_open_range_requests(timeline_.get_stream().get_min_rtt())) {
      const Bytes query = encode_index_query(request);
      for (const EdgeConnection& edge : edges_) {
        if (is_shut_down_ || edge.is_denied() || request.query_nonce != 0)
          network_.send(edge.get_server_address(), query, {});
      }
    }
  }
  [[nodiscard]] bool is_rejoining() const override { return lease_.has_ended(); }
  [[nodiscard]] bool is_outside_rollout() const override { return is_outside_rollout_; }
  [[nodiscard]] Bytes get_lease() const override {
    return lease_.get_queue_bytes().empty() ? lease_.get_bytes() : lease_.get_queue_bytes();
  }

  void collect_metrics(MetricSink& sink) const override {
    switcher_.collect_metrics(sink);
    collect_delivery_metrics(timeline_, fog_, client_, sink);
    notices_.collect_metrics(sink);
  }

 private:
  // True while ticks must not be deferred.
  [[nodiscard]] bool is_busy() const {
    return switcher_.get_state() != SwitchState::steady || link_.is_testing() ||
           (link_.get_window_size() && timeline_.count_missing_stripes() > 0);
  }
  [[nodiscard]] bool can_use_fog() const {
    // UDP may be blocked only to the edges, so a player on TCP keeps fog nodes that deliver.
    return !config_.is_edge_only &&
           (edges_.get_current().get_path().can_reach_fog_nodes() ||
            (transport_.may_reach_fog_nodes(tick_time_) && fog_.get_supply().live.any()));
  }
  // True if live stripes would take the share of the line that the older chunks need.
  [[nodiscard]] bool has_backlog(TimePoint now) const {
    const std::optional<std::uint32_t> window_size = link_.get_window_size();
    return window_size && !client_.is_discovery_complete() && !fog_.has_sources() &&
           now - client_.get_discovery_start_time() < 2 * settings_.playout_deadline &&
           (is_previous_track_too_late(now)
                ? timeline_.get_current().count_missing_stripes()
                : timeline_.count_missing_stripes()) > std::max(*window_size, data_stripe_count);
  }

  void check_discovery(TimePoint now, bool has_connected) {
    if (must_avoid_sources_) avoidance_time_ = now;
    const Duration timeout = std::max(max_discovery_duration * (link_.get_rate() ? 2 : 1),
                                      5 * edges_.get_current().get_rtt());
    if (link_.is_insufficient() ||
        (!must_avoid_sources_ &&
         (!can_use_fog() || has_connected || get_fog_batch_size(now) < data_stripe_count ||
          now - std::max(client_.get_discovery_start_time(), avoidance_time_) > timeout))) {
      client_.complete_discovery(now);
      catch_up_end_time_ = now + 2 * timeline_.get_stream().get_chunk_interval();
    }
  }

  void handle_index_reply(TimePoint now, const Address& source, const IndexUpdate& update) {
    if (edges_.find_server(source) == nullptr) return;
    const auto origin_keys = identity_.keys.get_accepted_origin_keys();
    if (update.query_nonce != 0) return timeline_.get_log().resolve_cutoff(update, origin_keys);
    if (is_shut_down_) return timeline_.get_log().update_index(update, origin_keys);
    timeline_.handle_index_update(now, update, origin_keys);
  }

  void handle_retired_stripe(TimePoint now, const Address& source, const StripePacket& packet) {
    for (EdgeConnection& retired : edges_.get_retired_edges(now)) {
      if (retired.get_server_address() == source)
        timeline_.handle_edge_stripe(now, retired, packet);
    }
    timeline_.handle_retired_stripe(now, packet);
  }

  void handle_edge_control(TimePoint now, EdgeConnection& edge, ByteView datagram) {
    next_timeout_ = now;
    can_defer_tick_ = false;
    const Reception reception = client_.handle_control_packet(now, edge, datagram);
    if (const auto* status = reception.find_message<EdgeStatus>())
      handle_status(now, edge, *status);
    if (reception.message) switcher_.handle_message(now, edge, *reception.message);
    if (const auto* refusal = reception.find_message<RepairRefusal>()) {
      for (Subscription* subscription : {timeline_.find_previous(), &timeline_.get_current()}) {
        if (subscription == nullptr) continue;
        RepairScheduler{settings_, *subscription, client_}.handle_refusal(
            now, edges_.get_index(edge), *refusal);
      }
    } else if (const auto* reply = reception.find_message<AuditReply>()) {
      for (const std::uint64_t node_id : timeline_.get_assembler().handle_audit_reply(*reply)) {
        fog_.mark_corrupt(now, node_id);
      }
    }
  }

  void handle_status(TimePoint now, EdgeConnection& edge, const EdgeStatus& status) {
    is_outside_rollout_ |= status.is_outside_rollout;
    if (status.is_admitted && !status.lease.empty()) notices_.set_overflow_url(status.overflow_url);
    match_end_.handle_status(now, edge, status);
    if (status.stream_error == StreamError::ended) return;
    if (!lease_.is_active()) {
      notices_.report_stream_error(status);
    } else if (status.echoed_send_time != 0us && &edge == &edges_.get_current()) {
      link_.add_rtt_sample(now, edge.site.id,
                           now - edge.get_departure_time(TimePoint{status.echoed_send_time}),
                           timeline_.get_stream().get_min_rtt(), status.is_delayed);
    }
  }

  // On a long path, the fallback to other sites or to TCP can precede an edge's first answer.
  void handle_late_cookie(TimePoint now, const Address& source, ByteView cookie) {
    const std::optional<Site> site = sites_.find_edge_site(source);
    if (!site) return;
    if (transport_.handle_answer(now, source.transport)) reconnect_edges(now);
    if (source.transport != transport_.get_transport()) return;
    timeline_.forget_repairs();
    edges_.resume_handshake(now, *site, cookie);
    client_.probe_all_edges(now);
  }

  // Its skips wait out the clock's error. Repairs in that time would only delay the current track.
  [[nodiscard]] bool is_previous_track_too_late(TimePoint now) const {
    const std::optional<TimePoint> origin_time = timeline_.get_assembler().find_held_origin_time();
    return origin_time && now + timeline_.get_stream().get_min_rtt() / 2 >=
                              *origin_time + settings_.playout_deadline;
  }

  void request_repairs(TimePoint now) {
    RepairLimits limits{.catch_up_end_time = catch_up_end_time_,
                        .window_size = link_.get_window_size(),
                        .request_bucket = link_.find_request_bucket()};
    const Duration backlog =
        link_.get_rate() ? link_.get_stripe_duration() * timeline_.count_missing_stripes() : 0us;
    if (Subscription* previous = timeline_.find_previous()) {
      const bool is_too_late = is_previous_track_too_late(now);
      if (!is_too_late)
        RepairScheduler{settings_,
                        *previous,
                        client_,
                        {infinite_past, limits.window_size, limits.request_bucket}}
            .run_tick(now);
      RequestHedger{*previous, client_, backlog}.run_tick(now);
      if (limits.window_size && !is_too_late)
        *limits.window_size -= std::min(*limits.window_size, previous->count_missing_stripes());
    }
    if (!link_.is_insufficient())
      RepairScheduler{settings_, timeline_.get_current(), client_, limits}.run_tick(now);
    RequestHedger{timeline_.get_current(), client_, backlog}.run_tick(now);
  }

  void run_fog_tick(TimePoint now) {
    fog_.set_admission_time(lease_.get_admission_time());
    for (const EdgeConnection& edge : edges_)
      edge_contact_time_ = std::max(edge_contact_time_, edge.echo_time);
    fog_.set_unreported(now - std::max(edge_contact_time_, lease_.get_admission_time()) >
                        settings_.grace_period);
    fog_.set_path_rtt(edges_.get_current().get_rtt());
    // The planner last saw planned_supply_, which is older if a source has been marked since.
    fog_.run_tick(
        now, client_.get_planner().is_complete() && planned_supply_.live == fog_.get_supply().live);
    schedulers_.run_search(now, lease_.get_bytes(), timeline_.get_log().find_published_match(),
                           edges_.get_current(), client_.get_planner(), get_fog_batch_size(now));
  }

  // A browser's handshakes with 20 fog nodes would fill a narrow line's queue. Direct stripes
  // replace the later batches, so a player that the edges refuse connects to all nodes at once.
  [[nodiscard]] std::uint32_t get_fog_batch_size(TimePoint now) const {
    const std::optional<Bitrate> rate = link_.get_rate();
    if (!rate || !edges_.front().get_network().has_socket_per_peer() || notices_.is_starved() ||
        client_.get_planner().is_refused(now)) {
      return data_stripe_count;
    }
    return static_cast<std::uint32_t>(
        std::clamp<std::uint64_t>(rate->bits_per_second / rate_per_handshake.bits_per_second,
                                  min_fog_batch_size, data_stripe_count));
  }

  void start_track(TimePoint now) {
    schedulers_.restart_search();
    catch_up_end_time_.reset();
    notice_skipped_count_ = 0;
    if (!switcher_.has_stepped_down()) return;
    // The first chunks are nearly due, so the player waits for no scheduler.
    client_.complete_discovery(now);
    catch_up_end_time_ = infinite_past;
  }

  void restart_join(TimePoint now) {
    timeline_.run_tick(now);
    timeline_.set_suspended(true);
    fog_.leave_all(now);
    schedulers_.restart_search();
    notices_.clear_starvation();
    catch_up_end_time_.reset();
    reconnect_edges(now);
  }

  void change_transport(TimePoint now) {
    for (Subscription* subscription : {timeline_.find_previous(), &timeline_.get_current()}) {
      if (subscription != nullptr && lease_.is_active())
        RequestHedger{*subscription, client_}.prepare_reconnect(now);
    }
    reconnect_edges(now);
    // A line that is policed on both transports is the same on both.
    if (transport_.get_transport() == Transport::tcp || !link_.is_policed())
      link_ = LinkEstimator{settings_};
  }

  void reconnect_edges(TimePoint now) {
    timeline_.forget_repairs();
    edges_.reconnect_edges(now, transport_.get_transport());
    needs_hello_ = true;
  }

  void update_sites(TimePoint now, bool has_switched_transport) {
    // Silence may mean either a blocked transport or dead sites, so both change together.
    const bool lacks_edges = has_switched_transport || edges_.have_all_timed_out(now);
    const auto [edge_sites, scheduler_sites] = sites_.update_sites(
        now, lacks_edges,
        (lacks_edges && !lease_.is_active()) || schedulers_.have_schedulers_failed(now));
    if (edge_sites) {
      timeline_.forget_repairs();
      client_.set_sites(now, *edge_sites);
    }
    if (scheduler_sites) schedulers_.set_sites(*scheduler_sites);
    needs_hello_ |= scheduler_sites.has_value();
  }

  // Fog nodes and the keys already received would sustain the stream, so the player ends it itself.
  [[nodiscard]] bool stop_if_denied(TimePoint now) {
    const std::optional<DenialCause> cause = notices_.find_session_denial(now);
    if (!cause) return false;
    timeline_.run_tick(now);  // It logs what a late player has missed by now.
    timeline_.release_overdue_chunks(now);
    shut_down(now);
    is_stopped_ = true;
    can_defer_tick_ = false;
    next_timeout_ = infinite_future;
    notices_.report_session_denial(*cause);
    return true;
  }

  void report_starvation(TimePoint now) {
    if (!notices_.report_starvation()) return;
    // A player that is restored before its first skip repairs its gap at full priority.
    const std::uint64_t skipped_count = timeline_.get_assembler().get_counters().skipped_count;
    if (std::exchange(notice_skipped_count_, skipped_count) != skipped_count &&
        !notices_.is_starved()) {
      catch_up_end_time_ = now;
    }
  }

  void send_report(TimePoint now) {
    std::uint32_t scheduler_mask = 0;
    ReceiverReport report = fog_.make_report(now, scheduler_mask);
    if (report_time_) {
      if (hooks_.edit_report) hooks_.edit_report(report);
      schedulers_.send_report(now, report, scheduler_mask);
    }
    schedulers_.send_final_receipts(now);
    report_time_ = now;
    report_interval_ = random_.add_jitter(settings_.report_interval);
  }

  PlayerConfig config_;
  PlayerHooks hooks_;
  const Settings& settings_;
  TcpPortSelector network_;
  PlayerOutput& output_;
  Random random_;
  SiteSelector sites_;
  ClientIdentity identity_;
  PlayerLease lease_{settings_, identity_, output_};
  Timeline timeline_;
  FogSources& fog_ = timeline_.get_fog();
  EdgeSet edges_;
  EdgeClient client_{config_, sites_, random_, lease_, edges_, timeline_};
  MatchEnd match_end_{settings_, timeline_, client_};
  LinkEstimator link_{settings_};
  RenditionSwitcher switcher_{config_, timeline_, client_, link_};
  SchedulerClient schedulers_;
  FogSupply planned_supply_;
  // The player has no fog or direct stripes, and requests chunks at the rate of its line.
  bool must_avoid_sources_ = false;
  TimePoint avoidance_time_ = infinite_past;
  std::optional<TimePoint> catch_up_end_time_;  // As in RepairLimits.
  TransportSelector transport_;
  bool needs_hello_ = true;  // To a scheduler, whose answer reveals the NAT type.
  StatusNotices notices_{config_, output_, lease_, client_, schedulers_.get_schedulers()};
  std::uint64_t notice_skipped_count_ = 0;  // At the last start or end of starvation.
  Duration report_interval_{};
  TimePoint next_timeout_;
  TimePoint tick_time_;
  TimePoint edge_contact_time_ = infinite_past;  // The latest echo_time, also of replaced edges.
  bool can_defer_tick_ = false;
  bool is_shut_down_ = false;
  bool is_stopped_ = false;  // By a denial.
  bool is_outside_rollout_ = false;
  std::optional<TimePoint> report_time_;
};

}  // namespace

std::unique_ptr<Player> create_player(PlayerConfig config, Network& network, PlayerOutput& output,
                                      TimePoint now, PlayerHooks hooks) {
  return follow_matches(
      std::move(config), output, now,
      [&network, hooks = std::move(hooks)](PlayerConfig session_config,
                                           const SessionContext& context, TimePoint time) {
        return std::make_unique<PlayerImpl>(std::move(session_config), network, context, time,
                                            hooks);
      });
}

}  // namespace fogrelay::player
