// Reads the stream index for the playlists. Every packager derives the same ends and dates from it.
#pragma once

#include "media/containers/ts/splice_cue.h"
#include "wire/stream_index.h"

namespace fogrelay::playback {

// Both times are since the Unix epoch.
struct DatedCue {
  containers::SpliceCue cue;
  Duration wall_time{};     // Of the splice point.
  Duration arrival_time{};  // Of the frame that follows the cue.
};

// What the stream index says about one chunk.
struct ChunkContext {
  MatchId match;
  std::vector<DatedCue> cues;  // Those of `match` since the previous chunk.
};

// What the stream index says about one track.
struct TrackTimeline {
  std::vector<TimelinePeriod> periods;  // The latest, oldest first.
  // These two are set if the newest span is a break: its id, and the last chunk before it.
  MatchId match;
  SequenceNumber last_sequence;
};

[[nodiscard]] TrackTimeline read_timeline(const StreamIndex& index, TrackId track_id);

// Reads the cues of one track in order.
class IndexedCueReader {
 public:
  // Returns the unread cues up to the chunk `sequence` that belong to `match`.
  [[nodiscard]] std::vector<DatedCue> read_cues(const StreamIndex& index, TrackId track_id,
                                                SequenceNumber sequence, const MatchId& match);

 private:
  RecordId read_id_;
  Bytes section_;  // The fragments so far.
};

}  // namespace fogrelay::playback
