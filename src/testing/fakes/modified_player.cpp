#include "testing/fakes/modified_player.h"

#include <algorithm>
#include <deque>
#include <map>

#include "transport/connection.h"
#include "transport/subscription_packet.h"

namespace fogrelay::fakes {
namespace {

constexpr Duration tick_interval = 250ms;
constexpr std::uint64_t ticks_per_request = 4;
constexpr std::uint64_t ticks_per_report = 8;  // The highest rate that a scheduler accepts.
constexpr std::size_t max_excluded_count = 100;
constexpr std::size_t max_reported_count = 40;
constexpr std::uint64_t max_repair_chunk_count = 30;

class ModifiedPlayer final : public Node {
 public:
  ModifiedPlayer(ModifiedPlayerConfig config, Network& network)
      : config_(std::move(config)),
        network_(network),
        random_(config_.random_seed),
        identity_(PeerRole::viewer, config_.token, config_.cluster->server_public_key, random_),
        player_id_(config_.player_id.value_or(random_.generate_integer())),
        scheduler_(identity_, network, get_site(0).scheduler) {
    const std::size_t edge_count = config_.reuses_lease ? config_.cluster->sites.size() : 1;
    for (std::size_t index = 0; index < edge_count; ++index)
      edges_.push_back({.connection = {identity_, network, get_site(index).edge}});
  }

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    if (source == scheduler_.get_server_address()) {
      const Reception reception = scheduler_.receive_datagram(now, datagram);
      if (const auto* assignment = reception.find_message<Assignment>()) add_grants(*assignment);
      return;
    }
    for (Edge& edge : edges_) {
      if (source == edge.connection.get_server_address())
        return handle_edge_datagram(now, edge, datagram);
    }
    if (has_packet_type(datagram, PacketType::subscription_status)) handle_fog_status(datagram);
  }

  void handle_timeout(TimePoint now) override {
    if (now < tick_time_) return;
    tick_time_ = now + tick_interval;
    const bool is_request_due = tick_count_ % ticks_per_request == 0;
    if (is_request_due || lease_.empty()) send_update(now, 0);
    if (lease_.empty()) return;
    for (std::size_t index = 1; index < edges_.size(); ++index) {
      if (config_.uses_repair_requests) {
        request_repairs(now, edges_[index]);
      } else if (is_request_due) {
        send_update(now, index);
      }
    }
    if (is_request_due) request_tickets(now);
    renew_subscriptions(is_request_due);
    if (tick_count_ % ticks_per_report == 0) send_false_report(now);
    ++tick_count_;
  }

  [[nodiscard]] TimePoint get_next_timeout() const override { return tick_time_; }
  void shut_down(TimePoint /*now*/) override {}
  [[nodiscard]] bool is_ready() const override { return !lease_.empty(); }

  void collect_metrics(MetricSink& sink) const override {
    sink.add_count("stream_count", "", std::ranges::count_if(edges_, [&](const Edge& edge) {
                     return tick_time_ - edge.stripe_time < 2s;
                   }));
    sink.add_count("stripe_packet_count", "", stripe_packet_count_);
    sink.add_count("denial_count", "", denial_count_);
    sink.add_count("known_node_count", "", receipts_.size());
    sink.add_count("subscription_count", "",
                   std::ranges::count(subscriptions_, true, &Subscription::is_accepted));
    sink.add_count("handover_count", "",
                   std::ranges::count(subscriptions_, true, &Subscription::is_handed_over));
    sink.add_count("report_count", "", report_count_);
  }

 private:
  struct Edge {
    Connection connection;
    TimePoint stripe_time = infinite_past;
    SequenceNumber requested_sequence;
  };
  struct Subscription {
    FogGrant grant;
    std::uint32_t counter = 0;
    bool is_accepted = false;
    bool is_handed_over = false;
  };

  [[nodiscard]] const Site& get_site(std::size_t offset) const {
    const std::vector<Site>& sites = config_.cluster->sites;
    return sites[(config_.home_index + offset) % sites.size()];
  }

  void handle_edge_datagram(TimePoint now, Edge& edge, ByteView datagram) {
    if (is_stripe_packet(datagram)) {
      edge.stripe_time = now;
      ++stripe_packet_count_;
      return;
    }
    const Reception reception = edge.connection.receive_datagram(now, datagram);
    if (reception.event == ChannelEvent::denied) {
      ++denial_count_;
      edge.connection = {identity_, network_, edge.connection.get_server_address()};
    }
    const auto* status = reception.find_message<EdgeStatus>();
    if (status == nullptr || !status->is_admitted || &edge != &edges_.front()) return;
    if (!status->lease.empty()) lease_ = status->lease;
    track_id_ = status->track_id;
    latest_sequence_ = status->latest_sequence;
  }

  // Each edge gets another player id, so that only the lease connects the sessions.
  void send_update(TimePoint now, std::size_t edge_index) {
    const bool is_admitted = !lease_.empty();
    const bool requests_stream = is_admitted && (edge_index > 0 || config_.requests_direct_stream);
    edges_[edge_index].connection.send_request(
        now, PlayerUpdate{.send_time = config_.freezes_clock ? 1s : now.time_since_epoch(),
                          .is_home = edge_index == 0 && !(is_admitted && config_.clears_is_home),
                          .lease = lease_,
                          .is_discovery_complete = is_admitted,
                          .fog_stripe_count = requests_stream ? 0 : data_stripe_count,
                          .direct_mask = requests_stream ? all_data_stripes_mask : 0,
                          .is_urgent = requests_stream,
                          .needs_start = !is_admitted,
                          .player_id = player_id_ + edge_index,
                          .track_id = track_id_,
                          .is_first_join = !is_admitted});
  }

