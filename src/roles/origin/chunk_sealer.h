// Turns drafts into sealed chunks: encrypts under the current content key, and signs.
#pragma once

#include "roles/origin/chunker.h"
#include "roles/origin/packing_monitor.h"
#include "wire/record_chain.h"

namespace fogrelay::origin {

class ChunkSealer {
 public:
  explicit ChunkSealer(const OriginConfig& config);  // `config` must outlive *this.

  // Keeps key ids continuous across failover and restart: `key_id` was in use at `time`.
  void observe_key(TimePoint time, std::uint32_t key_id);
  // Corrects the start of `key_id`, which observe_key misses if this origin was down at `time`.
  void backdate_key(TimePoint time, std::uint32_t key_id) {
    if (key_id == key_id_) key_start_time_ = std::min(key_start_time_, time);
  }
  // The leader is sealing `track_id` for the stream of this origin's configuration. Without this
  // call or the next, the sealer's first key is one that no viewer has, as is its first of a match.
  void continue_match(TrackId track_id) { match_ = get_current_match(track_id); }
  // Call for each known span at the start of a term. This origin's controls may be ahead of those
  // of the last leader, whose key must not continue in another match.
  void observe_span(const IndexRecord& span) {
    if (match_ && span.key_id == key_id_ && span.match != get_current_match(span.track_id))
      match_ = span.match;
  }
  // Has the effect of continue_match after a short outage, if `span` still has the newest key and
  // the current match. `span` is that of the log's last chunk, which arrived at `chunk_time`.
  void resume_span(TimePoint chunk_time, const IndexRecord& span);
  // Completes `header`, in which the caller has set the predecessor, the origin time, the track and
  // the unpacked rates.
  [[nodiscard]] Bytes seal_draft(TimePoint now, const ChunkDraft& draft, ChunkHeader& header);
  [[nodiscard]] MatchId get_current_match(TrackId track_id) const;
  // The newest key that this or another origin has used. Zero if none is known.
  [[nodiscard]] std::uint32_t get_key_id() const { return key_id_.value_or(0); }
  [[nodiscard]] const PackingMonitor& get_packing_monitor() const { return packing_monitor_; }

 private:
  struct ResumedKey {
    std::uint32_t id = 0;
    MatchId match;
    TimePoint expiry_time = infinite_past;
  };

  [[nodiscard]] std::uint32_t rotate_key(TimePoint now, TrackId track_id);

  const OriginConfig& config_;
  std::optional<Generation> signing_generation_;
  SigningKey signing_key_{};
  std::optional<std::uint32_t> key_id_;
  TimePoint key_start_time_;
  std::optional<MatchId> match_;  // Whose viewers have key_id_ and its successor, if known.
  TimePoint first_byte_time_;     // Of the previous draft.
  ResumedKey resumed_key_;
  PackingMonitor packing_monitor_;
};

}  // namespace fogrelay::origin
