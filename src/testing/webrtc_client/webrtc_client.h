// A browser's end of one WebRTC connection, for tests and benchmarks. It takes DTLS from OpenSSL
// and SRTP from libsrtp, so that they check the driver's framing.
#pragma once

#include <openssl/types.h>

#include <memory>

#include "base/node.h"
#include "drivers/webrtc/dtls_record.h"
#include "testing/webrtc_client/srtp_receiver.h"
#include "wire/rtp_payload.h"

namespace fogrelay::webrtc_client {

inline constexpr std::uint8_t opus_payload_type = 109;

[[nodiscard]] Bytes write_ice_check(std::string_view username = "fogr:peer");
[[nodiscard]] Bytes write_sctp_packet(std::uint8_t chunk_type, std::uint8_t flags, ByteView value);
// The default `flags` mark an unordered message in one chunk.
[[nodiscard]] Bytes write_sctp_data(std::uint32_t sequence_number, ByteView data,
                                    std::uint8_t flags = 7,
                                    std::uint16_t stream_id = opus_payload_type);

class WebRtcClient {
 public:
  struct Options {
    // Chromium's and Firefox's hellos have several fragments. A short one needs a cookie.
    bool has_large_hello = true;
    // Of a DTLS flight, by the system's clock. It doubles with each retransmission.
    Duration first_retry_interval = 10min;
    // libsrtp and OpenSSL's record layer check the driver independently, but take up to ten times
    // as long as its own code, which otherwise replaces them after the handshake.
    bool uses_independent_libraries = true;
    std::uint16_t stream_id = opus_payload_type;  // Or webrtc::data_channel_stream_id.
  };

  // Sends the first hello. `network` must outlive *this.
  WebRtcClient(Network& network, const Address& server, const Options& options);
  WebRtcClient(const WebRtcClient&) = delete;
  WebRtcClient& operator=(const WebRtcClient&) = delete;

  // Returns the role's datagram, if `datagram` holds one. It is valid until the next call. Throws
  // std::runtime_error for an invalid SRTP packet.
  [[nodiscard]] std::optional<ByteView> handle_datagram(ByteView datagram);
  // Repeats the last DTLS flight if it is overdue, and the SCTP INIT after a second, as browsers
  // do.
  void retransmit_setup(TimePoint now);
  // No effect before is_open().
  void send_datagram(ByteView datagram);
  void close_connection();
  [[nodiscard]] bool is_open() const { return is_open_; }
  // The SHA-256 of the server's certificate. Requires is_open().
  [[nodiscard]] Key256 get_fingerprint() const;

 private:
  void start_association();
  void handle_sctp_chunk(std::uint8_t type);
  void send_sctp_packet(ByteView packet);
  void flush_records();
  void create_record_cipher();
  void send_record(webrtc::RecordType type, ByteView plaintext);
  // Returns true if it holds a message, which is then in message_.
  [[nodiscard]] bool handle_sctp_packet(ByteView packet);

  Network& network_;
  Address server_;
  Options options_;
  std::optional<TimePoint> init_time_;
  std::shared_ptr<SSL> dtls_;
  std::optional<webrtc::RecordCipher> cipher_;  // If it is set, dtls_ handles no records.
  webrtc::SrtpProfile profile_{};
  SrtpReceiver unprotect_packet_;  // Set once the handshake has ended.
  RtpPayloadDecoder decoder_;
  Bytes message_;  // The latest one of the data channel.
  std::uint32_t sequence_number_ = 0;
  bool is_open_ = false;
};

}  // namespace fogrelay::webrtc_client
