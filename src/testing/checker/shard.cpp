#include "testing/checker/shard.h"

#include <fmt/format.h>

#include <algorithm>

#include "testing/checker/control_history.h"
#include "testing/checker/payload.h"
#include "testing/checker/supply.h"
#include "wire/index_record.h"

namespace fogrelay::checker {
namespace {

constexpr std::size_t max_verified_chunk_count = 128;

}  // namespace

Shard::Shard(const RunDescription& run_description, const std::filesystem::path& trace_file)
    : description(run_description), record(create_record(description)), trace(trace_file) {
  peers.reserve(description.nodes.size());
  for (const NodeDescription& node : description.nodes) {
    peers.push_back({node.role, static_cast<std::uint8_t>(node.isp_index),
                     static_cast<std::uint16_t>(node.site_index)});
  }
}

std::optional<ChunkContentId> Shard::identify_content(TrackId track, SequenceNumber sequence,
                                                      ByteView payload) {
  ChunkContentId content{.size = payload.size()};
  if (payload.size() < min_locatable_size) {
    content.short_payload.assign(payload.begin(), payload.end());
    return content;
  }
  auto& verified_chunks = verified_chunks_[track];
  const auto verified = verified_chunks.find(sequence);
  if (verified != verified_chunks.end() && verified->second.payload.size() == payload.size() &&
      std::memcmp(verified->second.payload.data(), payload.data(), payload.size()) == 0) {
    content.offset = verified->second.offset;
    return content;
  }
  content.offset = locate_payload(description.seed, payload);
  if (!content.offset || get_rendition(*content.offset) != track.value) return std::nullopt;
  verified_chunks[sequence] = {*content.offset, {payload.begin(), payload.end()}};
  if (verified_chunks.size() > max_verified_chunk_count) {
    verified_chunks.erase(verified_chunks.begin());
  }
  return content;
}

void Shard::add_observation(const ChunkObservation& observation) {
  auto& indices = observation_indices_[observation.track];
  const auto [first, last] = indices.equal_range(observation.sequence);
  for (auto entry = first; entry != last; ++entry) {
    ChunkObservation& known = record.observations[entry->second];
    if (known.source != observation.source || known.content != observation.content) continue;
    if (known.source == ChunkSource::fetched && known.time != observation.time) continue;
    known.count += observation.count;
    if (std::tie(observation.time, observation.node) < std::tie(known.time, known.node)) {
      known.time = observation.time;
      known.node = observation.node;
    }
    return;
  }
  indices.emplace(observation.sequence, record.observations.size());
  record.observations.push_back(observation);
}

SecondRecord* Shard::find_second(RunTime time) {
  return time < 0us || time >= description.duration ? nullptr : &record.seconds[time / 1s];
}

const Shard::Site& Shard::get_site(NodeIndex node) {
  if (sites_.empty()) {
    for (const NodeIndex edge : list_edges(description)) {
      Site site{edge, never};
      for (NodeIndex origin = 0; peers[origin].role == Role::origin; ++origin)
        site.origin_delay = std::min(site.origin_delay, description.get_path_rtt(origin, edge) / 2);
      sites_.push_back(site);
    }
  }
  return sites_.at(peers[node].site_index);
}

void Shard::check_fog_liveness(RunTime now, NodeIndex node, NodeIndex fog, std::string_view rule) {
  if (!is_failed_throughout(description.nodes[fog], now - dead_assignment_grace - 1us, now)) return;
  record.violations.add_violation(
      Promise::dead_assignment, rule,
      {.time = now, .node = node, .detail = fmt::format("fog node {} failed over 5 s ago", fog)});
}

void Shard::record_fog_node_use(RunTime now, NodeIndex server, NodeIndex fog) {
  if (has_command(description, {ControlKind::revoke_nodes, {fog}}, now)) {
    record.access.fog_node_uses.push_back({now, server, fog});
  }
}

void Shard::record_span_receipts(RunTime now, NodeIndex node,
                                 const std::vector<Bytes>& signed_records) {
  if (description.commands.empty()) return;
  for (const Bytes& signed_bytes : signed_records) {
    const std::optional<SignedRecord> span = wire::parse_record(signed_bytes);
    if (!span || span->kind != ChainKind::span) continue;
    record.access.span_receipts.push_back({node, now, span->match.serial});
  }
}

}  // namespace fogrelay::checker
