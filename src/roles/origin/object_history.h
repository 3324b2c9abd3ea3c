// The recent input of a CMAF track, from which a new leader continues each object at the byte
// after the last published one.
//
// Origins receive the same objects, but interleave and divide them differently, so the position is
// an offset for each object. See journal/cmaf-track-format.md.
#pragma once

#include <deque>
#include <map>

#include "roles/origin/origin.h"
#include "roles/origin/track_log.h"
#include "wire/coding/object_record.h"

namespace fogrelay::origin {

class ObjectHistory {
 public:
  using ReleaseHandler = std::function<void(TimePoint arrival_time, const InputData& input)>;

  // `config` must outlive *this.
  ObjectHistory(const OriginConfig& config, ReleaseHandler handle_release)
      : config_{config}, handle_release_{std::move(handle_release)} {}

  // `input` is one record. Releases the part of it that no earlier leader has published.
  void add_input(TimePoint now, const InputData& input);
  // Call it at the start of a term. Returns true if replay_input will continue `chain`, which is
  // newest first, without a loss.
  [[nodiscard]] bool continue_chain(TimePoint now, const std::vector<ChainLink>& chain);
  void replay_input(TimePoint now);

 private:
  struct Run {
    TimePoint arrival_time;
    OwnedInputData data;
  };
  struct PublishedRange {
    std::uint64_t end_offset = 0;
    bool is_complete = false;
  };

  void read_published_ranges(const std::vector<ChainLink>& chain);
  [[nodiscard]] bool is_published(const ObjectRecord& record) const;
  void release_unpublished_part(TimePoint arrival_time, const InputData& input);

  const OriginConfig& config_;
  ReleaseHandler handle_release_;
  std::deque<Run> runs_;
  std::size_t replay_count_ = 0;  // Of the last elements of runs_.
  std::map<ObjectId, PublishedRange> published_ranges_;
  TimePoint term_start_time_ = infinite_past;
};

}  // namespace fogrelay::origin
