#include "drivers/webrtc/rtp_stream.h"

namespace fogrelay::webrtc {

void RtpStream::select_data_channel(const RecordCipher& cipher, std::uint64_t sctp_header) {
  const std::lock_guard lock{mutex_};
  channel_ = std::make_unique<DataChannelSender>(cipher, sctp_header);
  sender_.reset();
}

std::optional<Bytes> RtpStream::handle_sctp_packet(ByteView packet) {
  const std::lock_guard lock{mutex_};
  return channel_->handle_packet(packet);
}

void RtpStream::set_acknowledgement(const Acknowledgement& acknowledgement) {
  const std::lock_guard lock{mutex_};
  acknowledgement_ = acknowledgement;
  has_acknowledgement_.store(true, std::memory_order_relaxed);
}

std::optional<RtpStream::Acknowledgement> RtpStream::take_acknowledgement() {
  if (!has_acknowledgement_.load(std::memory_order_relaxed)) return std::nullopt;
  const std::lock_guard lock{mutex_};
  if (!has_acknowledgement_.exchange(false, std::memory_order_relaxed)) return std::nullopt;
  return acknowledgement_;
}

std::ptrdiff_t RtpStream::send_datagram(Network& network, const Address& destination,
                                        ByteView header, ByteView payload) {
  // NOLINTBEGIN(*-member-init): only the written bytes are read.
  std::array<std::uint8_t, max_datagram_size - srtp_overhead> plaintext;
  std::array<std::uint8_t, max_datagram_size + gcm_surcharge> ciphertext;
  // NOLINTEND(*-member-init)
  const std::size_t size = header.size() + payload.size();
  if (size < min_rtp_datagram_size || size > plaintext.size()) return 0;
  copy_bytes(payload, copy_bytes(header, plaintext.data()));

  std::unique_lock lock{mutex_};
  ByteView packet;
  if (!channel_) {
    const RtpPayload rtp = encoder_.encode_datagram({plaintext.data(), size});
    packet = sender_->write_packet(payload_type_, rtp.timestamp, rtp.bytes, ciphertext);
  } else if (size <= max_datagram_size - data_channel_overhead) {
    packet = channel_->write_message({plaintext.data(), size}, ciphertext);
  } else {
    return 0;
  }
  lock.unlock();  // `network` may run a queued task for this stream.
  network.send(peer_, packet, {});
  return static_cast<std::ptrdiff_t>(size + destination.get_browser_overhead()) -
         std::ssize(packet);
}

}  // namespace fogrelay::webrtc
