#include "testing/checker/recorder.h"

#include "testing/checker/packet_reader.h"
#include "testing/checker/sender_recorder.h"
#include "testing/checker/supply.h"

namespace fogrelay::checker {
namespace {

std::unique_ptr<SenderRecorder> create_node_recorder(Shard& shard, NodeIndex node) {
  switch (shard.description.nodes.at(node).role) {
    case Role::edge:
      return create_edge_recorder(shard, node);
    case Role::scheduler:
      return create_scheduler_recorder(shard, node);
    case Role::fog:
      return create_fog_recorder(shard, node);
    case Role::player:
      return create_player_recorder(shard, node);
    default:
      return create_origin_recorder(shard, node);
  }
}

void record_origin_chunk(Shard& shard, ChunkSource source, RunTime time, SequenceNumber sequence,
                         ByteView payload, TrackId track) {
  const bool is_fetched = source == ChunkSource::fetched;
  const auto content = shard.identify_content(track, sequence, payload);
  shard.trace.write_event({.time = time,
                           .event = is_fetched ? "fetch" : "publish",
                           .sequence = sequence,
                           .size = payload.size(),
                           .value = content ? content->offset : std::nullopt});
  if (content) {
    shard.add_observation({track, sequence, source, *content, time, std::nullopt, 1});
  } else {
    shard.record.violations.add_violation(is_fetched ? Promise::durability : Promise::integrity,
                                          "origin_sent_foreign_bytes",
                                          {.time = time, .sequence = sequence, .track = track});
  }
}

}  // namespace

struct Recorder::State {
  Shard shard;
  std::vector<std::unique_ptr<SenderRecorder>> nodes;
};

Recorder::Recorder(const RunDescription& description, const std::filesystem::path& trace_file)
    : state_(std::make_unique<State>(Shard{description, trace_file})) {}

Recorder::~Recorder() = default;

NodeRecorder& Recorder::add_node(NodeIndex node) {
  return *state_->nodes.emplace_back(create_node_recorder(state_->shard, node));
}

void Recorder::record_loss(RunTime now, NodeIndex source, NodeIndex destination, ByteView header,
                           RunTime recovery_time) {
  if (!is_channel_packet(header)) return;
  Shard& shard = state_->shard;
  const std::vector<NodeDescription>& nodes = shard.description.nodes;
  const bool is_request = nodes[source].role == Role::player;
  const NodeIndex player = is_request ? source : destination;
  const NodeIndex edge = is_request ? destination : source;
  if (nodes[player].role != Role::player || nodes[edge].role != Role::edge) return;
  // The fault record already implies these losses, which can number millions.
  if (is_path_cut(shard.description, player, edge, {now, now})) return;
  shard.trace.write_event({.time = now, .event = "drop", .peer = destination, .value = source});
  shard.record.losses.push_back(
      {player, now, edge, is_handshake_packet(header), recovery_time, get_packet_tag(header)});
}

void Recorder::record_published_chunk(RunTime now, SequenceNumber sequence, ByteView payload,
                                      TrackId track) {
  record_origin_chunk(state_->shard, ChunkSource::published, now, sequence, payload, track);
}

void Recorder::record_origin_outage(NodeIndex origin, const Outage& outage, bool loses_disk) {
  if (outage.kind == OutageKind::crash) {
    state_->shard.trace.write_event(
        {.time = outage.start, .node = origin, .event = "origin_crash", .value = loses_disk});
  }
  state_->shard.record.origin_outages.push_back({origin, outage, loses_disk});
}

void Recorder::record_input_outage(NodeIndex origin, TrackId track, RunTime start, RunTime end) {
  state_->shard.trace.write_event(
      {.time = start, .node = origin, .event = "input_outage", .value = track.value});
  state_->shard.record.input_outages.push_back({origin, track, {start, end}});
}

void Recorder::record_audit(RunTime audit_time) {
  state_->shard.trace.write_event({.time = audit_time, .event = "audit"});
  state_->shard.record.audit_times.push_back(audit_time);
}

void Recorder::record_fetched_chunk(RunTime audit_time, SequenceNumber sequence, ByteView payload,
                                    TrackId track) {
  record_origin_chunk(state_->shard, ChunkSource::fetched, audit_time, sequence, payload, track);
}

void Recorder::record_control_receipt(const ControlReceipt& receipt) {
  state_->shard.trace.write_event({.time = receipt.time,
                                   .node = receipt.server,
                                   .event = receipt.is_confirmed ? "confirm_control" : "control",
                                   .value = receipt.command_index});
  state_->shard.record.access.receipts.push_back(receipt);
}

void Recorder::record_disk_loss(const DiskLoss& loss) {
  state_->shard.record.access.disk_losses.push_back(loss);
}

void Recorder::record_key_use(const KeyUse& use) {
  Shard& shard = state_->shard;
  if (!shard.description.commands.empty()) shard.record.access.key_uses.push_back(use);
}

void Recorder::record_committed_span(const CommittedSpan& span) {
  Shard& shard = state_->shard;
  if (shard.description.commands.empty()) return;
  shard.trace.write_event({.time = span.time,
                           .event = "commit_span",
                           .sequence = span.first_sequence,
                           .size = span.track.value,
                           .value = span.match_serial});
  shard.record.access.spans.push_back(span);
}

void Recorder::record_lateness(Duration lateness, std::uint64_t count) {
  state_->shard.record.lateness_us.add_value(std::max(lateness, 0us).count(), count);
}

void Recorder::record_invalid_reason(std::string reason) {
  state_->shard.record.invalid_reasons.push_back(std::move(reason));
}

Bytes Recorder::finish_record() {
  for (const auto& node : state_->nodes) node->finish_node();
  state_->nodes.clear();
  state_->shard.trace.close_trace();
  return serialize_record(state_->shard.record);
}

Recorder::Progress Recorder::get_progress() const { return state_->shard.progress; }

}  // namespace fogrelay::checker
