#include "edge/chunk_store.h"

#include "coding/erasure_code.h"

namespace fogrelay {
namespace {

// With delivery after it, a wait this long still starts playback within a second.
constexpr Duration max_start_wait = 450ms;

}  // namespace

ByteView StoredChunk::get_stripe(std::uint8_t index) {
  const std::size_t size = sealed_chunk_.size() / data_stripe_count;
  if (index < data_stripe_count) return ByteView{sealed_chunk_}.subspan(index * size, size);
  const auto [entry, is_new] = parity_stripes_.try_emplace(index, size);
  if (is_new) encode_stripe(sealed_chunk_, index, entry->second);
  return entry->second;
}

void ChunkStore::add_chunk(const ChunkHeader& header, TimePoint origin_time, Bytes sealed_chunk) {
  if (header.sequence > latest_header_.sequence) {
    latest_header_ = header;
    latest_origin_time_ = origin_time;
  }
  if (header.random_access_offset && header.sequence > random_access_sequence_) {
    random_access_interval_ = origin_time - random_access_time_;
    random_access_sequence_ = header.sequence;
    random_access_time_ = origin_time;
  }
  chunks_.try_emplace(header.sequence, header, origin_time, std::move(sealed_chunk));
}

void ChunkStore::remove_expired(TimePoint now) {
  while (!chunks_.empty() &&
         now - chunks_.begin()->second.get_origin_time() > settings_.playout_deadline) {
    expired_sequence_ = std::max(expired_sequence_, chunks_.begin()->first);
    chunks_.erase(chunks_.begin());
  }
}

StoredChunk* ChunkStore::find_chunk(SequenceNumber sequence) {
  const auto entry = chunks_.find(sequence);
  return entry == chunks_.end() ? nullptr : &entry->second;
}

SequenceNumber ChunkStore::choose_start_sequence(TimePoint now) const {
  const Duration age = now - random_access_time_;
  const bool is_next_near = random_access_interval_ - max_start_wait <= age;
  return is_next_near || age > settings_.playout_deadline / 2 ? SequenceNumber{}
                                                              : random_access_sequence_;
}

}  // namespace fogrelay
