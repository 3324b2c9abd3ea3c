#include "wire/credentials.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <charconv>

namespace fogrelay::inline wire {
namespace {

constexpr std::size_t lease_body_size = 62;
constexpr std::size_t lease_size = lease_body_size + sizeof(Key128) + sizeof(Key256);

std::string format_token_mac(const Key256& mac) {
  return fmt::format("{:02x}", fmt::join(truncate_key(mac), ""));
}

}  // namespace

Key256 derive_key(const Key256& key, std::string_view label,
                  std::initializer_list<ByteView> parts) {
  crypto_generichash_state state;
  Key256 result{};
  crypto_generichash_init(&state, key.data(), key.size(), result.size());
  const auto label_size = static_cast<std::uint8_t>(label.size());
  crypto_generichash_update(&state, &label_size, 1);
  crypto_generichash_update(&state, to_byte_view(label).data(), label.size());
  for (const ByteView part : parts) crypto_generichash_update(&state, part.data(), part.size());
  crypto_generichash_final(&state, result.data(), result.size());
  return result;
}

Key128 truncate_key(const Key256& key) {
  Key128 result{};
  std::copy_n(key.begin(), result.size(), result.begin());
  return result;
}

std::uint64_t compute_short_mac(const Key128& key, ByteView message) {
  std::array<std::uint8_t, crypto_shorthash_BYTES> mac{};
  crypto_shorthash(mac.data(), message.data(), message.size(), key.data());
  return read_big_endian<std::uint64_t>(mac.data());
}

SigningKey derive_signing_key(const Key256& signing_seed) {
  Key256 public_key{};
  SigningKey signing_key{};
  crypto_sign_seed_keypair(public_key.data(), signing_key.data(), signing_seed.data());
  return signing_key;
}

Key256 derive_origin_public_key(const Key256& signing_seed) {
  Key256 public_key{};
  crypto_sign_ed25519_sk_to_pk(public_key.data(), derive_signing_key(signing_seed).data());
  return public_key;
}

Signature sign_message(ByteView message, const SigningKey& signing_key) {
  Signature signature{};
  crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(),
                       signing_key.data());
  return signature;
}

bool verify_signature(ByteView signature, ByteView message, const Key256& public_key) {
  return signature.size() == sizeof(Signature) &&
         crypto_sign_verify_detached(signature.data(), message.data(), message.size(),
                                     public_key.data()) == 0;
}

Key256 derive_server_secret_key(const Key256& cluster_secret) {
  return derive_key(cluster_secret, "server key");
}

Key256 derive_server_public_key(const Key256& cluster_secret) {
  Key256 public_key{};
  crypto_scalarmult_base(public_key.data(), derive_server_secret_key(cluster_secret).data());
  return public_key;
}

Key256 derive_origin_exchange_secret(const Key256& signing_seed) {
  Key256 secret_key{};
  crypto_sign_ed25519_sk_to_curve25519(secret_key.data(), derive_signing_key(signing_seed).data());
  return secret_key;
}

Key256 derive_origin_exchange_key(const Key256& origin_public_key) {
  Key256 key{};
  const bool is_valid =
      crypto_sign_ed25519_pk_to_curve25519(key.data(), origin_public_key.data()) == 0;
  return is_valid ? key : Key256{};
}

ContentKey derive_content_key(const Key256& content_secret, TrackId track_id,
                              std::uint32_t key_id) {
  // Track 0 adds no bytes, so that its keys open the logs of release 0.1.0.
  const auto track_bytes = to_big_endian(track_id.value);
  const ByteView suffix = track_id == TrackId{} ? ByteView{} : track_bytes;
  return {.id = key_id,
          .key = derive_key(content_secret, "content key", {to_big_endian(key_id), suffix}),
          .track_id = track_id};
}

std::string derive_server_token(const Key256& cluster_secret) {
  return format_token_mac(derive_key(cluster_secret, "server token"));
}

