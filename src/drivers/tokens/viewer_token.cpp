#include "drivers/tokens/viewer_token.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "wire/channel_credential.h"
#include "wire/jwt_encoding.h"

namespace fogrelay::tokens {
namespace {

using Json = nlohmann::json;

// Bounds the CPU time of a token without "kid": 32 keys of a set, and the two key files.
constexpr std::size_t max_candidate_count = 34;

// Returns an empty object if `text` does not encode an object.
Json decode_object(std::string_view text) {
  Json value = Json::parse(to_string_view(decode_base64url(text)), nullptr, false);
  return value.is_object() ? std::move(value) : Json::object();
}

// The name of a claim may itself contain dots, as the URLs of Auth0 and client ids of Keycloak do.
const Json* find_claim(const Json& object, std::string_view path) {
  for (std::size_t size = path.size(); size > 0 && size != std::string_view::npos;
       size = path.rfind('.', size - 1)) {
    const auto member = object.find(path.substr(0, size));
    if (member == object.end()) continue;
    const Json* claim = size == path.size() ? &*member : find_claim(*member, path.substr(size + 1));
    if (claim != nullptr) return claim;
  }
  return nullptr;
}

// The access tokens of Amazon Cognito have "client_id" in place of "aud".
bool has_audience(const Json& claims, const std::string& expected_audience) {
  const Json audience = claims.value("aud", Json{});
  if (expected_audience.empty()) return audience.is_null();
  if (audience.is_null()) return claims.value("client_id", Json{}) == expected_audience;
  return audience.is_array()
             ? std::find(audience.begin(), audience.end(), expected_audience) != audience.end()
             : audience == expected_audience;
}

// The claim is the value, an array with it, or words that include it, as in OAuth's "scope". The
// claim "sub" is one name, which may contain spaces.
bool has_required_value(const Json& claim, const ViewerTokenPolicy& policy) {
  const std::string& value = policy.required_value;
  const auto is_value = [&](const Json& element) {
    return element.is_string()
               ? element == value
               : (element.is_boolean() || element.is_number()) && element.dump() == value;
  };
  if (claim.is_array()) return std::any_of(claim.begin(), claim.end(), is_value);
  return is_value(claim) ||
         (claim.is_string() && policy.required_claim != "sub" &&
          (' ' + claim.get<std::string>() + ' ').find(' ' + value + ' ') != std::string::npos);
}

TokenVerdict check_claims(Json claims, const ViewerTokenPolicy& policy, Duration wall_time) {
  const Json subject = claims["sub"];
  const Json expiry = claims["exp"];
  const Json start = claims.contains("nbf") ? claims["nbf"] : Json(0);
  if (!expiry.is_number() || !start.is_number() || !subject.is_string() ||
      subject.get_ref<const std::string&>().empty()) {
    return DenialCause::malformed;
  }
  if (!policy.issuer.empty() && claims["iss"] != policy.issuer) return DenialCause::wrong_issuer;
  if (!has_audience(claims, policy.audience)) return DenialCause::wrong_audience;
  if (expiry.get<double>() <= to_seconds(wall_time - token_clock_tolerance)) {
    return DenialCause::expired;
  }
  if (start.get<double>() > to_seconds(wall_time + token_clock_tolerance)) {
    return DenialCause::not_yet_valid;
  }
  if (const Json* claim = find_claim(claims, policy.required_claim);
      !policy.required_claim.empty() && (claim == nullptr || !has_required_value(*claim, policy))) {
    return DenialCause::not_entitled;
  }
  if (!claims.contains("streams")) return subject.get<std::string>();
  const Json& streams = claims["streams"];
  const Json names = streams.is_array() ? streams : Json::array({streams});
  if (!std::all_of(names.begin(), names.end(), std::mem_fn(&Json::is_string))) {
    return DenialCause::malformed;
  }
  return RestrictedViewer{subject.get<std::string>(), names.get<std::vector<std::string>>()};
}

TokenVerdict verify_token(std::string_view token, const ViewerTokenPolicy& policy,
                          const std::vector<VerificationKey>& keys, Duration wall_time) {
  if (token.size() > max_token_size || std::ranges::count(token, '.') != 2) {
    return DenialCause::malformed;
  }
  const std::string_view message = token.substr(0, token.rfind('.'));
  const Bytes signature = decode_base64url(token.substr(message.size() + 1));
  if (signature.empty()) return DenialCause::malformed;
  // Only "kid" is read before the signature is verified.
  Json header = decode_object(message.substr(0, message.find('.')));
  const Json& key_id = header["kid"];
  std::size_t candidate_count = 0;
  const auto key = std::ranges::find_if(keys, [&](const VerificationKey& candidate) {
    return (!candidate.id || key_id.is_null() || key_id == *candidate.id) &&
           ++candidate_count <= max_candidate_count &&
           candidate.verify_signature(to_byte_view(message), signature);
  });
  if (key == keys.end()) return DenialCause::wrong_key;
  if (header["alg"] != get_algorithm_name(key->algorithm) || header.contains("crit")) {
    return DenialCause::malformed;
  }
  return check_claims(decode_object(message.substr(message.find('.') + 1)), policy, wall_time);
}

}  // namespace

ViewerTokenVerifier create_viewer_token_verifier(const ViewerTokenPolicy& policy,
                                                 std::vector<VerificationKey> keys) {
  for (const std::string& key : policy.keys) {
    keys.push_back(parse_verification_key(key, policy.algorithm));
  }
  return [policy, keys = std::move(keys)](std::string_view token, Duration wall_time) {
    return verify_token(token, policy, keys, wall_time);
  };
}

TokenClaims read_token_claims(std::string_view token) {
  constexpr double max_expiry_seconds = 1e11;  // A Duration holds it.
  const std::string_view message = token.substr(0, token.rfind('.'));
  Json claims = decode_object(message.substr(message.find('.') + 1));
  TokenClaims result;
  if (claims["sub"].is_string()) result.subject = claims["sub"];
  if (claims["exp"].is_number()) {
    result.expiry = from_seconds(std::clamp(claims["exp"].get<double>(), 0.0, max_expiry_seconds)) +
                    token_clock_tolerance;
  }
  return result;
}

std::string issue_viewer_token(const ViewerTokenPolicy& policy, const std::string& subject,
                               Duration expiry, const std::vector<std::string>& stream_names,
                               const std::string& key_id) {
  const TokenSigner signer = create_token_signer(policy.keys.at(0));
  if (subject.empty()) throw std::invalid_argument("the subject of a viewer token is empty");
  Json claims{{"sub", subject}, {"exp", expiry / 1s}};
  if (!policy.issuer.empty()) claims["iss"] = policy.issuer;
  if (!policy.audience.empty()) claims["aud"] = policy.audience;
  if (!stream_names.empty()) claims["streams"] = stream_names;
  if (!policy.required_claim.empty()) claims[policy.required_claim] = policy.required_value;
  Json header{{"alg", get_algorithm_name(signer.algorithm)}, {"typ", "JWT"}};
  if (!key_id.empty()) header["kid"] = key_id;
  const std::string message = encode_base64url(to_byte_view(header.dump())) + '.' +
                              encode_base64url(to_byte_view(claims.dump()));
  std::string token = message + '.' + encode_base64url(signer.sign_message(to_byte_view(message)));
  if (token.size() > max_token_size) {
    throw std::invalid_argument(fmt::format("the viewer token has {} bytes, and the limit is {}",
                                            token.size(), max_token_size));
  }
  return token;
}

}  // namespace fogrelay::tokens
