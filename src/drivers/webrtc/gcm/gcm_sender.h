// One outgoing SRTP stream with the profile AEAD_AES_128_GCM (RFC 7714). Only servers use it, so
// the static fog node omits this directory.
#pragma once

#include <memory>

#include "drivers/webrtc/srtp_sender.h"

namespace fogrelay::webrtc {

[[nodiscard]] SrtpSalt make_gcm_nonce(const SrtpSalt& session_salt, std::uint64_t packet_index);
[[nodiscard]] std::unique_ptr<RtpSender> create_gcm_sender(const SrtpMasterKey& master_key);

}  // namespace fogrelay::webrtc
