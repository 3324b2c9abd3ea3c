// The direction of a WebRTC connection from the node to the browser.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "base/node.h"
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
  // Returns how many bytes of srtp_overhead the packet has saved. Header compression saves some,
  // and the tag of AES-GCM exceeds it.
  std::ptrdiff_t send_datagram(Network& network, ByteView header, ByteView payload);
  // Records that the node has sent what only an accepted peer gets.
  void mark_served() { was_served_.store(true, std::memory_order_relaxed); }
  // True if mark_served has been called since the last call.
  [[nodiscard]] bool take_served_mark() { return was_served_ && was_served_.exchange(false); }

 private:
  Address peer_;
  std::atomic<std::uint8_t> payload_type_ = 0;
  std::atomic<bool> was_served_ = false;
  std::mutex mutex_;
  RtpPayloadEncoder encoder_;
  std::unique_ptr<RtpSender> sender_;
};

}  // namespace fogrelay::webrtc
