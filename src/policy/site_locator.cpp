#include "policy/site_locator.h"

#include <utility>

#include "transport/site_probe.h"

namespace fogrelay::inline policy {
namespace {

constexpr std::size_t first_window_size = 2;  // Most homes need only one reply.
constexpr std::size_t window_size = 32;
// Few candidates get several probes each, because jitter can exceed the distance between sites.
constexpr std::size_t target_round_size = 64;
constexpr std::size_t max_probes_per_candidate = 8;
constexpr std::size_t reduction_factor = 4;
constexpr Duration first_reply_timeout = 150ms;
constexpr Duration max_jitter = 20ms;
constexpr Duration max_reply_timeout = 4s;
constexpr std::size_t max_browser_candidate_count = 8;  // Each costs a WebRTC handshake.
constexpr Duration setup_timeout = 1s;  // A phone needs five round trips for its first reply.

}  // namespace

bool SiteLocator::handle_datagram(TimePoint now, ByteView datagram) {
  const std::optional<SiteProbe> reply = parse_site_probe(datagram, PacketType::site_probe_reply);
  if (!reply || reply->nonce != nonce_ || reply->index >= probes_.size()) return false;
  if (reply->site_id) {
    sites_.confirm_home_site(now, *reply->site_id);
    end_search();
    return true;
  }
  Probe& probe = probes_[reply->index];
  const std::optional<TimePoint> send_time = std::exchange(probe.send_time, std::nullopt);
  if (!send_time) return true;
  Duration& rtt = candidates_[probe.candidate_index].rtt;
  rtt = std::min(rtt, now - *send_time);
  has_reply_ = true;
  if (!is_setup_round_) {
    reply_timeout_ = std::min(rtt + max_jitter, max_reply_timeout);
    // Probes that take twice as long as this one are lost, or went to sites that cannot be nearest.
    expiry_time_ = std::max(expiry_time_, *send_time - rtt);
  }
  if (probes_.size() == round_size_ && count_outstanding_probes() == 0) {
    end_round(now);
  } else {
    send_probes(now);
  }
  return true;
}

void SiteLocator::handle_timeout(TimePoint now) {
  if (now < next_timeout_) return;
  if (!sites_.needs_home_site()) return end_search();
  if (candidates_.empty()) return start_search(now);
  expiry_time_ = now;
  if (!has_reply_) reply_timeout_ = std::min(reply_timeout_ * 3 / 2, max_reply_timeout);
  if (probes_.size() < round_size_) return send_probes(now);
  has_reply_ ? end_round(now) : start_round(now);
}

void SiteLocator::restart_search() {
  end_search();
  next_timeout_ = infinite_past;
}

bool SiteLocator::try_select_site(TimePoint now, Duration timeout) {
  if (!sites_.needs_home_site() || sites_.get_home_site_id()) return true;
  if (now - start_time_.value_or(now) < timeout) return false;
  if (has_reply_) sites_.set_home_site(std::ranges::min(candidates_, {}, &Candidate::rtt).site_id);
  return true;
}

void SiteLocator::start_search(TimePoint now) {
  is_setup_round_ = network_.has_socket_per_peer();
  const std::size_t count =
      is_setup_round_ ? max_browser_candidate_count : sites_.get_cluster().sites.size();
  for (const Site& site : sites_.rank_schedulers(count)) {
    candidates_.push_back({site.id});
    is_setup_round_ |= !site.scheduler_hosts.empty();
  }
  start_time_ = start_time_.value_or(now);
  reply_timeout_ = network_.has_socket_per_peer() ? setup_timeout : first_reply_timeout;
  start_round(now);
}

void SiteLocator::start_round(TimePoint now) {
  nonce_ = random_.generate_integer();
  probes_.clear();
  round_size_ = is_setup_round_ ? candidates_.size()
                                : std::clamp(target_round_size, candidates_.size(),
                                             max_probes_per_candidate * candidates_.size());
  send_probes(now);
}

void SiteLocator::end_round(TimePoint now) {
  if (std::exchange(is_setup_round_, false)) return start_round(now);
  std::ranges::stable_sort(candidates_, {}, &Candidate::rtt);
  candidates_.resize((candidates_.size() + reduction_factor - 1) / reduction_factor);
  if (candidates_.size() > 1) return start_round(now);
  sites_.set_home_site(candidates_.front().site_id);
  end_search();
}

void SiteLocator::end_search() {
  candidates_ = std::vector<Candidate>{};
  probes_ = std::vector<Probe>{};
  has_reply_ = false;
  next_timeout_ = infinite_future;
}

std::size_t SiteLocator::count_outstanding_probes() const {
  return static_cast<std::size_t>(std::ranges::count_if(
      probes_, [&](const Probe& probe) { return probe.send_time >= expiry_time_; }));
}

void SiteLocator::send_probes(TimePoint now) {
  const std::size_t max_count = has_reply_                       ? window_size
                                : network_.has_socket_per_peer() ? 1
                                                                 : first_window_size;
  for (std::size_t count = count_outstanding_probes();
       count < max_count && probes_.size() < round_size_; ++count) {
    const auto index = static_cast<std::uint32_t>(probes_.size());
    const Probe& probe = probes_.emplace_back(Probe{index % candidates_.size(), now});
    if (const auto site = sites_.find_scheduler(candidates_[probe.candidate_index].site_id)) {
      send_site_probe(network_, site->scheduler, PacketType::site_probe, {nonce_, index});
    }
  }
  next_timeout_ = now + reply_timeout_;
}

}  // namespace fogrelay::inline policy
