#include "roles/fog/fog_node.h"

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "policy/browser_cost.h"
#include "policy/capacity.h"
#include "policy/site_selector.h"
#include "roles/fog/feed_client.h"
#include "roles/fog/hole_puncher.h"
#include "roles/fog/peak_detector.h"
#include "roles/fog/stripe_staggerer.h"
#include "transport/capacity_estimator.h"
#include "wire/credentials.h"

namespace fogrelay::fog {
namespace {

constexpr Duration maintenance_interval = 333ms;
constexpr Duration max_burst_delay = 45ms;  // A longer queue is there between bursts too.
// Between two periodic feed updates, because a probe just after one would be deferred. It is also
// below the usual interval between keyframes.
constexpr Duration burst_probe_interval = 800ms;
constexpr Duration min_burst_probe_interval = 60ms;  // Since the reply to the previous probe.
constexpr Duration short_queue_lifetime = 2s;
constexpr double min_full_utilization = 0.85;
constexpr Duration edge_timeout = 10s;  // Of BoxState::no_edge.
constexpr Duration stale_input_duration = 30ms;

std::uint64_t get_node_id(const FogConfig& config) {
  const std::optional<std::uint64_t> node_id = parse_fog_token(config.token);
  if (!node_id) {
    throw std::invalid_argument("the fog token is not of the form <node id>.<32 hex digits>");
  }
  return *node_id;
}

class FogNodeImpl final : public FogNode {
 public:
  FogNodeImpl(FogConfig config, Network& network, TimePoint now)
      : config_(std::move(config)),
        node_id_(get_node_id(config_)),
        random_(config_.random_seed),
        identity_(PeerRole::fog, config_.token, config_.cluster->server_public_key, random_,
                  config_.cluster->origin_public_key),
        network_(network, config_.upload_cap, now),
        estimator_(config_.upload_cap, LinkKind::shared, now),
        sites_(*config_.cluster, node_id_, config_.location, config_.resolve_address),
        tracks_(config_.cluster->initial_track_id),
        feed_(sites_, tracks_, identity_, network_),
        registration_(sites_, identity_, network_, random_),
        table_(config_.cluster->settings, network_, registration_, receipts_, tracks_,
               random_.generate_key<Key128>()),
        forwarder_(config_.cluster->settings, network_, tracks_, table_),
        now_(now),
        edge_input_time_(now) {
    receipts_.restore_receipts(now, std::exchange(config_.initial_receipts, {}));
  }

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    advance_time(now);
    if (has_packet_type(datagram, PacketType::subscription_update)) {
      if (source.is_browser()) {
        (source.transport == Transport::webrtc ? rtp_time_ : data_channel_time_) = now;
        update_capacity();
      }
      puncher_.remove_target(source);
      const auto find_start = [this](const FeedTrack& track) {
        return forwarder_.get_current_sequence(track.id).value_or(track.latest_sequence).get_next();
      };
      if (const auto request = table_.handle_update(now, source, datagram, find_start)) {
        forwarder_.add_retransmissions(now, *request);
      }
      if (const std::optional<Backfill> backfill = table_.take_backfill()) send_backfill(*backfill);
      if (forwarder_.add_substitutes(now, table_.take_substitutes(),
                                     tracks_.get_substitute_requests()))
        feed_.request_substitutes(now);
      if (tracks_.get_tracks().size() > 1) update_feed();  // A player may have switched.
      report_free_slots();
    } else if (const auto feed = feed_.handle_datagram(now, source, datagram)) {
      edge_input_time_ = now;
      if (feed->stripe && now >= fresh_input_time_) staggerer_.add_stripe(now, *feed->stripe);
      if (feed->uplink_sample) handle_uplink_sample(*feed->uplink_sample);
    } else if (const auto reply = registration_.handle_datagram(now, source, datagram)) {
      if (reply->introduction) puncher_.add_target(now, *reply->introduction, heartbeat_.nat_type);
      if (reply->receipt_status)
        receipts_.handle_status(now, reply->site_id, *reply->receipt_status);
      if (reply->queue_delay) {
        scheduler_delay_ = *reply->queue_delay;
        update_stripe_indices();
      }
    }
  }

