#include "policy/site_locator.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "transport/site_probe.h"

namespace fogrelay::inline policy {
namespace {

constexpr std::size_t first_round_size = 4;  // With the candidates before the first reply.
constexpr std::size_t round_size = 2;
// Jitter can exceed the distance between sites, so each candidate gets several probes.
constexpr std::size_t probes_per_candidate = 12;
constexpr std::size_t sufficient_reply_count = 10;
constexpr std::size_t max_round_count = 2;  // For a candidate that does not answer.
constexpr std::size_t min_fitted_count = 3;
constexpr std::ptrdiff_t min_confirming_count = 7;  // With fewer, a wrong site may fit by chance.
constexpr Duration first_reply_timeout = 150ms;
constexpr Duration max_reply_timeout = 4s;
constexpr Duration round_margin = 60ms;
// For DNS, and for a phone, which needs five round trips for its first reply.
constexpr Duration setup_timeout = 1s;
constexpr Duration resolve_interval = 20ms;
// Schedulers that have just started lack most distances.
constexpr Duration repetition_delay = 4s;
constexpr std::size_t max_repetition_count = 1;

}  // namespace

bool SiteLocator::handle_datagram(TimePoint now, ByteView datagram) {
  std::optional<SiteProbe> reply = parse_site_probe(datagram, PacketType::site_probe_reply);
  if (!reply || reply->nonce != nonce_ || reply->index >= probes_.size()) return false;
  if (reply->site_id) {
    sites_.confirm_home_site(now, *reply->site_id);
    end_search();
    return true;
  }
  const std::size_t index = probes_[reply->index].candidate_index;
  const auto send_time = std::exchange(probes_[reply->index].send_time, std::nullopt);
  if (!send_time) return true;
  has_ipv4_reply_ = probes_[reply->index].is_ipv4;
  Candidate& candidate = candidates_[index];
  candidate.rtt = std::min(candidate.rtt, now - *send_time);
  if (++candidate.reply_count == 1) {
    candidate.distances = std::move(reply->distances);
    for (std::size_t count = 1; count < probes_per_candidate; ++count) send_probe(now, index);
  }
  const auto is_complete = [](const Candidate& other) {
    return other.reply_count >= sufficient_reply_count ||
           (other.reply_count == 0 && other.round_count > max_round_count);
  };
  if (!std::exchange(has_reply_, true) || std::ranges::all_of(candidates_, is_complete))
    start_round(now);
  return true;
}

void SiteLocator::handle_timeout(TimePoint now) {
  if (now < next_timeout_) return;
  if (!sites_.needs_home_site()) return end_search();
  if (candidates_.empty()) return start_search(now);
  if (now < round_end_time_) return send_due_probes(now);
  if (has_reply_) return start_round(now);
  reply_timeout_ = std::min(reply_timeout_ * 3 / 2, max_reply_timeout);
  probe_next_sites(now);
}

void SiteLocator::restart_search() {
  end_search();
  next_timeout_ = infinite_past;
}

bool SiteLocator::try_select_site(TimePoint now, Duration timeout) {
  if (!sites_.needs_home_site() || sites_.get_home_site_id()) return true;
  if (now - start_time_.value_or(now) < timeout) return false;
  if (has_reply_) sites_.set_home_site(find_nearest().site_id);
  return true;
}

void SiteLocator::start_search(TimePoint now) {
  home_sites_ = list_home_sites(sites_.get_cluster());
  for (const Site& site : sites_.rank_schedulers(sites_.get_cluster().sites.size())) {
    if (!site.parent_id) ranked_ids_.push_back(site.id);
  }
  if (ranked_ids_.empty()) return end_search();
  next_rank_ = 0;
  nonce_ = random_.generate_integer();
  start_time_ = start_time_.value_or(now);
  reply_timeout_ = network_.has_socket_per_peer() ? setup_timeout : first_reply_timeout;
  probe_next_sites(now);
}

void SiteLocator::probe_next_sites(TimePoint now) {
  if (probes_.size() >= get_candidate_limit() || candidates_.size() >= get_candidate_limit()) {
    candidates_.clear();
    probes_.clear();
    nonce_ = random_.generate_integer();
  }
  // Most homes need only one reply.
  for (int count = network_.has_socket_per_peer() ? 1 : 2; count > 0; --count) {
    const std::uint32_t site_id = ranked_ids_[next_rank_++ % ranked_ids_.size()];
    auto candidate = std::ranges::find(candidates_, site_id, &Candidate::site_id);
    if (candidate == candidates_.end()) candidate = candidates_.insert(candidate, {site_id});
    candidate->is_due = true;
  }
  round_end_time_ = now + reply_timeout_;
  send_due_probes(now);
}

void SiteLocator::start_round(TimePoint now) {
  const bool is_first = std::ranges::all_of(
      candidates_, [](const Candidate& candidate) { return candidate.round_count == 0; });
  const std::size_t target_count = std::min(
      get_candidate_limit(), is_first ? first_round_size : candidates_.size() + round_size);
  if (is_first || !is_nearest_confirmed()) {
    for (const std::uint32_t site_id : rank_new_sites()) {
      if (candidates_.size() < target_count) candidates_.push_back({site_id});
    }
  }
  bool has_probes = is_first;
  for (Candidate& candidate : candidates_) {
    candidate.is_due = ++candidate.round_count <= max_round_count && candidate.reply_count == 0;
    has_probes |= candidate.is_due;
  }
  if (!has_probes) return finish_search(now);
  round_end_time_ = now + 3 * std::min(find_nearest().rtt, max_reply_timeout) + round_margin;
  send_due_probes(now);
  if (network_.has_socket_per_peer() || next_timeout_ < round_end_time_) {
    round_end_time_ += setup_timeout;
    send_due_probes(now);
  }
}

void SiteLocator::finish_search(TimePoint now) {
  const Candidate& nearest = find_nearest();
  const auto unknown_count =
      static_cast<std::size_t>(std::ranges::count(nearest.distances, unknown_distance));
  const bool should_repeat = candidates_.size() < ranked_ids_.size() &&
                             2 * unknown_count > nearest.distances.size() &&
                             repetition_count_++ < max_repetition_count;
  sites_.set_home_site(nearest.site_id);
  end_search();
  if (should_repeat) next_timeout_ = now + repetition_delay;
}

void SiteLocator::end_search() {
  home_sites_ = {};
  ranked_ids_ = std::vector<std::uint32_t>{};
  candidates_ = std::vector<Candidate>{};
  probes_ = std::vector<Probe>{};
  has_reply_ = false;
  next_timeout_ = infinite_future;
}

std::vector<std::uint32_t> SiteLocator::rank_new_sites() const {
  std::vector<std::pair<double, std::uint32_t>> sites;
  for (const std::uint32_t site_id : ranked_ids_) {
    if (std::ranges::count(candidates_, site_id, &Candidate::site_id) > 0) continue;
    const auto index = std::ranges::lower_bound(home_sites_.ids, site_id) - home_sites_.ids.begin();
    sites.emplace_back(compute_misfit(static_cast<std::size_t>(index)).value_or(HUGE_VAL), site_id);
  }
  std::ranges::stable_sort(sites, {}, &std::pair<double, std::uint32_t>::first);
  std::vector<std::uint32_t> site_ids;
  for (const auto& [misfit, site_id] : sites) site_ids.push_back(site_id);
  return site_ids;
}

// The variance of the differences between the home's round trips and that site's.
std::optional<double> SiteLocator::compute_misfit(std::size_t index) const {
  std::size_t count = 0;
  double sum = 0;
  double square_sum = 0;
  for (const Candidate& candidate : candidates_) {
    if (index >= candidate.distances.size() || candidate.distances[index] == unknown_distance)
      continue;
    const double difference =
        to_seconds(candidate.rtt - decode_distance(candidate.distances[index]));
    ++count;
    sum += difference;
    square_sum += difference * difference;
  }
  if (count < min_fitted_count) return std::nullopt;
  const auto real_count = static_cast<double>(count);
  return (square_sum - sum * sum / real_count) / (real_count - 1);
}

bool SiteLocator::is_nearest_confirmed() const {
  const auto has_replied = [](const Candidate& candidate) { return candidate.reply_count > 0; };
  if (std::ranges::count_if(candidates_, has_replied) < min_confirming_count) return false;
  std::optional<std::pair<double, std::uint32_t>> best;
  for (std::size_t index = 0; index < home_sites_.ids.size(); ++index) {
    const std::optional<double> misfit = compute_misfit(index);
    if (misfit && (!best || *misfit < best->first)) best = {*misfit, home_sites_.ids[index]};
  }
  return best && best->second == find_nearest().site_id;
}

const SiteLocator::Candidate& SiteLocator::find_nearest() const {
  return *std::ranges::min_element(candidates_, {}, &Candidate::rtt);
}

std::size_t SiteLocator::get_candidate_limit() const {
  return network_.has_socket_per_peer() ? max_browser_candidate_count : max_candidate_count;
}

void SiteLocator::send_due_probes(TimePoint now) {
  next_timeout_ = round_end_time_;
  for (std::size_t index = 0; index < candidates_.size(); ++index) {
    if (!candidates_[index].is_due) continue;
    candidates_[index].is_due = !send_probe(now, index);
    if (candidates_[index].is_due) next_timeout_ = std::min(next_timeout_, now + resolve_interval);
  }
}

std::optional<Address> SiteLocator::find_address(std::uint32_t site_id) const {
  const std::vector<Site>& sites = sites_.get_cluster().sites;
  const auto listed = std::ranges::find(sites, site_id, &Site::id);
  if (has_reply_ && listed != sites.end() && listed->scheduler != Address{} &&
      listed->scheduler.is_ipv4() == has_ipv4_reply_) {
    return listed->scheduler;
  }
  const std::optional<Site> site = sites_.find_scheduler(site_id);
  return site ? std::optional{site->scheduler} : std::nullopt;
}

bool SiteLocator::send_probe(TimePoint now, std::size_t candidate_index) {
  const Candidate& candidate = candidates_[candidate_index];
  const std::optional<Address> address = find_address(candidate.site_id);
  if (!address) return false;
  SiteProbe probe{nonce_, static_cast<std::uint32_t>(probes_.size())};
  if (candidate.reply_count == 0 && home_sites_.ids.size() > first_round_size) {
    probe.list_hash = home_sites_.hash;
    probe.distances.resize(std::min(home_sites_.ids.size(), max_distance_count));
  }
  probes_.push_back({candidate_index, now, address->is_ipv4()});
  send_site_probe(network_, *address, PacketType::site_probe, probe);
  return true;
}

}  // namespace fogrelay::inline policy
