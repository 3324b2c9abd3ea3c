// The recent input of a CMAF track, from which a new leader continues each object at the byte
// after the last published one.
//
// Origins receive the same objects, but interleave and divide them differently, so the position is
// an offset for each object, and needs no media time. See journal/cmaf-failover.md.
#pragma once

#include <deque>

#include "roles/origin/input_listener.h"
#include "roles/origin/input_retention.h"
#include "roles/origin/published_objects.h"

namespace fogrelay::origin {

class ObjectHistory {
 public:
  // `config` and `listener` must outlive *this.
  ObjectHistory(const OriginConfig& config, InputListener& listener)
      : config_{config}, listener_{listener}, retention_{config, infinite_past} {}

  // `input` is one record. Passes on the part of it that no earlier leader has published.
  void add_input(TimePoint now, const InputData& input);
  void set_publication_time(TimePoint time) { retention_.set_publication_time(time); }
  // True once this origin has every object that a successor of `chain` must continue. In this and
  // the next method, `chain` is newest first.
  [[nodiscard]] bool poll_overlap(TimePoint now, const std::vector<ChainLink>& chain);
  // Call it at the start of a term. Returns true if replay_input will continue `chain` without a
  // gap.
  [[nodiscard]] bool continue_chain(TimePoint now, const std::vector<ChainLink>& chain);
  void replay_input(TimePoint now);
  // The records that belong between `earlier_chain` and `later_chain`, and that `stored_payloads`
  // lack. Those are of the gap's late chunks, oldest first. Empty if the source restarted near it.
  [[nodiscard]] std::vector<InputSlice> find_gap(const std::vector<ChainLink>& earlier_chain,
                                                 const std::vector<Bytes>& stored_payloads,
                                                 const std::vector<ChainLink>& later_chain) const;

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
  InputRetention retention_;
  std::deque<Run> runs_;
  std::size_t segment_count_ = 0;  // Since this origin joined the source.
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
