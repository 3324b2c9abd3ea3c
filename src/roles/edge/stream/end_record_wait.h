// Keeps a track at the end of its match while the leader lacks an `end-match` that the edge has.
//
// Such a leader publishes the break as a part of the match, until its record corrects that with
// IndexRecord::match_end_sequence. A player logs each chunk that an edge names, so the edge takes
// no further chunk or checkpoint meanwhile. See journal/late-match-end.md.
#pragma once

#include "wire/index_record.h"

namespace fogrelay::edge {

class EndRecordWait {
 public:
  // `span` is the track's newest record, or nullptr. `origin_silence` is the time since an origin
  // has answered.
  void update_state(TimePoint now, const IndexRecord* span, const MatchTable& matches,
                    Duration origin_silence);
  [[nodiscard]] bool is_active(TimePoint now) const {
    return now >= start_time_ && now < end_time_;
  }

 private:
  TimePoint start_time_ = infinite_future;
  TimePoint end_time_ = infinite_future;
};

}  // namespace fogrelay::edge
