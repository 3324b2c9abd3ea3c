#include "roles/origin/late_input_store.h"

#include "base/byte_writer.h"
#include "roles/origin/chunker.h"

namespace fogrelay::origin {
namespace {

constexpr double storage_rate_ratio = 8;  // To the track's mean rate.
constexpr Duration burst_duration = 100ms;

TokenBucket create_rate_limit(const TrackConfig& track, std::size_t max_payload_size) {
  const double rate = storage_rate_ratio * track.contract.mean_rate.get_bytes_per_second();
  return {rate, std::max(rate * to_seconds(burst_duration), static_cast<double>(max_payload_size))};
}

bool has_late_gap(const LoggedChunk* chunk, const LoggedChunk* successor) {
  return chunk != nullptr && successor != nullptr && successor->header.is_discontinuity &&
         chunk->header.media_time && successor->header.media_time &&
         *successor->header.media_time - *chunk->header.media_time > min_late_gap;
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
      rate_limit_{create_rate_limit(track, max_payload_size_)} {}

void LateInputStore::add_input(TimePoint now, SequenceNumber anchor, const InputData& input) {
  // No record spans two chunks, so a lost chunk leaves the others readable.
  if (format_ == TrackFormat::cmaf)
    return append_bytes(open_draft(now, anchor, input.bytes.size()).payload, input.bytes);
  for (ByteView bytes = input.bytes; !bytes.empty();) {
    Draft& draft = open_draft(now, anchor, 1);
    const ByteView part =
        bytes.first(std::min(bytes.size(), max_payload_size_ - draft.payload.size()));
    draft.payload.insert(draft.payload.end(), part.begin(), part.end());
    draft.media_time = input.media_time;
    bytes = bytes.subspan(part.size());
  }
}

void LateInputStore::fill_gaps(TimePoint now, const std::vector<ChainLink>& chain,
                               const InputHistory& history) {
  // Late input is stored in order, so the gaps before the newest late chunk are complete.
  const auto& late_chunks = log_.get_track(track_id_).get_chunks();
  const SequenceNumber min_anchor =
      late_chunks.empty() ? SequenceNumber{}
                          : find_anchor(late_chunks.rbegin()->second).value_or(SequenceNumber{});
  auto link = std::ranges::upper_bound(chain, late_storage_timeout, {}, &ChainLink::depth);
  while (link != chain.begin() && --link != chain.begin()) {
    const ChainLink& successor = link[-1];
    if (link->sequence < min_anchor || !has_late_gap(link->chunk, successor.chunk)) continue;
    std::vector<ChainLink> stored_links = list_chunks_after(link->sequence);
    if (stored_links.empty()) {
      stored_links.assign(link, chain.end());
      for (ChainLink& stored_link : stored_links) stored_link.depth -= link->depth;
    }
    const Bytes gap = history.copy_gap({config_, stored_links, std::nullopt},
                                       {config_, {successor}, std::nullopt});
    add_input(now, link->sequence, {.bytes = gap});
  }
}

std::optional<SequenceNumber> LateInputStore::find_anchor(const LoggedChunk& chunk) const {
  Bytes buffer;
  const std::optional<LateContent> content = open_late_chunk(
      chunk.sealed_chunk, config_.keys->derive_content_key(track_id_, chunk.header.key_id), buffer);
  return content ? std::optional{content->anchor} : std::nullopt;
}

LateInputStore::Draft& LateInputStore::open_draft(TimePoint now, SequenceNumber anchor,
                                                  std::size_t min_free_size) {
  if (drafts_.empty() || drafts_.back().anchor != anchor ||
      drafts_.back().payload.size() + min_free_size > max_payload_size_) {
    drafts_.push_back({anchor, now});
  }
  return drafts_.back();
}

void LateInputStore::store_chunks(TimePoint now, TimePoint clock_zero_time, std::uint32_t key_id) {
  for (; !drafts_.empty(); drafts_.pop_front()) {
    const Draft& draft = drafts_.front();
    const Settings& settings = config_.cluster->settings;
    const Duration age = now - draft.creation_time;
    if (drafts_.size() == 1 && age < settings.max_chunk_duration) return;
    // The age bounds the queue of a stream that is far above its declared rate.
    if (!rate_limit_.try_consume_tokens(now, static_cast<double>(draft.payload.size())) &&
        age < scale_duration(log_retention, 1 / storage_rate_ratio)) {
      return;
    }
    TrackLog& log = log_.open_track(track_id_);
    const SequenceNumber sequence = std::exchange(next_sequence_, next_sequence_.get_next());
    LoggedChunk chunk{.header = {.sequence = sequence,
                                 .predecessor = log.get_published_sequence(),
                                 .origin_time = now - clock_zero_time,
                                 .key_id = key_id,
                                 .track_id = track_id_,
                                 .media_time = draft.media_time},
                      .wall_time = config_.get_wall_time(now)};
    std::array<std::uint8_t, sizeof(SequenceNumber)> preamble{};
    write_big_endian(preamble.data(), draft.anchor.value);
    chunk.sealed_chunk = seal_chunk(
        chunk.header, preamble, draft.payload, config_.keys->derive_content_key(track_id_, key_id),
        derive_signing_key(config_.keys->get_chunk_generation(key_id).signing_seed.value()));
    server_.push_chunks(now, Audience::origins, {&chunk});
    log.add_chunk(now, std::move(chunk));
    log.observe_publication(sequence);  // No viewer receives the chunk, so it needs no commit.
  }
}

std::vector<ChainLink> LateInputStore::list_chunks_after(SequenceNumber anchor) const {
  if (format_ == TrackFormat::cmaf) return {};
  const TrackLog& log = log_.get_track(track_id_);
  std::vector<ChainLink> links;
  for (const ChainLink& link :
       log.trace_chain(config_.cluster->settings, log.get_published_sequence())) {
    if (link.chunk == nullptr && links.empty()) continue;
    if (link.chunk == nullptr || find_anchor(*link.chunk) != anchor) break;
    links.push_back(link);
  }
  return links;
}

}  // namespace fogrelay::origin
