#include "roles/origin/late_input_store.h"

#include <ranges>

#include "base/byte_writer.h"
#include "roles/origin/chunker.h"

namespace fogrelay::origin {
namespace {

constexpr Duration burst_duration = 100ms;

TokenBucket create_rate_limit(const TrackConfig& track, std::size_t max_payload_size) {
  const double rate = late_storage_ratio * track.contract.mean_rate.get_bytes_per_second();
  return {rate, std::max(rate * to_seconds(burst_duration), static_cast<double>(max_payload_size))};
}

// `chunk` is null if `successor` is the chain's oldest chunk, or follows a missing one.
bool has_late_gap(const LoggedChunk* chunk, const LoggedChunk& successor) {
  const ChunkHeader& header = successor.header;
  if (header.format == TrackFormat::cmaf)
    return chunk != nullptr ? header.is_discontinuity : !header.predecessor.is_set();
  return chunk != nullptr && header.is_discontinuity && chunk->header.media_time &&
         header.media_time && *header.media_time - *chunk->header.media_time > min_late_gap;
}

}  // namespace

LateInputStore::LateInputStore(const OriginConfig& config, ChunkLog& log, ChunkServer& server,
                               const TrackConfig& track, std::uint32_t epoch)
    : config_{config},
      log_{log},
      server_{server},
      track_id_{get_late_track_id(track.id)},
      format_{config.get_format(track)},
      next_sequence_{SequenceNumber::from_parts(epoch, 0)},
      max_payload_size_{get_max_unpacked_preamble_size(config.cluster->settings) /
                        config.payload_alignment * config.payload_alignment},
      max_queue_duration_{get_late_storage_timeout(config) - late_storage_margin},
      rate_limit_{create_rate_limit(track, max_payload_size_)} {}

void LateInputStore::add_input(TimePoint now, SequenceNumber anchor, const InputSlice& input) {
  for (ByteView bytes = input.bytes; !bytes.empty();) {
    // No record spans two chunks, so a lost chunk leaves the others readable.
    const std::size_t min_size = format_ == TrackFormat::cmaf ? bytes.size() : 1;
    Draft& draft = open_draft(now, anchor, min_size);
    const ByteView part =
        bytes.first(std::clamp(max_payload_size_ - draft.size, min_size, bytes.size()));
    draft.slices.push_back({input.run, part});
    draft.size += part.size();
    draft.media_time = input.run->data.fields.media_time;
    bytes = bytes.subspan(part.size());
  }
}

void LateInputStore::find_gaps(TimePoint now, const std::vector<ChainLink>& chain) {
  // Late input is stored in order, so the gaps before the newest late chunk are complete.
  SequenceNumber min_anchor;
  if (const auto& chunks = log_.get_track(track_id_).get_chunks(); !chunks.empty()) {
    Bytes buffer;
    min_anchor = open_stored_chunk(chunks.rbegin()->second, buffer).value_or(LateContent{}).anchor;
  }
  const auto end = std::ranges::upper_bound(chain, max_queue_duration_ + late_storage_margin, {},
                                            &ChainLink::depth);
  for (auto link = end; link != chain.begin(); --link) {
    const ChainLink anchor = link != chain.end() ? *link : ChainLink{};
    if (anchor.sequence >= min_anchor && link[-1].chunk != nullptr &&
        has_late_gap(anchor.chunk, *link[-1].chunk)) {
      gap_successors_.push_back(link[-1].sequence);
    }
  }
  if (chain.empty()) return;
  const SequenceNumber anchor = inherited_end_ = chain.front().sequence;
  const StoredInput stored_input = find_stored_input(anchor);
  if (stored_input.links.empty()) return;
  // Even an empty chunk replaces what an earlier term has stored unknown to this one.
  next_offsets_[anchor] = stored_input.end_offset;
  open_draft(now, anchor, 0).media_time = stored_input.links.front().chunk->header.media_time;
}

void LateInputStore::fill_gaps(TimePoint now, const TrackInput& input, bool is_limited) {
  while (!gap_successors_.empty() &&
         (!is_limited || log_.get_gap_search_limit().try_consume_tokens(now, 1))) {
    const std::vector<ChainLink> chain =
        log_.get_track(get_published_track_id(track_id_))
            .trace_chain(config_.cluster->settings, inherited_end_);
    const auto successor = std::ranges::find(chain, gap_successors_.front(), &ChainLink::sequence);
    gap_successors_.pop_front();
    drafts_.swap(gap_drafts_);
    if (successor != chain.end() && successor->chunk != nullptr) {
      const auto anchor = std::next(successor);
      // The anchor may have expired since find_gaps.
      if (has_late_gap(anchor != chain.end() ? anchor->chunk : nullptr, *successor->chunk))
        fill_gap(now, {anchor, chain.end()}, {chain.begin(), anchor}, input);
    }
    if (gap_successors_.empty()) {
      std::ranges::move(std::exchange(gap_drafts_, {}), std::back_inserter(drafts_));
    } else {
      drafts_.swap(gap_drafts_);
    }
  }
}

void LateInputStore::fill_gap(TimePoint now, const std::vector<ChainLink>& earlier_chain,
                              const std::vector<ChainLink>& later_chain, const TrackInput& input) {
  const SequenceNumber anchor =
      earlier_chain.empty() ? SequenceNumber{} : earlier_chain.front().sequence;
  auto [stored_links, end_offset] = find_stored_input(anchor);
  next_offsets_[anchor] = end_offset;
  std::vector<InputSlice> slices;
  if (const std::optional<ObjectHistory>& objects = input.get_objects()) {
    std::vector<Bytes> payloads;
    Bytes buffer;
    for (const ChainLink& link : std::views::reverse(stored_links)) {
      const ByteView payload = open_stored_chunk(*link.chunk, buffer).value().payload;
      payloads.emplace_back(payload.begin(), payload.end());
    }
    slices = objects->find_gap(earlier_chain, payloads, later_chain);
  } else if (!earlier_chain.empty()) {
    if (stored_links.empty()) {
      stored_links = earlier_chain;
      for (ChainLink& link : stored_links) link.depth -= earlier_chain.front().depth;
    }
    slices = input.get_history().find_gap({config_, stored_links, std::nullopt},
                                          {config_, {later_chain.back()}, std::nullopt});
  }
  for (const InputSlice& slice : slices) add_input(now, anchor, slice);
}

std::optional<LateContent> LateInputStore::open_stored_chunk(const LoggedChunk& chunk,
                                                             Bytes& buffer) const {
  return open_late_chunk(chunk.sealed_chunk,
                         config_.keys->derive_content_key(track_id_, chunk.header.key_id), buffer);
}

LateInputStore::Draft& LateInputStore::open_draft(TimePoint now, SequenceNumber anchor,
                                                  std::size_t min_free_size) {
  if (drafts_.empty() || drafts_.back().anchor != anchor ||
      drafts_.back().size + min_free_size > max_payload_size_) {
    drafts_.push_back({anchor, now});
  }
  return drafts_.back();
}

void LateInputStore::store_chunks(TimePoint now, TimePoint clock_zero_time, std::uint32_t key_id) {
  if (!gap_successors_.empty()) return;
  for (; !drafts_.empty(); drafts_.pop_front()) {
    const Draft& draft = drafts_.front();
    const Settings& settings = config_.cluster->settings;
    const Duration age = now - draft.creation_time;
    if (drafts_.size() == 1 && age < settings.max_chunk_duration) return;
    // The age bounds the queue of a stream that is far above its declared rate.
    const auto size = static_cast<double>(draft.size);
    TokenBucket& total_limit = log_.get_late_rate_limit();
    if (total_limit.get_token_count(now) >= size && rate_limit_.try_consume_tokens(now, size)) {
      total_limit.consume_tokens(now, size);
    } else if (age < max_queue_duration_) {
      return;
    }
    LoggedChunk chunk = seal_first_draft(now, clock_zero_time, key_id);
    server_.push_chunks(now, Audience::origins, {&chunk});
    log_chunk(now, std::move(chunk));
  }
}

void LateInputStore::flush_chunks(TimePoint now, TimePoint clock_zero_time, std::uint32_t key_id) {
  for (; !drafts_.empty(); drafts_.pop_front())
    log_chunk(now, seal_first_draft(now, clock_zero_time, key_id));
}

LoggedChunk LateInputStore::seal_first_draft(TimePoint now, TimePoint clock_zero_time,
                                             std::uint32_t key_id) {
  const Draft& draft = drafts_.front();
  const SequenceNumber sequence = std::exchange(next_sequence_, next_sequence_.get_next());
  LoggedChunk chunk{.header = {.sequence = sequence,
                               .predecessor = log_.get_track(track_id_).get_published_sequence(),
                               .origin_time = now - clock_zero_time,
                               .key_id = key_id,
                               .track_id = track_id_,
                               .format = format_,
                               .media_time = draft.media_time},
                    .wall_time = config_.get_wall_time(now)};
  next_offsets_.erase(next_offsets_.begin(), next_offsets_.lower_bound(draft.anchor));
  std::uint64_t& offset = next_offsets_[draft.anchor];
  const LatePreamble preamble = encode_late_preamble(draft.anchor, offset);
  offset += draft.size;
  Bytes payload;
  payload.reserve(draft.size);
  for (const InputSlice& slice : draft.slices) append_bytes(payload, slice.bytes);
  chunk.sealed_chunk = seal_chunk(
      chunk.header, preamble, payload, config_.keys->derive_content_key(track_id_, key_id),
      derive_signing_key(config_.keys->get_chunk_generation(key_id).signing_seed.value()));
  return chunk;
}

void LateInputStore::log_chunk(TimePoint now, LoggedChunk chunk) {
  TrackLog& log = log_.open_track(track_id_);
  const SequenceNumber sequence = chunk.header.sequence;
  log.add_chunk(now, std::move(chunk));
  log.observe_publication(sequence);  // No viewer receives the chunk, so it needs no commit.
}

std::vector<ChainLink> LateInputStore::list_chunks_after(SequenceNumber anchor) const {
  return format_ == TrackFormat::cmaf ? std::vector<ChainLink>{} : find_stored_input(anchor).links;
}

LateInputStore::StoredInput LateInputStore::find_stored_input(SequenceNumber anchor) const {
  const TrackLog& log = log_.get_track(track_id_);
  StoredInput input;
  std::uint64_t start_offset = 0;
  Bytes buffer;
  for (const ChainLink& link :
       log.trace_chain(config_.cluster->settings, log.get_published_sequence())) {
    if (link.chunk == nullptr) continue;
    const std::optional<LateContent> content = open_stored_chunk(*link.chunk, buffer);
    if (!content || content->anchor != anchor) break;
    const std::uint64_t end_offset = content->offset + content->payload.size();
    if (input.links.empty()) start_offset = input.end_offset = end_offset;
    if (end_offset != start_offset) continue;  // It was replaced, or precedes a missing chunk.
    start_offset = content->offset;
    input.links.push_back(link);
  }
  return input;
}

}  // namespace fogrelay::origin
