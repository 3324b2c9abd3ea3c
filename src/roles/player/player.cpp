#include "roles/player/player.h"

#include <fmt/format.h>

#include "base/input_deferral.h"
#include "roles/player/deadline_guard.h"
#include "roles/player/downlink_monitor.h"
#include "roles/player/edge_client.h"
#include "roles/player/match_follower.h"
#include "roles/player/rendition_switcher.h"
#include "roles/player/repair_scheduler.h"
#include "roles/player/scheduler_client.h"
#include "roles/player/transport_selector.h"

namespace fogrelay::player {
namespace {

constexpr Duration min_tick_interval = 10ms;
constexpr std::int64_t ticks_per_chunk = 6;
constexpr Duration max_tick_deferral = 100ms;
constexpr Duration max_discovery_duration = 1200ms;
constexpr Duration max_join_tick_interval = 150ms;
constexpr Duration pause_threshold = 700ms;
constexpr Duration min_accusation_interval = 200ms;

// With this supply, the player requests no direct stripe.
FogSupply make_complete_supply() {
  const StripeSet stripes = StripeSet{all_data_stripes_mask} << data_stripe_count;
  return {stripes, stripes, stripes, stripes};
}

class PlayerImpl final : public Player {
 public:
  PlayerImpl(PlayerConfig config, Network& network, PlayerOutput& output, TimePoint now,
             PlayerHooks hooks)
      : config_(std::move(config)),
        hooks_(std::move(hooks)),
        settings_(config_.cluster->settings),
        output_(output),
        random_(config_.random_seed),
        sites_(*config_.cluster, config_.ranking_key.value_or(random_.generate_integer()),
               config_.location, config_.resolve_address),
        identity_(PeerRole::viewer, config_.token, config_.cluster->server_public_key, random_,
                  config_.cluster->origin_public_key),
        subscription_(config_.cluster->initial_track_id, *config_.cluster, hooks_, network, random_,
                      gate_),
        edges_(sites_.get_sites(SiteService::edge), identity_, network, lease_, stream_),
        schedulers_(config_, sites_, identity_, network, random_, fog_),
        transport_(settings_, network, random_, client_, subscription_, downlink_, now),
        next_timeout_(now),
        tick_time_(now) {
    hooks_.trusted_keys = &identity_.keys;
  }

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    if (is_stopped_ || transport_.handle_datagram(now, source, datagram)) return;
    gate_.advance_time(now);
    const std::optional<StripePacket> packet = parse_stripe_packet(datagram);
    if (packet) switcher_.count_packet(now, *packet, datagram.size() + ipv4_udp_overhead);
    if (packet && packet->header.session_id == get_session_id(stream_.get_track_id())) {
      for (EdgeConnection& retired : edges_.get_retired_edges(now)) {
        if (retired.get_server_address() == source)
          subscription_.handle_edge_stripe(now, retired, *packet);
      }
    }
    EdgeConnection* edge = edges_.find_server(source);
    if (packet && edge == nullptr) {
      fog_.handle_stripe_packet(now, *packet);
    } else if (has_packet_type(datagram, PacketType::subscription_status)) {
      fog_.handle_status_packet(now, source, datagram);
    } else if (has_packet_type(datagram, PacketType::punch)) {
      fog_.handle_punch(now, source, datagram);
    } else if (edge != nullptr) {
      if (packet && packet->header.session_id != get_session_id(stream_.get_track_id())) {
        switcher_.handle_other_stripe(now, *edge, *packet);
      } else if (packet) {
        subscription_.handle_edge_stripe(now, *edge, *packet);
      } else {
        handle_edge_control(now, *edge, datagram);
      }
    } else if (schedulers_.handle_datagram(now, source, datagram)) {
      if (transport_.handle_answer(now, source.transport)) reconnect_edges(now);
      next_timeout_ = now;
      can_defer_tick_ = false;
    } else if (edges_.is_late_cookie(now, source, datagram)) {
      handle_late_cookie(now, source, datagram);
    }
  }

