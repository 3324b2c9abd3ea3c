// Keys, signatures and tokens that derive from the cluster secret and the signing seed.
#pragma once

#include <initializer_list>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/units.h"
#include "wire/match.h"
#include "wire/track.h"

namespace fogrelay::inline wire {

// Keyed BLAKE2b of `label` and `parts`. Only the last part may vary in size.
[[nodiscard]] Key256 derive_key(const Key256& key, std::string_view label,
                                std::initializer_list<ByteView> parts = {});
[[nodiscard]] Key128 truncate_key(const Key256& key);
// SipHash-2-4.
[[nodiscard]] std::uint64_t compute_short_mac(const Key128& key, ByteView message);

// Ed25519.
using SigningKey = std::array<std::uint8_t, 64>;
using Signature = std::array<std::uint8_t, 64>;
[[nodiscard]] SigningKey derive_signing_key(const Key256& signing_seed);
[[nodiscard]] Key256 derive_origin_public_key(const Key256& signing_seed);
[[nodiscard]] Signature sign_message(ByteView message, const SigningKey& signing_key);
[[nodiscard]] bool verify_signature(ByteView signature, ByteView message, const Key256& public_key);

[[nodiscard]] Key256 derive_server_secret_key(const Key256& cluster_secret);
[[nodiscard]] Key256 derive_server_public_key(const Key256& cluster_secret);
// The X25519 forms of the signing key, with which an origin proves its role in a handshake.
[[nodiscard]] Key256 derive_origin_exchange_secret(const Key256& signing_seed);
// Returns a key that fails every handshake if `origin_public_key` is invalid.
[[nodiscard]] Key256 derive_origin_exchange_key(const Key256& origin_public_key);
[[nodiscard]] ContentKey derive_content_key(const Key256& content_secret, TrackId track_id,
                                            std::uint32_t key_id);
// The token with which edges, schedulers and packagers authenticate to other servers.
[[nodiscard]] std::string derive_server_token(const Key256& cluster_secret);
// The token with which origins and `fogrelay fetch` authenticate to origins.
[[nodiscard]] std::string derive_origin_token(const Key256& signing_seed);

// A fog token that no rotation renews: "<node_id>.<32 hexadecimal digits>". See fog_token.h.
[[nodiscard]] std::string issue_fog_token(const Key256& cluster_secret, std::uint64_t node_id);
// Returns the node id that `token` claims, without verifying it.
[[nodiscard]] std::optional<std::uint64_t> parse_fog_token(std::string_view token);

// The id under which servers know the viewer whose token has `subject`.
[[nodiscard]] std::uint64_t derive_viewer_id(const Key256& cluster_secret,
                                             std::string_view subject);

// What an edge gives an admitted or queued viewer. Every edge and scheduler honours it. The times
// are since the Unix epoch.
struct Lease {
  std::uint64_t viewer_id = 0;
  Duration expiry{};         // Until then it proves admission. Zero for a queued viewer.
  Duration access_expiry{};  // Until then it opens a channel in place of the viewer's token.
  TrackId track_id;          // The rendition that the viewer was admitted to.
  MatchId match;             // Such a channel serves only this match.
  // The player that was admitted. All sessions that present the lease count as its stream.
  std::uint64_t player_id = 0;
  Duration start_time{};  // When the player was admitted or, if it is queued, began to wait.
  // The account's player whose admission this one has taken over in a restart. Zero: none.
  std::uint64_t predecessor_player_id = 0;
};
[[nodiscard]] Bytes issue_lease(const Key256& cluster_secret, const Lease& lease);
// Returns what `bytes` claims, without verifying it.
[[nodiscard]] std::optional<Lease> parse_lease(ByteView bytes);
// Returns nullopt unless a server of the cluster issued `bytes`. Checks neither time.
[[nodiscard]] std::optional<Lease> open_lease(const Key256& cluster_secret, ByteView bytes);

// A lease ends with a key that its holder shares with all servers. The id may be made public.
struct LeaseKey {
  Key128 id{};
  Key256 key{};
};
[[nodiscard]] std::optional<LeaseKey> parse_lease_key(ByteView lease);
[[nodiscard]] Key256 derive_lease_key(const Key256& cluster_secret, ByteView id);

// Compares in constant time.
[[nodiscard]] bool are_secrets_equal(ByteView left, ByteView right);

}  // namespace fogrelay::inline wire
