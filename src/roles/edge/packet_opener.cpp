#include "roles/edge/packet_opener.h"

#include "base/byte_writer.h"
#include "wire/codec.h"
#include "wire/messages.h"

namespace fogrelay::edge {
namespace {

using namespace channel_packet;

// The output is the packet's header, the PeerIndex, and the plaintext.
constexpr std::size_t plaintext_offset = sealed_header_size + sizeof(PeerIndex);
// The Protocol Buffers key of a length-delimited field.
constexpr std::uint32_t repair_request_key =
    codec::get_field_number<ControlMessage, RepairRequest>() << 3 | 2;
static_assert(repair_request_key < 0x80, "the key must be a varint of one byte");

}  // namespace

DecodeResult PacketOpener::decode_datagram(ByteView datagram, Bytes& output) const {
  if (!has_packet_type(datagram, PacketType::sealed) || datagram.size() < sealed_header_size)
    return DecodeResult::not_decoded;
  const std::optional<Channel> channel = channels_.find_value(read_identifier(datagram));
  const std::optional<OpenedPacket> packet =
      channel ? open_packet(channel->client_key, datagram, sealed_header_size) : std::nullopt;
  if (!packet || packet->plaintext.empty()) return DecodeResult::not_decoded;
  append_bytes(output, datagram.first(sealed_header_size));
  append_integer<PeerIndex>(output, channel->peer);
  append_bytes(output, packet->plaintext);
  return packet->plaintext[0] == repair_request_key ? DecodeResult::sheddable
                                                    : DecodeResult::essential;
}

ChannelServer::OpenedMessage PacketOpener::read_message(ByteView bytes) {
  return {.peer = read_big_endian<PeerIndex>(&bytes[sealed_header_size]),
          .id = read_identifier(bytes),
          .packet = {read_big_endian<std::uint64_t>(&bytes[prefix_size]),
                     bytes.subspan(plaintext_offset)}};
}

}  // namespace fogrelay::edge
