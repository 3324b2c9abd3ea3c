// The direction of a WebRTC connection from the node to the browser: RTP packets, unless the
// browser selects its data channel.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "base/node.h"
#include "drivers/webrtc/data_channel_sender.h"
#include "drivers/webrtc/srtp_sender.h"
#include "wire/rtp_payload.h"

namespace fogrelay::webrtc {

// Thread-safe, so that an edge's sending threads do the encryption.
class RtpStream {
 public:
  RtpStream(const Address& peer, std::unique_ptr<RtpSender> sender)
      : peer_(peer), sender_(std::move(sender)) {}

  // Keeps the low 7 bits.
  void set_payload_type(std::uint16_t payload_type) { payload_type_ = payload_type & 0x7fU; }
  // Has no effect after the first call.
  void select_data_channel(const RecordCipher& cipher, std::uint64_t sctp_header);
  [[nodiscard]] Transport get_transport() const { return transport_; }
  // See DataChannelSender::handle_packet.
  [[nodiscard]] std::optional<Bytes> handle_sctp_packet(ByteView packet);
  // Returns how many bytes of destination.get_browser_overhead() the packet has saved. Header
  // compression saves some, and the tag of AES-GCM exceeds it.
  std::ptrdiff_t send_datagram(Network& network, const Address& destination, ByteView header,
                               ByteView payload);
  // Records that the node has sent what only an accepted peer gets.
  void mark_served() { was_served_.store(true, std::memory_order_relaxed); }
  // True if mark_served has been called since the last call.
  [[nodiscard]] bool take_served_mark() { return was_served_ && was_served_.exchange(false); }

 private:
  Address peer_;
  std::atomic<std::uint8_t> payload_type_ = 0;
  std::atomic<bool> was_served_ = false;
  std::atomic<Transport> transport_ = Transport::webrtc;
  std::mutex mutex_;
  RtpPayloadEncoder encoder_;
  std::unique_ptr<RtpSender> sender_;
  std::unique_ptr<DataChannelSender> channel_;  // If it is set, sender_ is not.
};

}  // namespace fogrelay::webrtc
