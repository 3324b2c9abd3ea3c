#include "testing/checker/index_evidence.h"

#include <map>

#include "testing/checker/supply.h"

namespace fogrelay::checker {
namespace {

// Besides answer_timeout, a request may need those of a browser's setup and of a handshake.
constexpr std::int64_t request_round_trip_count = 7;
// A retransmission timer that a lost packet has started may delay the requests of this period.
constexpr Duration loss_effect_duration = 3s;
constexpr Duration window_step = 500ms;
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
                            const SessionRecord& session, Period process_lifetime,
                            const std::vector<ControlPacket>& packets, TrackId track,
                            SequenceNumber sequence) {
  const Period logging_period{process_lifetime.start, process_lifetime.end - skip_logging_timeout};
  if (find_receipt_time(record, session.node, logging_period, track, sequence) != never)
    return true;
  return std::ranges::any_of(list_edges(description), [&](NodeIndex edge) {
    // A player knows only some of the sites.
    if (std::ranges::count(packets, edge, &ControlPacket::edge) == 0) return false;
    const RunTime time = find_receipt_time(record, edge, {-never, never}, track, sequence);
    return time != never && can_edge_answer(description, record, session.node, edge, time,
                                            {session.end_time, process_lifetime.end});
  });
}

}  // namespace fogrelay::checker
