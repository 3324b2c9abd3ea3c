// One client's credentials, trusted keys and source of ephemeral keys, shared by all its channels.
#pragma once

#include "base/random.h"
#include "wire/channel_packet.h"
#include "wire/key_ring.h"

namespace fogrelay::inline transport {

// What a server proves: that it has the cluster secret, or the signing seed.
// A scheduler proves the same as any server of a site.
enum class ServerKind : std::uint8_t { site, scheduler, origin };

// Channels have const access, and change the mutable members.
struct ClientIdentity {
  // A client that verifies nothing from the origin needs no `origin_public_key`.
  ClientIdentity(PeerRole role, std::string token, const Key256& server_public_key, Random& random,
                 const Key256& origin_public_key = {});
  // A server, whose token and keys follow `ring`. An origin's `ring` has the signing seeds.
  ClientIdentity(std::shared_ptr<const KeyRing> ring, Random& random,
                 ServerKind server_kind = ServerKind::site);

  [[nodiscard]] bool is_origin() const { return server_kind_ == ServerKind::origin; }
  // `token`, without a fog node's renewal key.
  [[nodiscard]] std::string_view get_presented_token() const;
  // Takes constant time unless the ring has changed.
  void follow_key_ring() const;
  // Open channels present `new_token` with their next message, if it differs.
  void replace_token(std::string new_token) const;
  // Returns the answer to the server.
  [[nodiscard]] KeyReport apply_key_update(const KeyUpdate& update) const;
  // Call when the client's process resumes after a pause.
  void record_pause(TimePoint now) { stale_input_end_time = now + 20ms; }

  PeerRole role;
  mutable std::string token;                // May change at any time.
  mutable std::uint32_t token_version = 0;  // Increases when the token is replaced.
  Bytes lease;        // If not empty, new channels present it first, in place of the token.
  Bytes queue_lease;  // New channels present it if `lease`, or else the token, is refused.
  mutable TrustedKeys keys;
  Key128 nonce_key;
  mutable noise::KeyPairGenerator ephemeral_keys;
  TimePoint stale_input_end_time = infinite_past;  // Earlier input may have queued during a pause.

 private:
  std::shared_ptr<const KeyRing> ring_;
  ServerKind server_kind_ = ServerKind::site;
  mutable std::optional<std::uint32_t> ring_version_;
};

}  // namespace fogrelay::inline transport