  void request_repairs(TimePoint now, Edge& edge) {
    RepairRequest request{.lease = lease_, .track_id = track_id_};
    for (SequenceNumber sequence = latest_sequence_;
         sequence > edge.requested_sequence && request.requests.size() < max_repair_chunk_count;
         --sequence.value) {
      request.requests.push_back({sequence, all_data_stripes_mask});
    }
    edge.requested_sequence = latest_sequence_;
    if (!request.requests.empty()) edge.connection.send_request(now, request);
  }

  void request_tickets(TimePoint now) {
    const bool needs_grants = config_.reports_granted_nodes || config_.withholds_replacement;
    if (!config_.lists_nodes && !(needs_grants && receipts_.empty())) return;
    scheduler_.send_request(now, AssignmentRequest{.lease = lease_,
                                                   .site_id = get_site(0).id,
                                                   .nat_type = NatType::open,
                                                   .needed_count = data_stripe_count,
                                                   .excluded_node_ids = {recent_node_ids_.begin(),
                                                                         recent_node_ids_.end()},
                                                   .track_id = track_id_,
                                                   .is_site_confirmed = true});
  }

  void add_grants(const Assignment& assignment) {
    for (const FogGrant& grant : assignment.grants) {
      receipts_[grant.node_id] = grant.receipt;
      recent_node_ids_.push_back(grant.node_id);
      if (recent_node_ids_.size() > max_excluded_count) recent_node_ids_.pop_front();
      if (config_.withholds_replacement && subscriptions_.size() < data_stripe_count)
        subscriptions_.push_back({grant});
    }
  }

  void handle_fog_status(ByteView datagram) {
    const std::optional<SubscriptionPacket> packet = parse_subscription_packet(datagram);
    const auto message = packet ? decode_control_message(packet->message) : std::nullopt;
    const auto* status = message ? std::get_if<SubscriptionStatus>(&*message) : nullptr;
    if (status == nullptr) return;
    for (Subscription& subscription : subscriptions_) {
      if (!verify_subscription_packet(datagram, subscription.grant.key)) continue;
      subscription.is_accepted |= status->state == SubscriptionState::accepted;
      subscription.is_handed_over |= status->state == SubscriptionState::ending;
    }
  }

  void renew_subscriptions(bool is_renewal_due) {
    for (Subscription& subscription : subscriptions_) {
      if (subscription.is_accepted && !is_renewal_due) continue;
      SubscriptionUpdate update{.session_id = 1,
                                .is_leaving = subscription.is_handed_over,
                                .lacks_replacement = subscription.is_handed_over};
      if (!subscription.is_accepted) {
        update.ticket = subscription.grant.ticket;
        update.ticket_address = scheduler_.get_observed_address();
      }
      send_subscription_packet(network_, subscription.grant.address,
                               PacketType::subscription_update, subscription.grant.key,
                               ++subscription.counter, encode_control_message(update));
    }
  }

  // A report has the most weight with one corrupt node. All modified players select the nodes in
  // the same order, so that their reports add up.
  void send_false_report(TimePoint now) {
    std::map<std::uint64_t, std::uint32_t> receipts;
    if (config_.reports_granted_nodes) receipts = receipts_;
    for (std::uint64_t id = 1; id <= config_.max_guessed_node_id; ++id) receipts.try_emplace(id);
    if (receipts.empty()) return;
    auto entry = receipts.upper_bound(reported_node_id_);
    if (entry == receipts.end()) entry = receipts.begin();
    reported_node_id_ = entry->first;
    ReceiverReport report;
    for (; entry != receipts.end() && report.sources.size() < max_reported_count; ++entry) {
      report.sources.push_back({.node_id = entry->first,
                                .is_corrupt = report.sources.empty(),
                                .receipt = entry->second,
                                .has_failed = true});
    }
    scheduler_.send_notification(now, report);
    ++report_count_;
  }

  ModifiedPlayerConfig config_;
  Network& network_;
  Random random_;
  ClientIdentity identity_;
  std::uint64_t player_id_;
  Connection scheduler_;
  std::vector<Edge> edges_;  // The home edge is the first.
  Bytes lease_;
  TrackId track_id_ = config_.cluster->initial_track_id;
  SequenceNumber latest_sequence_;
  std::map<std::uint64_t, std::uint32_t> receipts_;  // By node id.
  std::deque<std::uint64_t> recent_node_ids_;
  std::vector<Subscription> subscriptions_;
  std::uint64_t reported_node_id_ = 0;
  TimePoint tick_time_;
  std::uint64_t tick_count_ = 0;           // Since the admission.
  std::uint64_t stripe_packet_count_ = 0;  // From edges.
  std::uint64_t denial_count_ = 0;
  std::uint64_t report_count_ = 0;
};

}  // namespace

std::unique_ptr<Node> create_modified_player(ModifiedPlayerConfig config, Network& network) {
  return std::make_unique<ModifiedPlayer>(std::move(config), network);
}

}  // namespace fogrelay::fakes
