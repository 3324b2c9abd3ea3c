#include "drivers/webrtc/rtp_stream.h"

#include "policy/browser_cost.h"

namespace fogrelay::webrtc {

std::ptrdiff_t RtpStream::send_datagram(Network& network, ByteView header, ByteView payload) {
  // NOLINTBEGIN(*-member-init): only the written bytes are read.
  std::array<std::uint8_t, max_datagram_size - srtp_overhead> plaintext;
  std::array<std::uint8_t, max_datagram_size + gcm_surcharge> ciphertext;
  // NOLINTEND(*-member-init)
  const std::size_t size = header.size() + payload.size();
  if (size < min_rtp_datagram_size || size > plaintext.size()) return 0;
  copy_bytes(payload, copy_bytes(header, plaintext.data()));

  std::unique_lock lock{mutex_};
  const RtpPayload rtp = encoder_.encode_datagram({plaintext.data(), size});
  const ByteView packet =
      sender_->write_packet(payload_type_, rtp.timestamp, rtp.bytes, ciphertext);
  lock.unlock();  // `network` may run a queued task for this stream.
  network.send(peer_, packet, {});
  return static_cast<std::ptrdiff_t>(size + srtp_overhead) - std::ssize(packet);
}

}  // namespace fogrelay::webrtc