  void handle_timeout(TimePoint now) override {
    if (now < next_timeout_ || stop_if_denied(now)) return;
    gate_.advance_time(now);
    if (client_.end_expired_session(now, std::exchange(tick_time_, now))) restart_join(now);
    can_defer_tick_ = false;
    const bool has_switched = transport_.check_transport(now);
    if (has_switched && lease_.is_active()) guard_.prepare_reconnect(now);
    if (has_switched) reconnect_edges(now);
    if (uses_fog()) schedulers_.locate_site(now);
    update_sites(now, has_switched && !transport_.has_reached_server());
    if (std::exchange(needs_hello_, false) && !lease_.is_active()) schedulers_.send_hello();
    report_network_state(now);
    report_denial(now);
    if (std::exchange(has_end_report_, false) && has_match_ended(now, edges_, lease_)) {
      return output_.report_notice(PlayerNotice::ended, {});
    }
    if (!client_.is_discovery_complete())
      client_.set_nat_type(schedulers_.detect_nat_type(edges_.get_current()));
    assembler_.run_tick(now);
    subscription_.report_gap(now);
    if (const std::optional<SwitchReason> reason = switcher_.run_tick(now))
      start_track(now, *reason);
    if (!lease_.is_active()) {
      next_timeout_ = std::min(client_.run_join(now), now + max_join_tick_interval);
      return;
    }
    next_timeout_ =
        now + std::max(min_tick_interval,
                       switcher_.is_busy() ? 0us : stream_.get_chunk_interval() / ticks_per_chunk);
    if (uses_fog()) {
      run_fog_tick(now);
    } else if (transport_.may_udp_return(now)) {
      fog_.run_tick(now, false);
    } else if (fog_.has_sources()) {
      fog_.leave_all(now);  // An assignment may also arrive after the change to TCP.
    }
    const FogSupply& supply = fog_.get_supply();
    const bool has_connected = schedulers_.has_searched() && supply.live == supply.expected;
    if (!client_.is_discovery_complete() &&
        (!uses_fog() || has_connected ||
         now - client_.get_discovery_start_time() >
             std::max(max_discovery_duration, 5 * edges_.get_current().get_rtt()))) {
      client_.complete_discovery(now);
      repairs_.set_catch_up_end_time(now + 2 * stream_.get_chunk_interval());
    }
    planned_supply_ = switcher_.is_pulling() ? make_complete_supply() : supply;
    client_.run_tick(now, planned_supply_, guard_.select_stream_edges(now));
    report_starvation(now);
    downlink_.observe_sources(now, edges_.get_current(), is_starved_);
    repairs_.set_window_size(switcher_.get_window_size());
    client_.set_downlink_slow(downlink_.is_slow());
    if (!switcher_.is_link_reserved(now)) repairs_.run_tick(now);
    guard_.run_tick(now);
    can_defer_tick_ = client_.is_discovery_complete() && has_connected && !switcher_.is_busy();
    if (!report_time_ || now >= *report_time_ + report_interval_ ||
        (fog_.has_new_accusation() && now >= *report_time_ + min_accusation_interval)) {
      send_report(now);
    }
  }

  void handle_resume(TimePoint now, Duration pause_duration) override {
    if (pause_duration <= pause_threshold) return;
    transport_.restart_silence(now);
    downlink_.discard_sample(now);
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    if (!can_defer_tick_) return next_timeout_;
    // With no chunk to repair, the next chunk's first stripe starts the next tick. A repair that
    // waits for the chunk's earliest release still starts before that of its slowest stripe would.
    const TimePoint latest_time =
        next_timeout_ + std::min(stream_.get_chunk_interval(), max_tick_deferral);
    return assembler_.has_pending_work()
               ? std::clamp(assembler_.get_earliest_release_time(), next_timeout_, latest_time)
               : latest_time;
  }

