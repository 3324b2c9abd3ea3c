// An edge's recent chunks, with the parity stripes that it has computed for them.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "base/map_lookup.h"
#include "base/settings.h"
#include "base/stripes.h"
#include "wire/coding/chunk.h"

namespace fogrelay::edge {

class StoredChunk {
 public:
  StoredChunk(const ChunkHeader& header, TimePoint origin_time, Bytes sealed_chunk)
      : header_(header),
        origin_time_(origin_time),
        stripes_(std::make_shared<Stripes>(Stripes{std::move(sealed_chunk)})) {}

  // Computes a parity stripe on first use.
  [[nodiscard]] ByteView get_stripe(std::uint8_t index);
  [[nodiscard]] std::size_t get_stripe_size() const {
    return stripes_->sealed_chunk.size() / data_stripe_count;
  }
  // Frees the parity stripes that share_stripes does not keep. Only the first call has an effect,
  // so a stripe is computed at most twice.
  void release_parity_stripes();
  // Keeps the results so far of get_stripe valid, also for other threads.
  [[nodiscard]] std::shared_ptr<const void> share_stripes() const { return stripes_; }
  [[nodiscard]] const ChunkHeader& get_header() const { return header_; }
  [[nodiscard]] TimePoint get_origin_time() const { return origin_time_; }

 private:
  struct Stripes {
    Bytes sealed_chunk;
    std::vector<Bytes> parity_stripes;  // By stripe index. Empty until one is computed.
  };

  ChunkHeader header_;
  TimePoint origin_time_;
  std::shared_ptr<Stripes> stripes_;
  bool has_released_parity_ = false;
};

class ChunkStore {
 public:
  using ChunkMap = std::map<SequenceNumber, StoredChunk>;

  // `settings` must outlive *this.
  explicit ChunkStore(const Settings& settings) : settings_(settings) {}

  // Players skip what has expired, so the chunk is kept `clock_uncertainty` longer.
  void add_chunk(const ChunkHeader& header, TimePoint origin_time, Bytes sealed_chunk,
                 Duration clock_uncertainty = {});
  // Drops the chunks that are past the playout deadline, and the parity that feeds no longer need.
  void remove_expired(TimePoint now);

  [[nodiscard]] StoredChunk* find_chunk(SequenceNumber sequence) {
    return find_value(chunks_, sequence);
  }
  [[nodiscard]] const ChunkMap& get_chunks() const { return chunks_; }
  // The newest chunk so far, even if it has expired.
  [[nodiscard]] const ChunkHeader& get_latest_header() const { return latest_header_; }
  // For a chunk that was past the playout deadline when it arrived.
  void mark_expired(SequenceNumber sequence) {
    expired_sequence_ = std::max(expired_sequence_, sequence);
  }
  [[nodiscard]] SequenceNumber get_expired_sequence() const { return expired_sequence_; }
  // The newest stored chunk whose deadline had passed at `time`. It is not set if there is none, or
  // if `time` is over max_expiry_age ago and a later chunk has expired.
  [[nodiscard]] SequenceNumber find_expired_sequence(TimePoint time) const;
  [[nodiscard]] Duration get_stream_time(TimePoint now) const {
    return latest_header_.origin_time + (now - latest_origin_time_);
  }
  // It bounds the error of get_stream_time.
  [[nodiscard]] Duration get_clock_uncertainty() const { return clock_uncertainty_; }
  // The newest random access point, unless a player that joins now could not fetch it by its
  // deadline.
  [[nodiscard]] SequenceNumber choose_start_sequence(TimePoint now) const;
  // The start for a player that has waited since the chunk `sequence`, even if it has expired:
  // the player must play or skip every chunk from there. It is not set if none has come yet.
  [[nodiscard]] SequenceNumber find_start_after(SequenceNumber sequence) const;
  // The newest sequence number before `end_sequence` that is or may be a random access point.
  [[nodiscard]] SequenceNumber find_start_before(SequenceNumber end_sequence) const;

 private:
  const Settings& settings_;
  ChunkMap chunks_;
  ChunkHeader latest_header_;
  TimePoint latest_origin_time_;
  Duration clock_uncertainty_{};  // Of latest_origin_time_.
  SequenceNumber expired_sequence_;
  std::deque<std::pair<TimePoint, SequenceNumber>> expiries_;  // By deadline. Both ascend.
  std::set<SequenceNumber> random_access_sequences_;
  SequenceNumber missing_sequence_;  // That set is complete after this chunk.
  TimePoint random_access_time_ = infinite_past;
};

}  // namespace fogrelay::edge