  void handle_timeout(TimePoint now) override {
    advance_time(now);
    if (now >= maintenance_time_) {
      maintenance_time_ = now + maintenance_interval;
      table_.remove_expired(now, uplink_slot_count_, forwarder_.take_budget_excess());
      update_sites();
      update_stripe_indices();
      update_capacity();
      // The queue delay is stale while the queue is empty.
      receipts_.set_backlog(forwarder_.has_backlog() &&
                            forwarder_.get_next_timeout() != infinite_future);
      receipts_.run_tick(now, registration_.find_site_id(now),
                         registration_.get_channel().get_path().get_message_limit());
    }
    feed_.handle_timeout(now);
    staggerer_.handle_timeout(now);
    if (now >= registration_.get_next_timeout()) send_heartbeats();
    puncher_.handle_timeout(now);
    if (estimator_.start_probe_round()) {
      feed_.send_probe(now);
      network_.set_limit(estimator_.get_pacing_limit());
    }
    if (now >= get_send_time()) {
      forwarder_.send_stripes(now);
      if (forwarder_.get_next_timeout() == infinite_future) probe_after_burst();
    }
  }

  void handle_resume(TimePoint now, Duration pause_duration) override {
    estimator_.record_pause(now);
    identity_.record_pause(now);
    // After a shorter freeze, the queued stripes are an ordinary backlog. If many nodes were
    // frozen, no edge has replaced them.
    if (pause_duration > get_discard_backlog(config_.cluster->settings))
      fresh_input_time_ = now + stale_input_duration;
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::max(
        now_, std::min({maintenance_time_, puncher_.get_next_timeout(), feed_.get_next_timeout(),
                        registration_.get_next_timeout(), staggerer_.get_next_timeout(),
                        estimator_.get_round_time(), get_send_time()}));
  }

  bool reserve_upload(TimePoint now, std::size_t wire_size, TrafficClass kind) override {
    advance_time(now);
    return network_.reserve_upload(wire_size, kind);
  }

  void shut_down(TimePoint now) override {
    advance_time(now);
    receipts_.flush_receipts(now);
    registration_.close_channels();
    feed_.close_channels();
    table_.set_slot_count(now, 0, 0);
  }

  [[nodiscard]] bool is_ready() const override {
    return feed_.has_feed(now_) && registration_.is_assignable(now_);
  }

  void collect_metrics(MetricSink& sink) const override {
    sink.add_metric("fog_subscribers", "Subscriptions being served.",
                    table_.get_usage().sum_weights(&SubscriptionCounts::served,
                                                   [](const FeedTrack&) { return 1; }));
    sink.add_count("fog_slots", "Subscriptions to the highest rendition that fit the upload.",
                   table_.get_slot_count());
    sink.add_count("fog_registered", "1 while a scheduler lists the node.",
                   registration_.find_site_id(now_).has_value());
    sink.add_count("fog_token_refused", "1 while the scheduler refuses the enrolment token.",
                   registration_.is_refused());
    sink.add_count("fog_stripes", "Stripes held.", held_indices_.size());
    sink.add_count("fog_sent_bytes_total", "Wire bytes sent.", get_sent_byte_count());
    sink.add_metric("fog_upload_limit_bytes_per_second",
                    "The lesser of the owner's cap and the measured spare upload.",
                    estimator_.get_capacity().get_bytes_per_second());
    sink.add_metric("fog_queue_delay_seconds", "Time that the last stripe waited for the uplink.",
                    to_seconds(forwarder_.get_queue_delay()));
    sink.add_count("fog_retransmitted_stripes_total", "Stripes sent again on request.",
                   forwarder_.get_retransmitted_count());
    sink.add_count("fog_shed_stripes_total", "Stripes omitted to drain a backlog.",
                   forwarder_.get_shed_count());
  }

  void set_upload_cap(Bitrate upload_cap) override {
    estimator_.set_cap(upload_cap);
    network_.set_limit(estimator_.get_pacing_limit());
    maintenance_time_ = now_;
  }
  void set_mapped_address(std::optional<Address> address) override { mapped_address_ = address; }
  void set_paused(bool is_paused) override {
    is_paused_ = is_paused;
    maintenance_time_ = now_;
  }
  [[nodiscard]] std::uint64_t get_sent_byte_count() const override {
    return config_.initial_sent_byte_count + network_.get_sent_byte_count();
  }
  [[nodiscard]] BoxState get_state() const override {
    if (is_paused_) return BoxState::paused;
    if (is_ready()) return BoxState::ready;
    if (!registration_.find_site_id(now_)) return BoxState::connecting;
    if (now_ - edge_input_time_ > edge_timeout) return BoxState::no_edge;
    return feed_.lacks_stripes() ? BoxState::no_stripes : BoxState::connecting;
  }
  [[nodiscard]] bool has_subscribers() const override { return table_.get_served_count() > 0; }
  [[nodiscard]] const ReceiptCollector& get_receipts() const override { return receipts_; }

