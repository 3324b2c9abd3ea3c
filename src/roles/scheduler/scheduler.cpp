#include "roles/scheduler/scheduler.h"

#include <algorithm>
#include <utility>

#include "base/fixed_token_bucket.h"
#include "roles/scheduler/delivery_ledger.h"
#include "roles/scheduler/fog_node_registry.h"
#include "roles/scheduler/grant_receipts.h"
#include "roles/scheduler/holder_table.h"
#include "roles/scheduler/introduction_tokens.h"
#include "roles/scheduler/matcher.h"
#include "roles/scheduler/pool_exchange.h"
#include "roles/scheduler/reputation.h"
#include "roles/scheduler/request_gate.h"
#include "roles/scheduler/site_probe_responder.h"
#include "roles/scheduler/slot_borrower.h"
#include "roles/scheduler/slot_lender.h"
#include "roles/scheduler/stream_service.h"
#include "roles/scheduler/traffic_meter.h"
#include "transport/site_list.h"
#include "transport/subscription_packet.h"
#include "wire/credentials.h"
#include "wire/home_sites.h"
#include "wire/message_limits.h"

namespace fogrelay::scheduler {
namespace {

constexpr Duration sweep_interval = 1s;
constexpr Duration disclosure_save_interval = 3s;
// A node that has left submits its receipts here once their players have accepted new serials.
constexpr Duration credit_handover_duration = 2 * subscription_renewal_interval;
constexpr Duration max_receipt_gap = 1s;  // Between the reports of that handover.
constexpr Duration max_handover_extension = 30s;
constexpr double max_credit_rate = RequestGate::max_request_rate;  // Of messages with receipts.
constexpr Duration min_repetition_interval = 50ms;  // A browser's requests wait for its handshake.
// After an answer that lacks stripes. Only heartbeats can change the next one.
constexpr Duration shortage_retry_delay = 250ms;
constexpr Duration loan_retry_delay = 400ms;  // The same while borrowed nodes register.
// A borrowed node is returned once it has had no ticket and no report for this many report
// intervals.
constexpr std::int64_t loan_idle_interval_count = 4;
constexpr std::size_t max_listed_node_count = 128;

ChannelServerOptions make_server_options(const SchedulerConfig& config) {
  const Settings& settings = config.cluster->settings;
  return {
      .sends_probes = true,
      .idle_timeout = std::max(channel_idle_timeout, scale_duration(settings.report_interval, 2.6)),
      .max_handshake_rate = ChannelServerOptions{}.max_handshake_rate * config.rate_limit_ratio};
}

// The homes of one /24 or /48 are likely to fail together.
std::uint32_t get_subnet_id(const Address& address) {
  const ByteView subnet = ByteView{address.ip}.first(address.is_ipv4() ? 15 : 6);
  return static_cast<std::uint32_t>(compute_short_mac({}, subnet));
}

class SchedulerImpl final : public Scheduler, ChannelListener {
 public:
  SchedulerImpl(SchedulerConfig config, Network& network, TimePoint now)
      : config_(std::move(config)),
        settings_(config_.cluster->settings),
        network_(network),
        random_(config_.random_seed),
        server_(config_, make_server_options(config_), network, *this, random_),
        pool_(settings_, random_),
        reputation_(pool_,
                    [this](TimePoint time, std::uint64_t id, const SourceReport& source) {
                      return receipts_.verify_receipt(config_.get_wall_time(time), id, source);
                    }),
        disclosure_limiter_({}, std::bind_front(&SchedulerImpl::find_live_node, this)),
        ledger_({.proof_secret = config_.receipt_key,
                 .site_id = config_.site_id,
                 .receipt_period = get_receipt_period(settings_)},
                *config_.keys, now),
        sweep_time_(now) {
    viewer_limits_.reserve(ChannelServerOptions{}.max_peer_count);  // As ChannelServer does.
    disclosure_limiter_.restore_records(now, config_.get_wall_time(now),
                                        std::exchange(config_.disclosure_records, {}));
  }

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    if (has_packet_type(datagram, PacketType::introduction_request)) {
      return introduce_socket(now, source, datagram.subspan(1));
    }
    if (std::optional<SiteProbe> probe = parse_site_probe(datagram, PacketType::site_probe)) {
      const Location listed = config_.prefix_table->find_location(source);
      return send_site_probe(network_, source, PacketType::site_probe_reply,
                             probe_responder_.make_reply(*probe, listed.site_id));
    }
    if (has_packet_type(datagram, PacketType::check_in)) {
      return registry_.handle_check_in(now, source, datagram,
                                       site_list_.get_cluster().site_list_version);
    }
    if (!streams_.handle_datagram(now, source, datagram) &&
        !exchange_.handle_datagram(now, source, datagram)) {
      server_.handle_datagram(now, source, datagram);
    }
  }

