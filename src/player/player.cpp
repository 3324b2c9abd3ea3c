#include "player/player.h"

#include <stdexcept>

#include "player/edge_client.h"
#include "player/repair_planner.h"
#include "player/scheduler_client.h"

namespace fogrelay {
namespace {

constexpr Duration min_tick_interval = 10ms;
constexpr std::int64_t ticks_per_chunk = 6;
constexpr Duration max_tick_deferral = 100ms;
constexpr Duration max_settle_duration = 1200ms;
constexpr Duration first_silence_timeout = 600ms;
constexpr Duration silence_timeout = 1500ms;
constexpr Duration working_silence_timeout = 6s;
constexpr Duration udp_probe_interval = 3s;
constexpr Duration large_datagram_timeout = 600ms;
constexpr Duration tcp_probe_silence = 500ms;
constexpr Duration min_accusation_interval = 200ms;
constexpr double slow_downlink_loss = 0.1;
constexpr double max_slow_played_share = 0.7;

class Player final : public Node {
 public:
  Player(PlayerConfig config, Network& network, PlayerOutput& output, TimePoint now)
      : config_(std::move(config)),
        settings_(config_.cluster->settings),
        network_(network),
        output_(output),
        random_(config_.random_seed),
        node_id_(random_.generate_integer()),
        identity_(PeerRole::viewer, config_.token, config_.cluster->server_public_key, random_),
        assembler_(config_, stream_, output),
        fog_(network, random_, stream_, assembler_),
        edges_(config_, get_sites(SiteService::edge), identity_, network, random_, stream_,
               assembler_, output),
        schedulers_(config_, get_sites(SiteService::scheduler), identity_, network, random_, fog_),
        repairs_(settings_, stream_, assembler_, fog_, edges_),
        next_timeout_(now),
        tick_time_(now) {
    edges_.connect_edges(now, Transport::udp);
  }

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    if (source.transport == transport_) {
      receive_time_ = now;
      has_received_ = true;
    }
    if (tcp_probe_ && source == tcp_probe_->get_server_address()) {
      (void)tcp_probe_->handle_datagram(now, datagram);
      if (tcp_probe_->has_keys()) tcp_answer_time_ = std::min(tcp_answer_time_, now);
      return;
    }
    const std::optional<StripePacket> packet = parse_stripe_packet(datagram);
    if (packet && packet->header.session_id != 0) {
      fog_.handle_stripe_packet(now, *packet);
    } else if (has_packet_type(datagram, PacketType::subscription_status)) {
      fog_.handle_status_packet(now, source, datagram);
    } else if (has_packet_type(datagram, PacketType::punch)) {
      fog_.handle_punch(now, source, datagram);
    } else if (const std::optional<std::size_t> edge_index = edges_.find_edge(source)) {
      if (packet) {
        edges_.handle_stripe_packet(now, *edge_index, *packet);
      } else {
        handle_edge_control(now, *edge_index, datagram);
      }
    } else if (schedulers_.handle_datagram(now, source, datagram)) {
      if (transport_ == Transport::tcp && !drops_large_datagrams_) {
        set_transport(now, Transport::udp);
        has_received_ = true;
      }
      next_timeout_ = now;
      can_defer_tick_ = false;
    }
  }

  void handle_timeout(TimePoint now) override {
    if (now < next_timeout_) return;
    const Duration tick_gap = now - std::exchange(tick_time_, now);
    if (tick_gap > subscription_timeout) fog_.leave_all();  // They have all expired.
    can_defer_tick_ = false;
    // After its own pause, the player gives the network time to answer before judging it.
    const bool was_paused = tick_gap > 700ms;
    if (was_paused || receive_time_ == infinite_past) receive_time_ = now;
    was_starved_ |= was_paused;
    check_transport(now);
    update_sites(now);
    if (!edges_.is_admitted()) {
      next_timeout_ = std::min(edges_.run_join(now), now + first_silence_timeout / 4);
      return;
    }
    next_timeout_ =
        now + std::max(min_tick_interval, stream_.get_chunk_interval() / ticks_per_chunk);
    admission_time_ = std::min(admission_time_, now);
    assembler_.run_tick(now);
    if (uses_fog()) run_fog_tick(now);
    const FogSupply& supply = fog_.get_supply();
    const bool has_connected = schedulers_.has_searched() && supply.live == supply.expected;
    if (!is_settled_ &&
        (!uses_fog() || has_connected ||
         now - admission_time_ > std::max(max_settle_duration, 5 * get_home_link().get_rtt()))) {
      is_settled_ = true;
      catch_up_end_time_ = now + 2 * stream_.get_chunk_interval();
    }
    planned_supply_ = supply;
    edges_.run_tick(now, planned_supply_, is_settled_);
    report_starvation(now);
    repairs_.run_tick(now, catch_up_end_time_);
    can_defer_tick_ = is_settled_ && has_connected;
    if (now >= receipt_time_ + receipt_interval_ ||
        (fog_.has_new_accusation() && now >= receipt_time_ + min_accusation_interval)) {
      send_receipt(now);
    }
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    // With no chunk to repair, the next chunk's first stripe starts the next tick. That spares the
    // timer wake-ups between chunks, which cost a third of a player's CPU time.
    return can_defer_tick_ && !assembler_.has_pending_work()
               ? next_timeout_ + std::min(stream_.get_chunk_interval(), max_tick_deferral)
               : next_timeout_;
  }

