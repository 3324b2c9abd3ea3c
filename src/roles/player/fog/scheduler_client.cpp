#include "roles/player/fog/scheduler_client.h"

#include <algorithm>
#include <utility>

#include "wire/credentials.h"
#include "wire/message_limits.h"
#include "wire/rehearsal.h"

namespace fogrelay::player {
namespace {

constexpr Duration min_backoff = 150ms;
// The players of a failed node notice it together, and a power cut takes several of their nodes.
constexpr Duration failure_jitter = 200ms;
constexpr Duration extra_failure_delay = 1500ms;  // If extra stripes have replaced the failed ones.
constexpr Duration min_answer_timeout = 350ms;    // Above RequestGate::max_input_delay.
constexpr Duration max_retry_delay = 10s;
constexpr Duration max_backoff = 8s;
constexpr Duration starved_search_interval = 1s;
constexpr Duration extra_search_interval = 20s;
constexpr Duration silent_retry_interval = 3s;
constexpr Duration site_timeout = 700ms;          // These three are from the start of the join.
constexpr Duration browser_site_timeout = 900ms;  // Its site query precedes the probes.
constexpr Duration nat_type_timeout = 1200ms;
constexpr Duration max_answer_age = 1600ms;  // With FogPool::liveness_timeout, less than 5 s.
// With 1, the releases complete the other starved players only on average, and little time is left
// for a second round.
constexpr double first_release_ratio = 2;

}  // namespace

SchedulerClient::SchedulerClient(const PlayerConfig& config, SiteSelector& sites,
                                 const ClientIdentity& identity, Network& network, Random& random,
                                 FogSources& fog)
    : config_(config),
      sites_(sites),
      random_(random),
      fog_(fog),
      locator_(sites, network, random),
      schedulers_(identity, network) {
  set_sites(sites.get_sites(SiteService::scheduler));
}

void SchedulerClient::set_sites(const std::vector<Site>& sites) {
  if (schedulers_.set_own_sites(sites)) next_search_time_ = retry_time_ = infinite_past;
  request_.reset();
}

void SchedulerClient::locate_site(TimePoint now) {
  locator_.handle_timeout(now);
  start_time_ = std::min(start_time_, now);
  // A browser's connections to nodes that it cannot reach would take longer to fail than its probe.
  const bool awaits_nat_type = is_browser() && !nat_type_ && now - start_time_ < nat_type_timeout;
  can_search_ = locator_.try_select_site(now, is_browser() ? browser_site_timeout : site_timeout) &&
                !awaits_nat_type;
}

void SchedulerClient::send_hello() {
  // A browser's hello opens a connection, so it waits until the site has selected the scheduler.
  const bool awaits_site = is_browser() && sites_.needs_home_site() && !sites_.get_home_site_id();
  if (!awaits_site) schedulers_.send_hello();
}

bool SchedulerClient::handle_datagram(TimePoint now, const Address& source, ByteView datagram) {
  if (locator_.handle_datagram(now, datagram)) return true;
  SchedulerConnection* scheduler = schedulers_.find_server(source, datagram);
  if (scheduler == nullptr) return false;
  const Reception reception = scheduler->receive_datagram(now, datagram);
  const bool is_pending = request_ && request_->state == RequestState::pending &&
                          request_->scheduler_index == schedulers_.get_index(*scheduler);
  if (is_pending && reception.event == ChannelEvent::reset) request_->state = RequestState::lost;

  const auto* assignment = reception.find_message<Assignment>();
  if (assignment == nullptr || assignment->request_id != scheduler->request_id) return true;
  if (assignment->receipt_key) fog_.get_receipt_signer().key = assignment->receipt_key;
  scheduler->set_unavailable(assignment->is_draining);
  if (assignment->site_id) sites_.confirm_home_site(now, *assignment->site_id);
  const Duration rtt = now - scheduler->get_request_time();
  // A late answer may name nodes that have failed since.
  if (is_pending && now - request_->start_time <= max_answer_age)
    handle_assignment(now, *scheduler, *assignment);
  // Without the samples of late answers, all would be late on a path that has become longer.
  if (assignment->is_last) scheduler->add_rtt_sample(rtt);
  return true;
}

void SchedulerClient::handle_assignment(TimePoint now, SchedulerConnection& scheduler,
                                        const Assignment& assignment) {
  if (assignment.retry_after > 0us) {
    retry_time_ = now + scale_duration(std::min(assignment.retry_after, max_retry_delay),
                                       1 + random_.generate_fraction() / 4);
  }
  if (assignment.is_refused && !assignment.is_draining) {
    request_->state = RequestState::refused;
    return;
  }
  for (FogGrant grant : assignment.grants) {
    // The answers to a request and to its repetition may overlap.
    if (request_->granted_stripes[grant.ticket.stripe_index]) continue;
    request_->granted_stripes.set(grant.ticket.stripe_index);
    grant.address = apply_nat64_prefix(grant.address, scheduler.get_server_address());
    scheduler.request_introduction(grant);
    fog_.add_source(now, grant, *scheduler.id, *scheduler.get_observed_address());
    scheduler.use_time = now;
  }
  request_->received_grant_count += static_cast<std::uint32_t>(assignment.grants.size());
  if (assignment.is_last) request_->expected_grant_count = assignment.grant_count;
  if (request_->expected_grant_count &&
      request_->received_grant_count >= *request_->expected_grant_count) {
    // The nodes of a draining scheduler go to the player's next one.
    request_->state = assignment.is_draining ? RequestState::draining : RequestState::answered;
    answer_time_ = now;
  }
}

void SchedulerClient::run_search(TimePoint now, const Bytes& lease,
                                 const std::optional<MatchId>& match, const Connection& home_edge,
                                 const DirectPlanner& planner, std::uint32_t batch_size) {
  const Lease content = parse_lease(lease).value_or(Lease{});
  fog_.get_receipt_signer().match_tag = is_rehearsal_viewer(content.viewer_id)
                                            ? rehearsal_match_tag
                                            : compute_match_tag(match.value_or(content.match));
  const bool is_batched = batch_size < data_stripe_count;
  const bool is_starved = planner.is_starved();
  if (!std::exchange(was_starved_, is_starved) && is_starved) {
    draw_release(now, first_release_ratio);
    // The other players release their stripes now too, and little time is left.
    backoff_ = 0us;
    next_search_time_ = now + min_backoff;
  }
  if (request_ && request_->state == RequestState::refused) {
    request_.reset();
    next_search_time_ = now;
  }
  if (request_) {
    const SchedulerConnection& asked = schedulers_[request_->scheduler_index];
    const Duration timeout =
        std::max(2 * asked.get_retry_timeout() + 50ms,
                 !asked.has_keys() ? 0us : (request_->is_retry ? 2 : 1) * min_answer_timeout);
    if (request_->state == RequestState::pending && now - asked.get_request_time() < timeout)
      return;
  } else {
    if (is_batched && fog_.get_supply().live != fog_.get_supply().expected) return;
    if (!can_search_ || !is_search_due(now, planner)) return;
  }

  AssignmentRequest request{.lease = lease,
                            .site_id = sites_.get_home_site_id(),
                            .is_site_confirmed = sites_.is_home_site_confirmed(),
                            .is_repeated = !was_satisfied_};
  fog_.fill_request(now, request);
  if (is_batched && request_ && request_->received_grant_count > 0 && request.needed_count > 0) {
    end_search(now, /*is_satisfied=*/true);
    next_search_time_ = now;
    return;
  }
  request.needed_count = std::min(request.needed_count, batch_size);
  // A complete player asks too, since its site may have changed or its pool may have room again.
  const std::optional<Request> previous = request_;
  request_ = plan_request(now, request.needed_count > 0);
  if (!request_) {
    end_search(now, request.needed_count == 0);
    if (is_starved) draw_release(now, /*release_ratio=*/1);
    return;
  }
  if (request.held_node_ids.empty() && is_starved) request.claim = SlotClaim::complete;
  request.nat_type = detect_nat_type(home_edge).value_or(NatType{});
  SchedulerConnection& scheduler = schedulers_[request_->scheduler_index];
  // The answer to the previous request may only be delayed.
  const bool keeps_id = previous && previous->state == RequestState::pending &&
                        previous->scheduler_index == request_->scheduler_index &&
                        now - previous->start_time < max_answer_age / 2;
  request_->start_time = keeps_id ? previous->start_time : now;
  if (keeps_id) request_->granted_stripes = previous->granted_stripes;
  if (!keeps_id) scheduler.request_id = ++request_id_;
  request.request_id = scheduler.request_id;
  shorten_message(request, scheduler.get_path().get_message_limit());
  if (!scheduler.has_rtt()) scheduler.add_rtt_sample(home_edge.get_rtt());
  scheduler.send_request(now, request);
}

bool SchedulerClient::is_search_due(TimePoint now, const DirectPlanner& planner) {
  if (std::exchange(failure_count_, fog_.get_failure_count()) != fog_.get_failure_count()) {
    backoff_ /= 4;
    const Duration delay = fog_.get_supply().expected.count() >= data_stripe_count
                               ? random_.add_jitter(extra_failure_delay)
                               : scale_duration(failure_jitter, random_.generate_fraction());
    next_search_time_ = std::min(
        next_search_time_, std::max(now + delay, end_time_ + std::max(min_backoff, backoff_)));
    has_failure_ = true;
  }
  if (fog_.take_path_recovery()) {
    backoff_ = 0us;
    next_search_time_ = now;
  }
  const TimePoint need_time = planner.is_starved() ? now : planner.get_shortage_time();
  if (now < retry_time_ ||
      (now < next_search_time_ && need_time <= end_time_ + starved_search_interval) ||
      (has_failure_ && !planner.is_starved() && !search_limit_.try_consume_token(now))) {
    return false;
  }
  has_failure_ = false;
  return true;
}

std::optional<SchedulerClient::Request> SchedulerClient::plan_request(TimePoint now,
                                                                      bool needs_stripes) {
  if (request_ && request_->state == RequestState::answered) return std::nullopt;
  if (request_ && request_->state != RequestState::draining) {
    // One lost packet must not give the player the nodes of a distant pool.
    const SchedulerConnection& asked = schedulers_[request_->scheduler_index];
    const bool has_timed_out = request_->state == RequestState::pending;
    if (!has_timed_out || (!request_->is_retry && asked.has_keys() && !asked.is_silent(now))) {
      return Request{request_->scheduler_index, request_->is_retry || has_timed_out};
    }
  }
  if (request_ && !needs_stripes) return std::nullopt;
  for (std::size_t index = request_ ? request_->scheduler_index + 1 : 0;
       index < schedulers_.get_own_count(); ++index) {
    if (!schedulers_[index].is_silent(now) ||
        now - schedulers_[index].get_request_time() >= silent_retry_interval) {
      return Request{index};
    }
  }
  return std::nullopt;
}

std::optional<NatType> SchedulerClient::detect_nat_type(const Connection& home_edge) {
  const auto observer = std::ranges::find_if(
      schedulers_, [](const SchedulerConnection& scheduler) { return scheduler.has_keys(); });
  Network& network = home_edge.get_network();
  if (!network.has_socket_per_peer()) {
    if (observer != schedulers_.end() && home_edge.get_observed_address()) {
      nat_type_ = classify_nat(home_edge, *observer);
    }
  } else if (home_edge.get_path().can_reach_fog_nodes()) {
    // The ports of two sockets say nothing about the NAT, so the driver probes it.
    const Connection& scheduler = observer != schedulers_.end() ? *observer : schedulers_.front();
    if (const std::optional<NatBehavior> behavior =
            network.detect_nat(home_edge.get_server_address(), scheduler.get_server_address())) {
      nat_type_ = behavior->has_dependent_mapping ? NatType::symmetric
                  : behavior->filters_by_port     ? NatType::port_restricted
                                                  : NatType::cone;
    }
  }
  return nat_type_;
}

void SchedulerClient::restart_search() {
  request_.reset();
  has_searched_ = has_failure_ = false;
  was_satisfied_ = true;
  backoff_ = 0us;
  next_search_time_ = infinite_past;
}

void SchedulerClient::end_search(TimePoint now, bool is_satisfied) {
  request_.reset();
  has_searched_ = true;
  was_satisfied_ = is_satisfied;
  end_time_ = now;
  backoff_ = is_satisfied ? 0us : std::clamp<Duration>(3 * backoff_, 2 * min_backoff, max_backoff);
  next_search_time_ = now + random_.add_jitter(is_satisfied ? extra_search_interval : backoff_);
}

// If starved players lack d stripes each, the stripes of d/20 of them complete all the others. See
// journal/beyond-the-reserve.md.
void SchedulerClient::draw_release(TimePoint now, double release_ratio) {
  // A step down frees most of the slots too, and needs the nodes for its substitute stripes.
  if (fog_.has_lower_rendition()) return;
  const std::size_t held_count = fog_.get_supply().expected.count();
  // Without a scheduler, nobody else could take the slots.
  if (held_count == 0 || now - answer_time_ > max_answer_age) return;
  const double missing_fraction = 1 - static_cast<double>(held_count) / data_stripe_count;
  if (random_.generate_fraction() < release_ratio * missing_fraction) fog_.leave_all(now);
}

void SchedulerClient::send_report(TimePoint now, ReceiverReport report,
                                  std::uint32_t scheduler_mask) {
  report.site_id = sites_.get_home_site_id();
  for (SchedulerConnection& scheduler : schedulers_) {
    if (((scheduler_mask >> *scheduler.id) & 1) == 0) continue;
    scheduler.use_time = now;
    shorten_message(report, scheduler.get_path().get_message_limit());
    scheduler.send_notification(now, report);
  }
}

void SchedulerClient::send_final_receipts(TimePoint now) {
  // The scheduler of an offer takes its receipt if it has a channel. Otherwise the most recently
  // used scheduler forwards it.
  std::map<SchedulerConnection*, std::vector<FinalReceipt>> batches;
  for (const auto& [site_id, receipts] : fog_.take_final_receipts()) {
    const auto scheduler = std::ranges::max_element(
        schedulers_, {}, [now, id = site_id](const SchedulerConnection& other) {
          const bool is_usable = other.use_time && !other.is_silent(now);
          return std::tuple{other.site.id == id && other.use_time, is_usable, other.use_time};
        });
    for (const FinalReceipt& receipt : receipts)
      batches[&*scheduler].emplace_back(receipt).site_id = site_id;
  }
  for (const auto& [scheduler, receipts] : batches) {
    const std::size_t max_count =
        scheduler->get_path().get_message_limit() / max_final_receipt_size;
    for (std::span rest{receipts}; !rest.empty();) {
      const std::span part = rest.first(std::min(rest.size(), max_count));
      scheduler->send_notification(now, FinalReceipts{{part.begin(), part.end()}});
      rest = rest.subspan(part.size());
    }
  }
}

}  // namespace fogrelay::player
