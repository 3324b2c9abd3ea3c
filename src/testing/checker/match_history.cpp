#include "testing/checker/match_history.h"

#include <fmt/format.h>

#include <map>

#include "testing/checker/run_checks.h"
#include "testing/checker/supply.h"

namespace fogrelay::checker {
namespace {

constexpr Duration commit_timeout = 1s;
// After a fault, the origins have a leader with a quorum within this time.
constexpr Duration election_timeout = 10s;
// An edge that crashes sooner after receiving a record need not have stored it.
constexpr Duration storage_timeout = 1s;
// A commit is dated by the previous frame of input.
constexpr Duration max_commit_time_error = 100ms;

// True if `edge` may have lost, by `time`, a record that it received at `receipt_time`.
bool may_have_lost_record(const RunDescription& description, const Record& record, NodeIndex edge,
                          RunTime receipt_time, RunTime time) {
  return std::ranges::any_of(description.nodes[edge].outages,
                             [&](const Outage& outage) {
                               return outage.kind == OutageKind::crash &&
                                      outage.start >= receipt_time &&
                                      outage.start < std::min(time, receipt_time + storage_timeout);
                             }) ||
         std::ranges::any_of(record.access.disk_losses, [&](const DiskLoss& loss) {
           return loss.server == edge && loss.time >= receipt_time && loss.time <= time;
         });
}

// When the last of the origins that run confirmed the command of `receipt`, or `never`.
RunTime find_request_time(const Record& record, const std::vector<NodeDescription>& origins,
                          const ControlReceipt& receipt) {
  RunTime time = receipt.time;
  for (NodeIndex origin = 0; origin < origins.size(); ++origin) {
    const auto confirmation =
        std::ranges::find_if(record.access.receipts, [&](const ControlReceipt& other) {
          return other.server == origin && other.is_confirmed &&
                 other.command_index == receipt.command_index;
        });
    if (confirmation != record.access.receipts.end()) {
      time = std::max(time, confirmation->time);
    } else if (!is_failed_throughout(origins[origin], time - election_timeout,
                                     time + commit_timeout)) {
      return never;
    }
  }
  return time;
}

void check_commit_times(const RunDescription& description, Record& record) {
  const std::vector<NodeDescription> origins = describe_origins(description, record);
  std::map<std::uint32_t, RunTime> request_times;  // By serial.
  for (const ControlReceipt& receipt : record.access.receipts) {
    if (receipt.server < origins.size() && receipt.is_confirmed && receipt.match_serial > 0)
      request_times.emplace(receipt.match_serial, find_request_time(record, origins, receipt));
  }
  for (const auto& [serial, time] : request_times) {
    if (time >= description.duration - commit_timeout) continue;
    const Period period{time - election_timeout, time + commit_timeout};
    // A fault that starts or ends in `period` may cause an election.
    const auto is_stable = [&](const NodeDescription& origin) {
      return is_failed_throughout(origin, period.start, period.end) ||
             (!is_ever_unreachable(origin, Role::origin, period.start, period.end) &&
              get_extra_delay(origin, period) == 0us &&
              !is_ever_frozen({.outages = origin.cpu_limits}, period));
    };
    if (find_commit_time(record, serial) > period.end && can_publish(description, record, period) &&
        std::ranges::all_of(origins, is_stable)) {
      record.violations.add_violation(Promise::admission, "match_request_not_committed",
                                      {.time = time, .detail = fmt::format("serial {}", serial)});
    }
  }
}

void check_span_causes(Record& record) {
  for (const CommittedSpan& span : record.access.spans) {
    if (span.match_serial == 0 ||
        std::ranges::any_of(record.access.receipts, [&](const ControlReceipt& receipt) {
          return receipt.match_serial == span.match_serial &&
                 receipt.time <= span.time + max_commit_time_error;
        })) {
      continue;
    }
    record.violations.add_violation(
        Promise::admission, "match_boundary_without_request",
        {.time = span.time, .sequence = span.first_sequence, .track = span.track});
  }
}

void check_key_serials(const ChunkCatalogs& catalogs, Record& record) {
  std::map<std::pair<TrackId, std::uint32_t>, std::uint32_t> serials;  // By key.
  for (const KeyUse& use : record.access.key_uses) {
    const CatalogChunk* chunk = catalogs.at(use.track.value).find_chunk(use.sequence);
    if (chunk == nullptr) continue;
    const std::uint32_t serial = find_chunk_serial(record, use.track, use.sequence);
    if (serials.try_emplace({use.track, use.key_id}, serial).first->second == serial) continue;
    record.violations.add_violation(
        Promise::admission, "key_crosses_match_boundary",
        {.time = chunk->t0, .sequence = use.sequence, .track = use.track});
  }
}

}  // namespace

std::uint32_t find_chunk_serial(const Record& record, TrackId track, SequenceNumber sequence) {
  std::uint32_t serial = 0;
  for (const CommittedSpan& span :
       std::ranges::equal_range(record.access.spans, track, {}, &CommittedSpan::track)) {
    if (span.first_sequence <= sequence) serial = span.match_serial;
  }
  return serial;
}

RunTime find_commit_time(const Record& record, std::uint32_t serial) {
  RunTime time = never;
  for (const CommittedSpan& span : record.access.spans) {
    if (span.match_serial >= serial) time = std::min(time, span.time);
  }
  return time;
}

RunTime find_receipt_time(const Record& record, NodeIndex node, std::uint32_t serial,
                          Period period) {
  for (const SpanReceipt& receipt :
       std::ranges::equal_range(record.access.span_receipts, node, {}, &SpanReceipt::node)) {
    if (receipt.match_serial >= serial && receipt.time >= period.start &&
        receipt.time <= period.end)
      return receipt.time;
  }
  return never;
}

bool have_edges_reached_serial(const RunDescription& description, const Record& record,
                               std::uint32_t serial, Period period) {
  return std::ranges::all_of(list_edges(description), [&](NodeIndex edge) {
    RunTime time = find_receipt_time(record, edge, serial, {-never, period.start});
    while (time != never && may_have_lost_record(description, record, edge, time, period.end))
      time = find_receipt_time(record, edge, serial, {time + 1us, period.start});
    return time != never || is_failed_throughout(description.nodes[edge], period.start, period.end);
  });
}

void check_match_boundaries(const RunDescription& description, const ChunkCatalogs& catalogs,
                            Record& record) {
  check_commit_times(description, record);
  check_span_causes(record);
  check_key_serials(catalogs, record);
}

}  // namespace fogrelay::checker
