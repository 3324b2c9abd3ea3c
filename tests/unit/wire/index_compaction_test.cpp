#include "wire/index_compaction.h"

#include <gtest/gtest.h>

#include "wire/codec.h"

namespace fogrelay::inline wire {
namespace {

constexpr TrackId track_id{3};

class IndexCompactionTest : public testing::Test {
 protected:
  IndexCompactionTest() {
    const SignedRecord record = sign_record(
        {.track_id = track_id, .id = record_id, .first_sequence = SequenceNumber::from_parts(1, 0)},
        derive_signing_key({1}));
    player_index.add_record(record);
    requests = {player_index.make_request(track_id, live_position)};
    status.track_id = track_id;
    status.latest_sequence = SequenceNumber::from_parts(1, 40);
  }
  [[nodiscard]] IndexUpdate make_usual_update() const {
    return {.track_id = track_id, .checkpoint = {record_id, status.latest_sequence}};
  }
  static Bytes encode_update(const IndexUpdate& update) {
    const ByteView bytes = encode_message<std::variant<IndexUpdate>>(update);
    return {bytes.begin(), bytes.end()};
  }

  RecordId record_id = RecordId::from_parts(1, 1);
  StreamIndex player_index;
  std::vector<IndexRequest> requests;
  EdgeStatus status;
};

TEST_F(IndexCompactionTest, UsualReplyShrinksAndIsRestoredAfterEncoding) {
  status.index_updates = {make_usual_update()};
  const std::size_t full_size = encode_control_message(status).size();
  compact_index_updates(requests, status);
  const ByteView encoded_status = encode_control_message(status);
  EXPECT_LE(encoded_status.size() + 12, full_size);

  const auto received = std::get<EdgeStatus>(decode_control_message(encoded_status).value());
  ASSERT_EQ(received.index_updates.size(), 1);
  EXPECT_EQ(encode_update(expand_index_update(received.index_updates[0], received, player_index)),
            encode_update(make_usual_update()));
}

TEST_F(IndexCompactionTest, OtherRepliesAreUnchanged) {
  std::vector<IndexUpdate> updates(5, make_usual_update());
  updates[0].track_id = TrackId{4};
  updates[1].kind = ChainKind::cue;
  updates[2].signed_records = {Bytes{1}};
  updates[3].checkpoint.record_id = record_id.get_next();
  --updates[4].checkpoint.sequence.value;
  for (const IndexUpdate& update : updates) {
    status.index_updates = {update};
    compact_index_updates(requests, status);
    EXPECT_EQ(encode_update(status.index_updates.at(0)), encode_update(update));
    EXPECT_EQ(encode_update(expand_index_update(update, status, player_index)),
              encode_update(update));
  }
}

TEST_F(IndexCompactionTest, ReplyIsUnchangedWithoutARequestForTheSpansOfTheTrack) {
  requests.front().kind = ChainKind::period;
  status.index_updates = {make_usual_update()};
  compact_index_updates(requests, status);
  EXPECT_EQ(encode_update(status.index_updates.at(0)), encode_update(make_usual_update()));
}

// The player would otherwise expand it to a checkpoint that the edge has not stated.
TEST_F(IndexCompactionTest, ReplyOfAnEdgeWithoutRecordsIsRemoved) {
  status.index_updates = {{.track_id = track_id}};
  compact_index_updates(requests, status);
  EXPECT_TRUE(status.index_updates.empty());
}

}  // namespace
}  // namespace fogrelay::inline wire
