#include "testing/webrtc_client/srtp_receiver.h"

#include <srtp2/srtp.h>

#include <algorithm>
#include <memory>

#include "base/byte_writer.h"
#include "base/node.h"
#include "drivers/webrtc/gcm/aes_gcm.h"
#include "drivers/webrtc/gcm/gcm_sender.h"

namespace fogrelay::webrtc_client {
namespace {

// Sets `index` to that of `packet`. Returns false if the packet is too short.
bool update_index(std::uint64_t& index, ByteView packet, webrtc::SrtpProfile profile) {
  if (packet.size() < webrtc::rtp_header_size + webrtc::get_tag_size(profile)) return false;
  index += static_cast<std::int16_t>(read_big_endian<std::uint16_t>(&packet[2]) - index);
  return true;
}

// Sealing a ciphertext gives the plaintext, and sealing that gives the tag. Both together take less
// time than loading the context that OpenSSL would keep for each connection.
SrtpReceiver create_gcm_receiver(const webrtc::SrtpSessionKeys& keys) {
  return [keys, index = std::uint64_t{0}](MutableByteView packet) mutable {
    using webrtc::gcm_tag_size;
    thread_local const std::unique_ptr<webrtc::GcmCipher> cipher = webrtc::create_fastest_cipher();
    thread_local std::array<std::uint8_t, max_datagram_size> output;
    if (packet.size() > output.size() || !update_index(index, packet, webrtc::SrtpProfile::aes_gcm))
      return false;
    const ByteView header = packet.first(webrtc::rtp_header_size);
    const MutableByteView payload =
        packet.first(packet.size() - gcm_tag_size).subspan(header.size());
    const webrtc::SrtpSalt nonce = webrtc::make_gcm_nonce(keys.salt, index);
    cipher->set_key(keys.cipher_key);
    cipher->seal_message(nonce.data(), header, payload, output.data());
    copy_bytes(ByteView{output}.first(payload.size()), payload.data());
    cipher->seal_message(nonce.data(), header, payload, output.data());
    return std::ranges::equal(packet.last(gcm_tag_size),
                              ByteView{output}.subspan(payload.size(), gcm_tag_size));
  };
}

}  // namespace

SrtpReceiver create_libsrtp_receiver(webrtc::SrtpProfile profile,
                                     const webrtc::SrtpMasterKey& key) {
  [[maybe_unused]] static const srtp_err_status_t status = srtp_init();
  Bytes key_and_salt{key.key.begin(), key.key.end()};
  append_bytes(key_and_salt, key.salt);
  srtp_policy_t policy{.ssrc = {ssrc_specific, webrtc::rtp_source_id}, .key = key_and_salt.data()};
  srtp_crypto_policy_set_from_profile_for_rtp(&policy.rtp, static_cast<srtp_profile_t>(profile));
  srtp_crypto_policy_set_from_profile_for_rtcp(&policy.rtcp, static_cast<srtp_profile_t>(profile));
  srtp_t session = nullptr;
  srtp_create(&session, &policy);
  return [owner = std::shared_ptr<srtp_ctx_t>{session, srtp_dealloc}](MutableByteView packet) {
    int size = static_cast<int>(packet.size());
    return srtp_unprotect(owner.get(), packet.data(), &size) == srtp_err_status_ok;
  };
}

SrtpReceiver create_fast_receiver(webrtc::SrtpProfile profile, const webrtc::SrtpMasterKey& key) {
  if (profile == webrtc::SrtpProfile::aes_gcm)
    return create_gcm_receiver(webrtc::derive_session_keys(key));
  return [profile,
          cipher = webrtc::SrtpCipher{webrtc::derive_session_keys(key), webrtc::rtp_source_id},
          index = std::uint64_t{0}](MutableByteView packet) mutable {
    if (!update_index(index, packet, profile)) return false;
    const MutableByteView content = packet.first(packet.size() - webrtc::srtp_tag_size);
    const bool is_authentic =
        std::ranges::equal(cipher.compute_tag(index, content), packet.last(webrtc::srtp_tag_size));
    const MutableByteView payload = content.subspan(webrtc::rtp_header_size);
    cipher.apply_keystream(index, payload, payload.data());
    return is_authentic;
  };
}

}  // namespace fogrelay::webrtc_client
