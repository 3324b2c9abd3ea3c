#include "roles/player/chunks/chunk_assembler.h"

#include <algorithm>

#include "base/invariant.h"

namespace fogrelay::player {
namespace {

// Fog nodes are not trusted, so what they alone claim about the stream is bounded.
constexpr std::uint32_t max_unconfirmed_lead = 1024;
// Per node. It exceeds the chunks of a playout deadline at 4 Mbps, by which the other nodes may
// lag.
constexpr std::ptrdiff_t max_unconfirmed_count = 48;
constexpr std::size_t certain_stripe_count = 8;
constexpr std::size_t max_pending_count = 4096;
constexpr std::size_t max_unused_count = 3;
constexpr std::size_t max_unaudited_count = 16;
constexpr std::size_t max_retained_skip_count = 48;

constexpr std::int64_t completion_lag_decay_count = 32;  // In chunks.
constexpr double near_deadline_ratio = 0.65;
constexpr Duration max_skip_uncertainty = 500ms;

// A chunk that plays at once borrows this buffer, which therefore stays in the processor's cache
// however many players share the thread.
Bytes& get_spare_buffer() {
  thread_local Bytes buffer;
  return buffer;
}

}  // namespace

ChunkAssembler::ChunkAssembler(const ClusterInfo& cluster, const PlayerHooks& hooks,
                               StreamInfo& stream, PlaybackLog& log)
    : cluster_(cluster), hooks_(hooks), stream_(stream), log_(log) {}

std::optional<TimePoint> ChunkAssembler::add_stripe(TimePoint now, const Stripe& stripe,
                                                    StripeSender sender) {
  ++counters_.stripe_count;
  const SequenceNumber sequence = stripe.header.sequence;
  if (sequence < get_next_sequence()) {
    add_late_stripe(now, stripe, sender);
    const ReleasedChunk& released = released_chunks_.at(sequence.value % released_chunks_.size());
    return released.sequence == sequence ? std::optional{released.reference_time} : std::nullopt;
  }
  const auto entry = chunks_.find(sequence);
  if (entry == chunks_.end() && !may_create_chunk(sequence, sender)) return std::nullopt;
  PendingChunk& chunk = entry == chunks_.end() ? get_chunk(now, sequence) : entry->second;

  if (!sender) stream_.add_edge_sequence(sequence);
  if (!chunk.first_fog_node) chunk.first_fog_node = sender;
  const bool is_second_node = sender && sender != chunk.first_fog_node;
  if (!chunk.is_known() && (!sender || is_second_node)) add_known_sequence(now, sequence);
  if (chunk.state != ChunkState::arriving && (is_second_node || (!has_fog_ && chunk.is_known()))) {
    set_reference_time(now, sequence);
  }
  const TimePoint reference_time = std::min(now, chunk.reference_time);

  if (!chunk.header && chunk.add_stripe(stripe.header.stripe_index, stripe.data, sender) &&
      chunk.stripes.get_count() >= data_stripe_count && is_started()) {
    const Duration lag = now - reference_time;
    min_completion_lag_ = std::min(
        lag, min_completion_lag_ + (lag - min_completion_lag_) / completion_lag_decay_count);
    verify_pending(sequence, chunk);
    release_chunks(now);
  }
  return reference_time;
}

void ChunkAssembler::retain_skipped_stripes(SequenceNumber sequence, const PendingChunk& chunk) {
  if (chunk.header || chunk.needs_audit() || sequence <= stream_.get_match_sequence()) return;
  skipped_stripes_[sequence] = chunk.stripes;
  if (skipped_stripes_.size() > max_retained_skip_count)
    skipped_stripes_.erase(skipped_stripes_.begin());
}

void ChunkAssembler::add_late_stripe(TimePoint now, const Stripe& stripe, StripeSender sender) {
  const SequenceNumber sequence = stripe.header.sequence;
  const auto entry = skipped_stripes_.find(sequence);
  if (entry == skipped_stripes_.end()) return;
  entry->second.add_stripe(stripe.header.stripe_index, stripe.data, sender);
  if (entry->second.get_count() < data_stripe_count) return;
  PendingChunk chunk{.stripes = std::move(entry->second)};
  skipped_stripes_.erase(entry);
  if (verify_stripes(sequence, chunk)) release_chunks(now);
}

void ChunkAssembler::add_known_sequence(TimePoint now, SequenceNumber sequence,
                                        TimePoint announcement_time) {
  if (sequence >= end_sequence_) {
    if (end_sequence_.get_index() == 0) return;  // Its predecessor is in another epoch.
    sequence.value = end_sequence_.value - 1;
    announcement_time = infinite_future;
  }
  const Duration step = scale_duration(stream_.get_chunk_interval(), min_interval_ratio);
  const bool follows_outage =
      is_started() && stream_.get_deadlines().may_have_expired(now, find_first_unknown());
  for (TimePoint time = now; sequence >= get_next_sequence(); --sequence.value, time -= step) {
    if (sequence <= stream_.get_expired_sequence() || chunks_.size() >= max_pending_count) return;
    PendingChunk& chunk = get_chunk(now, sequence);
    chunk.max_origin_time = std::min(chunk.max_origin_time, time);
    // Before the start, only the named chunk became known, although it proved the earlier ones.
    if (chunk.is_known() && sequence <= stream_.get_confirmed_sequence())
      announcement_time = std::min(announcement_time, chunk.known_time);
    chunk.announcement_time = std::min(chunk.announcement_time, announcement_time);
    if (!chunk.is_known()) {
      chunk.state = ChunkState::known;
      chunk.known_time = progress_time_ = now;
      chunk.is_backlog = follows_outage;
      chunk.reference_time = now + get_reference_wait();
    }
    if (sequence.get_index() == 0 || !is_started()) return;
  }
}

void ChunkAssembler::add_indexed_chunks(TimePoint now) {
  if (!is_started()) return;
  for (const ChunkRange& range : log_.find_chunks(stream_.get_track_id(), next_sequence_).ranges) {
    // A chunk is older than any later one, which the player may have known for long.
    const auto later =
        std::find_if(chunks_.upper_bound(range.last), chunks_.end(),
                     [](const auto& entry) { return entry.second.header.has_value(); });
    add_known_sequence(now, range.last,
                       later == chunks_.end() ? infinite_future : later->second.known_time);
  }
}

std::vector<std::uint64_t> ChunkAssembler::handle_audit_reply(const AuditReply& reply) {
  if (reply.track_id != stream_.get_track_id()) return {};
  std::vector<std::uint64_t> node_ids = remove_corrupt_stripes(reply);
  for (const std::uint64_t node_id : node_ids) search_.add_corrupt_node(node_id);
  return node_ids;
}

std::vector<std::uint64_t> ChunkAssembler::remove_corrupt_stripes(const AuditReply& reply) {
  const auto entry = chunks_.find(reply.sequence);
  if (entry != chunks_.end()) (void)entry->second.suspect_stripes.remove_corrupt(reply);
  const auto evidence = unaudited_stripes_.extract(reply.sequence);
  if (entry == chunks_.end() || !entry->second.needs_audit()) {
    return evidence ? evidence.mapped().remove_corrupt(reply) : std::vector<std::uint64_t>{};
  }
  PendingChunk& chunk = entry->second;
  const std::size_t stripe_count = chunk.stripes.get_count();
  std::vector<std::uint64_t> node_ids = chunk.stripes.remove_corrupt(reply);
  if (chunk.stripes.get_count() == stripe_count) return {};  // A duplicate of an earlier reply.
  chunk.audit_state = AuditState::complete;
  chunk.audit_retry_time.reset();
  chunk.repairs.clear();
  if (chunk.stripes.get_count() >= data_stripe_count) verify_pending(reply.sequence, chunk);
  return node_ids;
}

void ChunkAssembler::abandon_audit(SequenceNumber sequence, PendingChunk& chunk) {
  chunk.audit_state = AuditState::abandoned;
  chunk.suspect_stripes.copy_all_stripes(chunk.stripes);
  chunk.stripes.remove_fog_stripes();
  if (chunk.stripes.get_count() >= data_stripe_count) verify_pending(sequence, chunk);
  if (!chunk.needs_audit()) return;
  // An edge's stripe is wrong too.
  chunk.audit_state = AuditState::abandoned;
  chunk.stripes.clear_stripes();
  chunk.edge_requests = {};
}

void ChunkAssembler::start_playback(TimePoint now, SequenceNumber start_sequence) {
  set_start(start_sequence);
  while (!chunks_.empty() && chunks_.begin()->first < start_sequence) remove_chunk(chunks_.begin());
  // Before the start, gaps between known chunks were not recorded.
  SequenceNumber known_sequence = stream_.get_latest_sequence();
  for (auto& [sequence, chunk] : chunks_) {
    if (chunk.is_known()) known_sequence = std::max(known_sequence, sequence);
    if (chunk.stripes.get_count() >= data_stripe_count) verify_pending(sequence, chunk);
  }
  add_known_sequence(now, known_sequence);
}

void ChunkAssembler::set_end_sequence(TimePoint now, SequenceNumber end_sequence) {
  end_sequence_ = end_sequence;
  chunks_.erase(chunks_.lower_bound(end_sequence), chunks_.end());
  add_known_sequence(now, end_sequence);
}

void ChunkAssembler::release_chunks(TimePoint now) {
  if (is_paused_) return;
  log_.advance_time(now);
  log_.resolve_ranges(stream_);
  while (is_started() && !is_finished() && !find_held_origin_time() && release_next(now)) {
  }
  if (!find_held_origin_time()) return;
  for (auto entry = chunks_.find(get_unready_sequence());
       entry != chunks_.end() && entry->first == get_unready_sequence() && entry->second.header;
       ++entry) {
    record_ready_chunk(now, entry->second);
    open_held_chunk(entry->second);
    log_.report_held_chunk();
  }
}

// The chunk is in the processor's cache now, and will not be at the end of the hold.
void ChunkAssembler::open_held_chunk(PendingChunk& chunk) const {
  const ContentKey* key = stream_.find_received_key(chunk.header->key_id);
  if (key == nullptr || chunk.content || chunk.shared_chunk) return;
  chunk.content = open_chunk(chunk.sealed_chunk, *key, chunk.content_buffer);
  if (chunk.content) get_spare_buffer() = std::exchange(chunk.sealed_chunk, {});
}

TimePoint ChunkAssembler::estimate_origin_time(const PendingChunk& chunk) const {
  return std::min(stream_.get_origin_time(*chunk.header).value_or(infinite_future),
                  chunk.known_time);
}

void ChunkAssembler::record_ready_chunk(TimePoint now, const PendingChunk& chunk) {
  const SequenceNumber sequence = chunk.header->sequence;
  if (sequence < unready_sequence_) return;
  unready_sequence_ = sequence.get_next();
  if (chunk.header->random_access_offset) ready_keyframe_sequence_ = sequence;
  played_origin_time_ = estimate_origin_time(chunk);
  const Duration delay = now - played_origin_time_;
  is_near_deadline_ =
      delay > scale_duration(cluster_.settings.playout_deadline, near_deadline_ratio);
}

std::optional<TimePoint> ChunkAssembler::find_held_origin_time() const {
  if (chunks_.empty() || (!is_paused_ && get_next_sequence() < hold_sequence_)) return std::nullopt;
  const auto& [sequence, chunk] = *chunks_.begin();
  if (sequence != get_next_sequence() || !chunk.header || !chunk.header->random_access_offset)
    return std::nullopt;
  return estimate_origin_time(chunk);
}

void ChunkAssembler::run_tick(TimePoint now) {
  release_chunks(now);
  skipped_stripes_.erase(skipped_stripes_.begin(),
                         skipped_stripes_.upper_bound(stream_.get_match_sequence()));
  if (const auto next = chunks_.find(get_next_sequence()); next != chunks_.end() && !is_paused_) {
    // The skip waits until the deadline is certain, which takes longer while statuses are delayed.
    const TimePoint deadline = stream_.get_deadlines().get_min_origin_time(get_next_sequence()) +
                               cluster_.settings.playout_deadline;
    if (now - std::max(deadline, next->second.known_time) > max_skip_uncertainty)
      report_gap(get_next_sequence());
  }
  for (auto entry = chunks_.begin(); entry != chunks_.end();) {
    auto& [sequence, chunk] = *entry;
    if (!chunk.is_counted && chunk.reference_time <= now) {
      chunk.is_counted = true;
      ++due_count_;
    }
    const bool is_stale = now - chunk.known_time > cluster_.settings.playout_deadline;
    if (is_stale && (!is_started() || !is_certain(sequence, chunk))) {
      remove_chunk(entry++);
    } else {
      ++entry;
    }
  }
}

void ChunkAssembler::cancel_requests(SequenceNumber sequence, PendingChunk& chunk) {
  const StripeMask received_mask = get_data_mask(chunk.stripes.get_indices());
  for (std::size_t index = 0; index < chunk.edge_requests.size(); ++index) {
    if ((std::exchange(chunk.edge_requests.at(index), {}).mask & ~received_mask) != 0) {
      cancellations_.push_back({index, sequence});
    }
  }
  std::erase_if(chunk.repairs,
                [](const OutstandingRepair& repair) { return repair.edge_index.has_value(); });
}

void ChunkAssembler::forget_repairs() {
  for (auto& [sequence, chunk] : chunks_) {
    chunk.repairs.clear();
    chunk.edge_requests = {};
  }
  cancellations_.clear();
}

void ChunkAssembler::abandon_chunks() {
  if (is_finished()) return;
  report_gap(next_sequence_);
  log_.pass_range(stream_, std::exchange(next_sequence_, end_sequence_), end_sequence_);
}

SequenceNumber ChunkAssembler::find_newest_span_start() const {
  const SignedRecord* record =
      log_.get_index().get_chain(stream_.get_track_id()).find_newest_record();
  return record == nullptr ? SequenceNumber{} : record->first_sequence;
}

void ChunkAssembler::set_start(SequenceNumber sequence) {
  check_invariant(!has_released(), "the start moves only before the first release");
  next_sequence_ = sequence;
  unready_sequence_ = ready_keyframe_sequence_ = {};
}

SequenceNumber ChunkAssembler::find_first_unknown() const {
  SequenceNumber unknown_sequence = get_next_sequence();
  for (const auto& [sequence, chunk] : chunks_) {
    if (sequence != unknown_sequence || !chunk.is_known()) break;
    unknown_sequence = sequence.get_next();
  }
  return unknown_sequence;
}

bool ChunkAssembler::may_create_chunk(SequenceNumber sequence, StripeSender sender) const {
  if (chunks_.size() >= max_pending_count || sequence >= end_sequence_) return false;
  if (!sender) return true;
  const SequenceNumber certain = stream_.get_confirmed_sequence();
  const bool is_near = sequence.value <= certain.value + max_unconfirmed_lead ||
                       sequence.get_index() <= max_unconfirmed_lead;
  return is_near && std::ranges::count_if(chunks_, [&](const auto& entry) {
                      return !entry.second.is_known() && entry.second.first_fog_node == sender;
                    }) < max_unconfirmed_count;
}

PendingChunk& ChunkAssembler::get_chunk(TimePoint now, SequenceNumber sequence) {
  auto entry = chunks_.find(sequence);
  if (entry != chunks_.end()) return entry->second;
  if (unused_nodes_.empty()) {
    entry = chunks_.try_emplace(sequence).first;
  } else {
    unused_nodes_.back().key() = sequence;
    entry = chunks_.insert(std::move(unused_nodes_.back())).position;
    unused_nodes_.pop_back();
  }
  entry->second.known_time = now;
  if (hooks_.find_shared_chunk != nullptr)
    entry->second.stripes.set_shared_chunk(
        hooks_.find_shared_chunk(stream_.get_track_id(), sequence));
  return entry->second;
}

Duration ChunkAssembler::get_reference_wait() const {
  return 2 * stream_.get_chunk_interval() + 100ms;
}

// Earlier chunks left the fog nodes no later than this one. Later ones are still to come, however
// long ago an edge named them: all fog nodes together fall behind during a peak.
void ChunkAssembler::set_reference_time(TimePoint now, SequenceNumber sequence) {
  for (auto& [other_sequence, chunk] : chunks_) {
    if (other_sequence <= sequence) {
      chunk.reference_time = std::min(chunk.reference_time, now);
      if (chunk.is_known()) chunk.state = ChunkState::arriving;
    } else if (chunk.is_known() && chunk.reference_time > now) {
      chunk.reference_time = now + get_reference_wait();
    }
  }
}

void ChunkAssembler::verify_pending(SequenceNumber sequence, PendingChunk& chunk) {
  if (chunk.header || chunk.needs_audit()) return;
  if (verify_stripes(sequence, chunk)) return;
  ++counters_.corrupt_count;
  chunk.audit_state = AuditState::pending;
  unaudited_stripes_[sequence] = chunk.stripes;
  if (unaudited_stripes_.size() > max_unaudited_count) {
    unaudited_stripes_.erase(unaudited_stripes_.begin());
  }
}

bool ChunkAssembler::verify_stripes(SequenceNumber sequence, PendingChunk& chunk) {
  const auto get_public_key = [&](const ChunkHeader& header) -> Key256 {
    return hooks_.trusted_keys != nullptr ? hooks_.trusted_keys->get_chunk_key(header.key_id)
                                          : cluster_.origin_public_key;
  };
  const std::shared_ptr<SharedChunk>& shared_chunk = chunk.stripes.get_shared_chunk();
  std::optional<ChunkHeader> header;
  if (const ChunkHeader* shared_header = chunk.stripes.find_shared_header();
      shared_header != nullptr &&
      shared_chunk->get_public_key() == get_public_key(*shared_header)) {
    header = *shared_header;
    chunk.shared_chunk = shared_chunk;
  } else {
    if (chunk.sealed_chunk.empty()) chunk.sealed_chunk.swap(get_spare_buffer());
    if (!chunk.stripes.decode_chunk(chunk.sealed_chunk)) return false;
    header = parse_chunk_header(chunk.sealed_chunk);
    if (!header || header->sequence != sequence || header->track_id != stream_.get_track_id() ||
        !hooks_.verify_chunk(chunk.sealed_chunk, get_public_key(*header))) {
      return false;
    }
    if (shared_chunk) shared_chunk->set_verified_chunk(chunk.sealed_chunk, get_public_key(*header));
  }
  chunk.header = header;
  if (!chunk.was_corrupt()) chunk.stripes.release_data();  // An audit's reply would read them.
  stream_.add_verified_chunk(*header);
  cancel_requests(sequence, chunk);
  return true;
}

bool ChunkAssembler::recover_chunk(SequenceNumber sequence, PendingChunk& chunk) {
  if (chunk.header || !chunk.was_corrupt()) return false;
  chunk.stripes.copy_all_stripes(chunk.suspect_stripes);
  search_.search_subsets(std::exchange(chunk.stripes, {}), [&](const StripeBuffer& subset) {
    chunk.stripes = subset;
    return verify_stripes(sequence, chunk);
  });
  return chunk.header.has_value();
}

bool ChunkAssembler::release_next(TimePoint now) {
  const auto entry = chunks_.begin();
  if (entry == chunks_.end() || entry->first != get_next_sequence()) {
    const SequenceNumber expired = stream_.get_expired_sequence();
    if (get_next_sequence() > expired || get_next_sequence().get_epoch() != expired.get_epoch()) {
      return cross_epoch(now);
    }
    skip_next(SkipReason::deadline, SkipEvidence::unseen);
    return true;
  }
  PendingChunk& chunk = entry->second;
  if (chunk.header && !has_released() && !has_crossed_gap_ &&
      (!chunk.header->random_access_offset || log_.has_played_media(*chunk.header))) {
    set_start(entry->first.get_next());
  } else if (!chunk.header || !play_pending(now, chunk, *chunk.header)) {
    if (!is_past_deadline(now, entry)) return false;
    if (recover_chunk(entry->first, chunk)) return true;
    retain_skipped_stripes(entry->first, chunk);
    const bool was_refused = chunk.was_refused || chunk.evidence == SkipEvidence::refused;
    skip_next(chunk.was_corrupt() ? SkipReason::corrupt
              : was_refused       ? SkipReason::refused
                                  : SkipReason::deadline,
              chunk.header && !is_suspended_ ? SkipEvidence::missing_key : chunk.evidence);
  }
  remove_chunk(entry);
  return true;
}

// Nothing is known of the next chunk. Its epoch may have ended. The index, or the first chunk of a
// later epoch, tells a gap that never existed from one that must be filled.
bool ChunkAssembler::cross_epoch(TimePoint now) {
  const std::uint32_t epoch = get_next_sequence().get_epoch();
  const auto entry = std::ranges::find_if(
      chunks_, [](const auto& candidate) { return candidate.second.is_known(); });
  const auto start = std::ranges::find_if(chunks_, [](const auto& candidate) {
    return candidate.second.header && candidate.first.get_index() == 0;
  });
  const RangeResolution indexed = log_.find_chunks(stream_.get_track_id(), get_next_sequence());
  // The first chunk from the next one on whose existence is certain.
  std::optional<SequenceNumber> successor;
  const auto add_candidate = [&](SequenceNumber sequence) {
    if (sequence >= get_next_sequence())
      successor = std::min(successor.value_or(sequence), sequence);
  };
  add_candidate(stream_.get_expired_sequence());
  if (entry != chunks_.end()) add_candidate(entry->first);
  if (!indexed.ranges.empty()) add_candidate(indexed.ranges.front().last);
  if (start != chunks_.end()) {
    add_candidate(start->second.header->predecessor);
    add_candidate(start->first);
  }
  if (!successor) return false;

  if (successor->get_epoch() == epoch) {
    // The epoch goes on, so the next chunk exists. An expired chunk never becomes known.
    if (get_next_sequence() > stream_.get_expired_sequence()) add_known_sequence(now, *successor);
    if (!chunks_.contains(get_next_sequence()))
      skip_next(SkipReason::deadline, SkipEvidence::unseen);
    return true;
  }
  const auto epoch_start = SequenceNumber::from_parts(successor->get_epoch(), 0);
  const bool is_indexed = indexed.open_sequence.value_or(epoch_start) >= epoch_start;
  if (!is_indexed && (start == chunks_.end() || start->first != epoch_start)) {
    const bool awaits_first_chunk = entry != chunks_.end() && !entry->second.header &&
                                    epoch_start > stream_.get_expired_sequence() &&
                                    !is_past_deadline(now, entry);
    if (awaits_epoch_start(now) || awaits_first_chunk) return false;
    report_gap(get_next_sequence());
  } else if ((is_indexed ? indexed.has_unknown_chunks
                         : !start->second.header->predecessor.is_set()) ||
             epoch_start <= stream_.get_expired_sequence() ||
             now - played_origin_time_ > cluster_.settings.playout_deadline / 2) {
    // A new leader inherits only recent chunks. After a longer stall, the old one may have
    // published chunks after the predecessor that reached no edge. A first chunk without a
    // discontinuity rules that out.
    const bool has_first_chunk = entry != chunks_.end() && entry->first == epoch_start;
    const bool has_header = has_first_chunk && entry->second.header;
    if (has_first_chunk && !has_header && epoch_start > stream_.get_expired_sequence() &&
        (was_predecessor_played_
             ? !is_past_deadline(now, entry)
             : now - played_origin_time_ < cluster_.settings.playout_deadline)) {
      return false;
    }
    const bool is_match_start = is_indexed && !has_released() &&
                                log_.precedes_match(stream_.get_track_id(), next_sequence_);
    if (!is_match_start && (!has_header || entry->second.header->is_discontinuity))
      report_gap(get_next_sequence());
  }
  log_.pass_range(stream_, std::exchange(next_sequence_, epoch_start), epoch_start);
  has_crossed_gap_ |= log_.is_in_gap(stream_.get_track_id());
  epoch_wait_time_.reset();
  while (!chunks_.empty() && chunks_.begin()->first < epoch_start) remove_chunk(chunks_.begin());
  return true;
}

bool ChunkAssembler::awaits_epoch_start(TimePoint now) {
  if (!epoch_wait_time_) epoch_wait_time_ = now;
  return now - *epoch_wait_time_ < cluster_.settings.playout_deadline / 2;
}

bool ChunkAssembler::play_pending(TimePoint now, PendingChunk& chunk, const ChunkHeader& header) {
  if (is_suspended_) return false;
  const ContentKey* key = stream_.find_key(header.key_id);
  if (key == nullptr) return false;
  thread_local Bytes buffer;
  const auto content = chunk.content        ? chunk.content
                       : chunk.shared_chunk ? chunk.shared_chunk->open_content(*key)
                                            : open_chunk(chunk.sealed_chunk, *key, buffer);
  if (!content) return false;

  const Duration delay = now - estimate_origin_time(chunk);
  const std::size_t size = content->payload.size();
  const std::size_t fog_size = size * chunk.stripes.get_fog_count() / data_stripe_count;
  check_invariant(header.sequence == next_sequence_, "chunks play in sequence order");
  next_sequence_ = next_sequence_.get_next();
  ++counters_.played_count;
  was_predecessor_played_ = true;
  stream_.add_match_sequence(header.sequence);
  log_.play_chunk(stream_, header,
                  {.sequence = header.sequence,
                   .payload = content->payload,
                   .random_access_offset = header.random_access_offset,
                   .preamble = content->preamble,
                   .is_discontinuity = header.is_discontinuity,
                   .delay = delay,
                   .fog_bytes = fog_size,
                   .edge_bytes = size - fog_size,
                   .format = header.format,
                   .frame_end_mask = header.frame_end_mask});
  log_.get_reporter().add_delay(now, delay);
  record_ready_chunk(now, chunk);
  return true;
}

// A missing chunk's origin time is unknown. Each bound here is no earlier than it. None counts on
// a transit time, because a measured round trip is only an upper bound on that of the path.
bool ChunkAssembler::is_past_deadline(TimePoint now, ChunkMap::const_iterator entry) const {
  const auto& [sequence, chunk] = *entry;
  if (sequence <= stream_.get_expired_sequence()) return true;
  if (!is_certain(sequence, chunk)) return false;
  now -= stream_.get_disputed_step(now);
  const TimePoint cutoff_time = now - cluster_.settings.playout_deadline;
  if (std::min(chunk.known_time, chunk.announcement_time) <= cutoff_time) return true;
  if (sequence > stream_.get_verified_sequence()) return false;
  for (; entry != chunks_.end(); ++entry) {
    const std::optional<ChunkHeader>& header = entry->second.header;
    if (!header) continue;
    const std::optional<TimePoint> origin_time = stream_.get_origin_time(*header);
    // A verified chunk waits for its key.
    const Duration age = header->sequence == sequence ? 0us : header->predecessor_age;
    return origin_time && *origin_time - age + stream_.get_clock_error() <= cutoff_time;
  }
  return false;
}

// Two fog nodes can start repairs for a chunk that does not exist, but cannot make it skipped.
bool ChunkAssembler::is_certain(SequenceNumber sequence, const PendingChunk& chunk) const {
  if (!chunk.is_known()) return false;
  // A corrupt chunk had 20 stripes before they were discarded.
  if (sequence <= stream_.get_confirmed_sequence() || chunk.was_corrupt() ||
      chunk.stripes.get_count() >= certain_stripe_count) {
    return true;
  }
  // A later chunk counts only while no edge can contradict it.
  return stream_.get_status_time() < chunk.known_time &&
         std::any_of(chunks_.upper_bound(sequence), chunks_.end(), [&](const auto& later) {
           return later.first.get_epoch() == sequence.get_epoch() &&
                  later.second.stripes.get_count() >= certain_stripe_count;
         });
}

void ChunkAssembler::skip_next(SkipReason reason, SkipEvidence evidence) {
  is_near_deadline_ = false;
  log_.skip_chunk(stream_, next_sequence_, {reason, evidence});
  next_sequence_ = next_sequence_.get_next();
  ++counters_.skipped_count;
  was_predecessor_played_ = false;
}

void ChunkAssembler::remove_chunk(ChunkMap::iterator entry) {
  PendingChunk& chunk = entry->second;
  stream_.get_deadlines().remove_before(get_next_sequence());
  if (chunk.is_known()) {
    due_count_ += chunk.is_counted ? 0 : 1;
    released_chunks_.at(entry->first.value % released_chunks_.size()) = {entry->first,
                                                                         chunk.reference_time};
  }
  chunk.stripes.clear_stripes();
  if (get_spare_buffer().empty()) chunk.sealed_chunk.swap(get_spare_buffer());
  chunk = {.stripes = std::move(chunk.stripes)};
  ChunkMap::node_type node = chunks_.extract(entry);
  if (unused_nodes_.size() < max_unused_count) unused_nodes_.push_back(std::move(node));
}

}  // namespace fogrelay::player
