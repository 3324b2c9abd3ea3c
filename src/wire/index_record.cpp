#include "wire/index_record.h"

#include "base/byte_writer.h"
#include "wire/codec.h"

namespace fogrelay::inline wire {
namespace {

// The label keeps the signature apart from those of chunks and catalogs, which use the same key.
Key256 hash_record(ByteView message) { return derive_key({}, "index record", {message}); }

bool is_consistent(const IndexRecord& record) {
  return record.kind <= chain_kinds.back() && record.previous_id < record.id &&
         record.predecessor < record.first_sequence &&
         record.recovered_sequence < record.first_sequence &&
         record.match_end_sequence <= record.predecessor &&
         record.first_sequence.get_epoch() <= record.id.get_epoch();
}

}  // namespace

SignedRecord sign_record(IndexRecord record, const SigningKey& signing_key) {
  const ByteView message = encode_message<IndexRecordMessage>(record);
  Bytes signed_bytes(message.begin(), message.end());
  append_bytes(signed_bytes, sign_message(hash_record(message), signing_key));
  return {std::move(record), std::move(signed_bytes)};
}

std::optional<SignedRecord> parse_record(ByteView signed_bytes) {
  if (signed_bytes.size() < sizeof(Signature) || signed_bytes.size() > max_signed_record_size)
    return std::nullopt;
  std::optional<IndexRecordMessage> message = decode_message<IndexRecordMessage>(
      signed_bytes.first(signed_bytes.size() - sizeof(Signature)));
  if (!message || !is_consistent(std::get<IndexRecord>(*message))) return std::nullopt;
  return SignedRecord{std::get<IndexRecord>(std::move(*message)),
                      {signed_bytes.begin(), signed_bytes.end()}};
}

Key128 hash_signed_record(const SignedRecord& record) {
  Key128 hash{};
  std::copy_n(hash_record(record.signed_bytes).begin(), hash.size(), hash.begin());
  return hash;
}

bool verify_record(const SignedRecord& record, std::span<const Key256> origin_keys) {
  const ByteView bytes = record.signed_bytes;
  const Key256 digest = hash_record(bytes.first(bytes.size() - sizeof(Signature)));
  return std::any_of(origin_keys.rbegin(), origin_keys.rend(), [&](const Key256& key) {
    return verify_signature(bytes.last(sizeof(Signature)), digest, key);
  });
}

}  // namespace fogrelay::inline wire