  void handle_timeout(TimePoint now) override {
    exchange_.handle_timeout(now);
    if (now < sweep_time_) return;
    sweep_time_ = now + sweep_interval;
    server_.close_idle_channels(now);
    pool_.withdraw_silent_nodes(now);
    reputation_.remove_expired(now);
    streams_.remove_expired(now);
    holders_.remove_expired(now);
    probe_responder_.update_distances(site_list_.get_cluster(), home_site_id_, lenders_);
    save_disclosure_records(now);
    registry_.remove_expired(now, std::bind_front(&SchedulerImpl::is_first_scheduler, this),
                             site_list_.get_cluster().site_list_version);
    ledger_.run_tick(now);
    exchange_.queue_quota_requests(now);
    if (handover_end_time_ && now >= *handover_end_time_ &&
        (now - ledger_.get_receipt_time() > max_receipt_gap ||
         now - *handover_end_time_ > max_handover_extension)) {
      handover_end_time_.reset();
    }
  }

  void handle_resume(TimePoint now, Duration pause_duration) override {
    server_.handle_resume(now, pause_duration);
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::min(sweep_time_, exchange_.get_next_timeout());
  }
  void shut_down(TimePoint /*now*/) override {}  // All state is rebuilt from heartbeats.
  [[nodiscard]] bool is_ready() const override { return !is_draining_; }

  void collect_metrics(MetricSink& sink) const override {
    const FogPool::Totals& totals = pool_.get_own_totals();
    sink.add_count("scheduler_fog_nodes", "Assignable fog nodes.", totals.node_count);
    sink.add_count("scheduler_slots", "Subscriptions that those nodes can carry.",
                   totals.slot_count);
    sink.add_count("scheduler_slots_needed", "Slots that players depend on.", totals.needed_count);
    sink.add_count("scheduler_slots_revocable", "Slots that carry redundancy.",
                   totals.revocable_count);
    sink.add_count("scheduler_free_slots_easy", "Free slots that every player can reach.",
                   pool_.count_free_slots(Reachability::easy));
    sink.add_count("scheduler_free_slots_symmetric", "Free slots behind symmetric NATs.",
                   pool_.count_free_slots(Reachability::symmetric));
    sink.add_count("scheduler_banned_nodes", "Nodes banned as corrupt.",
                   reputation_.get_banned_nodes().size());
    sink.add_count("scheduler_demoted_nodes", "Nodes demoted as lossy or corrupt.",
                   reputation_.get_demoted_nodes().size());
    sink.add_metric("scheduler_expected_stripes_total",
                    "Stripes that players expected from fog nodes.",
                    reputation_.get_expected_stripe_count());
    sink.add_metric("scheduler_lost_stripes_total", "Expected stripes that players report as lost.",
                    reputation_.get_lost_stripe_count());
    sink.add_count("scheduler_assignments_total", "Assignment requests answered.",
                   assignment_count_);
    sink.add_count("scheduler_refused_requests_total",
                   "Assignment requests that got a retry time because of an overload.",
                   refusal_count_);
    sink.add_count("scheduler_tickets_total", "Tickets issued.", ticket_count_);
    sink.add_count("scheduler_borrowed_nodes", "Assignable fog nodes of other pools.",
                   pool_.get_totals().node_count - totals.node_count);
    sink.add_count("scheduler_loan_requests_total", "Requests for fog nodes of other pools.",
                   borrower_.get_request_count());
    sink.add_count("scheduler_silent_peers", "Other schedulers whose free slots are unknown.",
                   lenders_.count_silent_pools(sweep_time_ - sweep_interval));
    sink.add_count("scheduler_prefixes", "Prefixes in the prefix table.",
                   config_.prefix_table->get_prefix_count());
    sink.add_count("scheduler_heartbeats_total", "Heartbeats received.", heartbeat_count_);
    streams_.collect_metrics(sink);
    traffic_.collect_metrics(sink);
    registry_.collect_metrics(sink);
    ledger_.collect_metrics(sink);
    server_.collect_metrics("scheduler", sink);
  }

