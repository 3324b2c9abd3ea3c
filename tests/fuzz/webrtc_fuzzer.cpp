// Feeds a sequence of arbitrary datagrams, each after its size, to the WebRTC parsers.
#include "base/node.h"
#include "drivers/webrtc/data_channel_sender.h"
#include "drivers/webrtc/dtls_handshake.h"
#include "drivers/webrtc/sctp_receiver.h"
#include "drivers/webrtc/stun.h"
#include "wire/rtp_payload.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fogrelay;
  using namespace fogrelay::webrtc;
  HelloAssembler assembler{0};
  std::optional<DtlsHandshake> handshake;
  RecordCipher cipher{{}, {}};
  SctpReceiver receiver;
  DataChannelSender sender{cipher, 0};
  Bytes record_buffer(max_datagram_size);
  RtpPayloadEncoder encoder;
  RtpPayloadDecoder paired_decoder;
  RtpPayloadDecoder decoder;
  for (ByteView input{data, size}; !input.empty() && input.size() > input[0];
       input = input.subspan(1 + input[0])) {
    Bytes datagram{input.begin() + 1, input.begin() + 1 + input[0]};
    (void)parse_binding_request(datagram, ice_password);
    (void)write_reverse_check({.username = to_string_view(datagram)}, ice_password);
    if (!handshake) handshake = DtlsHandshake::answer_hello({.bytes = datagram}, {}, true);
    if (handshake && handshake->get_hello_flight().size() > max_hello_flight_size) __builtin_trap();
    (void)decoder.decode_payload(0, datagram);
    (void)sender.write_message(datagram, record_buffer);
    (void)sender.handle_packet(datagram);
    for (const Bytes& message : receiver.handle_packet(datagram).messages) {
      if (message.empty() || message.size() > max_datagram_size) __builtin_trap();
    }
    for (ByteView remainder = datagram; const auto record = take_record(remainder);) {
      (void)cipher.open_record(*record);
      if (handshake) handshake->add_record(*record);
      const auto fragment = parse_hello_fragment(*record);
      if (!fragment) continue;
      (void)assembler.add_fragment(*fragment);
      if (fragment->cookie &&
          write_hello_verify_request(*fragment, Bytes(8)).size() > record->body.size()) {
        __builtin_trap();
      }
    }
    if (datagram.size() < min_rtp_datagram_size || (datagram[0] >> 4 != 5 && datagram[0] < 0xc0))
      continue;
    const RtpPayload payload = encoder.encode_datagram(datagram);
    const auto decoded = paired_decoder.decode_payload(payload.timestamp, payload.bytes);
    if (!decoded || !std::ranges::equal(*decoded, input.subspan(1, input[0]))) __builtin_trap();
  }
  if (handshake && handshake->has_client_flight() && handshake->finish_handshake())
    __builtin_trap();
  return 0;
}
