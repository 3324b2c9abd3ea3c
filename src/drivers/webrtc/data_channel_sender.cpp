#include "drivers/webrtc/data_channel_sender.h"

#include "base/byte_writer.h"
#include "drivers/webrtc/sctp_receiver.h"

namespace fogrelay::webrtc {
namespace {

constexpr std::size_t checksum_offset = 8;
constexpr std::size_t chunk_offset = 12;
constexpr std::size_t data_header_size = 16;
constexpr std::size_t sack_header_size = 16;
constexpr std::uint8_t sack_type = 3;
constexpr std::uint32_t unordered_data_prefix = 0x0007'0000;  // The type and the flags.
constexpr std::uint32_t forward_tsn_header = 0xc000'0008;
constexpr std::uint32_t binary_protocol_id = 53;  // RFC 8831.

// A message counts as lost once this many later ones have arrived.
constexpr std::int32_t max_reordered_count = 16;
// Chromium 87 ignores a message that is 4,096 ahead, so after an outage it reports no later ones.
constexpr std::int32_t max_unacknowledged_count = 1024;

std::int32_t subtract_numbers(std::uint32_t left, std::uint32_t right) {
  return static_cast<std::int32_t>(left - right);
}

}  // namespace

ByteView DataChannelSender::write_message(ByteView message, MutableByteView buffer) {
  std::array<std::uint8_t, max_datagram_size> storage;  // NOLINT(*-member-init): written below.
  const std::size_t chunk_size = data_header_size + message.size();
  const MutableByteView packet =
      MutableByteView{storage}.first(chunk_offset + pad_to_word(chunk_size));
  std::ranges::fill(packet.last(4), 0);  // The padding.
  write_big_endian(packet.data(), header_);
  const std::array<std::uint32_t, 5> words{
      0, unordered_data_prefix | static_cast<std::uint32_t>(chunk_size), ++last_number_,
      std::uint32_t{data_channel_stream_id} << 16, binary_protocol_id};
  for (std::size_t index = 0; index < words.size(); ++index) {
    write_big_endian(&packet[checksum_offset + 4 * index], words[index]);
  }
  copy_bytes(message, packet.data() + chunk_offset + data_header_size);
  copy_bytes(compute_sctp_checksum(packet), &packet[checksum_offset]);
  return cipher_.write_record(RecordType::application_data, packet, buffer);
}

std::optional<Bytes> DataChannelSender::handle_packet(ByteView packet) {
  if (packet.size() < chunk_offset + sack_header_size || packet[chunk_offset] != sack_type) {
    return std::nullopt;
  }
  const ByteView chunk = packet.subspan(chunk_offset);
  const auto cumulative_number = read_big_endian<std::uint32_t>(&chunk[4]);
  const std::size_t gaps_end =
      sack_header_size + std::size_t{4} * read_big_endian<std::uint16_t>(&chunk[12]);
  const std::int32_t pending_count = subtract_numbers(last_number_, cumulative_number);
  if (gaps_end > chunk.size() || pending_count < 0) return std::nullopt;
  // Each gap block ends with the offset of its last received message.
  const std::int32_t received_offset =
      gaps_end > sack_header_size ? read_big_endian<std::uint16_t>(&chunk[gaps_end - 2]) : 0;
  const std::int32_t lost_offset =
      std::max(std::min(received_offset, pending_count) - max_reordered_count,
               pending_count - max_unacknowledged_count);
  if (lost_offset <= 0) return std::nullopt;
  const std::uint32_t lost_number = cumulative_number + lost_offset;
  // The previous packet may still be on its way.
  if (subtract_numbers(forwarded_number_, cumulative_number) > 0 &&
      subtract_numbers(lost_number, forwarded_number_) < max_reordered_count) {
    return std::nullopt;
  }
  forwarded_number_ = lost_number;
  Bytes reply;
  append_integer<std::uint64_t>(reply, header_);
  for (const std::uint32_t word : {0U, forward_tsn_header, lost_number}) {
    append_integer<std::uint32_t>(reply, word);
  }
  copy_bytes(compute_sctp_checksum(reply), &reply[checksum_offset]);
  return reply;
}

}  // namespace fogrelay::webrtc
