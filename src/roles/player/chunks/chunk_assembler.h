// Rebuilds and verifies chunks, releases them in order, and skips those that miss the deadline.
#pragma once

#include <map>
#include <utility>
#include <vector>

#include "roles/player/chunks/stripe_search.h"
#include "roles/player/playback_log.h"
#include "roles/player/player.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {

// An edge may drop these queued stripes: the chunk no longer needs them.
struct RepairCancellation {
  std::size_t edge_index = 0;
  SequenceNumber sequence;
};

// Unlike PlaybackCounters, these include the chunks that the log holds or ignores.
struct AssemblyCounters {
  std::uint64_t played_count = 0;
  std::uint64_t skipped_count = 0;
  std::uint64_t stripe_count = 0;
  std::uint64_t corrupt_count = 0;  // Failed verifications.

  [[nodiscard]] bool has_released() const { return played_count + skipped_count > 0; }
};

class ChunkAssembler {
 public:
  using ChunkMap = std::map<SequenceNumber, PendingChunk>;

  // The references must outlive *this.
  ChunkAssembler(const ClusterInfo& cluster, const PlayerHooks& hooks, StreamInfo& stream,
                 PlaybackLog& log);

  // Returns the chunk's reference time, if it has one.
  std::optional<TimePoint> add_stripe(TimePoint now, const Stripe& stripe, StripeSender sender);
  // Records that `sequence` and the earlier chunks of its epoch exist.
  void add_known_sequence(TimePoint now, SequenceNumber sequence,
                          TimePoint announcement_time = infinite_future);
  // Makes the chunks known that the stream index names.
  void add_indexed_chunks(TimePoint now);
  // Returns the fog nodes that sent corrupt stripes.
  [[nodiscard]] std::vector<std::uint64_t> handle_audit_reply(const AuditReply& reply);
  // Gives up the pending audit of `chunk`, and moves the fog nodes' stripes to suspect_stripes.
  void abandon_audit(SequenceNumber sequence, PendingChunk& chunk);
  void start_playback(TimePoint now, SequenceNumber start_sequence);
  // Waits for another start. Requires !has_released().
  void cancel_start() { set_start({}); }
  // Makes the chunks before `end_sequence` known. Later ones are neither kept nor released.
  void set_end_sequence(TimePoint now, SequenceNumber end_sequence);
  // The release stops before a verified keyframe from `first_sequence` on.
  void hold_keyframes(SequenceNumber first_sequence) { hold_sequence_ = first_sequence; }
  // While it is paused, the assembler releases and logs nothing.
  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  // While it is suspended, the assembler plays nothing, and skips each chunk at its deadline.
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }
  // Without fog nodes, a chunk's first stripe from an edge sets its reference time.
  void set_has_fog(bool has_fog) { has_fog_ = has_fog; }
  // Plays and skips what is due.
  void release_chunks(TimePoint now);
  void run_tick(TimePoint now);
  // Withdraws the requests to edges that are not yet answered.
  void cancel_requests(SequenceNumber sequence, PendingChunk& chunk);
  // Call when the indices of the edges change, by which repairs refer to them.
  void forget_repairs();
  // Logs that the chunks from `first_sequence` to the next played one may be lost.
  void report_gap(SequenceNumber first_sequence) { log_.report_gap(stream_, first_sequence); }
  // Leaves the remaining chunks to the log, as a gap. Requires set_end_sequence.
  void abandon_chunks();
  // The first sequence number of the track's newest span in the stream index, if it has one.
  [[nodiscard]] SequenceNumber find_newest_span_start() const;

  [[nodiscard]] bool is_started() const { return get_next_sequence().is_set(); }
  [[nodiscard]] bool is_finished() const { return get_next_sequence() >= end_sequence_; }
  [[nodiscard]] bool has_released() const { return counters_.has_released(); }
  [[nodiscard]] SequenceNumber get_next_sequence() const { return next_sequence_; }
  // When the next chunk reached the origin, if it is verified, and held or paused.
  [[nodiscard]] std::optional<TimePoint> find_held_origin_time() const;
  // A chunk is ready once it has played, or only a held keyframe keeps it from playing.
  [[nodiscard]] SequenceNumber get_unready_sequence() const {
    return std::max(next_sequence_, unready_sequence_);
  }
  // True if a keyframe after the held one is ready.
  [[nodiscard]] bool has_ready_keyframe() const {
    return ready_keyframe_sequence_ > next_sequence_;
  }
  [[nodiscard]] bool has_pending_work() const {
    return find_unready_chunk() != nullptr || !cancellations_.empty();
  }
  // True if the first unready chunk lacks several stripes, none of which has been requested.
  [[nodiscard]] bool is_far_from_release() const {
    const PendingChunk* chunk = find_unready_chunk();
    return chunk != nullptr && chunk->repairs.empty() &&
           chunk->stripes.get_count() + 1 < data_stripe_count;
  }
  // Recent chunks suggest that the oldest one will not be complete before this time. Near the
  // deadline, where a late tick could cost a skip, there is no such estimate.
  [[nodiscard]] TimePoint get_earliest_release_time() const {
    if (is_near_deadline_ || !is_far_from_release() ||
        find_unready_chunk()->state != ChunkState::arriving)
      return infinite_past;
    return find_unready_chunk()->reference_time + min_completion_lag_;
  }
  [[nodiscard]] ChunkMap& get_chunks() { return chunks_; }
  // How many chunks have passed their reference time.
  [[nodiscard]] std::uint64_t get_due_count() const { return due_count_; }
  // True if the last chunk became ready with little time to spare.
  [[nodiscard]] bool is_near_deadline() const { return is_near_deadline_; }
  [[nodiscard]] TimePoint get_progress_time() const { return progress_time_; }
  // When the last ready chunk reached the origin.
  [[nodiscard]] TimePoint get_played_origin_time() const { return played_origin_time_; }
  [[nodiscard]] const AssemblyCounters& get_counters() const { return counters_; }
  [[nodiscard]] std::vector<RepairCancellation>& get_cancellations() { return cancellations_; }

 private:
  struct ReleasedChunk {
    SequenceNumber sequence;
    TimePoint reference_time;
  };

  [[nodiscard]] const PendingChunk* find_unready_chunk() const {
    if (chunks_.empty()) return nullptr;
    const auto entry = unready_sequence_ > next_sequence_ ? chunks_.lower_bound(unready_sequence_)
                                                          : chunks_.begin();
    return entry == chunks_.end() ? nullptr : &entry->second;
  }
  // The chunk must be verified.
  [[nodiscard]] TimePoint estimate_origin_time(const PendingChunk& chunk) const;
  void record_ready_chunk(TimePoint now, const PendingChunk& chunk);
  // Decrypts a verified chunk that waits for a held keyframe, if the player has its key.
  void open_held_chunk(PendingChunk& chunk) const;
  // Requires !has_released().
  void set_start(SequenceNumber sequence);
  // The first chunk from the next one on that is not known to exist.
  [[nodiscard]] SequenceNumber find_first_unknown() const;
  [[nodiscard]] bool may_create_chunk(SequenceNumber sequence, StripeSender sender) const;
  [[nodiscard]] PendingChunk& get_chunk(TimePoint now, SequenceNumber sequence);

  [[nodiscard]] Duration get_reference_wait() const;
  void set_reference_time(TimePoint now, SequenceNumber sequence);
  void verify_pending(SequenceNumber sequence, PendingChunk& chunk);
  // Returns true, and sets chunk.header, if the first 20 stripes rebuild the chunk.
  [[nodiscard]] bool verify_stripes(SequenceNumber sequence, PendingChunk& chunk);
  // Keeps the stripes of a skipped chunk that is not known to be in the match. The log defers its
  // skip until that is known, and late stripes may be the only proof.
  void retain_skipped_stripes(SequenceNumber sequence, const PendingChunk& chunk);
  // Verifies such a chunk if `stripe` completes it, so that the log can emit the deferred skip.
  void add_late_stripe(TimePoint now, const Stripe& stripe, StripeSender sender);
  // Returns the fog nodes that sent them.
  [[nodiscard]] std::vector<std::uint64_t> remove_corrupt_stripes(const AuditReply& reply);
  // The last attempt before the skip of a corrupt chunk. Returns true if it has set chunk.header.
  [[nodiscard]] bool recover_chunk(SequenceNumber sequence, PendingChunk& chunk);
  // Each returns false if the player must wait.
  [[nodiscard]] bool release_next(TimePoint now);
  [[nodiscard]] bool cross_epoch(TimePoint now);
  [[nodiscard]] bool play_pending(TimePoint now, PendingChunk& chunk, const ChunkHeader& header);
  // True while the index may yet name the predecessor of the next epoch's first chunk.
  [[nodiscard]] bool awaits_epoch_start(TimePoint now);
  [[nodiscard]] bool is_past_deadline(TimePoint now, ChunkMap::const_iterator entry) const;
  [[nodiscard]] bool is_certain(SequenceNumber sequence, const PendingChunk& chunk) const;
  void skip_next(SkipReason reason, SkipEvidence evidence);
  void remove_chunk(ChunkMap::iterator entry);

  const ClusterInfo& cluster_;
  const PlayerHooks& hooks_;
  StreamInfo& stream_;
  PlaybackLog& log_;
  SequenceNumber next_sequence_;
  AssemblyCounters counters_;
  bool was_predecessor_played_ = false;  // The chunk before next_sequence_.
  bool has_crossed_gap_ = false;         // The first random access point may have been in that gap.
  ChunkMap chunks_;
  // Of the latest failed verifications. An audit's reply may come after its chunk has been
  // replaced.
  std::map<SequenceNumber, StripeBuffer> unaudited_stripes_;
  std::map<SequenceNumber, StripeBuffer> skipped_stripes_;  // See retain_skipped_stripes.
  StripeSearch search_;
  std::vector<ChunkMap::node_type> unused_nodes_;  // Keep their buffers.
  std::array<ReleasedChunk, 32> released_chunks_{};
  std::vector<RepairCancellation> cancellations_;
  SequenceNumber end_sequence_{UINT64_MAX};
  SequenceNumber hold_sequence_{UINT64_MAX};
  SequenceNumber unready_sequence_;
  SequenceNumber ready_keyframe_sequence_;
  bool is_paused_ = false;
  bool is_suspended_ = false;
  std::optional<TimePoint> epoch_wait_time_;
  TimePoint played_origin_time_ = infinite_past;
  bool has_fog_ = false;
  bool is_near_deadline_ = false;
  std::uint64_t due_count_ = 0;
  TimePoint progress_time_ = infinite_past;
  Duration min_completion_lag_{};  // From the reference time. It decays upward.
};

}  // namespace fogrelay::player
