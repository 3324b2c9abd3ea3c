#include "testing/webrtc_client/srtp_receiver.h"

#include <srtp2/srtp.h>

#include <algorithm>
#include <memory>

#include "base/byte_writer.h"

namespace fogrelay::webrtc_client {

SrtpReceiver create_libsrtp_receiver(const webrtc::SrtpMasterKey& key) {
  [[maybe_unused]] static const srtp_err_status_t status = srtp_init();
  Bytes key_and_salt{key.key.begin(), key.key.end()};
  append_bytes(key_and_salt, key.salt);
  srtp_policy_t policy{.ssrc = {ssrc_specific, webrtc::rtp_source_id}, .key = key_and_salt.data()};
  srtp_crypto_policy_set_rtp_default(&policy.rtp);
  srtp_crypto_policy_set_rtcp_default(&policy.rtcp);
  srtp_t session = nullptr;
  srtp_create(&session, &policy);
  return [owner = std::shared_ptr<srtp_ctx_t>{session, srtp_dealloc}](MutableByteView packet) {
    int size = static_cast<int>(packet.size());
    return srtp_unprotect(owner.get(), packet.data(), &size) == srtp_err_status_ok;
  };
}

SrtpReceiver create_fast_receiver(const webrtc::SrtpMasterKey& key) {
  return [cipher = webrtc::SrtpCipher{webrtc::derive_session_keys(key), webrtc::rtp_source_id},
          index = std::uint64_t{0}](MutableByteView packet) mutable {
    if (packet.size() < webrtc::rtp_header_size + webrtc::srtp_tag_size) return false;
    index += static_cast<std::int16_t>(read_big_endian<std::uint16_t>(&packet[2]) - index);
    const MutableByteView content = packet.first(packet.size() - webrtc::srtp_tag_size);
    const bool is_authentic =
        std::ranges::equal(cipher.compute_tag(index, content), packet.last(webrtc::srtp_tag_size));
    const MutableByteView payload = content.subspan(webrtc::rtp_header_size);
    cipher.apply_keystream(index, payload, payload.data());
    return is_authentic;
  };
}

}  // namespace fogrelay::webrtc_client
