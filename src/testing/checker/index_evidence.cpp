#include "testing/checker/index_evidence.h"

#include <map>

#include "testing/checker/run_checks.h"
#include "testing/checker/supply.h"

namespace fogrelay::checker {
namespace {

// Besides answer_timeout, a request may need those of a browser's setup and of a handshake.
constexpr std::int64_t request_round_trip_count = 7;
// A retransmission timer that a lost packet has started may delay the requests of this period.
constexpr Duration loss_effect_duration = 3s;
constexpr std::size_t player_edge_count = 4;  // A player knows this many sites.
constexpr Duration window_step = 500ms;
// After a fault, for an election, a commit and an edge's handshake.
constexpr Duration recovery_timeout = 10s;
// An edge that crashes sooner after receiving a record need not have stored it.
constexpr Duration storage_timeout = 1s;

// When `node` had received, within `period`, every span record from that of `sequence` to the end
// of its match. The result is `never` if it did not.
RunTime find_receipt_time(const Record& record, NodeIndex node, Period period, TrackId track,
                          SequenceNumber sequence) {
  std::map<SequenceNumber, const SpanReceipt*> spans;  // The first receipt of each record id.
  for (const SpanReceipt& receipt :
       std::ranges::equal_range(record.access.span_receipts, node, {}, &SpanReceipt::node)) {
    if (receipt.track == track && receipt.time >= period.start && receipt.time < period.end)
      spans.try_emplace(receipt.id, &receipt);
  }
  const SpanReceipt* previous = nullptr;
  std::uint32_t match_serial = 0;
  RunTime time = never;
  for (const auto& [id, span] : spans) {
    if (span->first_sequence <= sequence) {
      // A leader that has missed start-match puts the match's first chunks into the break.
      match_serial = span->match_serial + span->match_serial % 2;
      time = span->time;
    } else if (previous == nullptr || span->previous_id != previous->id) {
      break;
    } else {
      time = std::max(time, span->time);
      if (span->match_serial > match_serial) return time;
    }
    previous = span;
  }
  return never;
}

// When `edge` must have the record of the last `end-match` before `report_time`, because the
// origins must have that control, and neither they nor the edge have had a recent fault.
RunTime find_record_deadline(const RunDescription& description, const Record& record,
                             const ControlHistory& controls, NodeIndex edge, RunTime report_time) {
  std::optional<ControlPeriod> command;
  for (const ControlPeriod& period : controls.list_periods({ControlKind::end_match})) {
    if (period.start <= report_time) command = period;
  }
  // The records before that one can be lost with an origin's disk.
  const bool has_lost_records = std::ranges::any_of(
      record.access.disk_losses,
      [&](const DiskLoss& loss) { return description.nodes[loss.server].role == Role::origin; });
  if (!command || has_lost_records) return never;
  for (RunTime time = command->start; time < description.duration; time += window_step) {
    const Period period{time - recovery_timeout, time + enforcement_timeout};
    if (controls.is_known(command->command_index, Role::origin, {time, period.end}) &&
        can_publish(description, record, period) &&
        !is_ever_unreachable(description.nodes[edge], Role::origin, period.start, period.end)) {
      return period.end;
    }
  }
  return never;
}

// True if `edge` may have lost, by `time`, a record that it received at `receipt_time`.
bool may_have_lost_record(const RunDescription& description, const Record& record, NodeIndex edge,
                          RunTime receipt_time, RunTime time) {
  return std::ranges::any_of(description.nodes[edge].outages,
                             [&](const Outage& outage) {
                               return outage.kind == OutageKind::crash &&
                                      outage.start >= receipt_time &&
                                      outage.start < receipt_time + storage_timeout;
                             }) ||
         std::ranges::any_of(record.access.disk_losses, [&](const DiskLoss& loss) {
           return loss.server == edge && loss.time >= receipt_time && loss.time <= time;
         });
}

bool has_lost_packet(const Record& record, NodeIndex player, NodeIndex edge, Period period) {
  const auto is_in_period = [&](const PacketLoss& loss) {
    const RunTime last_time = loss.recovery_time == never ? loss.time : loss.recovery_time;
    return loss.edge == edge && loss.time < period.end && last_time >= period.start;
  };
  return std::ranges::any_of(
      std::array{&record.losses, &record.index_losses}, [&](const auto* losses) {
        return std::ranges::any_of(
            std::ranges::equal_range(*losses, player, {}, &PacketLoss::player), is_in_period);
      });
}

// True if `edge` could have sent the records to `player` in some part of `period`.
bool can_edge_answer(const RunDescription& description, const Record& record, NodeIndex player,
                     NodeIndex edge, RunTime receipt_time, Period period) {
  const Duration window_duration =
      answer_timeout + request_round_trip_count * description.get_path_rtt(player, edge);
  for (RunTime start = std::max(period.start, receipt_time); start < period.end - window_duration;
       start += window_step) {
    const Period window{start, start + window_duration};
    if (!is_path_cut(description, player, edge, window) &&
        !has_lost_packet(record, player, edge, {start - loss_effect_duration, window.end}) &&
        !may_have_lost_record(description, record, edge, receipt_time, window.end)) {
      return true;
    }
  }
  return false;
}

}  // namespace

bool is_match_end_available(const RunDescription& description, const Record& record,
                            const ControlHistory& controls, const SessionRecord& session,
                            std::span<const SessionRecord> process_sessions, TrackId track,
                            SequenceNumber sequence) {
  const RunTime exit_time = process_sessions.back().end_time;
  const Period logging_period{process_sessions.front().join_time, exit_time - skip_logging_timeout};
  if (find_receipt_time(record, session.node, logging_period, track, sequence) != never)
    return true;
  const std::vector<NodeIndex> edges = list_edges(description);
  return std::ranges::any_of(edges, [&](NodeIndex edge) {
    const auto has_contacted_edge = [&](const SessionRecord& other) {
      return std::ranges::count(other.packets, edge, &ControlPacket::edge) > 0;
    };
    if (edges.size() > player_edge_count &&
        std::ranges::none_of(process_sessions, has_contacted_edge))
      return false;
    const RunTime time =
        std::min(find_receipt_time(record, edge, {-never, never}, track, sequence),
                 find_record_deadline(description, record, controls, edge, session.end_time));
    return time != never && can_edge_answer(description, record, session.node, edge, time,
                                            {session.end_time, exit_time});
  });
}

}  // namespace fogrelay::checker
