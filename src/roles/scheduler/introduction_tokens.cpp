#include "roles/scheduler/introduction_tokens.h"

#include "wire/credentials.h"

namespace fogrelay::scheduler {
namespace {

// A fog node sends three punches, 100 ms apart. A browser repeats its token with each ICE check.
constexpr Duration punch_duration = 200ms;
// A token has the player (4), the node id (8), the issue time in milliseconds (4) and a MAC (8).
constexpr std::size_t node_id_offset = 4;
constexpr std::size_t time_offset = 12;
constexpr std::size_t mac_offset = 16;

std::uint32_t to_milliseconds(TimePoint time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / 1ms);
}

}  // namespace

Bytes IntroductionTokens::issue_token(TimePoint now, const IntroductionClaim& claim,
                                      const Address& player_address) const {
  Bytes token(token_size);
  write_big_endian(token.data(), claim.player);
  write_big_endian(&token[node_id_offset], claim.node_id);
  write_big_endian(&token[time_offset], to_milliseconds(now));
  write_big_endian(&token[mac_offset], compute_mac(token, player_address));
  return token;
}

std::optional<IntroductionClaim> IntroductionTokens::verify_token(TimePoint now, ByteView token,
                                                                  const Address& source) const {
  if (token.size() != token_size ||
      read_big_endian<std::uint64_t>(&token[mac_offset]) != compute_mac(token, source)) {
    return std::nullopt;
  }
  const std::uint32_t age_ms =
      to_milliseconds(now) - read_big_endian<std::uint32_t>(&token[time_offset]);
  if (age_ms * 1ms > token_lifetime) return std::nullopt;
  return IntroductionClaim{read_big_endian<PeerIndex>(token.data()),
                           read_big_endian<std::uint64_t>(&token[node_id_offset])};
}

bool IntroductionTokens::is_repetition(TimePoint now, ByteView token, const Address& source) {
  const std::uint64_t hash = read_big_endian<std::uint64_t>(&token[mac_offset]) + source.port;
  Use& use = recent_uses_[hash % recent_uses_.size()];
  if (use.hash == hash && now - use.time < punch_duration) return true;
  use = {hash, now};
  return false;
}

std::uint64_t IntroductionTokens::compute_mac(ByteView token, const Address& address) const {
  std::array<std::uint8_t, mac_offset + sizeof(address.ip)> input{};
  copy_bytes(address.ip, copy_bytes(token.first(mac_offset), input.data()));
  return compute_short_mac(key_, input);
}

}  // namespace fogrelay::scheduler
