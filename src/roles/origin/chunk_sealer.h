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
  // A leader is sealing the track for the stream of this origin's configuration. Without this call
  // or resume_span, the sealer's first key is one that no viewer has, as is its first of a match.
  void continue_match() { is_key_current_ = true; }
  // Call at the start of a term, with the span of the last inherited chunk, or nullptr. A key
  // belongs to the match of the chunks that it has sealed, and continues in no other.
  void inherit_key(const IndexRecord* span);
  // Has the effect of continue_match after a short outage, if `span` still has the newest key and
  // the current match. `span` is that of the log's last chunk, which arrived at `chunk_time`.
  void resume_span(TimePoint chunk_time, const IndexRecord& span);
  // Completes `header`, in which the caller has set the predecessor, the origin time, the track and
  // the unpacked rates.
  [[nodiscard]] Bytes seal_draft(TimePoint now, const ChunkDraft& draft, const MatchId& match,
                                 ChunkHeader& header);
  // The newest key that this or another origin has used. Zero if none is known.
  [[nodiscard]] std::uint32_t get_key_id() const { return key_id_.value_or(0); }
  [[nodiscard]] const PackingMonitor& get_packing_monitor() const { return packing_monitor_; }

 private:
  struct ResumedKey {
    std::uint32_t id = 0;
    MatchId match;
    TimePoint expiry_time = infinite_past;
  };

  [[nodiscard]] std::uint32_t rotate_key(TimePoint now, const MatchId& match);

  const OriginConfig& config_;
  std::optional<Generation> signing_generation_;
  SigningKey signing_key_{};
  std::optional<std::uint32_t> key_id_;
  TimePoint key_start_time_;
  std::optional<MatchId> match_;  // Whose viewers have key_id_ and its successor, if known.
  bool is_key_current_ = false;   // This process has followed a leader, or has been one.
  TimePoint first_byte_time_;     // Of the previous draft.
  ResumedKey resumed_key_;
  PackingMonitor packing_monitor_;
};

}  // namespace fogrelay::origin
