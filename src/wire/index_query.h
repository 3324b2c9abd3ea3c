// Index queries: a player without a channel asks an edge for signed span records.
//
// Query: type (1), message size (1), an encoded IndexRequest, padding to index_query_size.
// Reply: type (1), an encoded IndexUpdate. It is never larger than the query. Neither is
// authenticated, so a reply has a checkpoint only together with the random query_nonce of its
// query. That checkpoint names the newest chunk whose deadline had passed expiry_age ago.
#pragma once

#include <functional>
#include <optional>

#include "wire/stream_index.h"
#include "wire/stripe_packet.h"

namespace fogrelay::inline wire {

inline constexpr std::size_t index_query_size = 512;
inline constexpr Duration max_expiry_age = 30s;  // An edge names no chunk for a higher one.

[[nodiscard]] inline bool is_index_packet(ByteView prefix) {
  return has_packet_type(prefix, PacketType::index_query) ||
         has_packet_type(prefix, PacketType::index_reply);
}

[[nodiscard]] Bytes encode_index_query(const IndexRequest& request);
using ExpiredSequenceFinder = std::function<SequenceNumber(TrackId track_id, Duration age)>;
// Returns no bytes if `query` is malformed, or if it has no nonce and `index` has none of the
// requested span records.
[[nodiscard]] Bytes answer_index_query(const StreamIndex& index, ByteView query,
                                       const ExpiredSequenceFinder& find_expired_sequence = {});
// Verifies neither the records nor the nonce.
[[nodiscard]] std::optional<IndexUpdate> parse_index_reply(ByteView datagram);

}  // namespace fogrelay::inline wire