 private:
  [[nodiscard]] TimePoint get_send_time() const {
    return estimator_.is_paused() ? infinite_future : forwarder_.get_next_timeout();
  }

  void update_sites() {
    const std::uint32_t version = sites_.get_cluster().site_list_version;
    const auto [edge_sites, scheduler_sites] = sites_.update_sites(
        now_, feed_.are_edges_silent(now_), registration_.have_schedulers_failed(now_));
    if (edge_sites) feed_.set_sites(now_, *edge_sites);
    if (scheduler_sites) registration_.set_sites(now_, *scheduler_sites);
    if (std::exchange(token_version_, identity_.token_version) != identity_.token_version ||
        sites_.get_cluster().site_list_version != version) {
      ClusterInfo cluster = sites_.get_cluster();
      receipts_.retain_sites(cluster.sites);
      cluster.origin_public_key = identity_.keys.get_origin_key();
      cluster.server_public_key = identity_.keys.get_server_key();
      for (const Key256& key : identity_.keys.get_origin_keys()) {
        if (key == cluster.origin_public_key) break;
        if (std::ranges::count(cluster.earlier_origin_keys, key) == 0)
          cluster.earlier_origin_keys.push_back(key);
      }
      config_.handle_identity_change(cluster, identity_.token);
    }
  }

  void advance_time(TimePoint now) {
    now_ = now;
    const bool has_backlog = forwarder_.get_next_timeout() != infinite_future;
    network_.advance_time(now, has_backlog && !estimator_.is_paused());
    estimator_.record_progress(now, network_.get_sent_byte_count(), has_backlog);
  }

  // Only a queue on the node's own uplink delays the paths to both servers.
  void handle_uplink_sample(DelaySample sample) {
    const bool had_edge_delay =
        std::exchange(has_edge_delay_, sample.queue_delay > estimator_.get_delay_threshold());
    if (sample.queue_delay > estimator_.get_delay_threshold() / 4) short_queue_time_ = now_;
    if (has_edge_delay_ && sample.queue_delay < max_burst_delay &&
        forwarder_.get_queue_delay() < max_burst_delay) {
      // A peak lasts only a few chunks, so the second probe follows the next one.
      burst_probe_time_ =
          std::min(burst_probe_time_, now_ + (had_edge_delay ? min_burst_probe_interval : 0ms));
      if (!had_edge_delay) registration_.request_heartbeat(now_);
    } else if (has_edge_delay_) {
      feed_.request_probe(now_);
      registration_.request_heartbeat(now_);
    }
    if (!registration_.have_schedulers_failed(now_) &&
        scheduler_delay_ <= estimator_.get_delay_threshold() / 2) {
      estimator_.discard_samples();
    }
    if (table_.get_served_count() > uplink_slot_count_) feed_.request_probe(now_);
    estimator_.set_full(table_.get_served_count() >= min_full_utilization * uplink_slot_count_);
    estimator_.set_planned_load(Bitrate::from_bytes_per_second(
        table_.get_usage().sum_weights(&SubscriptionCounts::needed, &FeedTrack::stripe_rate)));
    estimator_.add_sample(0, sample);
    estimator_.update_estimate();
    forwarder_.set_uplink_delay(sample.queue_delay);
    update_capacity();
  }

  // A node far below its limit sends each chunk as one burst. On a slower link the burst queues,
  // and the queue is gone before most periodic updates would see it.
  [[nodiscard]] bool sends_bursts() const {
    const std::uint32_t served_count = table_.get_served_count();
    return served_count > 1 && 3 * served_count < 2 * table_.get_slot_count();
  }

