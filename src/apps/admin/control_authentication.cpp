// The header is "Fogrelay CHALLENGE.SIGNATURE".
#include "apps/admin/control_authentication.h"

#include <fmt/format.h>

#include <charconv>

#include "base/key_text.h"
#include "base/random.h"

namespace fogrelay::admin {
namespace {

constexpr std::string_view scheme_prefix = "Fogrelay ";
constexpr std::size_t challenge_size = 2 * sizeof(Key256);
constexpr std::size_t time_text_size = 16;
constexpr std::size_t proof_offset = scheme_prefix.size() + challenge_size + 1;

Key256 hash_request(ServerName recipient, std::string_view challenge, std::string_view body) {
  const Key256 request_key = derive_key({}, "control challenge",
                                        {to_big_endian(static_cast<std::uint8_t>(recipient.role)),
                                         to_big_endian(recipient.id), to_byte_view(challenge)});
  return derive_key(request_key, "control body", {to_byte_view(body)});
}

}  // namespace

std::string sign_control(const OperatorCredential& credential, ServerName recipient,
                         std::string_view challenge, std::string_view body) {
  return fmt::format("{}{}.{}", scheme_prefix, challenge,
                     sign_as_operator(credential, hash_request(recipient, challenge, body)));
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
  const auto find_current_key = [this](const std::string& name) {
    std::optional<OperatorKey> key = find_operator_key(operators_path_, name);
    if (key) key->predecessors.clear();
    return key;
  };
  const std::optional<std::string> signer =
      verify_operator_signature(authorization.substr(proof_offset),
                                hash_request(recipient_, challenge, body), keys, find_current_key);
  if (!signer) return {};
  const std::string& name = *signer;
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
  return {AuthenticationResult::accepted, name};
}

}  // namespace fogrelay::admin
