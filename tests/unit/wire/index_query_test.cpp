#include "wire/index_query.h"

#include <gtest/gtest.h>

namespace fogrelay::inline wire {
namespace {

constexpr TrackId track_id{7};

// Each record applies to 10 chunks.
StreamIndex make_index(std::uint32_t record_count, ChainKind kind = ChainKind::span) {
  StreamIndex index;
  for (std::uint32_t number = 1; number <= record_count; ++number) {
    const RecordId id = RecordId::from_parts(1, number);
    index.add_record(sign_record({.track_id = track_id,
                                  .kind = kind,
                                  .id = id,
                                  .previous_id = number == 1 ? RecordId{} : RecordId{id.value - 1},
                                  .first_sequence = SequenceNumber::from_parts(1, 10 * number)},
                                 derive_signing_key({})));
    index.add_checkpoint(track_id, kind, {id, SequenceNumber::from_parts(1, 10 * number)});
  }
  return index;
}

TEST(IndexQueryTest, RepliesAreNoLargerThanTheQueryAndTogetherHaveAllRecords) {
  const StreamIndex edge_index = make_index(20);
  const std::vector<Key256> origin_keys{derive_origin_public_key({})};
  StreamIndex index;
  for (int query_count = 0; query_count < 20; ++query_count) {
    const Bytes query = encode_index_query(index.make_request(track_id, {}));
    const Bytes reply = answer_index_query(edge_index, query);
    if (reply.empty()) break;
    EXPECT_LE(reply.size(), query.size());
    ASSERT_TRUE(index.apply_update(parse_index_reply(reply).value(), origin_keys));
  }
  EXPECT_EQ(index.get_chain(track_id).get_records().size(), 20);
  EXPECT_FALSE(index.get_chain(track_id).get_checkpoint().sequence.is_set());
}

TEST(IndexQueryTest, QueryWithoutFullPaddingGetsNoReply) {
  Bytes query = encode_index_query({track_id});
  EXPECT_FALSE(answer_index_query(make_index(1), query).empty());
  query.pop_back();
  EXPECT_TRUE(answer_index_query(make_index(1), query).empty());
}

TEST(IndexQueryTest, CuesAreNotPublic) {
  EXPECT_TRUE(answer_index_query(make_index(1, ChainKind::cue),
                                 encode_index_query({track_id, ChainKind::cue}))
                  .empty());
}

}  // namespace
}  // namespace fogrelay::inline wire
