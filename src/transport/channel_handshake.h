// The server's side of address validation and of the key exchange. It keeps no state per client.
#pragma once

#include <functional>
#include <map>

#include "wire/channel_packet.h"
#include "wire/key_ring.h"

namespace fogrelay::inline transport {

class ServerHandshake {
 public:
  // A cookie, which is a MAC (16) and its issue time (8), then the address that it proves.
  using CookiePayload =
      std::array<std::uint8_t, channel_packet::cookie_size + channel_packet::address_size>;

  struct KeyExchange {
    ChannelKeys keys;
    Generation generation = 0;  // Of the static key or the lease.
  };
  // Any thread can run it. Returns nullopt if the client's response is invalid.
  using KeyExchangeTask = std::function<std::optional<KeyExchange>()>;

  // `seed` must differ at every start.
  explicit ServerHandshake(const Key256& seed);

  // No two calls return the same cookie.
  [[nodiscard]] CookiePayload issue_cookie(TimePoint now, const Address& source);
  // The first Noise message, with a new cookie as its payload.
  [[nodiscard]] channel_packet::FirstMessage write_first_message(TimePoint now,
                                                                 const Address& source);
  // Returns the issue time of `cookie` if it proves `source` and has not expired.
  [[nodiscard]] std::optional<TimePoint> verify_cookie(TimePoint now, const Address& source,
                                                       ByteView cookie) const;
  // For a verified cookie.
  [[nodiscard]] KeyExchangeTask prepare_exchange(TimePoint cookie_time, const Address& source,
                                                 const noise::Response& response, ByteView key_id,
                                                 const KeyRing& ring) const;
  // What a client must echo to move its channel to `source`, after `migration_count` earlier moves.
  [[nodiscard]] std::array<std::uint8_t, channel_packet::challenge_size> make_path_challenge(
      ConnectionId id, std::uint32_t migration_count, const Address& source) const;
  // Erases the ephemeral keys whose cookies have all expired.
  void erase_expired_keys(TimePoint now);

 private:
  [[nodiscard]] CookiePayload make_cookie(TimePoint time, const Address& source) const;

  Key256 cookie_key_;
  noise::KeyPairGenerator key_generator_;
  std::map<TimePoint, noise::KeyPair> ephemeral_keys_;  // By the time of their last cookie.
  TimePoint cookie_time_;
};

}  // namespace fogrelay::inline transport
