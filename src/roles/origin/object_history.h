// The recent input of a CMAF track, from which a new leader continues each object at the byte
// after the last published one.
//
// Origins receive the same objects, but interleave and divide them differently, so the position is
// an offset for each object, and needs no media time. See journal/cmaf-failover.md.
#pragma once

#include <deque>

#include "roles/origin/input_listener.h"
#include "roles/origin/published_objects.h"

namespace fogrelay::origin {

class ObjectHistory {
 public:
  // `config` and `listener` must outlive *this.
  ObjectHistory(const OriginConfig& config, InputListener& listener)
      : config_{config}, listener_{listener} {}

  // `input` is one record. Passes on the part of it that no earlier leader has published.
  void add_input(TimePoint now, const InputData& input);
  // The input since the newest published chunk, which arrived at `time`, is kept for longer.
  void set_publication_time(TimePoint time) { publication_time_ = time; }
  // True once this origin has every object that a successor of `chain` must continue. In this and
  // the next method, `chain` is newest first.
  [[nodiscard]] bool poll_overlap(TimePoint now, const std::vector<ChainLink>& chain);
  // Call it at the start of a term. Returns true if replay_input will continue `chain` without a
  // gap.
  [[nodiscard]] bool continue_chain(TimePoint now, const std::vector<ChainLink>& chain);
  void replay_input(TimePoint now);

 private:
  struct Run {
    TimePoint arrival_time;
    OwnedInputData data;
    // Each representation is joined at a segment start of its own. All have been joined when the
    // second video segment starts.
    bool follows_whole_segment = false;
    [[nodiscard]] ObjectRecord get_record() const;
  };
  using RunIterator = std::deque<Run>::const_iterator;

  // The runs from the source's restart in `objects` until its next one.
  [[nodiscard]] std::ranges::subrange<RunIterator> find_comparable_runs(
      const PublishedObjects& objects) const;
  void restore_lost_reset(PublishedObjects& objects) const;
  [[nodiscard]] bool has_overlap(const PublishedObjects& objects) const;
  void release_unpublished_part(TimePoint arrival_time, InputData input);

  const OriginConfig& config_;
  InputListener& listener_;
  std::deque<Run> runs_;
  std::size_t segment_count_ = 0;  // Since this origin joined the source.
  TimePoint publication_time_ = infinite_past;
  TimePoint overlap_poll_time_ = infinite_past;
  bool has_overlap_ = false;      // As of overlap_poll_time_.
  std::size_t replay_count_ = 0;  // Of the last elements of runs_.
  // Of the elements before those, which start with one that the previous leader has not received.
  std::size_t omitted_count_ = 0;
  TimePoint min_live_time_ = infinite_past;  // The replay only stores earlier input.
  PublishedObjects published_objects_;       // By earlier leaders.
  TimePoint term_start_time_ = infinite_past;
};

}  // namespace fogrelay::origin
