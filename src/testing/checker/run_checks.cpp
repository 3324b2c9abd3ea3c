#include "testing/checker/run_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "testing/checker/fit_model.h"
#include "testing/checker/session_check.h"
#include "testing/checker/supply.h"

namespace fogrelay::checker {
namespace {

constexpr std::size_t window_second_count = 5;
constexpr Duration retention_period = 60s;

std::optional<std::uint64_t> check_window(Record& record, std::string_view rule,
                                          std::size_t first_second, std::size_t second_count) {
  const Histogram delays = merge_delays(record, first_second, second_count);
  const std::optional<std::uint64_t> p99 = delays.get_quantile(990);
  if (!p99 || *p99 > to_milliseconds(max_timely_delay)) {
    record.violations.add_violation(
        Promise::timeliness, rule,
        {.time = std::chrono::seconds{first_second},
         .detail = fmt::format("p99 is {}; {} of {} chunks were skipped",
                               p99 ? fmt::format("{} ms", *p99) : "infinite", delays.infinite_count,
                               delays.get_count())});
  }
  return p99;
}

// A chunk is stored on a majority of the origins, so it outlasts the loss of fewer disks.
bool is_majority_of_disks_lost(const Record& record, std::size_t origin_count, RunTime start,
                               RunTime end) {
  std::set<NodeIndex> origins;
  for (const OriginOutage& entry : record.origin_outages) {
    if (entry.loses_disk && start <= entry.outage.start && entry.outage.start <= end) {
      origins.insert(entry.origin);
    }
  }
  return 2 * origins.size() > origin_count;
}

void check_audit(const ChunkCatalog& catalog, Record& record, std::size_t origin_count,
                 RunTime audit_time) {
  std::multimap<SequenceNumber, const ChunkContentId*> fetched;
  for (const ChunkObservation& entry : record.observations) {
    if (entry.track == catalog.track && entry.source == ChunkSource::fetched &&
        entry.time == audit_time) {
      fetched.emplace(entry.sequence, &entry.content);
    }
  }
  for (const CatalogChunk& chunk : catalog.chunks) {
    const auto [first, last] = fetched.equal_range(chunk.sequence);
    const ViolationExample example{
        .time = audit_time, .sequence = chunk.sequence, .track = catalog.track};
    if (chunk.content && std::any_of(first, last, [&](const auto& entry) {
          return *entry.second != chunk.content;
        })) {
      record.violations.add_violation(Promise::durability, "fetched_chunk_differs", example);
    }
    if (first == last && chunk.t0 >= audit_time - retention_period &&
        chunk.publish_time < audit_time &&
        !is_majority_of_disks_lost(record, origin_count, chunk.t0, audit_time)) {
      record.violations.add_violation(Promise::durability, "chunk_lost", example);
    }
  }
}

}  // namespace

std::vector<NodeDescription> describe_origins(const RunDescription& description,
                                              const Record& record) {
  std::vector<NodeDescription> origins;
  for (NodeIndex index = 0; index < description.nodes.size(); ++index) {
    if (description.nodes[index].role != Role::origin) continue;
    NodeDescription& origin = origins.emplace_back(description.nodes[index]);
    for (const OriginOutage& entry : record.origin_outages) {
      if (entry.origin == index) origin.outages.push_back(entry.outage);
    }
  }
  return origins;
}

bool can_publish(const RunDescription& description, const Record& record, Period period,
                 std::optional<TrackId> track) {
  std::vector<NodeDescription> origins = describe_origins(description, record);
  for (const InputOutage& entry : record.input_outages) {
    if (track.value_or(entry.track) != entry.track) continue;
    origins.at(entry.origin).outages.push_back({entry.period.start, entry.period.end});
  }
  const auto intact_count = std::ranges::count_if(
      origins, [&](const NodeDescription& origin) { return !has_outage(origin, period); });
  return 2 * intact_count > std::ssize(origins) &&
         !has_outage({.outages = description.encoder_stalls}, period);
}

Histogram merge_delays(const Record& record, std::size_t first_second, std::size_t second_count,
                       Histogram SecondRecord::*member) {
  Histogram delays;
  const std::size_t end = std::min(first_second + second_count, record.seconds.size());
  for (std::size_t second = first_second; second < end; ++second) {
    delays.add_histogram(record.seconds[second].*member);
  }
  return delays;
}

double get_trailing_rate(const EdgeLoad& load, std::size_t index) {
  const auto end = static_cast<std::int64_t>(index) + 1;
  const auto start = std::max<std::int64_t>(end - load_intervals_per_second, 0);
  return 8 * std::accumulate(load.wire_bytes.begin() + start, load.wire_bytes.begin() + end, 0.0);
}

WorstWindows check_timeliness(Record& record) {
  check_window(record, "run_p99_over_3_s", 0, record.seconds.size());
  WorstWindows worst;
  const auto raise_p99 = [](std::optional<std::uint64_t>& worst_p99,
                            std::optional<std::uint64_t> p99) {
    worst_p99 = worst_p99 && p99 ? std::max(worst_p99, p99) : std::nullopt;
  };
  const std::size_t last_start =
      std::max(record.seconds.size(), window_second_count) - window_second_count;
  for (std::size_t second = 0; second <= last_start; ++second) {
    raise_p99(worst.p99_ms,
              check_window(record, "window_p99_over_3_s", second, window_second_count));
    Histogram delays = merge_delays(record, second, window_second_count);
    delays.subtract_histogram(
        merge_delays(record, second, window_second_count, &SecondRecord::slow_line_delays_ms));
    raise_p99(worst.p99_without_slow_lines_ms, delays.get_quantile(990));
  }
  return worst;
}

void check_durability(const RunDescription& description, const ChunkCatalogs& catalogs,
                      Record& record) {
  const std::vector<NodeDescription> origins = describe_origins(description, record);
  const auto has_live_majority = [&](RunTime time) {
    const auto failed_count = std::ranges::count_if(origins, [&](const NodeDescription& origin) {
      return is_failed_throughout(origin, time, time);
    });
    return 2 * static_cast<std::size_t>(failed_count) < origins.size();
  };
  RunTime last_audit_time = -never;
  for (const RunTime audit_time : record.audit_times) {
    if (!has_live_majority(audit_time)) continue;
    for (const ChunkCatalog& catalog : catalogs)
      check_audit(catalog, record, origins.size(), audit_time);
    last_audit_time = audit_time;
  }
  for (const OriginOutage& entry : record.origin_outages) {
    if (entry.outage.kind == OutageKind::crash && entry.outage.start > last_audit_time &&
        has_live_majority(description.duration)) {
      record.invalid_reasons.push_back(fmt::format(
          "no durability audit followed the origin crash at {} s", to_seconds(entry.outage.start)));
    }
  }
}

}  // namespace fogrelay::checker