  void set_excluded_sites(std::set<std::uint32_t> site_ids) override {
    excluded_sites_ = std::move(site_ids);
  }
  void set_revoked_nodes(std::set<std::uint64_t> node_ids) override {
    ledger_.set_revoked_nodes(node_ids);
    for (const std::uint64_t node_id : node_ids) {
      if (FogEntry* entry = pool_.find_node(node_id)) pool_.withdraw_node(*entry);
    }
    revoked_nodes_ = std::move(node_ids);
  }
  void set_revoked_viewers(std::set<std::uint64_t> viewer_ids) override {
    ledger_.set_revoked_accounts(viewer_ids);
    server_.set_revoked_viewers(std::move(viewer_ids));
  }
  void set_prefix_table(std::shared_ptr<const PrefixTable> table) override {
    config_.prefix_table = std::move(table);
  }
  void set_site_list(Bytes signed_list) override {
    if (site_list_.set_signed_list(std::move(signed_list), config_.keys->list_origin_keys())) {
      exchange_.set_sites(site_list_.get_cluster());
      home_site_id_ = find_home_site_id(site_list_.get_cluster(), config_.site_id);
    }
  }
  void set_draining(bool is_draining) override { is_draining_ = is_draining; }
  [[nodiscard]] bool is_drained() const override {
    return is_draining_ && pool_.is_empty() && !handover_end_time_;
  }
  [[nodiscard]] const Reputation& get_reputation() const override { return reputation_; }
  [[nodiscard]] FogNodeRegistry& get_registry() override { return registry_; }
  [[nodiscard]] DeliveryLedger& get_ledger() override { return ledger_; }
  [[nodiscard]] PoolExchange& get_exchange() override { return exchange_; }
  void set_file_handler(std::function<void(const ControlMessage&)> handler) override {
    handle_file_message_ = std::move(handler);
  }

 private:
  struct ViewerLimits {
    FixedTokenBucket<100, 75> tickets;
    FixedTokenBucket<50, 160> reports;           // See try_consume_report.
    FixedTokenBucket<200, 16> receipts;          // Messages. It also limits a fog node.
    FixedTokenBucket<10, 128> further_receipts;  // Of a node with thousands of subscribers.
    FixedTokenBucket<50, 150> introductions;
    TimePoint answer_time = infinite_past;  // These two are of the last AssignmentRequest.
    std::uint32_t request_id = 0;
  };

  void save_disclosure_records(TimePoint now) {
    if (now < disclosure_save_time_) return;
    disclosure_save_time_ = now + disclosure_save_interval;
    auto records = disclosure_limiter_.take_records(now, config_.get_wall_time(now));
    if (records && config_.save_disclosure_records)
      config_.save_disclosure_records(std::move(*records));
  }

  void handle_open(TimePoint /*now*/, PeerIndex peer) override {
    if (peer >= viewer_limits_.size()) viewer_limits_.resize(peer + 1);
    viewer_limits_[peer] = {};
    if (server_.get_peer(peer).role == PeerRole::viewer)
      reputation_.set_viewer_count(++viewer_count_);
  }