  void shut_down(TimePoint /*now*/) override {
    fog_.leave_all();
    edges_.close_channels();
    schedulers_.close_channels();
  }

  [[nodiscard]] bool is_ready() const override {
    return assembler_.get_counters().played_count > 0;
  }

  void collect_metrics(MetricSink& sink) const override {
    const auto add_count = [&](std::string_view name, std::string_view help, std::uint64_t count) {
      sink.add_metric(name, help, static_cast<double>(count));
    };
    const PlaybackCounters& counters = assembler_.get_counters();
    add_count("player_played_chunks_total", "Chunks played.", counters.played_count);
    add_count("player_skipped_chunks_total", "Chunks skipped.", counters.skipped_count);
    add_count("player_corrupt_chunks_total", "Failed verifications.", counters.corrupt_count);
    add_count("player_fog_bytes_total", "Played bytes from fog nodes.", counters.fog_byte_count);
    add_count("player_edge_bytes_total", "Played bytes from edges.", counters.edge_byte_count);
    add_count("player_received_stripes_total", "Stripes received.", counters.stripe_count);
    add_count("player_requested_stripes_total", "Stripes requested from edges as repairs.",
              repairs_.get_requested_count());
    add_count("player_source_failures_total", "Fog subscriptions that failed or were refused.",
              fog_.get_failure_count());
    add_count("player_fog_stripes", "Live fog stripes.", fog_.get_supply().live.count());
    add_count("player_starved", "1 while edges refuse stripes that the player lacks.", is_starved_);
  }

 private:
  [[nodiscard]] std::vector<Site> get_sites(SiteService service,
                                            std::uint32_t fallback_round = 0) const {
    if (cluster_->sites.empty()) throw std::invalid_argument("the site list is empty");
    return rank_sites(*cluster_, service, node_id_, config_.location, max_site_link_count,
                      fallback_round);
  }

  [[nodiscard]] const ServerLink& get_home_link() const {
    return edges_.get_edges()[edges_.get_home_index()].link;
  }

  [[nodiscard]] bool uses_fog() const {
    return !config_.is_edge_only && transport_ == Transport::udp;
  }

  void handle_edge_control(TimePoint now, std::size_t edge_index, ByteView datagram) {
    next_timeout_ = now;
    can_defer_tick_ = false;
    const auto message = edges_.handle_control_packet(now, edge_index, datagram);
    if (edges_.is_admitted() && std::exchange(should_report_tcp_, false)) {
      output_.report_notice(PlayerNotice::tcp_fallback,
                            drops_large_datagrams_
                                ? "small UDP packets arrive, but large ones do not (path MTU)"
                                : "no UDP packet arrives, so UDP is probably blocked");
    }
    if (!message) return;
    if (const auto* refusal = std::get_if<RepairRefusal>(&*message)) {
      repairs_.handle_refusal(now, edge_index, *refusal);
    } else if (const auto* reply = std::get_if<AuditReply>(&*message)) {
      for (const std::uint64_t node_id : assembler_.handle_audit_reply(*reply)) {
        fog_.mark_corrupt(now, node_id);
      }
    }
  }

  void run_fog_tick(TimePoint now) {
    fog_.set_path_rtt(get_home_link().get_rtt());
    // The planner last saw planned_supply_, which is older if a source has been marked since.
    fog_.run_tick(
        now, edges_.get_planner().is_complete() && planned_supply_.live == fog_.get_supply().live);
    // A slow downlink loses stripes from any source, so new sources would only add load.
    if (is_downlink_slow_) return;
    schedulers_.run_search(now, edges_.get_lease(), get_home_link(), is_starved_);
  }

