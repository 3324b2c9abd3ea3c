// A fog node's token, and its renewal during a key rotation. See journal/fog-token-renewal.md.
//
// A token is "ID.MAC", or "ID.MAC.CERTIFICATE.SECRET" if it is renewable. MAC derives from the
// cluster secret, so every server can forge it. SECRET is the node's X25519 renewal key, which it
// never sends, and CERTIFICATE is the public key, signed with a key of the enrolment secret.
#pragma once

#include "wire/key_ring.h"

namespace fogrelay::inline wire {

// Verifies the certificates of renewable tokens.
[[nodiscard]] Key256 derive_enrolment_public_key(const Key256& enrolment_secret);
[[nodiscard]] std::string issue_renewable_fog_token(const Key256& cluster_secret,
                                                    const Key256& enrolment_secret,
                                                    std::uint64_t node_id);

// Returns "ID.MAC", as issue_fog_token does.
[[nodiscard]] std::string_view get_fog_access_token(std::string_view token);
// Returns `token` without SECRET.
[[nodiscard]] std::string_view get_presented_fog_token(std::string_view token);

// Encrypts the node's access token of the active generation for the holder of its renewal key. The
// result is empty unless `presented_token` has a certificate that this generation accepts.
[[nodiscard]] Bytes seal_renewed_fog_token(const KeyRing& ring, std::string_view presented_token);
// Returns the successor of `token`, or nullopt if `sealed_token` is not for its renewal key.
// `server_public_key` is that of the active generation.
[[nodiscard]] std::optional<std::string> open_renewed_fog_token(std::string_view token,
                                                                const Key256& server_public_key,
                                                                ByteView sealed_token);

}  // namespace fogrelay::inline wire
