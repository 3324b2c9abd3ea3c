// Keeps an edge current with whichever origin is active, in every track of the catalog.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <set>
#include <vector>

#include "roles/edge/stream/program_choice.h"
#include "transport/origin_client.h"
#include "wire/catalog.h"
#include "wire/stream_index.h"

namespace fogrelay::edge {

class ChunkListener {
 public:
  virtual ~ChunkListener() = default;
  // Called once for each verified chunk, as soon as it is complete: normally in its track's
  // sequence order, but a chunk that fills a gap comes after its successors. `origin_time` is
  // header.origin_time on the edge's clock.
  virtual void handle_chunk(TimePoint now, const ChunkHeader& header, TimePoint origin_time,
                            Bytes sealed_chunk) = 0;
  // Called instead of handle_chunk for a chunk that fills a gap, but is too old for it.
  virtual void handle_expired_chunk(const ChunkHeader& /*header*/) {}
  // Called when the stream index has a new record.
  virtual void handle_index_change(TimePoint /*now*/) {}
  virtual void prepare_poll(OriginPoll& /*poll*/) {}
  // Called for each status of an origin that serves.
  virtual void handle_status(TimePoint /*now*/, const OriginStatus& /*status*/) {}
};

// Requests only chunks that an origin reports as published, and their predecessors. A chunk that
// an origin stored but never published therefore never reaches an edge.
class OriginFollower final : private OriginClientListener {
 public:
  // The references must outlive *this.
  OriginFollower(const ClusterInfo& cluster, const std::vector<Address>& origins,
                 const ClientIdentity& identity, Network& network, ChunkListener& listener,
                 TimePoint now);

  // Missing chunks up to this age are fetched. By default it just exceeds the playout deadline.
  void set_history_duration(Duration duration) { history_duration_ = duration; }
  // `index` is that of a previous process. Call it before any other method.
  void restore_index(StreamIndex index, RecordHandler save_record = {}) {
    index_ = std::move(index);
    save_record_ = std::move(save_record);
  }
  // `choices` are those of a previous process. `save_choices` gets all of them after each change.
  void restore_program_choices(ProgramChoices choices, ProgramChoiceHandler save_choices = {}) {
    program_choices_ = std::move(choices);
    save_program_choices_ = std::move(save_choices);
  }
  [[nodiscard]] const ProgramChoices& get_program_choices() const { return program_choices_; }
  void replace_origins(const std::vector<Address>& origins) { client_.replace_origins(origins); }
  // Returns false, with no effect, if `source` is no origin.
  bool handle_datagram(TimePoint now, const Address& source, ByteView datagram);
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
  // True if an origin with a quorum has answered within the last second, and the edge has the
  // chunks that the origins reported within the playout deadline, apart from those still in flight.
  [[nodiscard]] bool is_current(TimePoint now) const;
  [[nodiscard]] bool is_downloading(ChunkId chunk_id) const {
    return client_.is_downloading(chunk_id);
  }
  // When the edge sent the last poll that a leader with no inherited chunk has answered, or the
  // latest chunk reached the origin.
  [[nodiscard]] TimePoint get_confirmation_time() const { return confirmation_time_; }
  // True if no origin has answered a recent poll.
  [[nodiscard]] bool are_origins_silent(TimePoint now) const {
    return std::ranges::none_of(client_.get_links(),
                                [&](const OriginLink& link) { return link.is_responsive(now); });
  }
  // Bounds the error of the origin times of `epoch`.
  [[nodiscard]] Duration get_clock_uncertainty(TimePoint now, std::uint32_t epoch) const;
  // The reference is valid as long as *this.
  [[nodiscard]] const ContentKeyCache& get_content_keys() const {
    return client_.get_content_keys();
  }
  [[nodiscard]] const StreamIndex& get_index() const { return index_; }
  [[nodiscard]] const CatalogStore& get_catalog_store() const {
    return client_.get_catalog_store();
  }

 private:
  struct Track {
    ChunkHeader latest_header;
    Duration latest_age{};
    bool lacks_span = false;  // Of the chunk that arrived last.
    boost::icl::interval_set<std::uint64_t> received_sequences;
    SequenceNumber forgotten_sequence;  // This chunk and all earlier ones count as received.
  };
  void handle_status(TimePoint now, std::size_t link_index, const OriginStatus& status) override;
  [[nodiscard]] bool needs_chunk(ChunkId chunk_id) const override;
  void handle_chunk(TimePoint now, const ChunkHeader& header, Bytes sealed_chunk) override;
  void handle_index_update(TimePoint now, const IndexUpdate& update) override;
  // Takes the checkpoints of `status`, and sends its origin the records that it lacks.
  void exchange_index(TimePoint now, std::size_t link_index, const OriginStatus& status);
  // False if the chunk may follow a span record that is newer than all of the index.
  [[nodiscard]] bool is_indexed(const ChunkHeader& header) const;
  void add_catalog_tracks(TimePoint now);
  void record_input_programs(const OriginStatus& status);
  [[nodiscard]] bool lacks_records(TrackId track_id) const;
  // The next tracks that request a page of records. The others request only their newest record.
  [[nodiscard]] std::set<TrackId> select_paging_tracks();
  void send_polls(TimePoint now);
  void request_predecessors(TimePoint now, const ChunkHeader& header, Duration lifetime);

  Duration history_duration_;
  ChunkListener& listener_;
  const TrustedKeys& keys_;
  OriginClient client_;
  StreamIndex index_;
  RecordHandler save_record_;
  ProgramChoices program_choices_;
  ProgramChoiceHandler save_program_choices_;
  TimePoint poll_time_;
  TimePoint paging_time_ = infinite_future;
  TrackId paging_cursor_;
  TimePoint answered_time_ = infinite_past;
  TimePoint confirmation_time_ = infinite_past;
  bool has_caught_up_ = false;
  std::uint32_t epoch_ = 0;
  std::size_t source_index_ = 0;  // The origin that was last heard.
  // A track that leaves the catalog stays here: its last chunks may be missing, and it may return.
  std::map<TrackId, Track> tracks_;
};

}  // namespace fogrelay::edge