  void handle_message(TimePoint now, PeerIndex peer, ByteView bytes) override {
    const Peer& sender = server_.get_peer(peer);
    const std::optional<ControlMessage> message = decode_control_message(bytes);
    if (!message) return;
    if (const auto* report = std::get_if<ReceiptReport>(&*message)) {
      return handle_receipt_report(now, peer, *report);
    }
    if (const auto* receipts = std::get_if<FinalReceipts>(&*message)) {
      return handle_final_receipts(now, peer, *receipts);
    }
    if (const auto* heartbeat = std::get_if<Heartbeat>(&*message)) {
      if (sender.role == PeerRole::fog) handle_heartbeat(now, peer, *heartbeat);
    } else if (const auto* poll = std::get_if<PoolReport>(&*message)) {
      if (sender.role == PeerRole::server) handle_poll(peer, *poll);
    } else if (const auto* loan = std::get_if<LoanRequest>(&*message)) {
      if (sender.role == PeerRole::server) handle_loan_request(*loan);
    } else if (const auto* requests = std::get_if<QuotaTransfer>(&*message)) {
      if (sender.role == PeerRole::server) grant_quotas(now, peer, *requests);
    } else if (sender.role != PeerRole::viewer) {
      if (sender.role == PeerRole::server && handle_file_message_) handle_file_message_(*message);
    } else if (const auto* request = std::get_if<AssignmentRequest>(&*message)) {
      handle_request(now, peer, *request);
    } else if (const auto* report = std::get_if<ReceiverReport>(&*message)) {
      if (try_consume_report(now, peer) &&
          gate_.try_accept_message(now, config_.get_input_delay())) {
        reputation_.handle_report(now, sender.id, *report);
        pool_.record_report(now, *report);
        const Location listed = config_.prefix_table->find_location(sender.address);
        traffic_.handle_report(
            locate_home(sender.address, listed, {.site_id = report->site_id}).location, *report,
            *config_.prefix_table);
      }
    }
  }

  // Allows 2.5 reports per Settings::report_interval, and at least one in 2 s.
  [[nodiscard]] bool try_consume_report(TimePoint now, PeerIndex peer) {
    auto& limit = viewer_limits_[peer].reports;
    const std::int64_t token_count = std::min<Duration>(settings_.report_interval, 5s) / 125ms;
    if (limit.get_token_count(now) < token_count) return false;
    limit.consume_tokens(now, token_count);
    return true;
  }

  // The node repeats the receipts that a limit drops.
  void handle_receipt_report(TimePoint now, PeerIndex peer, const ReceiptReport& report) {
    const Peer& node = server_.get_peer(peer);
    if (node.role != PeerRole::fog || config_.get_input_delay() > RequestGate::max_input_delay)
      return;
    if (!try_consume_receipts(now, peer) &&
        !(viewer_limits_[peer].further_receipts.try_consume_token(now) &&
          further_credit_limit_.try_consume_tokens(now, 1))) {
      return;
    }
    const PrefixTable& prefixes = *config_.prefix_table;
    ledger_.record_node(now, node.id,
                        prefixes.get_isp_name(prefixes.find_location(node.address).isp_id));
    const ReceiptStatus status = ledger_.handle_report(now, config_.get_wall_time(now), node.id,
                                                       report, node.get_message_limit());
    server_.send_message(peer, encode_control_message(status));
  }

  // A player sends all to one scheduler, which forwards those of borrowed nodes.
  void handle_final_receipts(TimePoint now, PeerIndex peer, const FinalReceipts& receipts) {
    if (receipts.receipts.size() > max_final_receipt_count) return;
    const bool is_forwarded = server_.get_peer(peer).role == PeerRole::server;
    if (is_forwarded ? !credit_limit_.try_consume_tokens(now, 1) : !try_consume_receipts(now, peer))
      return;
    std::map<std::uint32_t, FinalReceipts> site_receipts;
    for (const FinalReceipt& receipt : receipts.receipts)
      site_receipts[receipt.site_id].receipts.push_back(receipt);
    for (const auto& [site_id, part] : site_receipts) {
      if (site_id == config_.site_id) {
        ledger_.handle_final_receipts(now, config_.get_wall_time(now), part);
      } else if (!is_forwarded) {
        exchange_.send_message(now, site_id, part);
      }
    }
  }

