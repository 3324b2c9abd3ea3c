// The direction of a WebRTC connection from the node to the browser: RTP packets, unless the
// browser selects its data channel.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "base/node.h"
#include "base/prefetch.h"
#include "drivers/webrtc/data_channel_sender.h"
#include "drivers/webrtc/srtp_sender.h"
#include "policy/browser_cost.h"
#include "wire/rtp_payload.h"

namespace fogrelay::webrtc {

// Thread-safe, so that an edge's sending threads do the encryption.
class RtpStream {
 public:
  // A DTLS record with an SCTP SACK.
  using Acknowledgement = std::array<std::uint8_t, sctp_acknowledgement_size - ipv4_udp_overhead>;

  RtpStream(const Address& peer, std::unique_ptr<RtpSender> sender)
      : peer_(peer), sender_(std::move(sender)), sender_address_(sender_.get()) {}

  // Keeps the low 7 bits.
  void set_payload_type(std::uint16_t payload_type) { payload_type_ = payload_type & 0x7fU; }
  // Call it at most once.
  void select_data_channel(const RecordCipher& cipher, std::uint64_t sctp_header);
  // See DataChannelSender::handle_packet. It needs select_data_channel.
  [[nodiscard]] std::optional<Bytes> handle_sctp_packet(ByteView packet);
  // Returns how many bytes of destination.get_browser_overhead() the packet has saved. Header
  // compression saves some, and the tag of AES-GCM exceeds it.
  std::ptrdiff_t send_datagram(Network& network, const Address& destination, ByteView header,
                               ByteView payload);
  // A delayed acknowledgement that follows another datagram shares its send call, as the last
  // segment of a GSO buffer. It replaces any earlier one.
  void set_acknowledgement(const Acknowledgement& acknowledgement);
  [[nodiscard]] std::optional<Acknowledgement> take_acknowledgement();
  void prefetch_sender() const {
    prefetch_line(sender_address_);
    prefetch_line(static_cast<const char*>(sender_address_) + gcm_sender_size - 1);
  }
  // Records that the node has sent what only an accepted peer gets.
  void mark_served() { was_served_.store(true, std::memory_order_relaxed); }
  // True if mark_served has been called since the last call.
  [[nodiscard]] bool take_served_mark() { return was_served_ && was_served_.exchange(false); }

 private:
  static constexpr std::size_t gcm_sender_size = 48;

  Address peer_;
  std::atomic<std::uint8_t> payload_type_ = 0;
  std::atomic<bool> was_served_ = false;
  std::atomic<bool> has_acknowledgement_ = false;  // Written under mutex_.
  std::mutex mutex_;
  Acknowledgement acknowledgement_{};
  RtpPayloadEncoder encoder_;
  std::unique_ptr<RtpSender> sender_;
  const void* sender_address_;  // Only for prefetching, which needs no lock. It may be dangling.
  std::unique_ptr<DataChannelSender> channel_;  // If it is set, sender_ is not.
};

}  // namespace fogrelay::webrtc