  // A change of transport drops every session, so it takes more evidence once one has worked.
  [[nodiscard]] Duration get_silence_timeout() const {
    if (has_received_) return working_silence_timeout;
    return has_tried_tcp_ ? silence_timeout : first_silence_timeout;
  }

  // Falls back to TCP if UDP is silent or loses all large datagrams, and returns if UDP recovers.
  void check_transport(TimePoint now) {
    const bool is_udp = transport_ == Transport::udp;
    if (now >= hello_time_ && !drops_large_datagrams_ && (!is_udp || !edges_.is_admitted())) {
      schedulers_.send_hello();
      hello_time_ = is_udp ? infinite_future : now + udp_probe_interval;
    }
    const bool are_edges_silent =
        now - receive_time_ > get_silence_timeout() &&
        std::ranges::all_of(edges_.get_edges(), [&](const EdgeLink& edge) {
          return (has_tried_tcp_ || edges_.is_admitted() ? edge.link.is_silent(now)
                                                         : edge.link.is_awaiting_response()) &&
                 !edge.link.get_channel().is_denied();
        });
    const bool lacks_stripes = is_udp && lacks_large_datagrams(now);
    if (lacks_stripes) drops_large_datagrams_ = true;
    if (lacks_stripes || (are_edges_silent && !drops_large_datagrams_) ||
        (is_udp && is_udp_blocked(now))) {
      set_transport(now, is_udp ? Transport::tcp : Transport::udp);
    }
  }

  // The home edge answers, and has been asked for stripes, but none has ever arrived.
  [[nodiscard]] bool lacks_large_datagrams(TimePoint now) {
    if (assembler_.get_counters().stripe_count > 0) return false;
    const EdgeLink& home = edges_.get_edges()[edges_.get_home_index()];
    if (repairs_.get_requested_count() == 0 || is_starved_ || home.link.has_missed_response() ||
        home.is_unavailable) {
      first_request_time_ = now;
    }
    return now - first_request_time_ > large_datagram_timeout + 3 * home.link.get_rtt();
  }

  // When playback stops dead, blocked UDP and an outage look alike. An edge that answers over TCP
  // while UDP stays silent tells them apart.
  [[nodiscard]] bool is_udp_blocked(TimePoint now) {
    const Duration silence = now - receive_time_;
    if (silence < tcp_probe_silence) {
      tcp_probe_.reset();
    } else if (!tcp_probe_ && is_ready() && !is_starved_ &&
               edges_.get_edges().front().link.is_silent(now)) {
      Address address = get_home_link().get_channel().get_server_address();
      address.transport = Transport::tcp;
      tcp_probe_.emplace(identity_, network_, address).send_hello();
      tcp_answer_time_ = infinite_future;
    }
    return tcp_probe_ && now - tcp_answer_time_ > tcp_probe_silence / 2;
  }

  void set_transport(TimePoint now, Transport transport) {
    tcp_probe_.reset();
    transport_ = transport;
    has_tried_tcp_ = true;
    has_received_ = false;
    should_report_tcp_ = transport == Transport::tcp;
    receive_time_ = hello_time_ = now;
    if (transport == Transport::tcp) fog_.leave_all();
    forget_repairs();
    edges_.connect_edges(now, transport);
  }

  // Follows a new site list, and tries further sites once all the present ones are silent.
  void update_sites(TimePoint now) {
    const std::shared_ptr<const ClusterInfo> cluster = edges_.get_site_list().take_update();
    if (cluster) cluster_ = cluster;
    const bool has_more_sites = cluster_->sites.size() > max_site_link_count;
    const bool lacks_edges = has_more_sites && are_all_silent(now, edges_.get_edges());
    if (cluster || lacks_edges) {
      forget_repairs();
      edges_.set_sites(*cluster_, get_sites(SiteService::edge, cluster ? 0 : ++fallback_round_));
    }
    if (cluster || (lacks_edges && !edges_.is_admitted()) ||
        (has_more_sites && schedulers_.are_schedulers_silent(now))) {
      schedulers_.set_sites(get_sites(SiteService::scheduler, cluster ? 0 : ++fallback_round_));
    }
  }

  // Repairs refer to sessions at edges by index.
  void forget_repairs() {
    for (auto& [sequence, chunk] : assembler_.get_chunks()) chunk.repairs.clear();
    assembler_.get_cancellations().clear();
  }

  void report_starvation(TimePoint now) {
    if (is_starved_ == edges_.get_planner().is_starved()) return;
    is_starved_ = !is_starved_;
    was_starved_ = true;
    if (!is_starved_) catch_up_end_time_ = now;
    output_.report_notice(is_starved_ ? PlayerNotice::starved : PlayerNotice::restored, {});
  }

