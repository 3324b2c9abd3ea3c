// The header is "Fogrelay CHALLENGE.MAC" for the shared control secret, and
// "Fogrelay CHALLENGE.SIGNATURE:NAME" for a named operator.
#include "apps/admin/control_authentication.h"

#include <fmt/format.h>

#include <charconv>

#include "base/key_text.h"
#include "base/random.h"
#include "wire/coding/chunk.h"
#include "wire/jwt_encoding.h"

namespace fogrelay::admin {
namespace {

constexpr std::string_view scheme_prefix = "Fogrelay ";
constexpr std::size_t challenge_size = 2 * sizeof(Key256);
constexpr std::size_t time_text_size = 16;
constexpr std::size_t proof_offset = scheme_prefix.size() + challenge_size + 1;

Key256 hash_request(const Key256& key, ServerName recipient, std::string_view challenge,
                    std::string_view body) {
  const Key256 request_key = derive_key(key, "control challenge",
                                        {to_big_endian(static_cast<std::uint8_t>(recipient.role)),
                                         to_big_endian(recipient.id), to_byte_view(challenge)});
  return derive_key(request_key, "control body", {to_byte_view(body)});
}

}  // namespace

std::string sign_control(const OperatorCredential& credential, ServerName recipient,
                         std::string_view challenge, std::string_view body) {
  const std::string prefix = fmt::format("{}{}.", scheme_prefix, challenge);
  if (credential.name.empty()) {
    return prefix + format_key(hash_request(credential.secret, recipient, challenge, body));
  }
  const Key256 digest = hash_request({}, recipient, challenge, body);
  const Signature signature = sign_message(digest, derive_signing_key(credential.secret));
  return fmt::format("{}{}:{}", prefix, encode_base64url(signature), credential.name);
}

ControlAuthenticator::ControlAuthenticator(ServerName recipient,
                                           std::filesystem::path operators_path)
    : recipient_(recipient),
      operators_path_(std::move(operators_path)),
      challenge_key_(generate_system_seed()) {}

std::string ControlAuthenticator::issue_challenge(TimePoint now) {
  last_issue_time_ = std::max(now, last_issue_time_ + 1us);
  return format_challenge(last_issue_time_);
}

// The time of issue, which is unique, and its MAC.
std::string ControlAuthenticator::format_challenge(TimePoint time) const {
  const std::string text = fmt::format("{:0{}x}", time.time_since_epoch().count(), time_text_size);
  return text + format_key(derive_key(challenge_key_, "challenge time", {to_byte_view(text)}))
                    .substr(time_text_size);
}

Authentication ControlAuthenticator::authenticate_request(
    TimePoint now, const KeyRing& keys, const std::set<std::string>& revoked_names,
    std::string_view authorization, std::string_view body) {
  if (!authorization.starts_with(scheme_prefix) || authorization.size() < proof_offset) return {};
  const std::string_view challenge = authorization.substr(scheme_prefix.size(), challenge_size);
  const std::string_view proof = authorization.substr(proof_offset);
  std::string name;
  if (const std::size_t colon_index = proof.find(':'); colon_index != std::string_view::npos) {
    name = proof.substr(colon_index + 1);
    const std::optional<Key256> public_key = find_operator_key(operators_path_, name);
    const Bytes signature = decode_base64url(proof.substr(0, colon_index));
    const Key256 digest = hash_request({}, recipient_, challenge, body);
    if (!public_key || !verify_signature(signature, digest, *public_key)) return {};
  } else if (std::ranges::none_of(keys.get_accepted_generations(), [&](const auto& generation) {
               const std::string expected = sign_control({derive_control_secret(generation.secret)},
                                                         recipient_, challenge, body);
               return are_secrets_equal(to_byte_view(expected), to_byte_view(authorization));
             })) {
    return {};
  }
  if (revoked_names.contains(name)) return {AuthenticationResult::revoked, name};
  Duration::rep count = 0;
  std::from_chars(challenge.data(), challenge.data() + time_text_size, count, 16);
  const TimePoint time{Duration{count}};
  const TimePoint oldest_time = now - challenge_lifetime;
  used_times_.erase(used_times_.begin(), used_times_.lower_bound(oldest_time));
  if (challenge != format_challenge(time) || time < oldest_time ||
      !used_times_.insert(time).second) {
    return {AuthenticationResult::stale_challenge, name};
  }
  return {AuthenticationResult::accepted, name, time};
}

}  // namespace fogrelay::admin
