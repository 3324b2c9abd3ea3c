#include "wire/rtp_payload.h"

#include <algorithm>

#include "wire/stripe_packet.h"

namespace fogrelay::inline wire {
namespace {

constexpr std::size_t timestamp_offset = 5;
// A compressed header is a context id and the sequence's low byte. On a connection with one context
// it is single_context_prefix plus the sequence's low 6 bits. No datagram starts with either.
constexpr std::uint8_t context_count = 64;
constexpr std::uint8_t single_context_prefix = 0x80;
constexpr std::uint8_t prefix_mask = 0xc0;
constexpr std::uint8_t context_repeat_count = 3;
constexpr std::uint16_t refresh_chunk_count = 16;

// Repairs are out of order, and the stripe index of an edge's session 0 changes in each packet.
bool defines_context(ByteView datagram) {
  const std::optional<StripePacket> packet = parse_stripe_packet(datagram);
  return packet && !packet->is_long && !packet->header.is_repair && packet->header.session_id != 0;
}

StripeContext& get_context(StripeContexts& contexts, std::uint8_t session_id) {
  for (StripeContext& context : contexts) {
    if (context.prefix[1] % context_count == session_id % context_count) return context;
  }
  return contexts.emplace_back(StripeContext{.prefix = {0, session_id}});
}

// Returns true if the context implies the header of `datagram`. Otherwise updates the context.
bool match_context(StripeContext& context, ByteView datagram) {
  const std::array prefix{datagram[0], datagram[1], datagram[2]};
  const auto sequence = read_big_endian<std::uint16_t>(&datagram[3]);
  if (prefix != context.prefix) context = {prefix};
  if (context.sent_count < context_repeat_count) {
    ++context.sent_count;
  } else if (static_cast<std::uint16_t>(sequence - context.sequence) < refresh_chunk_count) {
    return true;
  }
  context.sequence = sequence;
  return false;
}

}  // namespace

RtpPayload RtpPayloadEncoder::encode_datagram(MutableByteView datagram) {
  const auto timestamp = read_big_endian<std::uint32_t>(&datagram[timestamp_offset]);
  if (defines_context(datagram) && match_context(get_context(contexts_, datagram[1]), datagram)) {
    const bool has_one_context = contexts_.size() == 1;
    const MutableByteView bytes =
        datagram.subspan(min_rtp_datagram_size - (has_one_context ? 1 : 2));
    if (has_one_context) {
      bytes[0] = single_context_prefix | (datagram[4] & ~prefix_mask);
    } else {
      bytes[0] = datagram[1] % context_count;
      bytes[1] = datagram[4];
    }
    return {timestamp, bytes};
  }
  std::shift_right(datagram.begin(), datagram.begin() + min_rtp_datagram_size, sizeof(timestamp));
  return {timestamp, datagram.subspan(sizeof(timestamp))};
}

std::optional<ByteView> RtpPayloadDecoder::decode_payload(std::uint32_t rtp_timestamp,
                                                          ByteView payload) {
  if (payload.empty()) return std::nullopt;
  const bool has_one_context = (payload[0] & prefix_mask) == single_context_prefix;
  const bool is_compressed = has_one_context || payload[0] < context_count;
  const std::size_t header_size = has_one_context ? 1 : is_compressed ? 2 : timestamp_offset;
  if (has_one_context && contexts_.empty()) return std::nullopt;
  if (payload.size() < header_size) return std::nullopt;
  const ByteView body = payload.subspan(header_size);
  if (min_rtp_datagram_size + body.size() > max_datagram_size) return std::nullopt;
  // One buffer for all connections stays in the processor's cache.
  thread_local std::array<std::uint8_t, max_datagram_size> buffer;
  const MutableByteView datagram{buffer.data(), min_rtp_datagram_size + body.size()};
  copy_bytes(body, copy_bytes(to_big_endian(rtp_timestamp), &datagram[timestamp_offset]));

  if (is_compressed) {
    StripeContext& context =
        has_one_context ? contexts_.front() : get_context(contexts_, payload[0]);
    if (!is_stripe_packet(context.prefix)) return std::nullopt;
    // Packets may be reordered.
    const unsigned min_sequence = context.sequence - refresh_chunk_count;
    const unsigned distance =
        (payload[header_size - 1] - min_sequence) % (has_one_context ? 64 : 256);
    context.sequence = static_cast<std::uint16_t>(min_sequence + distance);
    write_big_endian(copy_bytes(context.prefix, datagram.data()), context.sequence);
    return datagram;
  }
  copy_bytes(payload.first(header_size), datagram.data());
  if (defines_context(datagram)) {
    get_context(contexts_, payload[1]) = {{payload[0], payload[1], payload[2]},
                                          read_big_endian<std::uint16_t>(&payload[3])};
  }
  if (std::ranges::equal(datagram, echo_request)) return std::nullopt;
  return datagram;
}

}  // namespace fogrelay::inline wire
