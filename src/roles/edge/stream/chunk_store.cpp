#include "roles/edge/stream/chunk_store.h"

#include <utility>

#include "wire/coding/erasure_code.h"

namespace fogrelay::edge {
namespace {

// Of the playout deadline. The remainder is for the player's request and its repairs.
constexpr double max_start_age_ratio = 0.7;
constexpr std::size_t max_random_access_count = 256;
// Feeds use up to 12 times a chunk's size in parity, all at once. Later repairs use few stripes.
constexpr Duration parity_retention = 250ms;

}  // namespace

ByteView StoredChunk::get_stripe(std::uint8_t index) {
  const std::size_t size = get_stripe_size();
  const ByteView sealed_chunk = stripes_->sealed_chunk;
  if (index < data_stripe_count) return sealed_chunk.subspan(index * size, size);
  stripes_->parity_stripes.resize(UINT8_MAX + 1);
  Bytes& stripe = stripes_->parity_stripes[index];
  if (stripe.empty()) {
    stripe.resize(size);
    encode_stripe(sealed_chunk, index, stripe);
  }
  return stripe;
}

void StoredChunk::release_parity_stripes() {
  if (std::exchange(has_released_parity_, true) || stripes_->parity_stripes.empty()) return;
  stripes_ = std::make_shared<Stripes>(Stripes{stripes_->sealed_chunk});
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): try_emplace moves it.
void ChunkStore::add_chunk(const ChunkHeader& header, TimePoint origin_time, Bytes sealed_chunk,
                           Duration clock_uncertainty) {
  if (header.sequence > latest_header_.sequence) {
    latest_header_ = header;
    latest_origin_time_ = origin_time;
  }
  if (random_access_sequences_.size() < max_random_access_count) {
    history_sequence_ = std::min(history_sequence_, header.sequence);
  }
  if (header.random_access_offset) {
    random_access_sequences_.insert(header.sequence);
    if (random_access_sequences_.size() > max_random_access_count) {
      random_access_sequences_.erase(random_access_sequences_.begin());
      history_sequence_ = *random_access_sequences_.begin();
    }
    if (header.sequence == *random_access_sequences_.rbegin()) random_access_time_ = origin_time;
  }
  chunks_.try_emplace(header.sequence, header, origin_time + clock_uncertainty,
                      std::move(sealed_chunk));
}

void ChunkStore::remove_expired(TimePoint now) {
  while (!chunks_.empty() &&
         now - chunks_.begin()->second.get_origin_time() > settings_.playout_deadline) {
    expired_sequence_ = std::max(expired_sequence_, chunks_.begin()->first);
    chunks_.erase(chunks_.begin());
  }
  for (auto& [sequence, chunk] : chunks_) {
    if (now - chunk.get_origin_time() <= parity_retention) break;
    chunk.release_parity_stripes();
  }
}

SequenceNumber ChunkStore::choose_start_sequence(TimePoint now) const {
  const Duration max_age = scale_duration(settings_.playout_deadline, max_start_age_ratio);
  return random_access_time_ < now - max_age ? SequenceNumber{}
                                             : *random_access_sequences_.rbegin();
}

SequenceNumber ChunkStore::find_start_after(SequenceNumber sequence) const {
  if (!chunks_.empty() && sequence.get_next() < history_sequence_) return sequence.get_next();
  const auto start = random_access_sequences_.upper_bound(sequence);
  return start == random_access_sequences_.end() ? SequenceNumber{} : *start;
}

}  // namespace fogrelay::edge
