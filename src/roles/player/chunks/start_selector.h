// Selects the chunk at which playback starts: the latest keyframe, or the next one if the path or
// the downlink could not fetch the backlog in time. See journal/first-picture.md.
#pragma once

#include "roles/player/chunks/chunk_assembler.h"

namespace fogrelay::player {

class StartSelector {
 public:
  // The references must outlive *this.
  StartSelector(const Settings& settings, StreamInfo& stream, ChunkAssembler& assembler)
      : settings_(settings), stream_(stream), assembler_(assembler) {}

  void record_admission(SequenceNumber latest_sequence) {
    admission_sequence_ = searched_sequence_ = latest_sequence;
  }
  // Replaces record_admission for the target of a switch.
  void record_switch(SequenceNumber start_sequence) {
    record_admission({start_sequence.value - 1});
    is_switch_ = true;
  }
  void handle_status(TimePoint now, const EdgeStatus& status);
  // Starts, unless playback has, at the first keyframe that follows what edges have searched.
  void search_keyframe(TimePoint now);
  // Waits for the next keyframe instead, if the start preceded the admission and the line could not
  // fetch that backlog in time, or the first chunk is still missing near its deadline.
  // `link_load` is the share of the line that the live stream takes.
  // With `awaits_switch`, it is that of a lower rendition, which the edge has yet to offer.
  // Returns true if it has cancelled the start.
  bool limit_backlog(TimePoint now, double link_load, bool awaits_switch = false);
  // As LinkEstimator::get_burst_size. One request for the backlog may name that many stripes.
  void set_burst_size(std::uint32_t size) { burst_size_ = size; }

  [[nodiscard]] std::uint32_t get_burst_size() const { return burst_size_; }
  // The first chunk that the player must play or skip. It is not set before the first admission.
  [[nodiscard]] SequenceNumber get_playback_position() const;
  [[nodiscard]] SequenceNumber get_admission_sequence() const { return admission_sequence_; }
  // No edge has found a start up to this chunk.
  [[nodiscard]] SequenceNumber get_searched_sequence() const { return searched_sequence_; }

 private:
  // True if the start is a past chunk that could not be fetched and repaired by its deadline.
  [[nodiscard]] bool is_start_too_old(TimePoint now, const EdgeStatus& status) const;
  // When the edge sent `status`.
  [[nodiscard]] Duration get_start_age(const EdgeStatus& status) const;
  // True while the offer of a lower rendition can still replace the start.
  [[nodiscard]] bool may_await_offer(TimePoint now);
  void add_start_bound(const EdgeStatus& status);

  const Settings& settings_;
  StreamInfo& stream_;
  ChunkAssembler& assembler_;
  SequenceNumber admission_sequence_;
  SequenceNumber searched_sequence_;
  std::optional<TimePoint> offer_end_time_;
  std::uint32_t burst_size_ = 0;
  bool is_switch_ = false;
  bool has_search_gap_ = false;
  bool has_declined_backlog_ = false;
};

}  // namespace fogrelay::player
