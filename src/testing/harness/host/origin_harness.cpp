#include "testing/harness/host/origin_harness.h"

#include <algorithm>
#include <utility>

#include "testing/checker/payload.h"
#include "wire/credentials.h"

namespace fogrelay::harness {
namespace {

constexpr Duration audit_delay = 5s;  // After a crash or a restart.
constexpr std::size_t max_sealed_payload_count = 1024;
constexpr std::size_t timestamps_per_frame = 90'000 / scenario::frames_per_second;

std::vector<std::size_t> plan_audits(const RunPlan& plan) {
  const auto get_frame_index = [&](TimePoint time) -> std::size_t {
    return time.time_since_epoch() / frame_interval;
  };
  std::vector<std::size_t> frame_indices{get_frame_index(plan.get_end_time() - 1us)};
  for (const Action& action : plan.actions) {
    if (plan.world.get_node(action.node).role == Role::origin &&
        plan.get_scenario().events[action.event_index].kind == scenario::EventKind::kill) {
      frame_indices.push_back(get_frame_index(plan.to_harness_time(action.time + audit_delay)));
    }
  }
  return frame_indices;
}

}  // namespace

OriginHarness::OriginHarness(const RunPlan& plan, checker::Recorder& recorder, OriginLedger& ledger,
                             Backends backends)
    : plan_(plan),
      recorder_(recorder),
      ledger_(ledger),
      backends_(std::move(backends)),
      audit_frame_indices_(plan_audits(plan)) {}

std::unique_ptr<Node> OriginHarness::start_origin(origin::OriginConfig config, Network& network,
                                                  TimePoint now) {
  OriginBackend& backend = *backends_.at(config.origin_index);
  Election* election = config.origins.size() > 1 ? &backend.open_election() : nullptr;
  return origin::create_origin(std::move(config), {network, backend.open_storage(), election, this},
                               now);
}

NodeIndex OriginHarness::resolve_target(const Action& action) {
  std::atomic<NodeIndex>& target = ledger_.event_targets.at(action.event_index);
  NodeIndex unset = 0;
  target.compare_exchange_strong(unset, ledger_.active_origin + 1);
  return (target - 1 + action.node) % plan_.get_scenario().origin_count;
}

void OriginHarness::apply_fault(const Action& action, const FaultState& faults) {
  OriginBackend& backend = *backends_.at(action.node);
  backend.set_etcd_reachable(!faults.is_isolated);
  if (action.kind != ActionKind::begin_event) return;
  const scenario::Event& event = plan_.get_scenario().events[action.event_index];
  if (event.kind == scenario::EventKind::kill) backend.crash_machine(event.disk);
  if (event.kind == scenario::EventKind::rendition_outage) {
    recorder_.record_input_outage(action.node, {static_cast<std::uint16_t>(event.rendition_index)},
                                  action.time, plan_.get_event_end(action));
  }
  for (const checker::Outage& outage : get_outages(plan_, action)) {
    recorder_.record_origin_outage(action.node, outage, event.disk != scenario::DiskState::kept);
  }
}

void OriginHarness::handle_frame(std::size_t tick, NodeHost& host) {
  const TimePoint time{static_cast<std::int64_t>(tick) * frame_interval};
  frame_time_ = plan_.to_run_time(time);
  // Not within call_role, which a cpu_limit can postpone beyond the end of the run.
  if (host.is_responsive() && std::ranges::count(audit_frame_indices_, tick) != 0) {
    audit_log(frame_time_, dynamic_cast<const origin::Origin&>(*host.get_role()));
  }
  host.call_role(time, [this, tick, &host](Node& role, TimePoint now) {
    auto& origin = dynamic_cast<origin::Origin&>(role);
    record_inherited_chunks(origin);
    if (origin.is_active()) ledger_.active_origin = host.get_node();
    for (const std::size_t frame_index : plan_.frames.find_input_frames(tick)) {
      feed_frame(origin, host, now, frame_index);
    }
  });
}

void OriginHarness::feed_frame(origin::Origin& origin, const NodeHost& host, TimePoint now,
                               std::size_t frame_index) {
  for (TrackId id; id <= plan_.description.get_lowest_track(); ++id.value) {
    if (host.get_faults().stopped_renditions[id.value]) continue;
    const std::size_t expected_index =
        std::exchange(next_frame_indices_[{host.get_node(), id}], frame_index + 1);
    const Frame frame = plan_.frames.get_frame(frame_index, id.value);
    buffer_.resize(frame.size);
    checker::fill_payload(plan_.get_scenario().seed, frame.offset, buffer_);
    InputData input{
        .bytes = buffer_,
        .is_random_access = frame.is_keyframe,
        .is_discontinuity = frame_index != expected_index,
        .offset = frame.offset,
        .media_time = MediaTime{static_cast<std::uint32_t>(frame_index * timestamps_per_frame)}};
    if (frame.is_keyframe) input.switch_point = frame_index * timestamps_per_frame % (1U << 31);
    origin.handle_input(now, id, input);
  }
}

void OriginHarness::handle_sealed_chunk(TimePoint /*now*/, const origin::SealedChunk& chunk) {
  recorder_.record_key_use({chunk.header.track_id, chunk.header.key_id, chunk.header.sequence});
  auto& payloads = sealed_payloads_[chunk.header.track_id];
  payloads[chunk.header.sequence].assign(chunk.payload.begin(), chunk.payload.end());
  if (payloads.size() > max_sealed_payload_count) payloads.erase(payloads.begin());
}

// The publication is dated by the next frame, which is at most frame_interval too late.
void OriginHarness::handle_published_chunk(TimePoint /*now*/, TrackId track_id,
                                           SequenceNumber sequence) {
  const checker::RunTime time = frame_time_ + frame_interval;
  const auto& payloads = sealed_payloads_[track_id];
  if (const auto entry = payloads.find(sequence); entry != payloads.end()) {
    recorder_.record_published_chunk(time, sequence, entry->second, track_id);
  } else {
    inherited_publications_.push_back({track_id, sequence, time});
  }
}

// The commit is dated by the previous frame, so no node can have received the record earlier.
void OriginHarness::handle_committed_spans(TimePoint /*now*/, const RecordChain& spans) {
  for (const auto& [id, span] : spans.get_records()) {
    if (!committed_span_ids_.emplace(span.track_id, id).second) continue;
    recorder_.record_committed_span(
        {span.track_id, id, span.first_sequence, span.match.serial, frame_time_});
  }
}

void OriginHarness::record_inherited_chunks(const origin::Origin& origin) {
  std::erase_if(inherited_publications_, [&](const Publication& publication) {
    const std::optional<ByteView> payload =
        read_payload(origin, publication.track_id, publication.sequence);
    if (payload) {
      recorder_.record_published_chunk(publication.time, publication.sequence, *payload,
                                       publication.track_id);
    }
    return payload.has_value();
  });
}

// Reads the log as `fogrelay fetch` does: a stored chunk outside the chain counts as lost.
void OriginHarness::audit_log(checker::RunTime audit_time, const origin::Origin& origin) {
  std::map<TrackId, std::vector<SequenceNumber>> chains;
  for (TrackId id; id <= plan_.description.get_lowest_track(); ++id.value) {
    std::optional<std::vector<SequenceNumber>> sequences = origin.list_stream_chunks(id);
    if (!sequences) return;
    chains[id] = std::move(*sequences);
  }
  recorder_.record_audit(audit_time);
  for (const auto& [track_id, sequences] : chains) {
    for (const SequenceNumber sequence : sequences) {
      if (const std::optional<ByteView> payload = read_payload(origin, track_id, sequence)) {
        recorder_.record_fetched_chunk(audit_time, sequence, *payload, track_id);
      }
    }
  }
}

std::optional<ByteView> OriginHarness::read_payload(const origin::Origin& origin, TrackId track_id,
                                                    SequenceNumber sequence) {
  const std::optional<ByteView> sealed_chunk = origin.find_stored_chunk(track_id, sequence);
  if (!sealed_chunk) return std::nullopt;
  const std::optional<ChunkHeader> header = parse_chunk_header(*sealed_chunk);
  if (!header || header->sequence != sequence) return std::nullopt;
  const std::optional<ChunkContent> content = open_chunk(
      *sealed_chunk,
      plan_.get_origin_keys(checker::never).derive_content_key(header->track_id, header->key_id),
      buffer_);
  return content ? std::optional{content->payload} : std::nullopt;
}

}  // namespace fogrelay::harness
