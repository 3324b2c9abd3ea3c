#include "roles/player/fog/fog_history.h"

#include <algorithm>
#include <utility>

namespace fogrelay::player {
namespace {

constexpr std::size_t max_exclusion_count = 48;
constexpr Duration corrupt_exclusion = 10min;
constexpr std::array<Duration, 3> exclusion_durations{6s, 60s, corrupt_exclusion};  // By NodeFault.
constexpr Duration fault_report_duration = 20s;

}  // namespace

void FogHistory::exclude_node(TimePoint now, const FogSource& source, NodeFault fault) {
  Exclusion exclusion{.node_id = source.grant.node_id,
                      .end_time = now + exclusion_durations.at(static_cast<std::size_t>(fault)),
                      .receipt = source.grant.receipt};
  if (fault == NodeFault::corrupt) exclusion.report_scheduler_index = source.scheduler_index;
  const auto existing = std::ranges::find(exclusions_, exclusion.node_id, &Exclusion::node_id);
  if (existing != exclusions_.end()) {
    if (exclusion.end_time > existing->end_time) *existing = exclusion;
    return;
  }
  if (exclusions_.size() == max_exclusion_count)
    exclusions_.erase(std::ranges::min_element(exclusions_, {}, &Exclusion::end_time));
  exclusions_.push_back(exclusion);
}

void FogHistory::record_failure(TimePoint now, const FogSource& source) {
  failures_[source.grant.node_id] = {now, source.scheduler_index, source.grant.receipt};
}

SourceReport FogHistory::take_bytes(FogSource& source) {
  return {.node_id = source.grant.node_id,
          .byte_count = std::exchange(source.byte_count, 0),
          .receipt = source.grant.receipt};
}

void FogHistory::record_removal(FogSource& source) {
  source.receipts.add_final_receipts(final_receipts, !source.is_healthy());
  const SourceReport report = take_bytes(source);
  if (report.byte_count == 0 || unreported_bytes_.size() == max_source_count) return;
  unreported_bytes_.emplace_back(report, source.scheduler_index);
}

void FogHistory::add_departure(const FogSource& source) {
  if (source.grant.is_revocable) return;
  if (departures_.size() == max_source_count) departures_.pop_front();
  departures_.push_back(source);
}

void FogHistory::repeat_leaves(TimePoint now, bool is_complete) {
  std::erase_if(departures_,
                [&](const FogSource& source) { return now - source.state_time > hold_duration_; });
  for (FogSource& source : departures_) {
    if (source.is_handed_over && !is_complete) source.state_time = now;
    if (now - source.update_time >= subscription_renewal_interval)
      source.send_update(now, network_, {.is_leaving = true, .lacks_replacement = !is_complete});
  }
}

void FogHistory::handle_stray_stripe(TimePoint now, std::uint8_t session_id) {
  const auto source = std::ranges::find(departures_, session_id, &FogSource::session_id);
  if (source != departures_.end() && now - source->update_time > 2 * source->rtt)
    source->send_update(now, network_, {.is_leaving = true, .lacks_replacement = true});
}

void FogHistory::fill_request(TimePoint now, AssignmentRequest& request) {
  std::erase_if(exclusions_, [&](const Exclusion& exclusion) { return now >= exclusion.end_time; });
  for (const Exclusion& exclusion : exclusions_)
    request.excluded_node_ids.push_back(exclusion.node_id);
}

void FogHistory::fill_report(TimePoint now, ReceiverReport& report, std::uint32_t& scheduler_mask) {
  for (const Exclusion& exclusion : exclusions_) {
    if (exclusion.report_scheduler_index &&
        now < exclusion.end_time - corrupt_exclusion + fault_report_duration) {
      report.sources.push_back(
          {.node_id = exclusion.node_id, .is_corrupt = true, .receipt = exclusion.receipt});
      scheduler_mask |= 1U << *exclusion.report_scheduler_index;
    }
  }
  for (; !unreported_bytes_.empty() && report.sources.size() < max_source_count;
       unreported_bytes_.pop_back()) {
    report.sources.push_back(unreported_bytes_.back().first);
    scheduler_mask |= 1U << unreported_bytes_.back().second;
  }
  std::erase_if(failures_,
                [&](const auto& entry) { return now - entry.second.time > fault_report_duration; });
  for (const auto& [node_id, failure] : failures_) {
    if (report.sources.size() >= max_source_count) break;
    report.sources.push_back({.node_id = node_id, .receipt = failure.receipt, .has_failed = true});
    scheduler_mask |= 1U << failure.scheduler_index;
  }
}

}  // namespace fogrelay::player
