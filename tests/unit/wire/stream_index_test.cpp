#include "wire/stream_index.h"

#include <gmock/gmock.h>

#include <numeric>

#include "base/random.h"
#include "wire/channel_packet.h"
#include "wire/codec.h"

namespace fogrelay::inline wire {
namespace {

using testing::ElementsAre;

constexpr MatchId first_match{7, 0};
constexpr TrackId track_id{3};

SequenceNumber make_sequence(std::uint32_t epoch, std::uint32_t index) {
  return SequenceNumber::from_parts(epoch, index);
}
ChunkRange make_range(std::uint32_t epoch, std::uint32_t first, std::uint32_t last) {
  return {make_sequence(epoch, first), make_sequence(epoch, last)};
}

class StreamIndexTest : public testing::Test {
 protected:
  // Links `record` to the previous one, and adds it to `server`.
  Bytes commit_record(IndexRecord record) {
    record.track_id = track_id;
    record.previous_id = server.get_chain(track_id).get_committed_id();
    record.id = std::max(record.previous_id, make_sequence(record.first_sequence.get_epoch(), 0))
                    .get_next();
    if (record.match == MatchId{}) record.match = first_match;
    Bytes signed_bytes = sign_record(record, signing_key).signed_bytes;
    EXPECT_TRUE(
        server.apply_update({.track_id = track_id, .signed_records = {signed_bytes}}, keys));
    return signed_bytes;
  }
  void publish_chunk(SequenceNumber sequence) {
    server.apply_update({track_id, {}, {server.get_chain(track_id).get_committed_id(), sequence}},
                        keys);
  }
  // Returns the number of records in the reply.
  std::size_t poll_server(SequenceNumber position) {
    const IndexUpdate update =
        server.make_update(client.make_request(track_id, position), max_message_size);
    EXPECT_LE(encode_message<std::variant<IndexUpdate>>(update).size(), max_message_size);
    client.apply_update(update, keys);
    return update.signed_records.size();
  }
  [[nodiscard]] RangeResolution resolve_from(SequenceNumber first) const {
    return client.resolve_range(track_id, first_match, first, live_position);
  }

