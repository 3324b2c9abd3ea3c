#include "transport/client_identity.h"

#include <sodium.h>

#include <stdexcept>
#include <utility>

#include "wire/channel_credential.h"
#include "wire/fog_token.h"

namespace fogrelay::inline transport {

ClientIdentity::ClientIdentity(PeerRole role, std::string token, const Key256& server_public_key,
                               Random& random, const Key256& origin_public_key)
    : role(role),
      token(std::move(token)),
      keys(server_public_key, origin_public_key),
      nonce_key(random.generate_key<Key128>()),
      ephemeral_keys(random.generate_key<Key256>()) {
  check_token_size(this->token);
  // A point of low order fails with every scalar.
  const Key256 scalar{};
  Key256 product{};
  if (crypto_scalarmult(product.data(), scalar.data(), server_public_key.data()) != 0) {
    throw std::invalid_argument("server_public_key is not a valid X25519 key");
  }
}

ClientIdentity::ClientIdentity(std::shared_ptr<const KeyRing> ring, Random& random,
                               ServerKind server_kind)
    : ClientIdentity(PeerRole::server, {}, ring->get_generations()[0].certificate.server_public_key,
                     random, ring->get_generations()[0].certificate.origin_public_key) {
  ring_ = std::move(ring);
  server_kind_ = server_kind;
  follow_key_ring();
}

std::string_view ClientIdentity::get_presented_token() const {
  return role == PeerRole::fog ? get_presented_fog_token(token) : token;
}

void ClientIdentity::follow_key_ring() const {
  if (!ring_ || ring_version_ == ring_->get_version()) return;
  ring_version_ = ring_->get_version();
  KeyUpdate update = ring_->make_update(0, max_generation_count);
  // Servers take chunks only from authenticated origins, whose logs outlast a rotation.
  update.first_accepted_generation = 0;
  keys.apply_update(update);
  replace_token(is_origin() ? derive_origin_token(ring_->get_active().signing_seed.value())
                            : derive_server_token(ring_->get_secret()));
}

KeyReport ClientIdentity::apply_key_update(const KeyUpdate& update) const {
  if (keys.apply_update(update) && role == PeerRole::fog) {
    replace_token(open_renewed_fog_token(token, keys.get_server_key(), update.sealed_fog_token)
                      .value_or(token));
  }
  return {update.version, keys.get_origin_keys().back()};
}

void ClientIdentity::replace_token(std::string new_token) const {
  token_version += new_token == token ? 0 : 1;
  token = std::move(new_token);
}

}  // namespace fogrelay::inline transport
