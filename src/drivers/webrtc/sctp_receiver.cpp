#include "drivers/webrtc/sctp_receiver.h"

#include <bit>
#include <boost/crc.hpp>
#include <utility>

#include "base/byte_writer.h"
#include "base/node.h"

namespace fogrelay::webrtc {
namespace {

constexpr std::size_t packet_header_size = 12;
constexpr std::size_t chunk_header_size = 4;
constexpr std::size_t data_header_size = 12;
constexpr std::size_t init_header_size = 16;

constexpr std::uint8_t data_type = 0;
constexpr std::uint8_t init_type = 1;
constexpr std::uint8_t init_ack_type = 2;
constexpr std::uint8_t sack_type = 3;
constexpr std::uint8_t heartbeat_type = 4;
constexpr std::uint8_t heartbeat_ack_type = 5;
constexpr std::uint8_t cookie_echo_type = 10;
constexpr std::uint8_t cookie_ack_type = 11;
constexpr std::uint8_t forward_tsn_type = 192;

constexpr std::uint8_t last_fragment_flag = 1;
constexpr std::uint8_t first_fragment_flag = 2;
constexpr std::uint32_t receive_window_size = 128 << 10;
// After a retransmission timeout, the sender's window is one packet of about 1,200 bytes.
constexpr std::uint32_t max_unacknowledged_size = 600;

Bytes write_init_fields(bool has_state_cookie) {
  Bytes value;
  const auto append_words = [&](std::initializer_list<std::uint32_t> words) {
    for (const std::uint32_t word : words) append_integer<std::uint32_t>(value, word);
  };
  append_words({
      1U,  // The verification tag.
      receive_window_size,
      0xffff'ffffU,  // 65,535 streams in each direction.
      1U,            // The first sequence number.
  });
  if (has_state_cookie) append_words({0x0007'0008U, 0U});
  append_words({0xc000'0004U});  // FORWARD TSN is supported (RFC 3758).
  return value;
}

}  // namespace

std::array<std::uint8_t, 4> compute_sctp_checksum(ByteView packet) {
  boost::crc_optimal<32, 0x1edc6f41, 0xffffffff, 0xffffffff, true, true> crc;
  crc.process_bytes(packet.data(), packet.size());
  auto checksum = to_big_endian<std::uint32_t>(crc.checksum());
  std::ranges::reverse(checksum);
  return checksum;
}

SctpResult SctpReceiver::handle_packet(ByteView packet, bool may_delay) {
  SctpResult result;
  bool needs_acknowledgement = false;
  for (std::size_t offset = packet_header_size; offset + chunk_header_size <= packet.size();) {
    const ByteView chunk = packet.subspan(offset);
    const std::size_t size = read_big_endian<std::uint16_t>(&chunk[2]);
    if (size < chunk_header_size || size > chunk.size()) break;
    offset += pad_to_word(size);
    const std::uint8_t type = chunk[0];
    const ByteView value = chunk.first(size).subspan(chunk_header_size);
    ports_ = std::rotl(read_big_endian<std::uint32_t>(packet.data()), 16);
    // Each control chunk replaces the replies, so a packet with many cannot draw as many.
    if (type == data_type && value.size() > data_header_size) {
      if (auto message = handle_data(chunk[1], value))
        result.messages.push_back(*std::move(message));
      needs_acknowledgement = true;
    } else if (type == forward_tsn_type && value.size() >= sizeof(std::uint32_t)) {
      acknowledge_through(read_big_endian<std::uint32_t>(value.data()));
      needs_acknowledgement = true;
    } else if ((type == init_type || (type == init_ack_type && !has_peer_init_)) &&
               value.size() >= init_header_size) {
      has_peer_init_ = true;
      peer_tag_ = read_big_endian<std::uint32_t>(value.data());
      acknowledged_number_ = read_big_endian<std::uint32_t>(&value[12]) - 1;
      result.replies = write_setup_packets();
    } else if (type == cookie_echo_type) {
      is_established_ = true;
      result.replies = {write_packet(cookie_ack_type, {})};
    } else if (type == heartbeat_type) {
      result.replies = {write_packet(heartbeat_ack_type, value)};
    }
  }
  if (!needs_acknowledgement) return result;
  const bool is_first = unacknowledged_size_ == 0;
  unacknowledged_size_ += static_cast<std::uint32_t>(packet.size());
  // The association's first data is acknowledged at once (RFC 9260, section 5.1).
  if (std::exchange(has_data_, true) && may_delay &&
      unacknowledged_size_ <= max_unacknowledged_size) {
    result.starts_timer = is_first;
  } else {
    result.replies.push_back(std::move(take_acknowledgement().front()));
  }
  is_established_ = true;
  return result;
}

Bytes SctpReceiver::write_acknowledgement() const {
  if (unacknowledged_size_ == 0) return {};
  std::array<std::uint8_t, 12> value{};
  write_big_endian(value.data(), acknowledged_number_);
  write_big_endian(&value[4], receive_window_size);
  return write_packet(sack_type, value);
}

std::vector<Bytes> SctpReceiver::take_acknowledgement() {
  std::vector<Bytes> packets;
  if (unacknowledged_size_ > 0) packets.push_back(write_acknowledgement());
  unacknowledged_size_ = 0;
  return packets;
}

std::vector<Bytes> SctpReceiver::write_setup_packets() const {
  if (!has_peer_init_) return {write_packet(init_type, write_init_fields(false))};
  // A COOKIE ACK that does not wait for the COOKIE ECHO saves a round trip.
  return {write_packet(init_ack_type, write_init_fields(true)), write_packet(cookie_ack_type, {})};
}

std::optional<Bytes> SctpReceiver::handle_data(std::uint8_t flags, ByteView value) {
  const auto number = read_big_endian<std::uint32_t>(value.data());
  acknowledge_through(number);
  const ByteView fragment = value.subspan(data_header_size);
  Bytes message = std::exchange(partial_message_, {});
  if ((flags & first_fragment_flag) != 0) {
    message.clear();
  } else if (message.empty() || number != fragment_number_ + 1) {
    return std::nullopt;
  }
  if (message.size() + fragment.size() > max_datagram_size) return std::nullopt;
  append_bytes(message, fragment);
  stream_id_ = read_big_endian<std::uint16_t>(&value[4]);
  if ((flags & last_fragment_flag) != 0) return message;
  fragment_number_ = number;
  partial_message_ = std::move(message);
  return std::nullopt;
}

// Lost chunks are acknowledged too, since the sender would only abandon them.
void SctpReceiver::acknowledge_through(std::uint32_t sequence_number) {
  if (static_cast<std::int32_t>(sequence_number - acknowledged_number_) > 0) {
    acknowledged_number_ = sequence_number;
  }
}

Bytes SctpReceiver::write_packet(std::uint8_t type, ByteView value) const {
  Bytes reply;
  reply.reserve(pad_to_word(packet_header_size + chunk_header_size + value.size()));
  append_integer<std::uint32_t>(reply, ports_);
  append_integer<std::uint32_t>(reply, peer_tag_);
  append_integer<std::uint32_t>(reply, 0);
  append_integer<std::uint32_t>(reply,
                                std::size_t{type} << 24 | (chunk_header_size + value.size()));
  append_bytes(reply, value);
  reply.resize(pad_to_word(reply.size()));
  copy_bytes(compute_sctp_checksum(reply), &reply[8]);
  return reply;
}

}  // namespace fogrelay::webrtc
