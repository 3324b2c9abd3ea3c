#include "apps/player_host/account_checker.h"

#include <algorithm>

#include "wire/messages.h"

namespace fogrelay::player_host {
namespace {

constexpr Duration tick_interval = 100ms;
constexpr Duration check_interval = 5s;
constexpr Duration min_check_interval = 1s;
constexpr Duration answer_timeout = 1s;
constexpr Duration use_timeout = 15s;
constexpr std::size_t max_account_count = 1024;

}  // namespace

AccountChecker::AccountChecker(const ClusterInfo& cluster, AddressResolver resolve_address,
                               Network& network, const Key256& random_seed)
    : server_public_key_(cluster.server_public_key),
      origin_public_key_(cluster.origin_public_key),
      resolve_address_(std::move(resolve_address)),
      network_(network),
      random_(random_seed),
      site_index_(random_.generate_integer() % cluster.sites.size()),
      sites_(cluster.sites) {}

bool AccountChecker::is_revoked(TimePoint now, const std::string& subject,
                                const std::string& token) {
  const std::lock_guard lock{mutex_};
  if (accounts_.size() >= max_account_count && !accounts_.contains(subject)) {
    accounts_.erase(std::ranges::min_element(
        accounts_, {}, [](const auto& entry) { return entry.second.use_time; }));
  }
  Account& account = accounts_[subject];
  account.token = token;
  account.use_time = now;
  return account.is_revoked;
}

bool AccountChecker::is_verdict_outdated(TimePoint request_time, const std::string& subject) {
  const std::lock_guard lock{mutex_};
  const auto entry = accounts_.find(subject);
  if (entry == accounts_.end() || entry->second.verdict_time >= request_time) return false;
  Account& account = entry->second;
  account.due_time = std::min(account.due_time, account.verdict_time + min_check_interval);
  return true;
}

void AccountChecker::set_sites(const std::vector<Site>& sites) {
  const std::lock_guard lock{mutex_};
  if (sites_ != sites) sites_ = sites;
}

void AccountChecker::handle_datagram(TimePoint now, const Address& source, ByteView datagram) {
  if (!channel_ || !channel_->is_from_server(source, datagram)) return;
  std::ignore = channel_->handle_datagram(now, datagram);
  const bool is_accepted = channel_->is_established();
  if (!is_accepted && !channel_->is_denied()) return;
  // Only that denial has a MAC, so another one changes nothing.
  const bool is_revoked =
      !is_accepted && channel_->get_denial_cause() == DenialCause::revoked_account;
  channel_->close_channel();
  channel_.reset();
  if (!is_accepted && !is_revoked) ++site_index_;  // This scheduler may have an outdated login key.
  const std::lock_guard lock{mutex_};
  const auto entry = accounts_.find(subject_);
  if (entry == accounts_.end()) return;
  entry->second.due_time = now + check_interval;
  if (!is_accepted && !is_revoked) return;
  entry->second.is_revoked = is_revoked;
  entry->second.verdict_time = now;
}

void AccountChecker::handle_timeout(TimePoint now) {
  if (now < next_timeout_) return;
  next_timeout_ = now + tick_interval;
  if (channel_) {
    if (now < deadline_) return;
    channel_.reset();
    ++site_index_;
  }
  const std::lock_guard lock{mutex_};
  const auto get_due_time = [now](const auto& entry) {
    return now - entry.second.use_time > use_timeout ? infinite_future : entry.second.due_time;
  };
  const auto entry = std::ranges::min_element(accounts_, {}, get_due_time);
  if (entry == accounts_.end() || get_due_time(*entry) > now) return;
  entry->second.due_time = now + answer_timeout;
  start_check(now, entry->first, entry->second.token);
}

void AccountChecker::start_check(TimePoint now, const std::string& subject,
                                 const std::string& token) {
  const std::vector<Address> addresses =
      resolve_site(sites_[site_index_ % sites_.size()], SiteService::scheduler, resolve_address_);
  subject_ = subject;
  deadline_ = now + answer_timeout;
  identity_.emplace(PeerRole::viewer, token, server_public_key_, random_, origin_public_key_);
  channel_.emplace(*identity_, network_, addresses[site_index_ / sites_.size() % addresses.size()],
                   ServerKind::scheduler);
  channel_->send_message(now, encode_control_message(ReceiverReport{}));
}

}  // namespace fogrelay::player_host
