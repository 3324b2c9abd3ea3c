// One outgoing SRTP stream (RFC 3711) with the profile AES128_CM_HMAC_SHA1_80.
#pragma once

#include <nettle/aes.h>
#include <nettle/hmac.h>

#include "base/bytes.h"

namespace fogrelay::webrtc {

inline constexpr std::size_t rtp_header_size = 12;
inline constexpr std::size_t srtp_tag_size = 10;
inline constexpr std::uint32_t rtp_source_id = 1;

enum class SrtpProfile : std::uint16_t { aes_cm_hmac_sha1 = 1, aes_gcm = 7 };

[[nodiscard]] constexpr std::size_t get_tag_size(SrtpProfile profile) {
  return profile == SrtpProfile::aes_gcm ? 16 : srtp_tag_size;
}
// A shorter salt is the start of an SrtpSalt, and the rest is zero.
[[nodiscard]] constexpr std::size_t get_salt_size(SrtpProfile profile) {
  return profile == SrtpProfile::aes_gcm ? 12 : 14;
}

using SrtpSalt = std::array<std::uint8_t, 14>;

struct SrtpMasterKey {
  Key128 key{};
  SrtpSalt salt{};
};

struct SrtpSessionKeys {
  Key128 cipher_key{};
  std::array<std::uint8_t, 20> authentication_key{};
  SrtpSalt salt{};
};

[[nodiscard]] SrtpSessionKeys derive_session_keys(const SrtpMasterKey& master_key);

// `packet_index` is the rollover counter, then the 16-bit sequence number.
class SrtpCipher {
 public:
  SrtpCipher(const SrtpSessionKeys& keys, std::uint32_t source_id);

  void apply_keystream(std::uint64_t packet_index, ByteView source,
                       std::uint8_t* destination) const;
  [[nodiscard]] std::array<std::uint8_t, srtp_tag_size> compute_tag(std::uint64_t packet_index,
                                                                    ByteView packet);
  [[nodiscard]] std::uint32_t get_source_id() const { return source_id_; }

 private:
  aes128_ctx cipher_{};
  hmac_sha1_ctx authenticator_{};
  SrtpSalt salt_;
  std::uint32_t source_id_;
};

void write_rtp_header(std::uint8_t payload_type, std::uint64_t packet_index,
                      std::uint32_t timestamp, std::uint32_t source_id, MutableByteView buffer);

class RtpSender {
 public:
  virtual ~RtpSender() = default;
  // Writes the stream's next packet to the start of `buffer`, and returns it. `buffer` must also
  // have room for the header and the tag, and must not overlap `payload`.
  [[nodiscard]] virtual ByteView write_packet(std::uint8_t payload_type, std::uint32_t timestamp,
                                              ByteView payload, MutableByteView buffer) = 0;
};

class SrtpSender final : public RtpSender {
 public:
  explicit SrtpSender(const SrtpSessionKeys& keys, std::uint32_t source_id = rtp_source_id)
      : cipher_(keys, source_id) {}

  [[nodiscard]] ByteView write_packet(std::uint8_t payload_type, std::uint32_t timestamp,
                                      ByteView payload, MutableByteView buffer) override;

 private:
  SrtpCipher cipher_;
  std::uint64_t packet_index_ = 0;
};

}  // namespace fogrelay::webrtc