  // Only ticks start repairs, so between them only the stripe that completes a chunk is urgent.
  [[nodiscard]] bool can_defer_input() const override {
    return can_defer_tick_ && assembler_.is_far_from_release() &&
           (next_timeout_ - tick_time_ <= max_input_delay ||
            next_timeout_ <= assembler_.get_earliest_release_time());
  }

  void shut_down(TimePoint now) override {
    send_report(now);
    fog_.leave_all(now);
    for (EdgeConnection& edge : edges_) client_.leave_edge(now, edge);
    schedulers_.close_channels();
  }

  [[nodiscard]] bool is_ready() const override { return gate_.get_counters().played_count > 0; }

  void set_token(std::string token) override { identity_.token = std::move(token); }
  void set_max_rate(Bitrate max_rate) override { config_.max_rate = max_rate; }
  [[nodiscard]] const Catalog& get_catalog() const override { return client_.get_catalog(); }

  void collect_metrics(MetricSink& sink) const override {
    const PlaybackCounters& counters = gate_.get_counters();
    switcher_.collect_metrics(sink);
    sink.add_count("player_played_chunks_total", "Chunks played.", counters.played_count);
    sink.add_count("player_skipped_chunks_total", "Chunks skipped.", counters.skipped_count);
    for (std::size_t index = 0; index < skip_evidence_names.size(); ++index) {
      sink.add_labeled_metric("player_skip_evidence_total",
                              "Skipped chunks, by what the player had requested from edges.",
                              {{"evidence", std::string{skip_evidence_names.at(index)}}},
                              static_cast<double>(subscription_.get_evidence_count(index)));
    }
    sink.add_count("player_corrupt_chunks_total", "Failed verifications.",
                   subscription_.get_corrupt_count());
    sink.add_count("player_fog_bytes_total", "Played bytes from fog nodes.",
                   counters.fog_byte_count);
    sink.add_count("player_edge_bytes_total", "Played bytes from edges.", counters.edge_byte_count);
    sink.add_count("player_received_stripes_total", "Stripes received.",
                   subscription_.get_stripe_count());
    sink.add_count("player_requested_stripes_total", "Stripes requested from edges as repairs.",
                   client_.get_requested_count());
    sink.add_count("player_source_failures_total", "Fog subscriptions that failed or were refused.",
                   fog_.get_failure_count());
    sink.add_count("player_fog_stripes", "Live fog stripes.", fog_.get_supply().live.count());
    sink.add_count("player_access_denied", "1 while edges refuse the viewer token.",
                   denial_cause_.has_value());
    sink.add_count("player_starved", "1 while edges refuse stripes that the player lacks.",
                   is_starved_);
  }

 private:
  [[nodiscard]] bool uses_fog() const {
    return !config_.is_edge_only && !switcher_.is_pulling() &&
           edges_.get_current().get_path().can_reach_fog_nodes();
  }

  void handle_edge_control(TimePoint now, EdgeConnection& edge, ByteView datagram) {
    next_timeout_ = now;
    can_defer_tick_ = false;
    const Reception reception = client_.handle_control_packet(now, edge, datagram);
    if (const auto* status = reception.find_message<EdgeStatus>();
        status != nullptr && status->stream_error == StreamError::ended) {
      edge.match_end_time = now;
      has_end_report_ = true;
      return;
    }
    if (reception.message) switcher_.handle_message(now, edge, *reception.message);
    if (const auto* refusal = reception.find_message<RepairRefusal>()) {
      repairs_.handle_refusal(now, edges_.get_index(edge), *refusal);
    } else if (const auto* reply = reception.find_message<AuditReply>()) {
      for (const std::uint64_t node_id : assembler_.handle_audit_reply(*reply)) {
        fog_.mark_corrupt(now, node_id);
      }
    }
  }