  void handle_loan_request(const LoanRequest& request) {
    if (request.borrower_site_id == config_.site_id) return;
    for (const FogEntry* entry : lend_nodes(pool_, request))
      server_.send_message(entry->peer,
                           encode_control_message(LoanOrder{request.borrower_site_id}));
  }

  void grant_quotas(TimePoint now, PeerIndex peer, QuotaTransfer transfer) {
    if (transfer.entries.size() > max_message_size / max_quota_entry_size) return;
    for (QuotaEntry& entry : transfer.entries)
      entry = ledger_.get_quotas().grant_request(now, entry);
    server_.send_message(peer, encode_control_message(transfer));
  }

  [[nodiscard]] bool try_consume_receipts(TimePoint now, PeerIndex peer) {
    return viewer_limits_[peer].receipts.try_consume_token(now) &&
           credit_limit_.try_consume_tokens(now, 1);
  }

  void handle_close(TimePoint /*now*/, PeerIndex peer) override {
    const Peer& sender = server_.get_peer(peer);
    if (sender.role == PeerRole::fog) pool_.remove_node(sender.id, peer);
    if (sender.role == PeerRole::viewer) reputation_.set_viewer_count(--viewer_count_);
  }

  void handle_poll(PeerIndex peer, const PoolReport& poll) {
    PoolReport report = pool_.make_report();
    report.request_time = poll.request_time;
    server_.send_message(peer, encode_control_message(report));
  }

  // A home's `claim` fills in only what the prefix table's `location` lacks.
  [[nodiscard]] Home locate_home(const Address& address, Location location,
                                 const Location& claim) const {
    if (!location.site_id) location.site_id = claim.site_id.value_or(home_site_id_);
    if (!location.domain_id) location.domain_id = claim.domain_id.value_or(get_subnet_id(address));
    return {address, location};
  }

  void handle_heartbeat(TimePoint now, PeerIndex peer, const Heartbeat& heartbeat) {
    ++heartbeat_count_;
    const std::uint64_t node_id = server_.get_peer(peer).id;
    const Address& address = server_.get_peer(peer).address;
    const Location listed = config_.prefix_table->find_location(address);
    const Home home = locate_home(address, listed, {heartbeat.site_id, heartbeat.domain_id});
    HeartbeatReply reply{.scheduler_time = now.time_since_epoch(),
                         .is_draining = is_draining_,
                         .is_suspended = revoked_nodes_.contains(node_id) ||
                                         excluded_sites_.contains(*home.location.site_id),
                         .echoed_send_time = heartbeat.send_time,
                         .site_id = listed.site_id};
    const std::uint64_t used_count =
        std::uint64_t{heartbeat.needed_count} + heartbeat.revocable_count + heartbeat.ending_count;
    const bool is_borrowed = heartbeat.lender_site_id.has_value();
    if (!is_borrowed)
      ledger_.record_node(now, node_id, config_.prefix_table->get_isp_name(listed.isp_id));
    if (is_draining_) {
      if (!is_borrowed && used_count > 0 && pool_.find_node(node_id) != nullptr)
        handover_end_time_ = now + credit_handover_duration;
      pool_.remove_node(node_id, peer);
    } else {
      const bool is_eligible = !reply.is_suspended && !reputation_.is_banned(node_id);
      const FogEntry& entry = pool_.handle_heartbeat(now, peer, node_id, heartbeat, is_eligible,
                                                     reputation_.is_demoted(node_id), home);
      reply.stripe_indices = entry.stripe_indices;
      reply.ends_loans =
          !is_eligible || (is_borrowed && now - entry.use_time >
                                              loan_idle_interval_count * settings_.report_interval);
    }
    server_.send_message(peer, encode_control_message(reply));
  }

