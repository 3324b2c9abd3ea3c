// Builds the span records of one track, and delivers them to a playback log.
#pragma once

#include "roles/player/playback_log.h"

namespace fogrelay::player {

class TestIndex {
 public:
  // The chain starts with a record of epoch 1.
  explicit TestIndex(TrackId track_id) : track_id_(track_id) { add_epoch(1, {}); }

  void add_record(IndexRecord record) {
    record.track_id = track_id_;
    record.previous_id = index_.get_chain(track_id_).get_checkpoint().record_id;
    record.id = RecordId::from_parts(record.first_sequence.get_epoch(), ++record_count_);
    index_.add_record(sign_record(record, signing_key_));
  }
  void add_epoch(std::uint32_t epoch, SequenceNumber predecessor) {
    add_record(
        {.first_sequence = SequenceNumber::from_parts(epoch, 0), .predecessor = predecessor});
  }
  // Starts the span with the match serial `serial` after the chunk `predecessor`.
  void add_match(std::uint32_t serial, SequenceNumber predecessor) {
    add_record({.first_sequence = predecessor.get_next(),
                .predecessor = predecessor,
                .match = {.serial = serial},
                .key_id = 2 * serial});
  }
  // Answers the log's requests once, as an edge would. `position` is that of playback.
  void answer_requests(PlaybackLog& log, SequenceNumber position,
                       std::optional<TrackId> played_track_id = {}) const {
    const std::vector<Key256> keys{derive_origin_public_key({})};
    for (const IndexRequest& request :
         log.make_index_requests(played_track_id.value_or(track_id_), position)) {
      log.update_index(index_.make_update(request, 1000), keys);
    }
  }

 private:
  TrackId track_id_;
  SigningKey signing_key_ = derive_signing_key({});
  StreamIndex index_;
  std::uint32_t record_count_ = 0;
};

}  // namespace fogrelay::player