  // On a long path, the fallback to other sites or to TCP can precede an edge's first answer.
  void handle_late_cookie(TimePoint now, const Address& source, ByteView cookie) {
    const std::optional<Site> site = sites_.find_edge_site(source);
    if (!site) return;
    if (transport_.handle_answer(now, source.transport)) reconnect_edges(now);
    if (source.transport != transport_.get_transport()) return;
    assembler_.forget_repairs();
    edges_.resume_handshake(now, *site, cookie);
    client_.probe_all_edges(now);
  }

  void run_fog_tick(TimePoint now) {
    fog_.set_admission_time(lease_.get_admission_time());
    fog_.set_path_rtt(edges_.get_current().get_rtt());
    // The planner last saw planned_supply_, which is older if a source has been marked since.
    fog_.run_tick(
        now, client_.get_planner().is_complete() && planned_supply_.live == fog_.get_supply().live);
    // A slow downlink loses stripes from any source, so new sources would only add load.
    if (downlink_.is_slow()) return;
    schedulers_.run_search(now, lease_.get_bytes(), edges_.get_current(), client_.get_planner());
  }

  void start_track(TimePoint now, SwitchReason reason) {
    schedulers_.restart_search();
    downlink_.clear_state(now);
    // A full edge sends no catch-up.
    repairs_.set_catch_up_end_time(reason == SwitchReason::shortage ? std::optional{infinite_past}
                                                                    : std::nullopt);
    notice_skipped_count_ = 0;
  }

  void restart_join(TimePoint now) {
    subscription_.report_gap(now);
    fog_.leave_all(now);
    schedulers_.restart_search();
    is_starved_ = false;
    repairs_.set_catch_up_end_time(std::nullopt);
    reconnect_edges(now);
  }

  void reconnect_edges(TimePoint now) {
    assembler_.forget_repairs();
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
      assembler_.forget_repairs();
      client_.set_sites(now, *edge_sites);
    }
    if (scheduler_sites) schedulers_.set_sites(*scheduler_sites);
    needs_hello_ |= scheduler_sites.has_value();
  }

  // Fog nodes and the keys already received would sustain the stream, so the player ends it itself.
  [[nodiscard]] bool stop_if_denied(TimePoint now) {
    const auto edge = std::ranges::find_if(edges_, [](const EdgeConnection& candidate) {
      return candidate.is_denied() && ends_session(candidate.get_denial_cause());
    });
    if (edge == edges_.end() || !lease_.is_active()) return false;
    denial_cause_ = edge->get_denial_cause();
    shut_down(now);
    is_stopped_ = true;
    can_defer_tick_ = false;
    next_timeout_ = infinite_future;
    output_.report_notice(
        PlayerNotice::access_denied,
        fmt::format("an edge ended the session: {}", get_denial_cause_name(*denial_cause_)));
    return true;
  }

  void report_denial(TimePoint now) {
    std::optional<DenialCause> cause;
    for (const EdgeConnection& edge : edges_) {
      // While one edge accepts the viewer, another's wrong key or clock is of no concern.
      if (edge.is_established() && !edge.is_silent(now)) {
        if (std::exchange(denial_cause_, std::nullopt) && lease_.is_active() && !is_starved_) {
          output_.report_notice(PlayerNotice::restored, {});
        }
        return;
      }
      if (edge.is_denied() && !cause) cause = edge.get_denial_cause();
    }
    if (!cause || std::exchange(denial_cause_, cause) == cause) return;
    output_.report_notice(
        PlayerNotice::access_denied,
        fmt::format("an edge refused the viewer token: {}", get_denial_cause_name(*cause)));
  }

  void report_network_state(TimePoint now) {
    const bool is_unreachable = transport_.are_servers_unreachable(now);
    if (std::exchange(are_servers_unreachable_, is_unreachable) != is_unreachable) {
      output_.report_notice(
          is_unreachable ? PlayerNotice::servers_unreachable : PlayerNotice::servers_reachable, {});
    }
    if (!lease_.is_active() || transport_.is_testing_tcp()) return;
    if (const auto reason = transport_.take_fallback_reason()) {
      output_.report_notice(PlayerNotice::tcp_fallback, *reason);
    }
    if (!std::exchange(is_downlink_slow_, downlink_.is_slow()) && is_downlink_slow_) {
      output_.report_notice(PlayerNotice::downlink_too_slow,
                            "the connection delivers less than the stream's rate");
    }
  }