std::string derive_origin_token(const Key256& signing_seed) {
  return format_token_mac(derive_key(signing_seed, "origin token"));
}

std::string issue_fog_token(const Key256& cluster_secret, std::uint64_t node_id) {
  return fmt::format(
      "{}.{}", node_id,
      format_token_mac(derive_key(cluster_secret, "fog token", {to_big_endian(node_id)})));
}

std::optional<std::uint64_t> parse_fog_token(std::string_view token) {
  std::uint64_t node_id = 0;
  const char* token_end = token.data() + token.size();
  const auto [id_end, error] = std::from_chars(token.data(), token_end, node_id);
  const bool is_valid = error == std::errc{} && id_end != token_end && *id_end == '.' &&
                        std::find(id_end + 1, token_end, '.') - id_end == 33;
  return is_valid ? std::optional{node_id} : std::nullopt;
}

std::uint64_t derive_viewer_id(const Key256& cluster_secret, std::string_view subject) {
  return read_big_endian<std::uint64_t>(
      derive_key(cluster_secret, "viewer id", {to_byte_view(subject)}).data());
}

Bytes issue_lease(const Key256& cluster_secret, const Lease& lease) {
  Bytes bytes(lease_size);
  write_big_endian(bytes.data(), lease.viewer_id);
  write_big_endian(&bytes[8], lease.expiry.count());
  write_big_endian(&bytes[16], lease.access_expiry.count());
  write_big_endian(&bytes[24], lease.track_id.value);
  write_big_endian(&bytes[26], lease.match.stream_id);
  write_big_endian(&bytes[34], lease.match.serial);
  write_big_endian(&bytes[38], lease.player_id);
  write_big_endian(&bytes[46], lease.start_time.count());
  write_big_endian(&bytes[54], lease.predecessor_player_id);
  // The MAC is also the id of the key.
  const Key128 mac =
      truncate_key(derive_key(cluster_secret, "lease", {ByteView{bytes}.first(lease_body_size)}));
  copy_bytes(derive_lease_key(cluster_secret, mac), copy_bytes(mac, &bytes[lease_body_size]));
  return bytes;
}

std::optional<Lease> parse_lease(ByteView bytes) {
  if (bytes.size() != lease_size) return std::nullopt;
  return Lease{.viewer_id = read_big_endian<std::uint64_t>(bytes.data()),
               .expiry = Duration{read_big_endian<std::int64_t>(&bytes[8])},
               .access_expiry = Duration{read_big_endian<std::int64_t>(&bytes[16])},
               .track_id = {read_big_endian<std::uint16_t>(&bytes[24])},
               .match = {read_big_endian<std::uint64_t>(&bytes[26]),
                         read_big_endian<std::uint32_t>(&bytes[34])},
               .player_id = read_big_endian<std::uint64_t>(&bytes[38]),
               .start_time = Duration{read_big_endian<std::int64_t>(&bytes[46])},
               .predecessor_player_id = read_big_endian<std::uint64_t>(&bytes[54])};
}

std::optional<Lease> open_lease(const Key256& cluster_secret, ByteView bytes) {
  const std::optional<Lease> lease = parse_lease(bytes);
  return lease && are_secrets_equal(bytes, issue_lease(cluster_secret, *lease)) ? lease
                                                                                : std::nullopt;
}

std::optional<LeaseKey> parse_lease_key(ByteView lease) {
  if (lease.size() != lease_size) return std::nullopt;
  LeaseKey result;
  copy_bytes(lease.subspan(lease_body_size, result.id.size()), result.id.data());
  copy_bytes(lease.last(result.key.size()), result.key.data());
  return result;
}

Key256 derive_lease_key(const Key256& cluster_secret, ByteView id) {
  return derive_key(cluster_secret, "lease key", {id});
}

bool are_secrets_equal(ByteView left, ByteView right) {
  return left.size() == right.size() && sodium_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace fogrelay::inline wire