  void send_receipt(TimePoint now) {
    std::uint32_t scheduler_mask = 0;
    Receipt receipt = fog_.make_receipt(now, scheduler_mask);
    check_downlink(receipt);
    if (receipt_time_ != infinite_past) {
      schedulers_.send_receipt(now, std::move(receipt), scheduler_mask);
    }
    receipt_time_ = now;
    receipt_interval_ = random_.add_jitter(settings_.receipt_interval);
  }

  // The downlink is too slow if chunks are skipped while the sources together lose much.
  void check_downlink(const Receipt& receipt) {
    const PlaybackCounters& counters = assembler_.get_counters();
    const PlaybackCounters before = std::exchange(receipt_counters_, counters);
    double expected_count = 0;
    double lost_count = 0;
    for (const SourceReport& report : receipt.sources) {
      expected_count += report.expected_count;
      lost_count += report.lost_count;
    }
    const std::uint64_t due_count = assembler_.get_due_count();
    const auto chunk_count =
        static_cast<double>(due_count - std::exchange(receipt_due_count_, due_count));
    if (edges_.get_planner().is_complete() &&
        fog_.get_supply().live.count() < data_stripe_count / 2) {
      expected_count = chunk_count * data_stripe_count;
      lost_count =
          expected_count - static_cast<double>(counters.stripe_count - before.stripe_count);
    }
    const auto played_count = static_cast<double>(counters.played_count - before.played_count);
    const bool is_slow = !std::exchange(was_starved_, is_starved_) && chunk_count > 20 &&
                         played_count < max_slow_played_share * chunk_count &&
                         lost_count < 0.95 * expected_count &&
                         lost_count > slow_downlink_loss * expected_count;
    if (is_slow && !is_downlink_slow_) {
      output_.report_notice(PlayerNotice::downlink_too_slow,
                            "the connection delivers less than the stream's rate");
    }
    // Only playback clears the state: the losses cease whenever the player draws less.
    is_downlink_slow_ = is_slow || (is_downlink_slow_ && !is_starved_ &&
                                    played_count < max_slow_played_share * chunk_count);
    fog_.set_keeps_suspects(!is_downlink_slow_);
  }

  PlayerConfig config_;
  std::shared_ptr<const ClusterInfo> cluster_ = config_.cluster;  // With the latest site list.
  const Settings& settings_;
  Network& network_;
  PlayerOutput& output_;
  Random random_;
  std::uint64_t node_id_;
  ClientIdentity identity_;
  StreamInfo stream_;
  ChunkAssembler assembler_;
  FogSources fog_;
  EdgeClient edges_;
  SchedulerClient schedulers_;
  RepairPlanner repairs_;
  FogSupply planned_supply_;
  Transport transport_ = Transport::udp;
  std::optional<ChannelClient> tcp_probe_;
  TimePoint tcp_answer_time_;
  TimePoint first_request_time_;
  bool drops_large_datagrams_ = false;
  bool has_received_ = false;  // On the current transport.
  std::uint32_t fallback_round_ = 0;
  bool has_tried_tcp_ = false;
  bool should_report_tcp_ = false;
  bool is_settled_ = false;
  bool is_starved_ = false;
  bool was_starved_ = false;  // Or paused, since the last receipt.
  bool is_downlink_slow_ = false;
  PlaybackCounters receipt_counters_;
  std::uint64_t receipt_due_count_ = 0;
  Duration receipt_interval_{};
  TimePoint next_timeout_;
  TimePoint tick_time_;
  bool can_defer_tick_ = false;
  TimePoint receive_time_ = infinite_past;
  TimePoint hello_time_ = infinite_past;
  TimePoint receipt_time_ = infinite_past;
  TimePoint admission_time_ = infinite_future;
  TimePoint catch_up_end_time_ = infinite_future;
};

}  // namespace

std::string_view get_skip_reason_name(SkipReason reason) {
  constexpr std::array<std::string_view, 3> names{"deadline", "refused", "corrupt"};
  return names.at(static_cast<std::size_t>(reason));
}

std::string_view get_notice_name(PlayerNotice notice) {
  constexpr std::array<std::string_view, 7> names{
      "waiting",           "admitted", "access_denied", "tcp_fallback",
      "downlink_too_slow", "starved",  "restored"};
  return names.at(static_cast<std::size_t>(notice));
}

std::unique_ptr<Node> create_player(PlayerConfig config, Network& network, PlayerOutput& output,
                                    TimePoint now) {
  return std::make_unique<Player>(std::move(config), network, output, now);
}

}  // namespace fogrelay
