// The receiving end of a node's SRTP stream.
#pragma once

#include <functional>

#include "drivers/webrtc/srtp_sender.h"

namespace fogrelay::webrtc_client {

// Decrypts a packet in place, which must be aligned to 4 bytes. Returns false if it is invalid.
using SrtpReceiver = std::function<bool(MutableByteView packet)>;

[[nodiscard]] SrtpReceiver create_libsrtp_receiver(webrtc::SrtpProfile profile,
                                                   const webrtc::SrtpMasterKey& key);
// Checks each tag, but accepts replays.
[[nodiscard]] SrtpReceiver create_fast_receiver(webrtc::SrtpProfile profile,
                                                const webrtc::SrtpMasterKey& key);

}  // namespace fogrelay::webrtc_client