  // A nearly full link has a long queue only at the stream's peaks, which periodic updates miss for
  // as long as both keep their phase. Without any sign of a queue, any burst will do.
  void probe_after_burst() {
    peaks_.add_burst(now_, network_.get_sent_byte_count());
    const bool may_be_full =
        estimator_.is_link_below_cap() || now_ < short_queue_time_ + short_queue_lifetime;
    if (now_ < burst_probe_time_ || (may_be_full && !has_edge_delay_ && !peaks_.is_near_peak()))
      return;
    burst_probe_time_ = now_ + burst_probe_interval;
    if (may_be_full) {
      feed_.send_probe(now_);
    } else if (sends_bursts()) {
      feed_.request_probe(now_);
    }
    if (has_edge_delay_) registration_.request_heartbeat(now_);
  }

  // While the node has browsers, each slot that no native player needs is sized for the most
  // expensive kind among them.
  [[nodiscard]] double count_slots(double upload_rate, double stripe_rate) const {
    const Settings& settings = config_.cluster->settings;
    const TimePoint start_time = now_ - get_hold_duration(settings);
    const Transport transport = data_channel_time_ > start_time ? Transport::data_channel
                                : rtp_time_ > start_time        ? Transport::webrtc
                                                                : Transport::udp;
    const double surcharge = get_browser_surcharge(settings, stripe_rate,
                                                   tracks_.get_primary().chunk_interval, transport);
    return get_fractional_slot_count(
        upload_rate + surcharge * table_.get_usage().get_load(&SubscriptionCounts::native),
        stripe_rate + surcharge);
  }

  void update_capacity() {
    const Settings& settings = config_.cluster->settings;
    network_.set_limit(estimator_.get_pacing_limit());
    const double stripe_rate =
        tracks_.get_slot_rate() *
        get_stripe_weight(settings,
                          registration_.get_channel().get_server_address().get_wire_overhead());
    const double upload_rate = is_paused_ ? 0 : get_sustained_rate(estimator_.get_capacity());
    // Any change of the plan stops new subscriptions at once. Only two things end existing ones:
    // less upload, or a stream that no longer fits. A backlog must prove the latter, because an
    // edge's plan can outlast a peak.
    const bool has_shortfall =
        std::exchange(upload_rate_, upload_rate) > upload_rate ||
        (forwarder_.get_queue_delay() > get_stream_backlog_limit(settings) &&
         table_.get_usage().sum_weights(&SubscriptionCounts::needed, &FeedTrack::stripe_rate) >
             upload_rate);
    const double slot_count = count_slots(upload_rate, stripe_rate);
    const double max_load = has_shortfall ? slot_count : max_slot_count;
    const std::uint32_t previous_count = table_.get_slot_count();
    if (registration_.is_suspended()) {
      table_.set_slot_count(now_, 0, 0);
    } else {
      table_.set_slot_count(now_, static_cast<std::uint32_t>(slot_count), max_load);
    }
    uplink_slot_count_ = std::max(static_cast<std::uint32_t>(slot_count), table_.get_slot_count());
    if (table_.get_slot_count() < previous_count || feed_.has_feed(now_) != heartbeat_.has_feed)
      registration_.request_heartbeat(now_);
    feed_.set_slot_counts(table_.get_slot_count(), table_.get_needed_count(),
                          table_.get_unreported_count());
    forwarder_.set_stream(now_, stripe_rate, feed_.get_drain_share());
  }

  // The node holds its assigned stripes, and earlier ones until their subscribers have left.
  void update_stripe_indices() {
    held_indices_.clear();
    if (!is_paused_) held_indices_ = registration_.get_stripe_indices();
    for (auto& [id, track] : tracks_.get_tracks()) track.secondary_count = 0;
    for (const Subscriber& subscriber : table_.get_subscribers()) {
      if (subscriber.is_served() && subscriber.secondary_count > 0)
        tracks_.extend_feed(subscriber.track_id, subscriber.secondary_count, {});
      if ((subscriber.is_served() || subscriber.state == SubscriberState::held) &&
          std::ranges::find(held_indices_, subscriber.stripe_index) == held_indices_.end()) {
        held_indices_.push_back(subscriber.stripe_index);
      }
    }
    update_feed();
  }

