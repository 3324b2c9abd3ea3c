// The control plane of one site with several edges and schedulers. No stream data is sent.
#include "load/edge_player.h"
#include "wire/catalog.h"

namespace fogrelay::load {
namespace {

constexpr Duration heartbeat_interval = 900ms;
constexpr Duration search_interval = 20s;
constexpr Duration retry_interval = 500ms;
constexpr Duration renewal_duration = 10s;  // Measured after the last join.
constexpr std::size_t sessions_per_fog_node = 10;
constexpr std::uint32_t slots_per_fog_node = 220;

// Each thread of the generator has its own.
struct SessionTallies {
  Tally admissions;   // From the session's start to the edge's lease.
  Tally assignments;  // From that lease to 20 tickets.
  Tally renewals;     // From each later PlayerUpdate to its EdgeStatus.
};

Site select_site(const TestCluster& cluster, SiteService service, std::uint64_t node_id) {
  return rank_sites(*cluster.get_info(), service, node_id, cluster.get_site().id, 1).front();
}

// A half-full node whose tickets are all redeemed.
class FogRegistrant final : public Client {
 public:
  FogRegistrant(const TestCluster& cluster, const ClientContext& context, Progress& progress,
                Duration start_delay)
      : progress_(progress),
        start_delay_(start_delay),
        identity_(cluster.create_identity(PeerRole::fog, context.index + 1)),
        channel_(identity_, context.network,
                 select_site(cluster, SiteService::scheduler, context.index + 1).scheduler,
                 ServerKind::scheduler),
        heartbeat_{.domain_id = static_cast<std::uint32_t>(context.index % 200),
                   .nat_type = NatType::open,
                   .has_feed = true,
                   .slot_count = slots_per_fog_node,
                   .needed_count = slots_per_fog_node / 2,
                   .redeemed_serial = std::numeric_limits<std::uint32_t>::max()} {}

  void handle_datagram(TimePoint now, const Address& /*source*/, ByteView datagram) override {
    const auto bytes = channel_.handle_datagram(now, datagram);
    const auto message = bytes ? decode_control_message(*bytes) : std::nullopt;
    const auto* reply = message ? std::get_if<HeartbeatReply>(&*message) : nullptr;
    if (reply == nullptr) return;
    if (++reply_count_ == 2) ++progress_.ready_count;
    heartbeat_.echoed_scheduler_time = reply->scheduler_time;
    heartbeat_.stripe_indices = reply->stripe_indices;
  }
  void handle_timeout(TimePoint now) override {
    timeout_ = now + heartbeat_interval;
    heartbeat_.send_time = now.time_since_epoch();
    channel_.send_message(now, encode_control_message(heartbeat_));
  }
  [[nodiscard]] TimePoint get_next_timeout() const override {
    return timeout_.value_or(progress_.start_time.load() + start_delay_);
  }

 private:
  Progress& progress_;
  Duration start_delay_;
  ClientIdentity identity_;
  ChannelClient channel_;
  Heartbeat heartbeat_;
  std::optional<TimePoint> timeout_;
  std::uint32_t reply_count_ = 0;
};

// Joins at an edge with its token, gets tickets with the lease, and then sends the periodic
// updates, reports and searches of a native player.
class Session final : public Client {
 public:
  Session(const TestCluster& cluster, const ClientContext& context, Progress& progress,
          Duration start_delay, SessionTallies& tallies)
      : progress_(progress),
        tallies_(tallies),
        start_delay_(start_delay),
        report_interval_(cluster.get_info()->settings.report_interval),
        identity_(cluster.create_identity(PeerRole::viewer, context.index + 1)),
        edge_(identity_, context.network,
              select_site(cluster, SiteService::edge, context.index + 1).edge),
        scheduler_(identity_, context.network,
                   select_site(cluster, SiteService::scheduler, context.index + 1).scheduler) {}

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    ChannelClient& channel = source == edge_.get_server_address() ? edge_ : scheduler_;
    const auto bytes = channel.handle_datagram(now, datagram);
    const auto message = bytes ? decode_control_message(*bytes) : std::nullopt;
    if (!message) return;
    if (const auto* status = std::get_if<EdgeStatus>(&*message)) handle_status(now, *status);
    if (const auto* answer = std::get_if<Assignment>(&*message)) handle_assignment(now, *answer);
  }

  void handle_timeout(TimePoint now) override {
    if (now >= get_update_time()) send_update(now);
    if (now >= search_time_) send_request(now);
    if (now < report_time_) return;
    report_time_ = now + report_interval_;
    ReceiverReport report;
    for (const Source& source : sources_)
      report.sources.push_back(
          {.node_id = source.node_id, .expected_count = 90, .receipt = source.receipt});
    scheduler_.send_message(now, encode_control_message(report));
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::min({get_update_time(), search_time_, report_time_});
  }

 private:
  struct Source {
    std::uint64_t node_id = 0;
    std::uint32_t receipt = 0;
    std::uint8_t stripe_index = 0;
  };

  [[nodiscard]] TimePoint get_start_time() const {
    return progress_.start_time.load() + start_delay_;
  }
  [[nodiscard]] TimePoint get_update_time() const {
    return update_time_.value_or(get_start_time());
  }

  void send_update(TimePoint now) {
    update_time_ = now + (admission_time_ ? player_update_interval : retry_interval);
    tallies_.renewals.request_count += admission_time_ ? 1 : 0;
    edge_.send_message(now,
                       encode_control_message(PlayerUpdate{.send_time = now.time_since_epoch(),
                                                           .is_home = true,
                                                           .is_discovery_complete = true,
                                                           .fog_stripe_count = data_stripe_count,
                                                           .newest_key_id = newest_key_id_,
                                                           .player_id = 1,
                                                           .catalog_version = catalog_version_}));
  }

