#include "transport/channel_authentication.h"

#include "wire/credentials.h"

namespace fogrelay::inline transport {
namespace {

// A lease that reaches further ahead comes from a wrong clock, and could give access for years.
constexpr Duration max_clock_error = 24h;

// A verifier reports these causes only for a token whose signature is valid.
bool is_token_authentic(DenialCause cause) {
  return cause != DenialCause::malformed && cause != DenialCause::wrong_key;
}

Authentication authenticate_viewer(const ServerConfig& config, TimePoint now,
                                   const Credential& credential) {
  if (!config.verify_viewer_token) return Denial{DenialCause::wrong_audience};
  const Duration wall_time = config.get_wall_time(now);
  if (credential.kind == CredentialKind::lease) {
    const std::optional<Lease> lease = config.keys->open_lease(credential.bytes);
    if (!lease || lease->access_expiry <= wall_time ||
        lease->access_expiry > wall_time + lease_access_duration + max_clock_error) {
      return Denial{DenialCause::invalid_lease};
    }
    Principal principal{lease->viewer_id,
                        now + std::min(lease->access_expiry - wall_time, lease_access_duration)};
    principal.token_validity_time = lease->access_expiry - lease_access_duration;
    if (lease->stream_id != 0) principal.stream_access.stream_ids.emplace(1, lease->stream_id);
    return principal;
  }
  const std::string_view token = to_string_view(credential.bytes);
  const TokenVerdict verdict = config.verify_viewer_token(token, wall_time);
  if (const auto* cause = std::get_if<DenialCause>(&verdict)) {
    if (!config.read_token_claims || !is_token_authentic(*cause)) return Denial{*cause};
    return Denial{*cause, config.keys->derive_viewer_id(config.read_token_claims(token).subject)};
  }
  const auto* restricted = std::get_if<RestrictedViewer>(&verdict);
  const auto& subject =
      restricted != nullptr ? restricted->subject : std::get<std::string>(verdict);
  Principal principal{config.keys->derive_viewer_id(subject), now + lease_access_duration};
  if (config.read_token_claims) {
    principal.token_validity_time = config.read_token_claims(token).expiry;
  }
  if (restricted != nullptr) {
    std::ranges::transform(restricted->stream_names,
                           std::back_inserter(principal.stream_access.stream_ids.emplace()),
                           derive_stream_id);
  }
  return principal;
}

Authentication compare_token(const Credential& credential, const KeyRing& ring,
                             Generation first_generation, std::uint64_t id,
                             const auto& derive_token) {
  for (Generation generation = first_generation; generation <= ring.get_newest_generation();
       ++generation) {
    const std::string token = derive_token(ring.get_generations()[generation].secret);
    if (are_secrets_equal(credential.bytes, to_byte_view(token))) {
      return Principal{.id = id, .token_generation = generation};
    }
  }
  return Denial{DenialCause::wrong_key};
}

}  // namespace

Authentication authenticate_peer(const ServerConfig& config, TimePoint now, PeerRole role,
                                 const Credential& credential) {
  switch (role) {
    case PeerRole::viewer:
      return authenticate_viewer(config, now, credential);
    case PeerRole::server:
      return compare_token(credential, *config.keys, config.keys->get_phase().first_accepted, 0,
                           derive_server_token);
    case PeerRole::fog:
      if (const auto node_id = parse_fog_token(to_string_view(credential.bytes))) {
        return compare_token(
            credential, *config.keys, config.keys->get_phase().first_fog, *node_id,
            [&](const Key256& secret) { return issue_fog_token(secret, *node_id); });
      }
  }
  return Denial{DenialCause::malformed};
}

}  // namespace fogrelay::inline transport
