#include "roles/fog/registration.h"

#include <algorithm>
#include <utility>

#include "policy/lender_directory.h"
#include "transport/subscription_packet.h"

namespace fogrelay::fog {
namespace {

constexpr Duration heartbeat_interval = 900ms;
constexpr Duration min_heartbeat_interval = 80ms;
constexpr Duration min_retry_interval = 250ms;
constexpr Duration failed_scheduler_interval = 1500ms;
constexpr Duration search_interval = 10min;
constexpr Duration site_timeout = 1500ms;
constexpr Duration site_check_interval = 50ms;
constexpr Duration loan_timeout = 5s;  // Without a reply of the borrower.
constexpr Duration receipt_reply_timeout = 3s;
// The first heartbeats each request a NAT probe. Later ones seldom do, in case a port has opened
// or closed. That interval exceeds the 30 s for which Linux tracks an unanswered flow.
constexpr std::uint32_t initial_probe_count = 4;
constexpr std::uint32_t heartbeats_per_probe = 64;

// True if a scheduler that knows only `previous` would assign slots that are gone, or miss most of
// the free ones.
bool has_supply_changed(const Heartbeat& previous, const Heartbeat& current) {
  const auto count_free_slots = [](const Heartbeat& heartbeat) {
    return heartbeat.slot_count - std::min(heartbeat.slot_count, heartbeat.needed_count);
  };
  return current.slot_count < previous.slot_count || current.has_feed != previous.has_feed ||
         current.stripe_indices != previous.stripe_indices ||
         count_free_slots(current) > 2 * count_free_slots(previous);
}

}  // namespace

Registration::Registration(SiteSelector& sites, const ClientIdentity& identity, Network& network,
                           Random& random)
    : sites_(sites),
      random_(random),
      locator_(sites, network, random),
      schedulers_(SiteService::scheduler, identity, network) {
  set_sites(infinite_past, sites.get_sites(SiteService::scheduler));
}

void Registration::set_sites(TimePoint now, const std::vector<Site>& sites) {
  connect_sites(sites);
  own_count_ = sites.size();
  current_index_ = 0;
  const std::uint32_t version = sites_.get_cluster().site_list_version;
  if (std::exchange(site_list_version_, version) != version) locator_.restart_search();
  unusable_time_.reset();
  next_timeout_ = now;
}

void Registration::connect_sites(std::vector<Site> sites) {
  std::vector<const SchedulerState*> others;
  for (const SchedulerState& scheduler : schedulers_) {
    if ((scheduler.loan_time || schedulers_.get_index(scheduler) >= own_count_) &&
        std::ranges::count(sites, scheduler.site.id, &Site::id) == 0) {
      others.push_back(&scheduler);
    }
  }
  std::ranges::stable_sort(others, std::greater{}, [](const SchedulerState* scheduler) {
    return std::pair{scheduler->loan_time.has_value(), scheduler->receipt_time};
  });
  others.resize(std::min(others.size(), max_borrower_count + max_site_link_count));
  for (const SchedulerState* scheduler : others) sites.push_back(scheduler->site);
  schedulers_.set_sites(sites);
}

Registration::SchedulerState* Registration::connect_scheduler(std::uint32_t site_id) {
  for (SchedulerState& scheduler : schedulers_) {
    if (scheduler.site.id == site_id) return &scheduler;
  }
  const auto site = sites_.find_scheduler(site_id, get_channel().get_server_address());
  if (!site) return nullptr;
  std::vector<Site> sites;
  for (const SchedulerState& scheduler : get_own_schedulers()) sites.push_back(scheduler.site);
  sites.push_back(*site);
  connect_sites(std::move(sites));
  return &schedulers_[own_count_];
}

void Registration::start_loan(TimePoint now, std::uint32_t site_id) {
  if (list_borrowers().size() >= max_borrower_count) return;
  SchedulerState* borrower = connect_scheduler(site_id);
  if (borrower == nullptr || borrower->loan_time) return;
  borrower->loan_time = now;
  borrower->forget_requests();
  next_timeout_ = borrower->next_request_time = now;
}

std::vector<std::uint32_t> Registration::list_borrowers() const {
  std::vector<std::uint32_t> site_ids;
  for (const SchedulerState& scheduler : schedulers_) {
    if (scheduler.loan_time) site_ids.push_back(scheduler.site.id);
  }
  return site_ids;
}

std::optional<Registration::Result> Registration::handle_datagram(TimePoint now,
                                                                  const Address& source,
                                                                  ByteView datagram) {
  if (locator_.handle_datagram(now, datagram)) return Result{};
  SchedulerState* scheduler = schedulers_.find_server(source, datagram);
  if (scheduler == nullptr) return std::nullopt;

  const Reception reception = scheduler->receive_datagram(now, datagram);
  Result result{.site_id = scheduler->site.id};
  if (const auto* status = reception.find_message<ReceiptStatus>()) result.receipt_status = *status;
  if (schedulers_.get_index(*scheduler) >= own_count_ && !scheduler->loan_time) return result;
  if (has_packet_type(datagram, PacketType::probe)) scheduler->lost_probe_count = 0;
  if (reception.event != ChannelEvent::none) scheduler->session = {};
  if (reception.event == ChannelEvent::reset) next_timeout_ = scheduler->next_request_time = now;
  if (const auto* reply = reception.find_message<HeartbeatReply>()) {
    const bool is_borrower = scheduler->loan_time.has_value();
    const Duration queue_delay = handle_reply(now, *scheduler, *reply);
    if (!is_borrower) result.queue_delay = queue_delay;
  } else if (const auto* order = reception.find_message<LoanOrder>()) {
    if (scheduler == &schedulers_[current_index_]) start_loan(now, order->borrower_site_id);
  } else if (const auto* introduction = reception.find_message<Introduction>()) {
    result.introduction = {
        apply_nat64_prefix(introduction->player_address, scheduler->get_server_address()),
        introduction->ice_check};
  }
  return result;
}

Duration Registration::handle_reply(TimePoint now, SchedulerState& scheduler,
                                    const HeartbeatReply& reply) {
  Session& session = scheduler.session;
  const TimePoint send_time{reply.echoed_send_time};
  scheduler.add_rtt_sample(now - send_time);
  // The scheduler trusts only a heartbeat that echoes its time, so the second follows at once.
  if (session.scheduler_time == 0us && !reply.is_draining) scheduler.next_request_time = now;
  session.scheduler_time = std::max(session.scheduler_time, reply.scheduler_time);
  scheduler.set_unavailable(reply.is_draining);
  session.is_assignable =
      !reply.is_draining && session.feed_report_time && send_time >= *session.feed_report_time;
  if (scheduler.loan_time) {
    scheduler.loan_time = reply.ends_loans || reply.is_draining ? std::nullopt : std::optional{now};
  } else if (&scheduler == &schedulers_[current_index_]) {
    for (SchedulerState& borrower : schedulers_) {
      if (reply.ends_loans) borrower.loan_time.reset();
    }
    is_suspended_ = reply.is_suspended;
    if (reply.site_id) sites_.confirm_home_site(now, *reply.site_id);
    if (!reply.is_draining && reply.stripe_indices != stripe_indices_ &&
        reply.stripe_indices.size() <= max_stripes_per_node) {
      stripe_indices_ = reply.stripe_indices;
      request_heartbeat(now);
    }
  }
  next_timeout_ = now;
  return session.baseline.add_sample(now, reply.scheduler_time - reply.echoed_send_time);
}

void Registration::send_heartbeats(TimePoint now, Heartbeat& heartbeat) {
  // The nearest scheduler may have been down during the last search.
  if (now >= search_time_ && heartbeat.needed_count == 0) {
    search_time_ = now + search_interval;
    locator_.restart_search();
  }
  locator_.handle_timeout(now);
  // A node keeps its stripes when it moves, so they should come from the pool in which it stays.
  if (!locator_.try_select_site(now, site_timeout) || sites_.has_new_schedulers()) {
    next_timeout_ = now + site_check_interval;
    return;
  }
  heartbeat.site_id = sites_.get_home_site_id();
  const std::size_t working_index = std::min(schedulers_.find_usable(0, now), own_count_);
  unusable_time_ = unusable_time_.value_or(now);
  if (working_index < own_count_) {
    current_index_ = working_index;
    unusable_time_.reset();
  }
  const std::size_t registered_count = std::min(working_index + 1, own_count_);
  for (SchedulerState& scheduler : schedulers_) {
    if (schedulers_.get_index(scheduler) < registered_count ||
        now - scheduler.loan_time.value_or(now) > loan_timeout) {
      scheduler.loan_time.reset();
    }
  }
  heartbeat.borrower_site_ids = list_borrowers();
  const bool has_changed = has_supply_changed(lent_heartbeat_, heartbeat);

  next_timeout_ = infinite_future;
  for (std::size_t index = 0; index < schedulers_.size(); ++index) {
    SchedulerState& scheduler = schedulers_[index];
    const bool is_borrower = scheduler.loan_time.has_value();
    if (index >= registered_count && !is_borrower) {
      // The close removes the node from the pool. A later channel carries only receipts.
      if (scheduler.next_request_time != infinite_past ||
          now - scheduler.receipt_time > receipt_reply_timeout) {
        scheduler.close_channel();
      }
      scheduler.session = {};
      scheduler.next_request_time = infinite_past;
      continue;
    }
    if (is_borrower && has_changed) scheduler.expedite_request(now, min_heartbeat_interval);
    const bool is_working = index == working_index || is_borrower;
    const Duration retry_interval = std::max(min_retry_interval, scheduler.get_retry_timeout());
    const bool should_retry = is_working && scheduler.is_awaiting_response();
    TimePoint due_time =
        std::min(scheduler.next_request_time,
                 should_retry ? scheduler.get_request_time() + retry_interval : infinite_future);
    if (now >= due_time) {
      send_heartbeat(now, scheduler, heartbeat);
      scheduler.next_request_time =
          now + random_.add_jitter(is_working ? heartbeat_interval : failed_scheduler_interval);
      due_time = std::min(scheduler.next_request_time, now + retry_interval);
    }
    next_timeout_ = std::min(next_timeout_, due_time);
  }
}

void Registration::send_heartbeat(TimePoint now, SchedulerState& scheduler, Heartbeat& heartbeat) {
  Session& session = scheduler.session;
  heartbeat.send_time = now.time_since_epoch();
  heartbeat.echoed_scheduler_time = session.scheduler_time;
  heartbeat.redeemed_serial = session.redeemed_serial;
  heartbeat.lender_site_id =
      scheduler.loan_time ? std::optional{schedulers_[current_index_].site.id} : std::nullopt;
  scheduler.send_request(now, heartbeat);
  if (scheduler.loan_time) {
    lent_heartbeat_ = heartbeat;
    return;
  }
  if (scheduler.is_established()) request_probe_if_due(scheduler);
  const bool reports_feed = heartbeat.has_feed && heartbeat.echoed_scheduler_time != 0us;
  session.feed_report_time =
      reports_feed ? std::optional{session.feed_report_time.value_or(now)} : std::nullopt;
}

void Registration::request_probe_if_due(SchedulerState& scheduler) {
  const std::optional<Address>& address = scheduler.get_observed_address();
  const std::optional<Address> previous_address = std::exchange(scheduler.probed_address, address);
  const bool has_moved = previous_address && previous_address != address;
  std::uint32_t& count = scheduler.session.probe_count;
  count = has_moved ? 1 : count + 1;
  const bool is_uncertain =
      scheduler.receives_probes() ? scheduler.lost_probe_count > 0 : count <= initial_probe_count;
  if (!has_moved && !is_uncertain && count % heartbeats_per_probe != 0) return;
  ++scheduler.lost_probe_count;
  scheduler.send_hello();
}

void Registration::request_heartbeat(TimePoint now) {
  SchedulerState& scheduler = schedulers_[current_index_];
  if (scheduler.is_silent(now)) return;
  next_timeout_ = std::min(next_timeout_, scheduler.expedite_request(now, min_heartbeat_interval));
}

void Registration::send_receipts(TimePoint now, std::uint32_t site_id,
                                 const ReceiptReport& report) {
  if (SchedulerState* scheduler = connect_scheduler(site_id)) {
    scheduler->receipt_time = now;
    scheduler->send_notification(now, report);
  }
}

std::optional<std::uint32_t> Registration::find_site_id(TimePoint now) const {
  const SchedulerState& scheduler = schedulers_[current_index_];
  if (scheduler.session.scheduler_time == 0us || scheduler.is_silent(now)) return std::nullopt;
  return scheduler.site.id;
}

std::optional<Key128> Registration::redeem_ticket(std::uint64_t id, const Ticket& ticket,
                                                  const Address& player_address) {
  for (SchedulerState& scheduler : schedulers_) {
    if (!scheduler.has_keys()) continue;
    const Key128 key = derive_subscription_key(scheduler.get_keys(), ticket, player_address);
    if (derive_subscription_id(key) != id) continue;
    scheduler.session.redeemed_serial = std::max(scheduler.session.redeemed_serial, ticket.serial);
    return key;
  }
  return std::nullopt;
}

bool Registration::is_assignable(TimePoint now) const {
  const SchedulerState& scheduler = schedulers_[current_index_];
  return scheduler.session.is_assignable && !scheduler.is_silent(now);
}

}  // namespace fogrelay::fog
