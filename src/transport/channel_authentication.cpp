#include "transport/channel_authentication.h"

#include "wire/fog_token.h"

namespace fogrelay::inline transport {
namespace {

// A lease that reaches further ahead comes from a wrong clock, and could give access for years.
constexpr Duration max_clock_error = 24h;
constexpr std::size_t max_fog_token_size = 256;  // Each open channel stores its token.

// A verifier reports these causes only for a token whose signature is valid.
bool is_token_authentic(DenialCause cause) {
  return cause != DenialCause::malformed && cause != DenialCause::wrong_key;
}

std::optional<Principal> authenticate_lease(const ServerConfig& config, TimePoint now,
                                            ByteView bytes) {
  const Duration wall_time = config.get_wall_time(now);
  Generation generation = config.keys->get_phase().first_accepted;
  std::optional<Lease> lease;
  for (const KeyGeneration& keys : config.keys->get_accepted_generations()) {
    lease = open_lease(keys.secret, bytes);
    if (lease) break;
    ++generation;
  }
  if (!lease || lease->access_expiry <= wall_time ||
      lease->access_expiry > wall_time + lease_access_duration + max_clock_error) {
    return std::nullopt;
  }
  return Principal{
      .id = lease->viewer_id,
      .access_expiry = now + std::min(lease->access_expiry - wall_time, lease_access_duration),
      .token_expiry = Duration::min(),
      .match = lease->match,
      .claim_generation = generation};
}

Authentication authenticate_viewer(const ServerConfig& config, TimePoint now,
                                   const Credential& credential) {
  if (!config.verify_viewer_token) return Denial{DenialCause::wrong_audience};
  if (credential.kind == CredentialKind::lease) {
    const std::optional<Principal> holder = authenticate_lease(config, now, credential.bytes);
    return holder ? Authentication{*holder} : Denial{DenialCause::invalid_lease};
  }
  const std::string_view token = to_string_view(credential.bytes);
  // Read first, because another thread may replace the keys.
  const std::uint64_t login_key_version = config.get_login_key_version();
  const TokenVerdict verdict = config.verify_viewer_token(token, config.get_wall_time(now));
  if (const auto* cause = std::get_if<DenialCause>(&verdict)) {
    if (!config.read_token_claims || !is_token_authentic(*cause)) return Denial{*cause};
    return Denial{*cause, config.keys->derive_viewer_id(config.read_token_claims(token).subject)};
  }
  const auto* restricted = std::get_if<RestrictedViewer>(&verdict);
  const auto& subject =
      restricted != nullptr ? restricted->subject : std::get<std::string>(verdict);
  Principal principal{config.keys->derive_viewer_id(subject), now + lease_access_duration};
  principal.login_key_version = login_key_version;
  if (config.read_token_claims) principal.token_expiry = config.read_token_claims(token).expiry;
  if (restricted != nullptr) {
    std::ranges::transform(restricted->stream_names,
                           std::back_inserter(principal.stream_access.stream_ids.emplace()),
                           derive_stream_id);
  }
  return principal;
}

Authentication authenticate_server(const KeyRing& ring, ByteView token) {
  for (Generation generation = ring.get_phase().first_accepted;
       generation <= ring.get_newest_generation(); ++generation) {
    const KeyGeneration& keys = ring.get_generations()[generation];
    const bool is_origin =
        keys.signing_seed &&
        are_secrets_equal(token, to_byte_view(derive_origin_token(*keys.signing_seed)));
    if (is_origin || are_secrets_equal(token, to_byte_view(derive_server_token(keys.secret)))) {
      return Principal{.token_generation = generation, .is_origin = is_origin};
    }
  }
  return Denial{DenialCause::wrong_key};
}

Authentication authenticate_fog_node(const KeyRing& ring, std::string_view token) {
  const std::optional<std::uint64_t> node_id = parse_fog_token(token);
  if (!node_id || token.size() > max_fog_token_size) return Denial{DenialCause::malformed};
  for (Generation generation = ring.get_phase().first_fog;
       generation <= ring.get_newest_generation(); ++generation) {
    const std::string expected =
        issue_fog_token(ring.get_generations()[generation].secret, *node_id);
    if (are_secrets_equal(to_byte_view(get_fog_access_token(token)), to_byte_view(expected))) {
      return Principal{
          .id = *node_id,
          .token_generation = generation,
          .fog_renewal = std::make_shared<FogTokenRenewal>(FogTokenRenewal{std::string{token}})};
    }
  }
  return Denial{DenialCause::wrong_key};
}

bool has_retired_claim(const ServerConfig& config, const Principal& viewer) {
  return viewer.claim_generation &&
         *viewer.claim_generation < config.keys->get_phase().first_accepted;
}

}  // namespace

Authentication authenticate_peer(const ServerConfig& config, TimePoint now, PeerRole role,
                                 const Credential& credential) {
  switch (role) {
    case PeerRole::viewer:
      return authenticate_viewer(config, now, credential);
    case PeerRole::server:
      return authenticate_server(*config.keys, credential.bytes);
    case PeerRole::fog:
      return authenticate_fog_node(*config.keys, to_string_view(credential.bytes));
  }
  return Denial{DenialCause::malformed};
}

void renew_principal(Principal& principal, Principal renewed) {
  if (principal.match) {
    renewed.match = principal.match;
    renewed.claim_generation = principal.claim_generation;
    // A token for other streams does not extend the lease.
    if (!renewed.stream_access.allows_stream(principal.match->stream_id))
      renewed.access_expiry = principal.access_expiry;
  }
  principal = std::move(renewed);
}

void LeaseRefusals::add_viewer(const Principal& viewer, TimePoint end_time) {
  if (viewer.match) refusals_[viewer.id] = {*viewer.match, end_time};
}

bool LeaseRefusals::is_refused(const Principal& principal) const {
  const auto refusal = refusals_.find(principal.id);
  return refusal != refusals_.end() && principal.match == refusal->second.match;
}

void LeaseRefusals::remove_expired(TimePoint now) {
  std::erase_if(refusals_, [now](const auto& entry) { return entry.second.end_time < now; });
}

bool is_admitted_to_current_match(const ServerConfig& config, TimePoint now,
                                  std::uint64_t viewer_id, ByteView lease) {
  const std::optional<Lease> content = config.keys->open_lease(lease);
  if (!content || content->viewer_id != viewer_id || config.get_wall_time(now) >= content->expiry) {
    return false;
  }
  const MatchId match = config.get_current_match(content->match.stream_id);
  return content->match.covers_match(match);
}

MatchAccess authorize_viewer(const ServerConfig& config, TimePoint now, Principal& viewer,
                             std::uint64_t stream_id, ByteView lease) {
  const MatchId match = config.get_current_match(stream_id);
  const auto has_joined = [&](const Principal& principal) {
    return principal.match && principal.match->covers_match(match) &&
           !has_retired_claim(config, principal);
  };
  if (!has_joined(viewer)) {
    const std::optional<Principal> holder = authenticate_lease(config, now, lease);
    if (holder && holder->id == viewer.id && (has_joined(*holder) || !viewer.match)) {
      viewer.match = holder->match;
      viewer.claim_generation = holder->claim_generation;
      // A token for other streams does not extend the lease.
      viewer.access_expiry = viewer.stream_access.allows_stream(holder->match->stream_id)
                                 ? std::max(viewer.access_expiry, holder->access_expiry)
                                 : holder->access_expiry;
    }
  }
  if (has_joined(viewer)) {
    viewer.match->stream_id = stream_id;
    if (stream_id != 0 && viewer.match == match) viewer.claim_generation.reset();
    return MatchAccess::granted;
  }
  if (viewer.token_expiry <= config.get_wall_time(now) ||
      viewer.login_key_version != config.get_login_key_version()) {
    return MatchAccess::needs_token;
  }
  if (!viewer.stream_access.allows_stream(stream_id)) return MatchAccess::forbidden;
  if (stream_id != 0 || has_retired_claim(config, viewer)) {
    viewer.match = stream_id != 0 ? std::optional{match} : std::nullopt;
    viewer.claim_generation.reset();
  }
  viewer.access_expiry = now + lease_access_duration;
  return MatchAccess::granted;
}

}  // namespace fogrelay::inline transport
