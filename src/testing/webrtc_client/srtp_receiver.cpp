#include "testing/webrtc_client/srtp_receiver.h"

#include <openssl/evp.h>
#include <srtp2/srtp.h>

#include <algorithm>
#include <memory>

#include "base/byte_writer.h"
#include "drivers/webrtc/gcm/gcm_sender.h"

namespace fogrelay::webrtc_client {
namespace {

// Sets `index` to that of `packet`. Returns false if the packet is too short.
bool update_index(std::uint64_t& index, ByteView packet, webrtc::SrtpProfile profile) {
  if (packet.size() < webrtc::rtp_header_size + webrtc::get_tag_size(profile)) return false;
  index += static_cast<std::int16_t>(read_big_endian<std::uint16_t>(&packet[2]) - index);
  return true;
}

SrtpReceiver create_gcm_receiver(const webrtc::SrtpSessionKeys& keys) {
  constexpr webrtc::SrtpProfile profile = webrtc::SrtpProfile::aes_gcm;
  constexpr std::size_t tag_size = webrtc::get_tag_size(profile);
  const std::shared_ptr<EVP_CIPHER_CTX> owner{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
  EVP_DecryptInit_ex2(owner.get(), EVP_aes_128_gcm(), keys.cipher_key.data(), nullptr, nullptr);
  return [owner, salt = keys.salt, index = std::uint64_t{0}](MutableByteView packet) mutable {
    if (!update_index(index, packet, profile)) return false;
    EVP_CIPHER_CTX* context = owner.get();
    const MutableByteView payload =
        packet.first(packet.size() - tag_size).subspan(webrtc::rtp_header_size);
    int size = 0;
    EVP_DecryptInit_ex2(context, nullptr, nullptr, webrtc::make_gcm_nonce(salt, index).data(),
                        nullptr);
    EVP_DecryptUpdate(context, nullptr, &size, packet.data(), webrtc::rtp_header_size);
    EVP_DecryptUpdate(context, payload.data(), &size, payload.data(),
                      static_cast<int>(payload.size()));
    EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, tag_size, packet.last(tag_size).data());
    return EVP_DecryptFinal_ex(context, payload.data(), &size) == 1;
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