  void introduce_socket(TimePoint now, const Address& source, ByteView request) {
    if (request.size() > IntroductionTokens::token_size + max_ice_check_size) return;
    const ByteView token = request.first(std::min(request.size(), IntroductionTokens::token_size));
    const auto claim = introduction_tokens_.verify_token(now, token, source);
    const FogEntry* entry = claim ? pool_.find_node(claim->node_id) : nullptr;
    if (claim && entry != nullptr && !introduction_tokens_.is_repetition(now, token, source) &&
        viewer_limits_[claim->player].introductions.try_consume_token(now)) {
      Introduction introduction{source};
      if (entry->nat_type == NatType::symmetric) {
        introduction.ice_check.assign(request.begin() + std::ssize(token), request.end());
      }
      server_.send_message(entry->peer, encode_control_message(introduction));
    }
  }

  // Asks a node behind a NAT to punch a hole. Returns a token instead if that takes the port of a
  // socket that the player has yet to open.
  [[nodiscard]] Bytes introduce_player(TimePoint now, PeerIndex player, const FogEntry& entry) {
    const Address& address = server_.get_peer(player).address;
    // Tickets that do not arrive are newer evidence than the node's last NAT probe.
    const bool may_filter = entry.unredeemed_count > 0;
    if (server_.get_peer(player).has_socket_per_peer() &&
        (may_filter || get_reachability(entry.nat_type) != Reachability::easy)) {
      return introduction_tokens_.issue_token(now, {player, entry.node_id}, address);
    }
    if (may_filter || entry.nat_type != NatType::open) {
      server_.send_message(entry.peer, encode_control_message(Introduction{address}));
    }
    return {};
  }

  [[nodiscard]] std::vector<std::string> list_fog_tokens(std::uint64_t node_id) const {
    std::vector tokens{issue_fog_token(config_.keys->get_secret(), node_id)};
    for (const KeyGeneration& generation : config_.keys->get_fog_generations()) {
      if (&generation == &config_.keys->get_active()) continue;
      tokens.push_back(issue_fog_token(generation.secret, node_id));
    }
    return tokens;
  }

  // Anyone can send a check-in, so each costs at most a few MACs.
  [[nodiscard]] std::vector<std::string> list_retired_fog_tokens(std::uint64_t node_id) const {
    constexpr std::size_t max_token_count = 4;
    const auto retired = config_.keys->get_generations().first(config_.keys->get_phase().first_fog);
    std::vector<std::string> tokens;
    for (const KeyGeneration& generation :
         retired.last(std::min(retired.size(), max_token_count))) {
      tokens.push_back(issue_fog_token(generation.secret, node_id));
    }
    return tokens;
  }

  // As CheckInClient ranks them.
  [[nodiscard]] bool is_first_scheduler(std::uint64_t node_id) const {
    const std::vector<Site> sites =
        rank_sites(site_list_.get_cluster(), SiteService::scheduler, node_id, std::nullopt, 1);
    return sites.front().id == config_.site_id;
  }

  [[nodiscard]] std::optional<std::uint64_t> find_live_node(TimePoint now, PeerIndex peer) {
    const FogEntry* entry = pool_.find_node(server_.get_peer(peer).id);
    const bool is_alive = entry != nullptr && entry->peer == peer &&
                          now - entry->alive_time < FogPool::liveness_timeout;
    return is_alive ? std::optional{entry->node_id} : std::nullopt;
  }

  void refuse_request(TimePoint now, PeerIndex peer, const AssignmentRequest& request) {
    ++refusal_count_;
    send_assignment(now, peer,
                    {.request_id = request.request_id,
                     .is_draining = is_draining_,
                     .retry_after = gate_.reserve_retry(now, request.needed_count),
                     .is_refused = true},
                    {});
  }