  SigningKey signing_key = derive_signing_key({1});
  std::array<Key256, 1> keys{derive_origin_public_key({1})};
  StreamIndex server;
  StreamIndex client;
};

TEST_F(StreamIndexTest, RangeCrossesEpochsAndEndsWithTheMatch) {
  commit_record({.first_sequence = make_sequence(1, 0)});
  commit_record({.first_sequence = make_sequence(2, 0), .predecessor = make_sequence(1, 9)});
  commit_record({.first_sequence = make_sequence(5, 0), .predecessor = make_sequence(1, 9)});
  commit_record(
      {.first_sequence = make_sequence(5, 4), .predecessor = make_sequence(5, 3), .match = {7, 1}});
  publish_chunk(make_sequence(5, 20));
  poll_server(make_sequence(1, 6));
  const RangeResolution resolution = resolve_from(make_sequence(1, 7));
  EXPECT_THAT(resolution.ranges, ElementsAre(make_range(1, 7, 9), make_range(5, 0, 3)));
  EXPECT_FALSE(resolution.open_sequence);
  EXPECT_FALSE(resolution.has_unknown_chunks);
  EXPECT_EQ(client.find_epoch_end(track_id, make_sequence(1, 6))->predecessor, make_sequence(1, 9));
  EXPECT_EQ(client.find_match_end(track_id, first_match, make_sequence(1, 6))->predecessor,
            make_sequence(5, 3));
  EXPECT_EQ(client.find_match_end(track_id, {7, 2}, make_sequence(1, 6)), nullptr);
}

TEST_F(StreamIndexTest, RangeStaysOpenAfterTheCheckpoint) {
  commit_record({.first_sequence = make_sequence(1, 0)});
  publish_chunk(make_sequence(1, 5));
  poll_server(live_position);
  commit_record({.first_sequence = make_sequence(1, 8),
                 .predecessor = make_sequence(1, 7),
                 .is_stopped = true});
  publish_chunk(make_sequence(1, 7));
  // The checkpoint names a record that does not fit.
  client.apply_update(server.make_update(client.make_request(track_id, live_position), 50), keys);
  EXPECT_THAT(resolve_from(make_sequence(1, 2)).ranges, ElementsAre(make_range(1, 2, 5)));
  EXPECT_EQ(resolve_from(make_sequence(1, 2)).open_sequence, make_sequence(1, 6));
  poll_server(live_position);
  EXPECT_EQ(client.find_rendition_stop(track_id, make_sequence(1, 2))->predecessor,
            make_sequence(1, 7));
}

TEST_F(StreamIndexTest, ClientPagesThroughALongAbsence) {
  commit_record({.first_sequence = make_sequence(1, 0)});
  poll_server(live_position);
  for (std::uint32_t epoch = 2; epoch <= 50; ++epoch) {
    commit_record(
        {.first_sequence = make_sequence(epoch, 0), .predecessor = make_sequence(epoch - 1, 1)});
  }
  poll_server(make_sequence(1, 0));
  EXPECT_TRUE(resolve_from(make_sequence(1, 1)).ranges.empty());
  EXPECT_EQ(client.find_epoch_end(track_id, make_sequence(1, 0)), nullptr);
  for (int count = 0; count < 6; ++count) poll_server(make_sequence(1, 0));
  EXPECT_EQ(poll_server(make_sequence(1, 0)), 0U);
  EXPECT_EQ(resolve_from(make_sequence(1, 1)).ranges.size(), 49U);
}

TEST_F(StreamIndexTest, ChainIsBoundedAndAJoinGetsOneRecord) {
  const std::size_t max_count = get_max_record_count(ChainKind::span);
  for (std::uint32_t epoch = 1; epoch <= max_count + 5; ++epoch)
    commit_record({.first_sequence = make_sequence(epoch, 0)});
  EXPECT_EQ(server.get_chain(track_id).get_records().size(), max_count);
  EXPECT_FALSE(server.get_chain(track_id).find_missing_id().is_set());
  EXPECT_EQ(poll_server(live_position), 1U);
  EXPECT_EQ(poll_server(live_position), 0U);
}

TEST_F(StreamIndexTest, LaterRecordSuppliesTheEndOfAnEpochAfterALostDisk) {
  commit_record({.first_sequence = make_sequence(1, 0)});
  commit_record({.first_sequence = make_sequence(2, 0)});
  poll_server(make_sequence(1, 0));
  EXPECT_TRUE(resolve_from(make_sequence(1, 3)).has_unknown_chunks);
  commit_record({.first_sequence = make_sequence(2, 2),
                 .predecessor = make_sequence(2, 1),
                 .recovered_sequence = make_sequence(1, 8)});
  poll_server(make_sequence(1, 0));
  EXPECT_FALSE(resolve_from(make_sequence(1, 3)).has_unknown_chunks);
  EXPECT_THAT(resolve_from(make_sequence(1, 3)).ranges,
              ElementsAre(make_range(1, 3, 8), make_range(2, 0, 1)));
}

TEST_F(StreamIndexTest, RejectsAlteredRecordsAndThoseOfAnotherTrack) {
  const Bytes signed_bytes = commit_record({.first_sequence = make_sequence(1, 0)});
  for (std::size_t index = 0; index < signed_bytes.size(); ++index) {
    Bytes altered_bytes = signed_bytes;
    altered_bytes[index] ^= 1;
    EXPECT_FALSE(
        client.apply_update({.track_id = track_id, .signed_records = {altered_bytes}}, keys));
  }
  EXPECT_FALSE(client.apply_update({.track_id = {4}, .signed_records = {signed_bytes}}, keys));
}

TEST_F(StreamIndexTest, RecordOfARetiredKeyIsAcceptedOnlyByItsSuccessorsHash) {
  const auto sign_span = [](std::uint32_t index, const SignedRecord& previous,
                            const SigningKey& key, std::uint32_t key_id = 0) {
    return sign_record({.track_id = track_id,
                        .id = make_sequence(1, index),
                        .previous_id = previous.id,
                        .first_sequence = make_sequence(1, index),
                        .key_id = key_id,
                        .previous_hash = hash_signed_record(previous)},
                       key);
  };
  const SigningKey retired_key = derive_signing_key(expand_test_seed(77));
  const SignedRecord first = sign_span(1, {}, retired_key);
  const SignedRecord second = sign_span(2, first, retired_key);
  const SignedRecord forged = sign_span(2, first, retired_key, 9);
  const SignedRecord third = sign_span(3, second, signing_key);
  client.apply_update(
      {.track_id = track_id,
       .signed_records = {third.signed_bytes, forged.signed_bytes, first.signed_bytes}},
      keys);
  EXPECT_EQ(client.get_chain(track_id).get_records().size(), 1U);
  client.apply_update(
      {.track_id = track_id, .signed_records = {second.signed_bytes, first.signed_bytes}}, keys);
  EXPECT_EQ(client.get_chain(track_id).get_records().size(), 3U);
}

TEST(RecordChainTest, FindsTheNewestHoleAfterInsertionsInAnyOrder) {
  constexpr std::uint32_t record_count = 2 * get_max_record_count(ChainKind::period);
  std::vector<std::uint32_t> indices(record_count);
  std::iota(indices.begin(), indices.end(), 2);
  Random random{expand_test_seed(1)};
  for (std::size_t count = indices.size(); count > 1; --count)
    std::swap(indices[count - 1], indices[random.generate_integer() % count]);
  RecordChain chain;
  for (const std::uint32_t index : indices) {
    chain.add_record({{.kind = ChainKind::period,
                       .id = make_sequence(1, index),
                       .previous_id = make_sequence(1, index - 1),
                       .first_sequence = make_sequence(1, index)}});
    RecordId missing_id = chain.get_committed_id();
    while (chain.get_records().contains(missing_id)) --missing_id.value;
    const bool is_complete = chain.get_records().size() == record_count / 2 &&
                             missing_id < chain.get_records().begin()->first;
    ASSERT_EQ(chain.find_missing_id(), is_complete ? RecordId{} : missing_id) << index;
  }
}

TEST(RecordChainTest, FindsTheLastRecordThatStartsAtOrBeforeEachChunk) {
  RecordChain chain;
  for (std::uint32_t index = 0; index < 300; ++index) {
    const std::uint32_t epoch = 1 + index / 7 * (index / 7);
    chain.add_record({{.id = make_sequence(epoch, 1 + index % 7),
                       .first_sequence = make_sequence(epoch, 1 + index % 7 / 3 * 2)}});
  }
  const RecordMap& records = chain.get_records();
  EXPECT_EQ(chain.find_entry({}), records.end());
  for (const auto& [id, record] : records) {
    for (const SequenceNumber sequence :
         {record.first_sequence, record.first_sequence.get_next()}) {
      const auto successor = std::ranges::find_if(
          records, [&](const auto& entry) { return entry.second.first_sequence > sequence; });
      ASSERT_EQ(chain.find_entry(sequence), std::prev(successor));
    }
  }
}

}  // namespace
}  // namespace fogrelay::inline wire
