// Reads the unencrypted headers of the datagrams that the harness carries.
#pragma once

#include <algorithm>

#include "wire/channel_packet.h"
#include "wire/denial.h"
#include "wire/index_query.h"
#include "wire/stripe_packet.h"

namespace fogrelay::checker {

// A hello or a cookie: the part of a handshake that carries no message.
[[nodiscard]] inline bool is_handshake_packet(ByteView prefix) {
  return has_packet_type(prefix, PacketType::hello) || has_packet_type(prefix, PacketType::cookie);
}

// Leaves out stripes, and the probes of NATs and paths.
[[nodiscard]] inline bool is_channel_packet(ByteView prefix) {
  constexpr std::array types{
      PacketType::hello, PacketType::cookie, PacketType::connect,      PacketType::sealed,
      PacketType::reset, PacketType::denial, PacketType::sealed_reply, PacketType::priority_sealed};
  return std::ranges::any_of(types, [&](PacketType type) { return has_packet_type(prefix, type); });
}

[[nodiscard]] inline std::optional<DenialCause> read_denial_cause(ByteView datagram) {
  if (!has_packet_type(datagram, PacketType::denial) ||
      datagram.size() <= channel_packet::prefix_size)
    return std::nullopt;
  return static_cast<DenialCause>(datagram[channel_packet::prefix_size]);
}

// The end of a sealed packet's MAC, which distinguishes it from others sent at the same time.
[[nodiscard]] inline std::uint32_t get_packet_tag(ByteView datagram) {
  constexpr std::size_t size = sizeof(std::uint32_t);
  return datagram.size() < size ? 0 : read_big_endian<std::uint32_t>(datagram.last(size).data());
}

// `prefix` may end after the header. A short header yields a sequence number of epoch 0.
[[nodiscard]] inline std::optional<StripeHeader> read_stripe_header(ByteView prefix) {
  if (!is_stripe_packet(prefix) || prefix.size() < short_stripe_header_size) return std::nullopt;
  std::array<std::uint8_t, 2 * long_stripe_header_size> datagram{};
  if (prefix.size() < datagram.size()) {
    copy_bytes(prefix, datagram.data());
    prefix = datagram;
  }
  const std::optional<StripePacket> packet = parse_stripe_packet(prefix);
  return packet ? std::optional{packet->header} : std::nullopt;
}

// A stripe that exceeds a path's datagram limit is sent in two halves.
enum class StripePart : std::uint8_t { whole, second_half, first_half };

[[nodiscard]] inline StripePart get_stripe_part(ByteView stripe_packet) {
  constexpr std::uint8_t half_flags = 0x03;
  return static_cast<StripePart>(stripe_packet[0] & half_flags);
}

// An edge has no subscriptions, and puts the track in the session id.
[[nodiscard]] inline TrackId get_edge_stripe_track(const StripeHeader& header) {
  return {header.session_id};
}

// The highest sequence number of a track in one node's messages and stripe headers.
class SequenceTracker {
 public:
  void add_sequence(SequenceNumber sequence) {
    if (sequence.get_epoch() > latest_.get_epoch()) previous_ = latest_;
    latest_ = std::max(latest_, sequence);
  }

  // Returns the whole sequence number, which is not set if a short header cannot be expanded.
  // `sender_sequence`, if set, is the highest that the stripe's sender has named. Without
  // `is_latest_recent`, the current epoch may be far ahead of get_latest().
  [[nodiscard]] SequenceNumber get_sequence(const StripeHeader& header,
                                            SequenceNumber sender_sequence = {},
                                            bool is_latest_recent = false) const {
    SequenceNumber sequence = header.sequence;
    if (sequence.get_epoch() == 0) {
      // While an epoch is far from using short headers, they belong to the one before.
      const bool is_of_previous_epoch =
          previous_.is_set() && latest_.get_index() < long_header_chunk_count / 2;
      const SequenceNumber reference = is_of_previous_epoch ? previous_ : latest_;
      if (!reference.is_set()) return {};
      sequence = expand_sequence(sequence, reference);
      // A sender's TCP stream may lag by a whole epoch.
      if (sequence > latest_ && sender_sequence.is_set() &&
          sender_sequence.get_epoch() < latest_.get_epoch()) {
        sequence = expand_sequence(sequence, sender_sequence);
      }
      // The sender may have named no chunk yet, or the new epoch on another connection.
      if (sequence > latest_.get_next() && latest_.get_index() < long_header_chunk_count &&
          previous_.is_set() && is_latest_recent) {
        const SequenceNumber earlier = expand_sequence(sequence, previous_);
        if (earlier <= previous_ &&
            previous_.value - earlier.value < sequence.value - latest_.value)
          return earlier;
      }
    }
    return sequence;
  }

  SequenceNumber add_stripe(const StripeHeader& header, SequenceNumber sender_sequence = {},
                            bool is_latest_recent = false) {
    const SequenceNumber sequence = get_sequence(header, sender_sequence, is_latest_recent);
    add_sequence(sequence);
    return sequence;
  }

  [[nodiscard]] SequenceNumber get_latest() const { return latest_; }

 private:
  static SequenceNumber expand_sequence(SequenceNumber low_bits, SequenceNumber reference) {
    const auto distance = static_cast<std::int16_t>(low_bits.value - reference.value);
    return {reference.value + static_cast<std::uint64_t>(distance)};
  }

  SequenceNumber latest_;
  SequenceNumber previous_;  // The highest of the epoch before.
};

}  // namespace fogrelay::checker