  void report_starvation(TimePoint now) {
    if (is_starved_ == client_.get_planner().is_starved()) return;
    is_starved_ = !is_starved_;
    // A player that is restored before its first skip repairs its gap at full priority.
    const std::uint64_t skipped_count = assembler_.get_counters().skipped_count;
    if (std::exchange(notice_skipped_count_, skipped_count) != skipped_count && !is_starved_) {
      repairs_.set_catch_up_end_time(now);
    }
    output_.report_notice(is_starved_ ? PlayerNotice::starved : PlayerNotice::restored, {});
  }

  void send_report(TimePoint now) {
    std::uint32_t scheduler_mask = 0;
    ReceiverReport report = fog_.make_report(now, scheduler_mask);
    check_downlink(now, report);
    if (report_time_) {
      if (hooks_.edit_report) hooks_.edit_report(report);
      schedulers_.send_report(now, report, scheduler_mask);
    }
    report_time_ = now;
    report_interval_ = random_.add_jitter(settings_.report_interval);
  }

  void check_downlink(TimePoint now, const ReceiverReport& report) {
    const bool relies_on_edges = client_.get_planner().is_complete() &&
                                 fog_.get_supply().live.count() < data_stripe_count / 2;
    downlink_.add_interval(now, report, relies_on_edges, is_starved_);
    fog_.set_keeps_suspects(!downlink_.is_slow());
  }

  PlayerConfig config_;
  PlayerHooks hooks_;
  const Settings& settings_;
  PlayerOutput& output_;
  Random random_;
  SiteSelector sites_;
  ClientIdentity identity_;
  PlayerLease lease_{settings_, identity_, output_};
  PlaybackGate gate_{output_};
  Subscription subscription_;
  const StreamInfo& stream_ = subscription_.get_stream();
  ChunkAssembler& assembler_ = subscription_.get_assembler();
  FogSources& fog_ = subscription_.get_fog();
  EdgeSet edges_;
  EdgeClient client_{config_, sites_, random_, lease_, edges_, subscription_, gate_.get_counters()};
  RenditionSwitcher switcher_{config_, hooks_, subscription_, client_, gate_};
  SchedulerClient schedulers_;
  RepairScheduler repairs_{settings_, subscription_, client_};
  DeadlineGuard guard_{subscription_, client_};
  FogSupply planned_supply_;
  DownlinkMonitor downlink_{stream_, assembler_};
  TransportSelector transport_;
  bool needs_hello_ = true;               // To a scheduler, whose answer reveals the NAT type.
  bool are_servers_unreachable_ = false;  // These four are as last reported.
  bool is_downlink_slow_ = false;
  std::optional<DenialCause> denial_cause_;
  bool is_starved_ = false;
  std::uint64_t notice_skipped_count_ = 0;  // When is_starved_ last changed.
  Duration report_interval_{};
  TimePoint next_timeout_;
  TimePoint tick_time_;
  bool can_defer_tick_ = false;
  bool is_stopped_ = false;
  bool has_end_report_ = false;  // Since the last tick.
  std::optional<TimePoint> report_time_;
};

}  // namespace

std::unique_ptr<Player> create_player(PlayerConfig config, Network& network, PlayerOutput& output,
                                      TimePoint now, PlayerHooks hooks) {
  return follow_matches(
      std::move(config), output, now,
      [&network, hooks = std::move(hooks)](PlayerConfig session_config,
                                           PlayerOutput& session_output, TimePoint time) {
        return std::make_unique<PlayerImpl>(std::move(session_config), network, session_output,
                                            time, hooks);
      });
}

}  // namespace fogrelay::player