  [[nodiscard]] std::vector<HeldSlot> list_slots(const AssignmentRequest& request,
                                                 const std::vector<Match>& matches) {
    std::vector<HeldSlot> slots;
    const std::size_t held_count =
        std::min(request.held_node_ids.size(), request.held_stripe_indices.size());
    slots.reserve(held_count + matches.size());
    for (std::size_t index = 0; index < held_count; ++index) {
      if (const FogEntry* entry = pool_.find_node(request.held_node_ids[index]))
        slots.push_back({entry->peer, request.held_stripe_indices[index]});
    }
    for (const Match& match : matches)
      slots.push_back({match.entry->peer, match.ticket.stripe_index});
    return slots;
  }

  void handle_request(TimePoint now, PeerIndex peer, const AssignmentRequest& request) {
    const Peer& player = server_.get_peer(peer);
    const Duration input_delay = config_.get_input_delay();
    // The repetition has left before the answer could arrive, and the player accepts that answer.
    if (request.request_id == viewer_limits_[peer].request_id &&
        now - input_delay < viewer_limits_[peer].answer_time + min_repetition_interval) {
      return;
    }
    viewer_limits_[peer].request_id = request.request_id;
    viewer_limits_[peer].answer_time = now;
    if (!gate_.try_accept_message(now, input_delay)) return refuse_request(now, peer, request);
    if (request.held_node_ids.size() + request.excluded_node_ids.size() > max_listed_node_count ||
        !is_admitted_to_current_match(config_, now, player.id, request.lease)) {
      return;
    }
    const Location listed = config_.prefix_table->find_location(player.address);
    const Home home = locate_home(player.address, listed, {.site_id = request.site_id});
    const bool has_local_pools = settings_.pool_policy == PoolPolicy::local;
    const bool is_local_player =
        home.location.site_id == home_site_id_ || home.location.site_id == config_.site_id;
    Assignment assignment{
        .request_id = request.request_id, .is_draining = is_draining_, .site_id = listed.site_id};
    // A player that learns its site from this answer asks that site's scheduler next.
    if (has_local_pools && !is_local_player && !request.is_site_confirmed &&
        home.location.site_id != request.site_id) {
      return send_assignment(now, peer, std::move(assignment), {});
    }

    auto& ticket_limit = viewer_limits_[peer].tickets;
    Matcher matcher{settings_, pool_, now, request, home};
    if (has_local_pools && is_local_player) matcher.replace_remote_nodes();
    matcher.limit_disclosure(disclosure_limiter_, player.id);
    if (borrower_.has_pending_loans(now)) matcher.defer_widening();
    HolderTable::Holder& holder =
        holders_.record_request(now, parse_lease(request.lease).value_or(Lease{}));
    for (const HeldSlot& slot : holder.get_inherited_slots(now)) {
      if (const auto node_id = find_live_node(now, slot.node))
        matcher.inherit_slot(*node_id, slot.stripe_index);
    }
    std::vector<Match> matches =
        matcher.match_stripes(static_cast<std::size_t>(ticket_limit.get_token_count(now)));
    for (Match& match : matches) match.ticket.holder_id = holder.get_id();
    holder.set_slots(now, list_slots(request, matches));
    const std::size_t needed_count = std::min(request.needed_count, data_stripe_count);
    const std::size_t granted_count = std::min(matches.size(), needed_count);
    borrower_.record_demand(now, get_usable_groups(player.address, request.nat_type),
                            home.location.isp_id, granted_count, needed_count - granted_count);
    if (granted_count < needed_count)
      assignment.retry_after =
          borrower_.has_pending_loans(now) ? loan_retry_delay : shortage_retry_delay;
    ticket_limit.consume_tokens(now, std::ssize(matches));
    ++assignment_count_;
    ticket_count_ += matches.size();
    // Each periodic search renews the key.
    if (!matches.empty() || !request.held_node_ids.empty())
      assignment.receipt_key = ledger_.issue_key(config_.get_wall_time(now), player.id);
    send_assignment(now, peer, std::move(assignment), matches);
  }

