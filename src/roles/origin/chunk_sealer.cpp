#include "roles/origin/chunk_sealer.h"

#include <utility>

namespace fogrelay::origin {
namespace {

// The id that derives from the wall clock advances this much faster than the keys rotate. That
// leaves room for the ids that matches and restarts omit.
constexpr int clock_ids_per_interval = 4;
constexpr Duration min_clock_id_duration = 2s;  // The id must stay below those of generation 1.
// After a longer outage, the origin may have missed a whole break, or have had a replacement.
constexpr Duration max_resumed_outage = 30s;

}  // namespace

ChunkSealer::ChunkSealer(const OriginConfig& config) : config_{config}, packing_monitor_{config} {}

void ChunkSealer::observe_key(TimePoint time, std::uint32_t key_id) {
  if (key_id <= key_id_ || get_key_generation(key_id) > config_.keys->get_newest_generation()) {
    return;
  }
  // Only the successor of a key is known to have the same viewers.
  if (key_id_ && key_id != increment_key_id(*key_id_)) match_.reset();
  key_id_ = key_id;
  key_start_time_ = time;
}

void ChunkSealer::inherit_key(const IndexRecord* span) {
  // A newer key has sealed no published chunk, so at most the viewers of `span` have it.
  if (is_key_current_ && span != nullptr) match_ = span->match;
}

void ChunkSealer::resume_span(TimePoint chunk_time, const IndexRecord& span) {
  const Duration interval = config_.cluster->settings.key_rotation_interval;
  resumed_key_ = {span.key_id, span.match, chunk_time + std::min(max_resumed_outage, interval)};
}

Bytes ChunkSealer::seal_draft(TimePoint now, const ChunkDraft& draft, const MatchId& match,
                              ChunkHeader& header) {
  header.sequence = draft.sequence;
  header.predecessor_age =
      draft.sequence.get_index() == 0 ? 0us : draft.first_byte_time - first_byte_time_;
  first_byte_time_ = draft.first_byte_time;
  header.key_id = rotate_key(now, match);
  header.format = draft.format;
  header.switch_point = draft.switch_point;
  header.random_access_offset = draft.random_access_offset;
  header.is_discontinuity = draft.is_discontinuity;
  header.frame_end_mask = draft.frame_end_mask;
  header.packing = draft.packed ? Packing::transport_stream : Packing::none;
  const ChunkContent content = draft.packed.value_or(ChunkContent{draft.preamble, draft.payload});
  packing_monitor_.add_chunk(draft, content, header.declared_mean_rate);
  for (Bitrate* rate : {&header.declared_mean_rate, &header.planning_rate}) {
    *rate = packing_monitor_.get_packed_rate(*rate);
  }
  return seal_chunk(header, content.preamble, content.payload,
                    config_.keys->derive_content_key(header.track_id, header.key_id), signing_key_);
}

std::uint32_t ChunkSealer::rotate_key(TimePoint now, const MatchId& match) {
  const Duration interval = config_.cluster->settings.key_rotation_interval;
  // No earlier id exceeds the one from the wall clock, even if all state is lost.
  const Duration wall_time = std::max(config_.get_wall_time(now), 0us);
  const Duration id_duration = std::max(interval / clock_ids_per_interval, min_clock_id_duration);
  const auto clock_id = static_cast<std::uint32_t>(wall_time / id_duration);
  std::uint32_t key_id = key_id_.value_or(clock_id);
  if (!match_ && now < resumed_key_.expiry_time && key_id_ == resumed_key_.id &&
      match == resumed_key_.match) {
    match_ = match;
  }
  const bool is_first_key = !match_ && !is_key_current_;
  const bool is_new_match = match_ != match;
  if (key_id_ && (is_new_match || now - key_start_time_ >= 2 * interval)) {
    // Edges have handed out the next key in advance.
    key_id = increment_key_id(increment_key_id(key_id));
  } else if (key_id_ && now - key_start_time_ >= interval) {
    key_id = increment_key_id(key_id);
  }
  const Generation generation = config_.keys->get_phase().active;
  key_id = move_key_id(key_id, generation);
  // The log and the edges may predate another origin, which took its ids from the wall clock.
  if (is_first_key && get_key_generation(clock_id) == 0) {
    key_id = std::max(key_id, move_key_id(clock_id, generation));
  }
  observe_key(now, key_id);
  match_ = match;
  is_key_current_ = true;
  if (signing_generation_ != get_key_generation(key_id)) {
    signing_generation_ = get_key_generation(key_id);
    signing_key_ =
        derive_signing_key(config_.keys->get_chunk_generation(key_id).signing_seed.value());
  }
  return key_id;
}

}  // namespace fogrelay::origin
