#include "testing/checker/record.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "wire/codec.h"

namespace fogrelay::checker {
namespace {

template <typename Element>
void append_elements(std::vector<Element>& destination, std::vector<Element>& source) {
  std::ranges::move(source, std::back_inserter(destination));
}

template <typename Element>
void sort_unique(std::vector<Element>& elements) {
  std::ranges::sort(elements);
  elements.erase(std::unique(elements.begin(), elements.end()), elements.end());
}

bool has_valid_indices(const Record& record, const RunDescription& description) {
  const auto is_node = [&](NodeIndex node) { return node < description.nodes.size(); };
  const auto is_valid_skip = [&](const SkipRecord& skip) {
    return std::ranges::all_of(skip.requests, is_node, &EdgeRequest::edge) &&
           std::ranges::all_of(skip.refusals, is_node, &EdgeRefusal::edge);
  };
  const auto is_track = [&](TrackId track) { return track <= description.get_lowest_track(); };
  const auto is_valid_segment = [&](const Segment& segment) {
    return is_track(segment.track) && std::ranges::all_of(segment.skips, is_valid_skip);
  };
  const auto is_valid_session = [&](const SessionRecord& session) {
    return is_node(session.node) && !session.segments.empty() && is_track(session.start_track) &&
           std::ranges::all_of(session.segments, is_valid_segment) &&
           std::ranges::all_of(session.packets, is_node, &ControlPacket::edge);
  };
  const auto is_valid_load = [&](const EdgeLoad& load) {
    return is_node(load.edge) &&
           load.wire_bytes.size() == record.seconds.size() * load_intervals_per_second &&
           std::ranges::all_of(load.service_periods.unpack_elements(), is_node,
                               &ServicePeriod::player);
  };
  const auto is_valid_rule = [](const RuleViolations& entry) {
    return static_cast<std::size_t>(entry.promise) < promise_names.size();
  };
  return record.seconds.size() == create_record(description).seconds.size() &&
         record.isp_bytes.size() == description.isp_count * description.isp_count &&
         std::ranges::all_of(record.sessions, is_valid_session) &&
         std::ranges::all_of(record.losses, is_node, &PacketLoss::edge) &&
         std::ranges::all_of(record.withdrawals, is_node, &Withdrawal::server) &&
         std::ranges::all_of(record.withdrawals, is_node, &Withdrawal::player) &&
         std::ranges::all_of(record.edge_loads, is_valid_load) &&
         std::ranges::all_of(record.violations.rules, is_valid_rule);
}

struct WithdrawalRecord {
  std::vector<Withdrawal> withdrawals;

  static void visit_fields(auto& self, auto&& visit) { visit(15, self.withdrawals); }
};

[[noreturn]] void throw_malformed_record(ByteView bytes) {
  throw std::invalid_argument(fmt::format(
      "a shard record of {} bytes is malformed or belongs to another run", bytes.size()));
}

}  // namespace

Record create_record(const RunDescription& description) {
  Record record;
  record.seconds.resize(std::chrono::ceil<std::chrono::seconds>(description.duration).count());
  record.isp_bytes.resize(description.isp_count * description.isp_count);
  return record;
}

Bytes serialize_record(const Record& record) {
  std::string buffer;
  {
    protozero::pbf_writer writer{buffer};
    codec::write_field(writer, 1, record);
  }
  return {buffer.begin(), buffer.end()};
}

Record parse_record(ByteView bytes, const RunDescription& description) {
  auto message = decode_message<std::variant<Record>>(bytes);
  if (!message || !has_valid_indices(std::get<Record>(*message), description))
    throw_malformed_record(bytes);
  return std::get<Record>(std::move(*message));
}

std::vector<Withdrawal> parse_withdrawals(ByteView bytes) {
  auto message = decode_message<std::variant<WithdrawalRecord>>(bytes);
  if (!message) throw_malformed_record(bytes);
  return std::move(std::get<WithdrawalRecord>(*message).withdrawals);
}

void merge_record(Record& total, Record shard) {
  total.played_bytes += shard.played_bytes;
  total.stripe_bytes += shard.stripe_bytes;
  total.cross_site_stripe_bytes += shard.cross_site_stripe_bytes;
  std::ranges::transform(total.isp_bytes, shard.isp_bytes, total.isp_bytes.begin(), std::plus{});
  total.fog_cross_site_bytes += shard.fog_cross_site_bytes;
  for (std::size_t second = 0; second < total.seconds.size(); ++second) {
    total.seconds[second].on_time_count += shard.seconds[second].on_time_count;
    total.seconds[second].delays_ms.add_histogram(shard.seconds[second].delays_ms);
    total.seconds[second].slow_line_delays_ms.add_histogram(
        shard.seconds[second].slow_line_delays_ms);
    total.seconds[second].fog_bytes += shard.seconds[second].fog_bytes;
    total.seconds[second].borrowed_fog_bytes += shard.seconds[second].borrowed_fog_bytes;
  }
  append_elements(total.sessions, shard.sessions);
  append_elements(total.observations, shard.observations);
  append_elements(total.edge_loads, shard.edge_loads);
  append_elements(total.evicted_players, shard.evicted_players);
  append_elements(total.losses, shard.losses);
  append_elements(total.withdrawals, shard.withdrawals);
  append_elements(total.acceptances, shard.acceptances);
  append_elements(total.queue_periods, shard.queue_periods);
  append_elements(total.origin_outages, shard.origin_outages);
  append_elements(total.input_outages, shard.input_outages);
  append_elements(total.audit_times, shard.audit_times);
  append_elements(total.invalid_reasons, shard.invalid_reasons);
  append_elements(total.access.receipts, shard.access.receipts);
  append_elements(total.access.disk_losses, shard.access.disk_losses);
  append_elements(total.access.key_uses, shard.access.key_uses);
  append_elements(total.access.key_grants, shard.access.key_grants);
  append_elements(total.access.fog_node_uses, shard.access.fog_node_uses);
  append_elements(total.access.span_receipts, shard.access.span_receipts);
  append_elements(total.access.spans, shard.access.spans);
  total.timing.add_record(shard.timing);
  total.lateness_us.add_histogram(shard.lateness_us);
  total.violations.add_log(shard.violations);
}

void sort_record(Record& record) {
  // A process can start a session in the instant in which it exits and its successor joins.
  std::ranges::sort(record.sessions, {}, [](const SessionRecord& session) {
    return std::tie(session.node, session.join_time, session.end_time);
  });
  std::ranges::sort(record.observations, {}, [](const ChunkObservation& entry) {
    return std::tie(entry.track, entry.sequence, entry.source, entry.content, entry.time,
                    entry.node);
  });
  std::ranges::sort(record.edge_loads, {}, &EdgeLoad::edge);
  std::ranges::sort(record.origin_outages, {}, [](const OriginOutage& entry) {
    return std::pair{entry.outage.start, entry.origin};
  });
  std::ranges::sort(record.losses);
  std::ranges::sort(record.withdrawals);
  std::ranges::sort(record.acceptances);
  std::ranges::sort(record.queue_periods);
  std::ranges::sort(record.access.receipts);
  std::ranges::sort(record.access.disk_losses);
  std::ranges::sort(record.access.key_uses);
  std::ranges::sort(record.access.key_grants);
  std::ranges::sort(record.access.fog_node_uses);
  std::ranges::sort(record.access.span_receipts);
  std::ranges::sort(record.access.spans);
  sort_unique(record.audit_times);
  sort_unique(record.invalid_reasons);
}

}  // namespace fogrelay::checker
