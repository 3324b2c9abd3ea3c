#include "transport/channel_handshake.h"

#include <sodium.h>

#include "wire/credentials.h"

namespace fogrelay::inline transport {
namespace {

using namespace channel_packet;

// Hellos within this interval share the server's ephemeral key, so that spoofed ones cost neither
// a scalar multiplication nor memory each. The client's key is new for each channel, and a cookie
// opens one channel, so no two channels share transport keys. See journal/channel-handshake.md.
constexpr Duration ephemeral_key_interval = 100ms;

struct Exchange {
  struct Candidate {
    Generation generation = 0;
    noise::KeyPair static_keys;
    std::optional<Key256> lease_key;
  };

  noise::KeyPair ephemeral_keys;
  ServerHandshake::CookiePayload payload{};
  noise::Response response{};
  std::vector<Candidate> candidates;

  ~Exchange() { sodium_memzero(&ephemeral_keys, sizeof(ephemeral_keys)); }

  std::optional<ServerHandshake::KeyExchange> operator()() const {
    for (const auto& [generation, static_keys, lease_key] : candidates) {
      const std::optional<noise::TransportKeys> transport_keys =
          noise::read_response({.prologue = to_byte_view(noise_prologue),
                                .static_public_key = static_keys.public_key,
                                .ephemeral_public_key = ephemeral_keys.public_key,
                                .payload = payload,
                                .preshared_key = lease_key},
                               static_keys.secret_key, ephemeral_keys.secret_key, response);
      if (transport_keys) return {{derive_channel_keys(*transport_keys), generation}};
    }
    return std::nullopt;
  }
};

}  // namespace

ServerHandshake::ServerHandshake(const Key256& seed)
    : cookie_key_(derive_key(seed, "cookie key")),
      key_generator_(derive_key(seed, "ephemeral keys")) {}

ServerHandshake::CookiePayload ServerHandshake::issue_cookie(TimePoint now, const Address& source) {
  cookie_time_ = std::max(now, cookie_time_ + 1us);
  return make_cookie(cookie_time_, source);
}

FirstMessage ServerHandshake::write_first_message(TimePoint now, const Address& source) {
  const CookiePayload payload = issue_cookie(now, source);
  if (ephemeral_keys_.empty() || ephemeral_keys_.rbegin()->first < cookie_time_) {
    ephemeral_keys_.emplace(cookie_time_ + ephemeral_key_interval,
                            key_generator_.generate_key_pair());
  }
  FirstMessage message{};
  copy_bytes(payload, copy_bytes(ephemeral_keys_.rbegin()->second.public_key, message.data()));
  return message;
}

std::optional<TimePoint> ServerHandshake::verify_cookie(TimePoint now, const Address& source,
                                                        ByteView cookie) const {
  const TimePoint time{Duration{read_big_endian<std::int64_t>(&cookie[sizeof(Key128)])}};
  const CookiePayload expected = make_cookie(time, source);
  const bool is_valid = are_secrets_equal(cookie, ByteView{expected}.first(cookie_size)) &&
                        now - time <= cookie_lifetime;
  return is_valid ? std::optional{time} : std::nullopt;
}

ServerHandshake::KeyExchangeTask ServerHandshake::prepare_exchange(TimePoint cookie_time,
                                                                   const Address& source,
                                                                   const noise::Response& response,
                                                                   ByteView key_id,
                                                                   const KeyRing& ring) const {
  const auto entry = ephemeral_keys_.lower_bound(cookie_time);
  if (entry == ephemeral_keys_.end()) return [] { return std::nullopt; };
  Exchange exchange{entry->second, make_cookie(cookie_time, source), response};
  const bool has_lease = is_lease_key_id(key_id);
  // A lease does not name its generation, but only a rotation in progress accepts more than one.
  for (Generation generation = has_lease ? ring.get_phase().first_accepted : 0;
       generation <= ring.get_newest_generation(); ++generation) {
    const KeyGeneration& keys = ring.get_generations()[generation];
    if (has_lease ||
        std::ranges::equal(key_id, make_server_key_id(keys.certificate.server_public_key))) {
      exchange.candidates.push_back(
          {generation,
           {derive_server_secret_key(keys.secret), keys.certificate.server_public_key},
           has_lease ? std::optional{derive_lease_key(keys.secret, key_id)} : std::nullopt});
    } else if (keys.signing_seed) {
      const Key256 public_key = derive_origin_exchange_key(keys.certificate.origin_public_key);
      if (!std::ranges::equal(key_id, make_server_key_id(public_key))) continue;
      exchange.candidates.push_back(
          {generation, {derive_origin_exchange_secret(*keys.signing_seed), public_key}});
    }
  }
  return exchange;
}

std::array<std::uint8_t, challenge_size> ServerHandshake::make_path_challenge(
    ConnectionId id, std::uint32_t migration_count, const Address& source) const {
  const Key256 mac =
      derive_key(cookie_key_, "path challenge",
                 {to_big_endian(id), to_big_endian(migration_count), source.to_bytes()});
  return to_big_endian(read_big_endian<std::uint64_t>(mac.data()));
}

void ServerHandshake::erase_expired_keys(TimePoint now) {
  while (!ephemeral_keys_.empty() && now - ephemeral_keys_.begin()->first > cookie_lifetime) {
    sodium_memzero(&ephemeral_keys_.begin()->second, sizeof(noise::KeyPair));
    ephemeral_keys_.erase(ephemeral_keys_.begin());
  }
}

ServerHandshake::CookiePayload ServerHandshake::make_cookie(TimePoint time,
                                                            const Address& source) const {
  const auto time_bytes = to_big_endian(time.time_since_epoch().count());
  const auto address_bytes = source.to_bytes();
  const Key128 mac = truncate_key(derive_key(cookie_key_, "cookie", {time_bytes, address_bytes}));
  CookiePayload payload{};
  copy_bytes(ByteView{address_bytes}.first(address_size),
             copy_bytes(time_bytes, copy_bytes(mac, payload.data())));
  return payload;
}

}  // namespace fogrelay::inline transport
