#include "roles/scheduler/reputation.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "base/map_lookup.h"
#include "wire/message_limits.h"

namespace fogrelay::scheduler {
namespace {

constexpr std::uint32_t min_expected_count = 20;
constexpr double max_counted_stripe_count = 1000;
constexpr std::size_t min_compared_count = 5;
constexpr double max_voter_loss = 0.05;  // Above it, the player's own link hides the differences.
constexpr double min_excess_loss = 0.015;
constexpr double min_excess_count = 1.5;
// A packet lost on a node's feed makes all its players vote alike, so the average spans several
// reports from each of them.
constexpr double averaged_report_count = 3;
constexpr double min_averaged_vote_count = 32;
constexpr double demotion_share = 0.55;
constexpr double restoration_share = 0.3;
// In a pool with idle slots a demoted node gets no players, and so no votes that could restore it.
constexpr Duration vote_lifetime = 60s;

constexpr Duration ban_duration = 10min;  // Also the lifetime of a corruption report.
constexpr double min_corrupt_weight = 2.5;
constexpr double min_corrupt_subscriber_share = 0.1;
// Nothing proves a corruption report, so a ban takes more accounts than are assumed to collude.
constexpr double min_ban_viewer_share = 0.02;
constexpr std::size_t max_reporter_count = 16'384;

// Returns nullopt if the report has too few sources to compare them.
std::optional<double> find_median_loss(const ReceiverReport& report) {
  std::vector<double> losses;
  losses.reserve(report.sources.size());
  for (const SourceReport& source : report.sources) {
    if (source.expected_count < min_expected_count) continue;
    losses.push_back(static_cast<double>(source.lost_count) / source.expected_count);
  }
  if (losses.size() < min_compared_count) return std::nullopt;
  const auto median = losses.begin() + std::ssize(losses) / 2;
  std::ranges::nth_element(losses, median);
  return *median;
}

// Each node is compared with the same player's median, so bad Wi-Fi affects no node's vote.
bool has_excess_loss(const SourceReport& source, double median_loss) {
  const double excess_count = source.lost_count - median_loss * source.expected_count;
  return excess_count >= std::max(min_excess_count, min_excess_loss * source.expected_count);
}

}  // namespace

void Reputation::handle_report(TimePoint now, std::uint64_t viewer_id,
                               const ReceiverReport& report) {
  if (report.sources.size() > max_reported_source_count) return;
  const std::optional<double> median_loss = find_median_loss(report);
  // A player sends the same report to each of its schedulers, so each counts only its own nodes.
  for (const SourceReport& source : report.sources) {
    Record* record =
        source.expected_count > 0 || source.has_failed ? find_record(source.node_id) : nullptr;
    if (record == nullptr || !verify_receipt_(now, viewer_id, source)) continue;
    if (source.has_failed) {
      count_loss_vote(now, viewer_id, true, *record);
      continue;
    }
    count_stripes(source);
    if (median_loss && *median_loss <= max_voter_loss &&
        source.expected_count >= min_expected_count)
      count_loss_vote(now, viewer_id, has_excess_loss(source, *median_loss), *record);
  }
  count_corruption_reports(now, viewer_id, report);
}

Reputation::Record* Reputation::find_record(std::uint64_t node_id) {
  if (Record* record = find_value(records_, node_id)) return record;
  const FogEntry* entry = pool_.find_node(node_id);
  if (entry == nullptr) return nullptr;
  return &(records_[node_id] = {.subscriber_count = entry->needed_count + entry->revocable_count});
}

// `source` is scaled down to max_counted_stripe_count, which bounds the weight of a false one.
void Reputation::count_stripes(const SourceReport& source) {
  const double weight = std::min(1.0, max_counted_stripe_count / source.expected_count);
  expected_stripe_count_ += weight * source.expected_count;
  lost_stripe_count_ += weight * std::min(source.lost_count, source.expected_count);
}

void Reputation::count_loss_vote(TimePoint now, std::uint64_t viewer_id, bool is_lossy,
                                 Record& record) {
  if (std::ranges::count(record.recent_voters, viewer_id) > 0) return;
  record.recent_voters.at(record.vote_count++ % record.recent_voters.size()) = viewer_id;
  record.vote_time = now;
  const double vote_count =
      std::max(min_averaged_vote_count, averaged_report_count * record.subscriber_count);
  record.lossy_share += ((is_lossy ? 1 : 0) - record.lossy_share) / vote_count;
  record.is_demoted = record.lossy_share > (record.is_demoted ? restoration_share : demotion_share);
}

// A report has one unit of weight, divided among the nodes that it marks as corrupt. Players who
// mark all their nodes therefore add at most 1/20 each, which stays below the threshold even if
// every player does so.
void Reputation::count_corruption_reports(TimePoint now, std::uint64_t viewer_id,
                                          const ReceiverReport& report) {
  const auto corrupt_count = std::ranges::count(report.sources, true, &SourceReport::is_corrupt);
  for (const SourceReport& source : report.sources) {
    FogEntry* entry = source.is_corrupt ? pool_.find_node(source.node_id) : nullptr;
    if (entry == nullptr || is_banned(source.node_id) || !verify_receipt_(now, viewer_id, source))
      continue;
    CorruptionRecord& record = corruption_records_[source.node_id];
    if (record.reports.size() >= max_reporter_count) continue;
    const CorruptionReport latest{.weight = 1 / static_cast<double>(corrupt_count), .time = now};
    record.weight += latest.weight - std::exchange(record.reports[viewer_id], latest).weight;
    // Reporters leave the node, so they count among its subscribers here.
    const auto subscriber_count = static_cast<double>(
        std::max<std::size_t>(entry->needed_count + entry->revocable_count, record.reports.size()));
    record.is_demoted = record.weight >= std::max(min_corrupt_weight,
                                                  min_corrupt_subscriber_share * subscriber_count);
    if (record.is_demoted && record.weight >= get_min_ban_weight()) {
      corruption_records_.erase(source.node_id);
      bans_[source.node_id] = now + ban_duration;
      pool_.withdraw_node(*entry);
    }
  }
}

// Colluding accounts can be most of the first viewers, so the pool's capacity is a lower bound.
double Reputation::get_min_ban_weight() const {
  const double capacity = static_cast<double>(pool_.get_totals().slot_count) / data_stripe_count;
  return min_ban_viewer_share * std::max(static_cast<double>(viewer_count_), capacity);
}

void Reputation::remove_expired(TimePoint now) {
  std::erase_if(bans_, [&](const auto& ban) { return now >= ban.second; });
  const auto has_left = [&](const auto& entry) { return pool_.find_node(entry.first) == nullptr; };
  erase_if(records_, has_left);
  for (auto& [node_id, record] : records_) {
    const FogEntry& entry = *pool_.find_node(node_id);
    record.subscriber_count = entry.needed_count + entry.revocable_count;
    if (now - record.vote_time > vote_lifetime) {
      record.is_demoted = false;
      record.lossy_share = std::min(record.lossy_share, restoration_share);
    }
  }
  std::erase_if(corruption_records_, has_left);
  for (auto& [node_id, record] : corruption_records_) {
    std::erase_if(record.reports,
                  [&](const auto& entry) { return now - entry.second.time > ban_duration; });
    record.weight = 0;
    for (const auto& [viewer_id, report] : record.reports) record.weight += report.weight;
    record.is_demoted &= record.weight >= min_corrupt_weight;
  }
}

bool Reputation::is_demoted(std::uint64_t node_id) const {
  const Record* record = find_value(records_, node_id);
  const CorruptionRecord* corruption = find_value(corruption_records_, node_id);
  return (record != nullptr && record->is_demoted) ||
         (corruption != nullptr && corruption->is_demoted);
}

std::vector<std::uint64_t> Reputation::get_banned_nodes() const {
  const auto node_ids = std::views::keys(bans_);
  return {node_ids.begin(), node_ids.end()};
}

std::vector<std::uint64_t> Reputation::get_demoted_nodes() const {
  std::set<std::uint64_t> node_ids;
  for (const auto& [node_id, record] : records_) {
    if (record.is_demoted) node_ids.insert(node_id);
  }
  for (const auto& [node_id, record] : corruption_records_) {
    if (record.is_demoted) node_ids.insert(node_id);
  }
  return {node_ids.begin(), node_ids.end()};
}

}  // namespace fogrelay::scheduler
