// Takes one track from its input to the edges: cuts, seals and logs its chunks, and publishes each
// once it is durable. It does so only between start_term and end_term.
#pragma once

#include <deque>

#include "roles/origin/chunk_sealer.h"
#include "roles/origin/chunk_server.h"
#include "roles/origin/index_writer.h"
#include "roles/origin/late_input_store.h"
#include "roles/origin/timeline_sequencer.h"
#include "roles/origin/track_input.h"

namespace fogrelay::origin {

// The objects must outlive the publisher.
struct PublisherServices {
  const OriginConfig& config;
  TrackLog& log;
  ChunkServer& server;
  const OriginClient& peers;
  TimelineSequencer& timeline;  // Of the track's stream.
  OriginObserver* observer = nullptr;
  ChunkLog& chunk_log;  // Contains `log`.
};

class TrackPublisher final : private InputListener {
 public:
  TrackPublisher(PublisherServices services, const TrackConfig& track, TimePoint now);

  void add_input(TimePoint now, const InputData& input);
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

  // The stream clock of `epoch` is zero at `clock_zero_time`. The term inherits every chunk that an
  // earlier leader may have published. Each of those is on two origins, so the log holds it once
  // the caller has copied from one origin that accepted `epoch`. Call replay_inputs next.
  void start_term(TimePoint now, std::uint32_t epoch, TimePoint clock_zero_time);
  // Seals the input that arrived since the inherited chunks. `renditions` are all of one stream.
  static void replay_inputs(TimePoint now, const std::vector<TrackPublisher*>& renditions);
  void end_term();
  // Keeps the term's late input for flush_late_input, and must be followed by no other call but
  // end_term and the next two. Unless `has_successor`, all unsealed input becomes late.
  void stop_term(TimePoint now, bool has_successor);
  // Has no effect if there is a successor.
  void add_final_input(TimePoint now, const InputData& input);
  void flush_late_input(TimePoint now);
  // Sends the committed chunks and index records to the edges, and returns the chunks.
  std::vector<const LoggedChunk*> publish_chunks(TimePoint now);
  // Another origin has published `sequence`.
  void observe_publication(SequenceNumber sequence);
  void observe_key(TimePoint time, std::uint32_t key_id) { sealer_.observe_key(time, key_id); }
  // Call once, after the log has been recovered. See ChunkSealer::resume_span.
  void resume_key(TimePoint now);
  void continue_match() { sealer_.continue_match(); }

  // True if this origin has enough input to locate the newest published chunk in it.
  [[nodiscard]] bool can_continue_chain(TimePoint now);
  // True if the term must end, because one of its chunks was not committed in time.
  [[nodiscard]] bool has_expired_chunk(TimePoint now) const;
  [[nodiscard]] bool has_term() const { return term_.has_value(); }
  // The newest chunk that is published, or that this term has inherited.
  [[nodiscard]] SequenceNumber get_chain_end() const;
  // This term's newest chunk. Not set if there is none.
  [[nodiscard]] SequenceNumber get_sealed_sequence() const;
  [[nodiscard]] TimelineSequencer& get_timeline() const { return services_.timeline; }
  [[nodiscard]] TrackInput& get_input() { return input_; }
  [[nodiscard]] const TrackInput& get_input() const { return input_; }
  [[nodiscard]] const PackingMonitor& get_packing_monitor() const {
    return sealer_.get_packing_monitor();
  }

 private:
  struct UnpublishedChunk {
    SequenceNumber sequence;
    TimePoint expiry_time;
  };
  struct Term {
    SequenceNumber first_sequence;
    TimePoint clock_zero_time;
    SequenceNumber predecessor;  // Of the next chunk.
    Chunker chunker;
    LateInputStore late_input;
    IndexWriter index_writer;
    std::deque<UnpublishedChunk> queue;
    std::vector<SequenceNumber> inherited_sequences;  // Until they are published; oldest first.
  };
  struct StoppedTerm {
    LateInputStore late_input;
    TimePoint clock_zero_time;
    std::uint32_t key_id = 0;
    std::optional<SequenceNumber> anchor;  // Of the final input.
  };
  void handle_live_input(TimePoint arrival_time, const InputData& input) override;
  void handle_late_input(const InputSlice& input) override;
  void handle_continuation(bool is_contiguous) override;
  void store_late_input(TimePoint now);
  // The newest committed span, if it is this term's.
  [[nodiscard]] const IndexRecord* find_committed_span() const;
  [[nodiscard]] UnpublishedInput find_unpublished_input();
  [[nodiscard]] TimePoint get_chunker_timeout() const;
  // The next chunk follows term_->predecessor.
  void update_span();
  void inherit_key(const LoggedChunk* last_chunk);
  void store_draft(const ChunkDraft& draft);
  [[nodiscard]] bool is_durable_on_quorum(SequenceNumber sequence) const;
  [[nodiscard]] bool is_playable(TimePoint now, const ChunkHeader& header) const;

  PublisherServices services_;
  const Settings& settings_;
  TrackInput input_;
  ChunkSealer sealer_;
  Chunker::DraftHandler draft_handler_ = [this](const ChunkDraft& draft) { store_draft(draft); };
  std::optional<Term> term_;
  std::optional<StoppedTerm> stopped_term_;
  TimePoint now_;
};

}  // namespace fogrelay::origin
