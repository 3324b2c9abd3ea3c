#include "roles/edge/stream/chunk_store.h"

#include <utility>

#include "wire/coding/erasure_code.h"
#include "wire/index_query.h"

namespace fogrelay::edge {
namespace {

// Of the playout deadline. The remainder is for the player's request and its repairs.
constexpr double max_start_age_ratio = 0.7;
constexpr std::size_t max_random_access_count = 256;
// Feeds use up to 12 times a chunk's size in parity, all at once. Later repairs use few stripes.
constexpr Duration parity_retention = 250ms;

// An upper bound, if the first chunk of an epoch names no predecessor.
SequenceNumber get_predecessor(const ChunkHeader& header) {
  const SequenceNumber bound{header.sequence.value - 1};
  return header.predecessor.is_set() ? std::min(header.predecessor, bound) : bound;
}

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
    if (get_predecessor(header) > latest_header_.sequence)
      missing_sequence_ = get_predecessor(header);
    latest_header_ = header;
    latest_origin_time_ = origin_time;
    clock_uncertainty_ = clock_uncertainty;
  }
  if (header.random_access_offset) {
    random_access_sequences_.insert(header.sequence);
    if (random_access_sequences_.size() > max_random_access_count) {
      missing_sequence_ = std::max(missing_sequence_, *random_access_sequences_.begin());
      random_access_sequences_.erase(random_access_sequences_.begin());
    }
    if (header.sequence == *random_access_sequences_.rbegin()) random_access_time_ = origin_time;
  }
  chunks_.try_emplace(header.sequence, header, origin_time + clock_uncertainty,
                      std::move(sealed_chunk));
  while (const StoredChunk* chunk = find_chunk(missing_sequence_))
    missing_sequence_ = get_predecessor(chunk->get_header());
}

void ChunkStore::remove_expired(TimePoint now) {
  while (!chunks_.empty() &&
         now - chunks_.begin()->second.get_origin_time() > settings_.playout_deadline) {
    expired_sequence_ = std::max(expired_sequence_, chunks_.begin()->first);
    const std::pair expiry{chunks_.begin()->second.get_origin_time() + settings_.playout_deadline,
                           chunks_.begin()->first};
    if (expiries_.empty() ||
        (expiry.first >= expiries_.back().first && expiry.second > expiries_.back().second))
      expiries_.push_back(expiry);
    chunks_.erase(chunks_.begin());
  }
  while (expiries_.size() > 1 && now - expiries_[1].first > max_expiry_age) expiries_.pop_front();
  for (auto& [sequence, chunk] : chunks_) {
    if (now - chunk.get_origin_time() <= parity_retention) break;
    chunk.release_parity_stripes();
  }
}

SequenceNumber ChunkStore::find_expired_sequence(TimePoint time) const {
  const auto later =
      std::ranges::upper_bound(expiries_, std::pair{time, SequenceNumber{UINT64_MAX}});
  return later == expiries_.begin() ? SequenceNumber{} : std::prev(later)->second;
}

SequenceNumber ChunkStore::choose_start_sequence(TimePoint now) const {
  const Duration max_age = scale_duration(settings_.playout_deadline, max_start_age_ratio);
  return random_access_time_ < now - max_age ? SequenceNumber{}
                                             : *random_access_sequences_.rbegin();
}

SequenceNumber ChunkStore::find_start_after(SequenceNumber sequence) const {
  if (!chunks_.empty() && sequence < missing_sequence_) return sequence.get_next();
  const auto start = random_access_sequences_.upper_bound(sequence);
  return start == random_access_sequences_.end() ? SequenceNumber{} : *start;
}

SequenceNumber ChunkStore::find_start_before(SequenceNumber end_sequence) const {
  const SequenceNumber bound = std::min(missing_sequence_, {end_sequence.value - 1});
  const auto next = random_access_sequences_.lower_bound(end_sequence);
  return next == random_access_sequences_.begin() ? bound : std::max(bound, *std::prev(next));
}

}  // namespace fogrelay::edge
