// Parses index records, signs those that parse, and queries the index that they form.
#include <cstdlib>

#include "wire/stream_index.h"

using namespace fogrelay;

// The input is a series of unsigned records, each after its size (1).
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const SigningKey signing_key = derive_signing_key({});
  static const std::array<Key256, 1> origin_keys{derive_origin_public_key({})};
  StreamIndex index;
  if (index.apply_update({.signed_records = {Bytes(data, data + size)}}, origin_keys)) std::abort();
  std::vector<IndexRecord> records;
  for (ByteView input{data, size}; !input.empty() && input[0] < input.size() && records.size() < 8;
       input = input.subspan(1 + input[0])) {
    Bytes bytes(input.begin() + 1, input.begin() + 1 + input[0]);
    bytes.resize(bytes.size() + sizeof(Signature));
    const std::optional<SignedRecord> record = parse_record(bytes);
    if (!record) continue;
    records.push_back(*record);
    index.apply_update({record->track_id,
                        record->kind,
                        {record->id, record->first_sequence},
                        {sign_record(records.back(), signing_key).signed_bytes}},
                       origin_keys);
  }
  for (const IndexRecord& record : records) {
    (void)index.make_update(index.make_request(record.track_id, record.predecessor), 500);
    (void)index.find_match_end(record.track_id, record.match, record.predecessor);
    SequenceNumber previous_last;
    for (const ChunkRange& range :
         index.resolve_range(record.track_id, record.match, record.first_sequence, live_position)
             .ranges) {
      if (range.first <= previous_last || range.first > range.last) std::abort();
      previous_last = range.last;
    }
  }
  return 0;
}