  void send_backfill(const Backfill& backfill) {
    const Subscriber& subscriber = table_.get_subscribers()[backfill.subscriber_index];
    const SequenceNumber missing_sequence = forwarder_.add_backfill(now_, backfill);
    if (tracks_.extend_feed(subscriber.track_id, subscriber.secondary_count, missing_sequence))
      feed_.request_extensions(now_);
  }

  void update_feed() {
    for (const auto& [id, counts] : table_.get_usage().get_counts()) {
      if (counts.served + counts.needed > 0) tracks_.record_use(now_, id);
    }
    feed_.set_stripe_indices(now_, held_indices_);
  }

  // A player that switches or starves needs the slots that have been left within moments.
  void report_free_slots() {
    const std::int64_t slot_count = table_.get_slot_count();
    const std::int64_t reported_count =
        std::max<std::int64_t>(0, slot_count - heartbeat_.needed_count);
    if (slot_count - table_.get_needed_count() > 2 * reported_count)
      registration_.request_heartbeat(now_);
  }

  [[nodiscard]] Address get_local_address(const Address& server) const {
    return config_.get_source_address ? config_.get_source_address(server) : config_.local_address;
  }

  void send_heartbeats() {
    const ChannelClient& channel = registration_.get_channel();
    heartbeat_.domain_id = config_.location.domain_id;
    heartbeat_.nat_type = classify_nat(feed_.get_channel(), channel);
    if (heartbeat_.nat_type == NatType::cone && !registration_.receives_probes()) {
      heartbeat_.nat_type = NatType::port_restricted;
    }
    // An untranslated address is not enough: an IPv6 home has a stateful firewall.
    if (heartbeat_.nat_type == NatType::cone &&
        channel.get_observed_address() == get_local_address(channel.get_server_address())) {
      heartbeat_.nat_type = NatType::open;
    }
    // Behind a second NAT, the mapping has another IP address and is unreachable.
    const std::optional<Address> observed_address = channel.get_observed_address();
    heartbeat_.mapped_port = 0;
    if (mapped_address_ && observed_address && mapped_address_->ip == observed_address->ip &&
        mapped_address_->port != observed_address->port) {
      heartbeat_.mapped_port = mapped_address_->port;
      heartbeat_.nat_type = NatType::open;
    }
    heartbeat_.stripe_indices = registration_.get_stripe_indices();
    heartbeat_.sends_ice_checks = true;
    heartbeat_.has_feed = feed_.has_feed(now_);
    heartbeat_.slot_count = table_.get_slot_count();
    heartbeat_.needed_count = table_.get_needed_count();
    heartbeat_.revocable_count = table_.get_revocable_count();
    heartbeat_.ending_count = table_.get_ending_count();
    registration_.send_heartbeats(now_, heartbeat_);
  }

  FogConfig config_;
  std::uint64_t node_id_;
  Random random_;
  ClientIdentity identity_;
  std::uint32_t token_version_ = 0;  // As last reported.
  PacedNetwork network_;
  CapacityEstimator estimator_;
  SiteSelector sites_;
  FeedTracks tracks_;
  FeedClient feed_;
  Registration registration_;
  ReceiptCollector receipts_{config_.cluster->settings,
                             std::bind_front(&Registration::send_receipts, &registration_)};
  SubscriberTable table_;
  Forwarder forwarder_;
  StripeStaggerer staggerer_{tracks_, forwarder_};
  Heartbeat heartbeat_;
  std::optional<Address> mapped_address_;
  Bytes held_indices_;
  HolePuncher puncher_{network_, config_, node_id_};
  double upload_rate_ = 0;
  std::uint32_t uplink_slot_count_ = 0;
  bool is_paused_ = false;
  bool has_edge_delay_ = false;
  Duration scheduler_delay_{};
  TimePoint now_;
  TimePoint edge_input_time_;
  TimePoint rtp_time_ = infinite_past;  // These two are of the last update from such a browser.
  TimePoint data_channel_time_ = infinite_past;
  TimePoint fresh_input_time_;
  TimePoint maintenance_time_;
  TimePoint burst_probe_time_;
  PeakDetector peaks_;
  TimePoint short_queue_time_ = infinite_past;
};

}  // namespace

std::unique_ptr<FogNode> create_fog_node(FogConfig config, Network& network, TimePoint now) {
  return std::make_unique<FogNodeImpl>(std::move(config), network, now);
}

}  // namespace fogrelay::fog