  void send_assignment(TimePoint now, PeerIndex peer, Assignment assignment,
                       const std::vector<Match>& matches) {
    const Peer& player = server_.get_peer(peer);
    const std::size_t grant_size =
        max_grant_size + (player.has_socket_per_peer() ? IntroductionTokens::token_size + 2 : 0);
    for (const Match& match : matches) {
      const Peer& node = server_.get_peer(match.entry->peer);
      Bytes introduction_token = introduce_player(now, peer, *match.entry);
      if (assignment.grants.size() ==
          (player.get_message_limit() - max_assignment_header_size) / grant_size) {
        server_.send_message(peer, encode_control_message(assignment));
        assignment.grants.clear();
      }
      assignment.grants.push_back(
          {.node_id = node.id,
           .address = match.entry->address,
           .ticket = match.ticket,
           .key = derive_subscription_key(node.keys, match.ticket, player.address),
           .is_revocable = match.is_revocable,
           .path_class = match.path_class,
           .introduction_token = std::move(introduction_token),
           .replaced_node_id = match.replaced_node_id,
           .receipt = receipts_.issue_receipt(config_.get_wall_time(now), player.id, node.id)});
    }
    assignment.is_last = true;
    assignment.grant_count = static_cast<std::uint32_t>(matches.size());
    server_.send_message(peer, encode_control_message(assignment));
  }

  SchedulerConfig config_;
  const Settings& settings_;
  Network& network_;
  Random random_;
  ChannelServer server_;
  FogPool pool_;
  GrantReceipts receipts_{config_.receipt_key, config_.site_id};
  Reputation reputation_;
  DisclosureLimiter disclosure_limiter_;
  SiteListServer site_list_{*config_.cluster, {}};
  std::uint32_t home_site_id_ = find_home_site_id(*config_.cluster, config_.site_id);
  TrafficMeter traffic_{pool_};
  StreamService streams_{config_, network_};
  LenderDirectory lenders_;
  SiteProbeResponder probe_responder_;
  DeliveryLedger ledger_;
  PoolExchange exchange_{config_, config_.site_id, network_,
                         random_, lenders_,        ledger_.get_quotas()};
  SlotBorrower borrower_{config_.site_id, pool_, lenders_,
                         std::bind_front(&PoolExchange::send_message, &exchange_)};
  IntroductionTokens introduction_tokens_{
      truncate_key(derive_key(config_.random_seed, "introduction"))};
  HolderTable holders_{truncate_key(derive_key(config_.receipt_key, "holder"))};
  RequestGate gate_{config_.rate_limit_ratio};
  // Separate from the gate's limit, so that receipts delay no join.
  TokenBucket credit_limit_{max_credit_rate * config_.rate_limit_ratio,
                            max_credit_rate* config_.rate_limit_ratio / 4};
  // Any node can claim to be large, so its further reports must not displace those of others.
  TokenBucket further_credit_limit_{max_credit_rate / 4, max_credit_rate / 16};
  std::vector<ViewerLimits> viewer_limits_;
  std::set<std::uint32_t> excluded_sites_;
  std::set<std::uint64_t> revoked_nodes_;
  FogNodeRegistry registry_{network_, std::bind_front(&SchedulerImpl::list_fog_tokens, this),
                            revoked_nodes_,
                            std::bind_front(&SchedulerImpl::list_retired_fog_tokens, this)};
  std::function<void(const ControlMessage&)> handle_file_message_;
  bool is_draining_ = false;
  std::optional<TimePoint> handover_end_time_;  // See credit_handover_duration.
  std::size_t viewer_count_ = 0;                // Of open channels.
  std::uint64_t assignment_count_ = 0;
  std::uint64_t refusal_count_ = 0;
  std::uint64_t ticket_count_ = 0;
  std::uint64_t heartbeat_count_ = 0;
  TimePoint sweep_time_;
  TimePoint disclosure_save_time_ = infinite_past;
};

}  // namespace

std::unique_ptr<Scheduler> create_scheduler(SchedulerConfig config, Network& network,
                                            TimePoint now) {
  return std::make_unique<SchedulerImpl>(std::move(config), network, now);
}

}  // namespace fogrelay::scheduler
