#include "wire/stripe_packet.h"

#include <algorithm>

#include "base/invariant.h"
#include "wire/credentials.h"

namespace fogrelay::inline wire {
namespace {

constexpr std::uint8_t version_mask = 0x20;  // Zero in this version.
constexpr std::uint8_t long_flag = 0x10;
constexpr std::uint8_t repair_flag = 0x08;
constexpr std::uint8_t spare_flag = 0x04;
constexpr std::uint8_t omission_flags = repair_flag | spare_flag;
constexpr std::uint8_t first_half_flag = 0x02;
constexpr std::uint8_t second_half_flag = 0x01;
constexpr std::size_t tag_size = 4;
constexpr std::size_t max_half_count = 24;

bool needs_long_header(SequenceNumber sequence) {
  return sequence.get_index() < long_header_chunk_count;
}

std::size_t get_header_size(bool is_long) {
  return is_long ? long_stripe_header_size : short_stripe_header_size;
}

std::size_t get_max_data_size(const Settings& settings, SequenceNumber sequence,
                              std::size_t datagram_limit) {
  return std::min<std::size_t>(settings.max_packet_size - ipv4_udp_overhead, datagram_limit) -
         get_header_size(needs_long_header(sequence));
}

std::uint32_t compute_tag(const Key128& key, std::uint8_t flags, const StripeHeader& header,
                          std::size_t data_size) {
  std::array<std::uint8_t, 15> input{flags, header.session_id, header.stripe_index};
  write_big_endian(&input[3], header.sequence.value);
  write_big_endian(&input[11], static_cast<std::uint16_t>(data_size));
  write_big_endian(&input[13], header.track_id.value);
  return static_cast<std::uint32_t>(compute_short_mac(key, input));
}

std::uint8_t get_delivery_flags(const StripeHeader& header) {
  if (header.is_repair) return repair_flag;
  if (header.omits_next) return omission_flags;
  return header.has_spare_capacity ? spare_flag : 0;
}

void send_packet(Network& network, const Address& destination, const Key128& tag_key,
                 const StripeHeader& header, std::uint8_t half_flag, ByteView data) {
  const bool is_long = needs_long_header(header.sequence);
  const auto flags = static_cast<std::uint8_t>(
      stripe_packet_prefix | half_flag | (is_long ? long_flag : 0) | get_delivery_flags(header));
  std::array<std::uint8_t, long_stripe_header_size> bytes{flags, header.session_id,
                                                          header.stripe_index};
  if (is_long) {
    write_big_endian(&bytes[3], header.sequence.value);
  } else {
    write_big_endian(&bytes[3], static_cast<std::uint16_t>(header.sequence.value));
  }
  const std::size_t size = get_header_size(is_long);
  write_big_endian(&bytes[size - tag_size], compute_tag(tag_key, flags, header, data.size()));
  network.send(destination, {bytes.data(), size}, data);
}

}  // namespace

std::size_t get_max_stripe_size(const Settings& settings, SequenceNumber sequence) {
  // No stripe is split into more than two datagrams, and each must also reach a browser.
  return std::min(
      settings.datagrams_per_stripe * get_max_data_size(settings, sequence, max_datagram_size),
      2 * get_max_data_size(settings, sequence, max_datagram_size - data_channel_overhead));
}

std::size_t get_stripe_wire_size(const Settings& settings, SequenceNumber sequence,
                                 std::size_t stripe_size, std::size_t wire_overhead,
                                 std::size_t datagram_limit) {
  const std::size_t packet_count =
      stripe_size > get_max_data_size(settings, sequence, datagram_limit) ? 2 : 1;
  return stripe_size +
         packet_count * (wire_overhead + get_header_size(needs_long_header(sequence)));
}

void send_stripe(Network& network, const Address& destination, const Key128& tag_key,
                 const Settings& settings, const StripeHeader& header, ByteView stripe,
                 std::size_t datagram_limit) {
  if (stripe.size() <= get_max_data_size(settings, header.sequence, datagram_limit)) {
    send_packet(network, destination, tag_key, header, 0, stripe);
    return;
  }
  const std::size_t first_size = (stripe.size() + 1) / 2;
  if (first_size + get_header_size(needs_long_header(header.sequence)) > datagram_limit)
    return report_invariant_failure("half a stripe fits into a datagram");
  send_packet(network, destination, tag_key, header, first_half_flag, stripe.first(first_size));
  send_packet(network, destination, tag_key, header, second_half_flag, stripe.subspan(first_size));
}

std::optional<StripePacket> parse_stripe_packet(ByteView datagram) {
  if (!is_stripe_packet(datagram) || (datagram[0] & version_mask) != 0) return std::nullopt;
  const std::uint8_t flags = datagram[0];
  const bool is_long = (flags & long_flag) != 0;
  const std::size_t size = get_header_size(is_long);
  if (datagram.size() <= size || datagram.size() > max_datagram_size) return std::nullopt;
  const SequenceNumber sequence{is_long ? read_big_endian<std::uint64_t>(&datagram[3])
                                        : read_big_endian<std::uint16_t>(&datagram[3])};
  return StripePacket{.header = {.sequence = sequence,
                                 .stripe_index = datagram[2],
                                 .session_id = datagram[1],
                                 .is_repair = (flags & omission_flags) == repair_flag,
                                 .has_spare_capacity = (flags & omission_flags) == spare_flag,
                                 .omits_next = (flags & omission_flags) == omission_flags},
                      .is_long = is_long,
                      .flags = flags,
                      .tag = read_big_endian<std::uint32_t>(&datagram[size - tag_size]),
                      .data = datagram.subspan(size)};
}

bool StripePacket::is_first_half() const { return (flags & first_half_flag) != 0; }

SequenceNumber StripePacket::expand_sequence(SequenceNumber reference) const {
  const auto distance = static_cast<std::int16_t>(header.sequence.value - reference.value);
  return {reference.value + static_cast<std::uint64_t>(distance)};
}

bool StripePacket::has_valid_tag(const Key128& tag_key, TrackId track_id,
                                 SequenceNumber sequence) const {
  StripeHeader whole_header = header;
  whole_header.sequence = sequence;
  whole_header.track_id = track_id;
  return compute_tag(tag_key, flags, whole_header, data.size()) == tag;
}

void StripeReceiver::add_reference(SequenceNumber sequence) {
  if (sequence.get_epoch() > references_[0].get_epoch()) references_[1] = references_[0];
  const bool is_newest_epoch = sequence.get_epoch() >= references_[0].get_epoch();
  SequenceNumber& reference = references_[is_newest_epoch ? 0 : 1];
  reference = std::max(reference, sequence);
}

std::optional<Stripe> StripeReceiver::receive_packet(const StripePacket& packet,
                                                     const Key128& tag_key) {
  StripeHeader header = packet.header;
  header.track_id = track_id_;
  const auto has_valid_tag = [&] {
    return packet.has_valid_tag(tag_key, track_id_, header.sequence);
  };
  const auto expands_from = [&](SequenceNumber reference) {
    header.sequence = packet.expand_sequence(reference);
    return reference.is_set() && has_valid_tag();
  };
  if (!(packet.is_long ? has_valid_tag() : std::ranges::any_of(references_, expands_from))) {
    return std::nullopt;
  }
  add_reference(header.sequence);
  if ((packet.flags & (first_half_flag | second_half_flag)) == 0)
    return Stripe{header, packet.data};
  return join_halves(header, (packet.flags & second_half_flag) != 0, packet.data);
}

std::optional<Stripe> StripeReceiver::join_halves(const StripeHeader& header, bool is_second,
                                                  ByteView data) {
  const auto other = std::ranges::find_if(halves_, [&](const Half& half) {
    return half.sequence == header.sequence && half.stripe_index == header.stripe_index &&
           half.is_second != is_second;
  });
  if (other == halves_.end()) {
    // An unused entry has no sequence number, so it is the minimum.
    auto entry = std::ranges::min_element(halves_, {}, &Half::sequence);
    if (entry == halves_.end() || (entry->sequence.is_set() && halves_.size() < max_half_count)) {
      entry = halves_.emplace(halves_.end());
    }
    entry->sequence = header.sequence;
    entry->stripe_index = header.stripe_index;
    entry->is_second = is_second;
    entry->data.assign(data.begin(), data.end());
    return std::nullopt;
  }
  joined_.swap(other->data);
  joined_.insert(is_second ? joined_.end() : joined_.begin(), data.begin(), data.end());
  other->sequence = {};
  return Stripe{header, joined_};
}

}  // namespace fogrelay::inline wire
