#include "apps/rehearsal/host_recorder.h"

#include "base/map_lookup.h"
#include "wire/credentials.h"

namespace fogrelay::rehearsal {
namespace {

constexpr std::size_t max_first_payload_count = 64;  // Per track. It covers the playout deadline.

bool are_payloads_equal(ByteView left, ByteView right) {
  return to_string_view(left) == to_string_view(right);
}

}  // namespace

HostRecorder::HostRecorder(const RehearsalPlan& plan, std::uint32_t host_index)
    : record_{.plan = plan, .host_index = host_index} {
  record_.seconds.resize(std::chrono::ceil<std::chrono::seconds>(plan.duration).count());
}

void HostRecorder::add_payload(Duration time, std::uint32_t viewer_index,
                               const PlayedChunk& chunk) {
  std::unique_lock lock{mutex_};
  auto& first_payloads = first_payloads_[chunk.track_id];
  const auto* entry = find_value(first_payloads, chunk.sequence);
  std::shared_ptr<const FirstPayload> first = entry != nullptr ? *entry : nullptr;
  lock.unlock();
  const Key128 digest = first && are_payloads_equal(first->bytes, chunk.payload)
                            ? first->digest
                            : truncate_key(derive_key({}, "payload", {chunk.payload}));
  if (!first) {
    first = std::make_shared<FirstPayload>(
        FirstPayload{{chunk.payload.begin(), chunk.payload.end()}, digest});
  }
  lock.lock();
  record_.is_cmaf = chunk.format == TrackFormat::cmaf;
  first_payloads.try_emplace(chunk.sequence, std::move(first));
  if (first_payloads.size() > max_first_payload_count) first_payloads.erase(first_payloads.begin());
  const PayloadVariant variant{chunk.track_id, chunk.sequence, digest, 0, time, viewer_index};
  ++variants_.try_emplace({{chunk.track_id, chunk.sequence}, digest}, variant)
        .first->second.player_count;
}

HostProgress HostRecorder::take_progress() {
  const std::lock_guard lock{mutex_};
  HostProgress progress = progress_;
  progress.totals = record_.totals;
  progress_.worst_lateness = {};
  return progress;
}

HostRecord HostRecorder::finish_record(Duration end_time) {
  const std::lock_guard lock{mutex_};
  record_.end_time = end_time;
  for (const auto& [key, variant] : variants_) record_.payloads.push_back(variant);
  return std::move(record_);
}

checker::SecondRecord& get_second(HostRecord& record, Duration time) {
  return record.seconds[std::clamp<std::int64_t>(time / 1s, 0, std::ssize(record.seconds) - 1)];
}

}  // namespace fogrelay::rehearsal
