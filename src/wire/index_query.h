// Index queries: a player without a channel asks an edge for signed span records.
//
// Query: type (1), message size (1), an encoded IndexRequest, padding to index_query_size.
// Reply: type (1), an encoded IndexUpdate. It is never larger than the query. Neither is
// authenticated, so a reply has no checkpoint.
#pragma once

#include <optional>

#include "wire/stream_index.h"
#include "wire/stripe_packet.h"

namespace fogrelay::inline wire {

inline constexpr std::size_t index_query_size = 512;

[[nodiscard]] inline bool is_index_packet(ByteView prefix) {
  return has_packet_type(prefix, PacketType::index_query) ||
         has_packet_type(prefix, PacketType::index_reply);
}

[[nodiscard]] Bytes encode_index_query(const IndexRequest& request);
// Returns no bytes if `query` is malformed, or if `index` has none of the requested span records.
[[nodiscard]] Bytes answer_index_query(const StreamIndex& index, ByteView query);
// Verifies no record.
[[nodiscard]] std::optional<IndexUpdate> parse_index_reply(ByteView datagram);

}  // namespace fogrelay::inline wire
