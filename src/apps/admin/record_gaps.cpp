#include "apps/admin/record_gaps.h"

#include <fmt/format.h>

#include "base/map_lookup.h"
#include "drivers/posix/clock.h"
#include "drivers/posix/time_text.h"

namespace fogrelay::admin {
namespace {

// For rounding, for the edges' clocks, and because the edges of a new cluster start one by one.
constexpr std::int64_t tolerance_s = 3;
constexpr std::int64_t deployment_duration_s = 60;  // Between the first starts of those edges.

using SiteTimes = std::map<std::uint32_t, std::int64_t>;

std::string format_time(std::int64_t time_s) { return posix::format_utc_time(time_s * 1s); }

// An edge that was down learns of a change late.
SiteTimes merge_site_times(const std::vector<ServerReply>& replies,
                           SiteTimes RecordCoverage::*member) {
  SiteTimes times_s;
  for (const ServerReply& reply : replies) {
    if (!reply.status || !reply.status->record_coverage) continue;
    for (const auto& [site_id, time_s] : *reply.status->record_coverage.*member) {
      std::int64_t& earliest_time_s = times_s.try_emplace(site_id, time_s).first->second;
      earliest_time_s = std::min(earliest_time_s, time_s);
    }
  }
  return times_s;
}

// `period` begins no earlier than the site could have had viewers.
std::optional<std::string> describe_gap(const RecordCoverage& coverage, RecordPeriod period,
                                        std::optional<std::int64_t> now_s) {
  if (period.start_time_s >= period.end_time_s) return std::nullopt;
  if (now_s && period.start_time_s < *now_s - coverage.retention_s) {
    return fmt::format("keeps records for only {} hours (session_retention_hours)",
                       coverage.retention_s / 3600);
  }
  if (period.start_time_s + tolerance_s < coverage.start_time_s) {
    return fmt::format("has no records before {}: its edge has lost its state directory, or is new",
                       format_time(coverage.start_time_s));
  }
  for (const std::int64_t time_s : coverage.power_loss_times_s) {
    if (time_s < period.end_time_s && time_s + max_power_loss_duration_s > period.start_time_s)
      return "may lack a few seconds of records: its machine failed at about " +
             format_time(time_s);
  }
  return std::nullopt;
}

// No site has had a viewer before this time. The lost records may have been the only ones with a
// viewer, so a cluster that has been running counts as one.
std::int64_t find_first_viewer_time_s(const std::vector<ServerReply>& replies) {
  std::int64_t first_time_s = std::numeric_limits<std::int64_t>::max();
  for (const ServerReply& reply : replies) {
    if (!reply.status || !reply.status->record_coverage) continue;
    const RecordCoverage& coverage = *reply.status->record_coverage;
    first_time_s = std::min(first_time_s, coverage.first_viewer_time_s.value_or(first_time_s));
    if (coverage.start_time_s > 0)
      first_time_s = std::min(first_time_s, coverage.start_time_s + deployment_duration_s);
  }
  return first_time_s;
}

// Returns the time of the edge's first start if every origin has recorded since `time_s` that it
// had no earlier disk, and otherwise `time_s`.
std::int64_t skip_time_before_first_start(const std::vector<ServerReply>& replies,
                                          std::uint32_t site_id, std::int64_t time_s) {
  std::optional<std::int64_t> first_time_s;
  for (const ServerReply& reply : replies) {
    if (reply.endpoint.name.role != Role::origin) continue;
    if (!reply.status || !reply.status->edge_starts) return time_s;
    const EdgeStarts& starts = *reply.status->edge_starts;
    const std::int64_t* start_time_s = find_value(starts.first_times_s, site_id);
    if (start_time_s == nullptr || starts.witness_time_s - tolerance_s > time_s) return time_s;
    first_time_s = std::min(first_time_s.value_or(*start_time_s), *start_time_s);
  }
  return std::max(time_s, first_time_s.value_or(time_s));
}

}  // namespace

SiteTimes find_removal_times_s(const std::vector<ServerReply>& replies) {
  return merge_site_times(replies, &RecordCoverage::removed_site_times_s);
}

std::vector<RecordGap> find_record_gaps(const std::vector<ServerReply>& replies,
                                        RecordPeriod period, std::optional<std::int64_t> now_s) {
  const SiteTimes added_times_s = merge_site_times(replies, &RecordCoverage::added_site_times_s);
  SiteTimes removed_times_s = find_removal_times_s(replies);
  const std::int64_t first_time_s = find_first_viewer_time_s(replies);
  const auto get_start_time_s = [&](std::uint32_t site_id) {
    const auto entry = added_times_s.find(site_id);
    return std::max(period.start_time_s, entry == added_times_s.end() ? 0 : entry->second);
  };
  std::vector<RecordGap> gaps;
  for (const ServerReply& reply : replies) {
    const auto [role, site_id] = reply.endpoint.name;
    if (role != Role::edge) continue;
    removed_times_s.erase(site_id);
    if (!reply.status || !reply.status->record_coverage) continue;
    const std::int64_t start_time_s = skip_time_before_first_start(
        replies, site_id, std::max(get_start_time_s(site_id), first_time_s));
    if (const auto text =
            describe_gap(*reply.status->record_coverage, {start_time_s, period.end_time_s}, now_s))
      gaps.push_back({site_id, fmt::format("site {} {}", site_id, *text)});
  }
  for (const auto& [site_id, time_s] : removed_times_s) {
    if (get_start_time_s(site_id) < std::min(time_s, period.end_time_s)) {
      gaps.push_back(
          {site_id, fmt::format("site {} was removed at {}, and the operator file lacks its edge",
                                site_id, format_time(time_s))});
    }
  }
  return gaps;
}

std::vector<RecordGap> find_recent_record_gaps(const std::vector<ServerReply>& replies) {
  const std::int64_t now_s = posix::get_wall_time() / 1s + 1;
  return find_record_gaps(replies, {now_s - 24h / 1s, now_s}, std::nullopt);
}

}  // namespace fogrelay::admin
