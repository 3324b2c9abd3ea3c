#include "roles/player/chunks/release_log.h"

#include <utility>

#include "base/invariant.h"

namespace fogrelay::player {
namespace {

constexpr std::size_t max_epoch_count = 64;
// Edges that still lack an epoch's start after this time cannot fetch it any more.
constexpr Duration listing_timeout = 30s;

}  // namespace

void ReleaseLog::set_start(SequenceNumber sequence) {
  check_invariant(!has_released(), "the start moves only before the first release");
  next_sequence_ = sequence;
}

void ReleaseLog::play_next(const PlayedChunk& chunk) {
  check_invariant(chunk.sequence == next_sequence_, "chunks play in sequence order");
  output_.play_chunk(chunk);
  ++counters_.played_count;
  counters_.fog_byte_count += chunk.fog_bytes;
  counters_.edge_byte_count += chunk.edge_bytes;
  is_in_gap_ = false;
  next_sequence_ = next_sequence_.get_next();
}

void ReleaseLog::skip_next(SkipReason reason, SkipEvidence evidence) {
  log_skip(next_sequence_, reason, evidence);
  next_sequence_ = next_sequence_.get_next();
}

void ReleaseLog::cross_to_epoch(std::uint32_t epoch) {
  check_invariant(epoch > next_sequence_.get_epoch(), "the position never returns to an epoch");
  while (next_indices_.size() >= max_epoch_count) next_indices_.erase(next_indices_.begin());
  next_indices_[next_sequence_.get_epoch()] = next_sequence_.get_index();
  open_epoch_ = open_epoch_.value_or(next_sequence_.get_epoch());
  listing_time_.reset();
  has_crossed_gap_ |= is_in_gap_;
  next_sequence_ = SequenceNumber::from_parts(epoch, 0);
}

void ReleaseLog::log_crossed_chunks(TimePoint now, const StreamInfo& stream) {
  if (next_indices_.empty()) return;
  advance_open_epoch(now, stream);
  const auto& last_sequences = stream.get_epochs().get_last_sequences();
  for (auto entry = last_sequences.lower_bound(next_indices_.begin()->first);
       entry != last_sequences.end() && entry->first < next_sequence_.get_epoch(); ++entry) {
    for (std::uint32_t& index = next_indices_[entry->first]; index <= entry->second.get_index();) {
      log_skip(SequenceNumber::from_parts(entry->first, index++), SkipReason::deadline,
               SkipEvidence::unseen);
    }
  }
}

void ReleaseLog::report_gap(SequenceNumber first_sequence) {
  if (std::exchange(is_in_gap_, true)) return;
  output_.report_notice(PlayerNotice::gap, std::to_string(first_sequence.value));
}

void ReleaseLog::log_skip(SequenceNumber sequence, SkipReason reason, SkipEvidence evidence) {
  ++counters_.skipped_count;
  ++counters_.evidence_counts.at(static_cast<std::size_t>(evidence));
  counters_.refused_skip_count += reason == SkipReason::refused ? 1 : 0;
  counters_.corrupt_skip_count += reason == SkipReason::corrupt ? 1 : 0;
  output_.report_skip(sequence, reason);
}

void ReleaseLog::advance_open_epoch(TimePoint now, const StreamInfo& stream) {
  const std::uint32_t epoch = next_sequence_.get_epoch();
  if (!listing_time_ && stream.is_epoch_listed(epoch)) listing_time_ = now;
  if (now - listing_time_.value_or(now) > listing_timeout) open_epoch_.reset();
  while (open_epoch_) {
    const std::optional<EpochStart> start = stream.find_epoch_start_after(*open_epoch_);
    if (!start || start->predecessor.get_epoch() > *open_epoch_) return;
    open_epoch_ = start->epoch < epoch ? std::optional{start->epoch} : std::nullopt;
  }
}

}  // namespace fogrelay::player