  void handle_status(TimePoint now, const EdgeStatus& status) {
    if (!status.is_admitted) return;
    if (!status.keys.empty()) newest_key_id_ = status.keys.back().id;
    if (!status.lease.empty()) identity_.lease = status.lease;
    if (!status.catalog.empty()) {
      CatalogStore store;
      store.update_catalog(status.catalog, identity_.keys);
      catalog_version_ = store.get_catalog().version;
    }
    if (!admission_time_) {
      admission_time_ = update_time_ = search_time_ = now;  // The update confirms the admission.
      tallies_.admissions.add_delay(now - get_start_time());
    } else if (TimePoint{status.echoed_send_time} >= *admission_time_) {
      tallies_.renewals.add_delay(now - TimePoint{status.echoed_send_time});
    }
  }

  void send_request(TimePoint now) {
    AssignmentRequest request{.request_id = ++request_id_,
                              .lease = identity_.lease,
                              .nat_type = NatType::open,
                              .needed_count = count_missing_stripes(sources_.size()),
                              .extra_count = max_stripes_per_player};
    for (const Source& source : sources_) {
      request.held_stripe_indices.push_back(source.stripe_index);
      request.held_node_ids.push_back(source.node_id);
    }
    search_time_ = now + (request.needed_count > 0 ? retry_interval : search_interval);
    scheduler_.send_message(now, encode_control_message(request));
  }

  void handle_assignment(TimePoint now, const Assignment& assignment) {
    if (sources_.size() == data_stripe_count) return;
    if (assignment.retry_after > 0us) search_time_ = now + assignment.retry_after;
    for (const FogGrant& grant : assignment.grants) {
      if (sources_.size() < data_stripe_count)
        sources_.push_back({grant.node_id, grant.receipt, grant.ticket.stripe_index});
    }
    if (sources_.size() < data_stripe_count) return;
    tallies_.assignments.add_delay(now - *admission_time_);
    search_time_ = now + search_interval;
    report_time_ = now + report_interval_;
    ++progress_.ready_count;
  }

  Progress& progress_;
  SessionTallies& tallies_;
  Duration start_delay_;
  Duration report_interval_;
  ClientIdentity identity_;
  ChannelClient edge_;
  ChannelClient scheduler_;
  std::vector<Source> sources_;
  std::optional<TimePoint> update_time_;
  std::optional<TimePoint> admission_time_;
  TimePoint search_time_ = infinite_future;
  TimePoint report_time_ = infinite_future;
  SequenceNumber catalog_version_;
  std::uint32_t newest_key_id_ = 0;
  std::uint32_t request_id_ = 0;
};

}  // namespace

// --client-count sessions join within --seconds, at --server-pair-count edges and schedulers.
Json run_large_site_benchmark(const Options& options) {
  const std::size_t session_count = options.client_count;
  const std::size_t fog_count =
      std::max(session_count / sessions_per_fog_node, 40 * options.server_pair_count);
  TestCluster cluster(options);
  for (std::uint32_t site_id = 0; site_id < options.server_pair_count; ++site_id)
    cluster.start_edge(get_egress_cap(options, 2.0 * static_cast<double>(session_count) /
                                                   static_cast<double>(options.server_pair_count)),
                       options.server_thread_count, site_id);
  for (std::uint32_t site_id = 0; site_id < options.server_pair_count; ++site_id)
    cluster.start_scheduler(site_id);

  Progress fog_progress;
  const Duration ramp_duration = get_ramp_duration(fog_count);
  const auto fog_nodes = create_udp_clients({fog_count, 1}, [&](const ClientContext& context) {
    return std::make_unique<FogRegistrant>(cluster, context, fog_progress,
                                           spread_delay(ramp_duration, context.index, fog_count));
  });
  Progress progress;
  std::map<const Tally*, SessionTallies> thread_tallies;
  const auto sessions = create_udp_clients(
      {session_count, options.client_thread_count}, [&](const ClientContext& context) {
        return std::make_unique<Session>(
            cluster, context, progress,
            spread_delay(options.get_duration(), context.index, session_count),
            thread_tallies[&context.tally]);
      });
  fog_progress.start_time = posix::get_monotonic_time();
  fog_nodes->start_threads();
  wait_until("every fog node is registered", ramp_duration + 30s,
             [&] { return fog_progress.ready_count == fog_count; });
  progress.start_time = posix::get_monotonic_time() + 1s;
  sessions->start_threads();
  std::this_thread::sleep_for(1s + options.get_duration() +
                              std::min(renewal_duration, 2 * options.get_duration()));
  sessions->stop_threads();
  fog_nodes->stop_threads();

  SessionTallies totals;
  for (const auto& [key, tallies] : thread_tallies) {
    totals.admissions.add_tally(tallies.admissions);
    totals.assignments.add_tally(tallies.assignments);
    totals.renewals.add_tally(tallies.renewals);
  }
  return {{"session_count", session_count},
          {"joined_fraction",
           static_cast<double>(progress.ready_count) / static_cast<double>(session_count)},
          {"admission_p99_ms", totals.admissions.get_delay_ms(990)},
          {"assignment_p99_ms", totals.assignments.get_delay_ms(990)},
          {"renewal_p99_ms", totals.renewals.get_delay_ms(990)},
          {"answered_renewal_fraction", static_cast<double>(totals.renewals.delays_us.get_count()) /
                                            static_cast<double>(totals.renewals.request_count)}};
}

}  // namespace fogrelay::load
