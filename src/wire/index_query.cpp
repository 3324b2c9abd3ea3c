#include "wire/index_query.h"

#include "base/byte_writer.h"
#include "wire/codec.h"

namespace fogrelay::inline wire {
namespace {

using QueryMessage = std::variant<IndexRequest>;
using ReplyMessage = std::variant<IndexUpdate>;

constexpr std::size_t query_header_size = 2;
constexpr std::size_t reply_header_size = 1;

}  // namespace

Bytes encode_index_query(const IndexRequest& request) {
  const ByteView message = encode_message<QueryMessage>(request);
  Bytes query{static_cast<std::uint8_t>(PacketType::index_query),
              static_cast<std::uint8_t>(message.size())};
  append_bytes(query, message);
  query.resize(index_query_size);
  return query;
}

Bytes answer_index_query(const StreamIndex& index, ByteView query,
                         const ExpiredSequenceFinder& find_expired_sequence) {
  if (!has_packet_type(query, PacketType::index_query) || query.size() < index_query_size)
    return {};
  const auto message = decode_message<QueryMessage>(query.subspan(query_header_size, query[1]));
  const IndexRequest* request = message ? std::get_if<IndexRequest>(&*message) : nullptr;
  if (request == nullptr || request->kind != ChainKind::span) return {};
  constexpr std::size_t max_nonce_size = 11;
  IndexUpdate update =
      index.make_update(*request, index_query_size - reply_header_size - max_nonce_size);
  if (request->query_nonce != 0 && find_expired_sequence) {
    update.query_nonce = request->query_nonce;
    update.checkpoint.sequence = std::min(
        update.checkpoint.sequence,
        find_expired_sequence(request->track_id,
                              std::clamp<Duration>(request->expiry_age, 0us, 2 * max_expiry_age)));
  } else {
    if (update.signed_records.empty()) return {};
    update.checkpoint = {};
  }
  Bytes reply{static_cast<std::uint8_t>(PacketType::index_reply)};
  append_bytes(reply, encode_message<ReplyMessage>(update));
  return reply;
}

std::optional<IndexUpdate> parse_index_reply(ByteView datagram) {
  if (!has_packet_type(datagram, PacketType::index_reply)) return std::nullopt;
  auto message = decode_message<ReplyMessage>(datagram.subspan(reply_header_size));
  IndexUpdate* update = message ? std::get_if<IndexUpdate>(&*message) : nullptr;
  if (update == nullptr) return std::nullopt;
  if (update->query_nonce == 0) update->checkpoint = {};
  return std::move(*update);
}

}  // namespace fogrelay::inline wire
