// cpp-jwt signs the tokens, as an independent implementation of a login service.
#include "drivers/tokens/viewer_token.h"

#include <gmock/gmock.h>
#include <openssl/rsa.h>

#include <jwt/jwt.hpp>

#include "wire/jwt_encoding.h"

namespace fogrelay::tokens {
namespace {

constexpr std::int64_t now_seconds = 1'800'000'000;
constexpr Duration now = std::chrono::seconds{now_seconds};
const std::string secret(32, 's');

struct KeyPair {
  std::string private_key;
  std::string public_key;
};

KeyPair export_key_pair(EVP_PKEY* key) {
  const auto export_pem = [](auto write_key) {
    const std::unique_ptr<BIO, decltype(&BIO_free)> output{BIO_new(BIO_s_mem()), BIO_free};
    write_key(output.get());
    std::string text(BIO_ctrl_pending(output.get()), 0);
    BIO_read(output.get(), text.data(), static_cast<int>(text.size()));
    return text;
  };
  KeyPair pair{export_pem([key](BIO* output) {
                 PEM_write_bio_PrivateKey(output, key, nullptr, nullptr, 0, nullptr, nullptr);
               }),
               export_pem([key](BIO* output) { PEM_write_bio_PUBKEY(output, key); })};
  EVP_PKEY_free(key);
  return pair;
}

// A null value in `changes` removes the claim.
std::string sign_token(const json_t& changes, const std::string& algorithm = "HS256",
                       const std::string& key = secret) {
  json_t claims{{"sub", "viewer"}, {"exp", now_seconds + 60}};
  if (!changes.is_null()) claims.merge_patch(changes);
  jwt::jwt_object token{jwt::params::algorithm(algorithm), jwt::params::secret(key)};
  for (const auto& claim : claims.items()) token.add_claim(claim.key(), json_t(claim.value()));
  return token.signature();
}

TEST(ViewerTokenTest, IssuedTokenIsValidForBothImplementations) {
  const ViewerTokenPolicy policy{.keys = {secret}, .issuer = "login", .audience = "final"};
  const std::string token = issue_viewer_token(policy, "a \"viewer\"", 2 * now);
  EXPECT_EQ(create_viewer_token_verifier(policy)(token, now), TokenVerdict{"a \"viewer\""});
  EXPECT_NO_THROW(jwt::decode(token, jwt::params::algorithms({"HS256"}),
                              jwt::params::secret(secret), jwt::params::issuer("login"),
                              jwt::params::aud("final")));
}

TEST(ViewerTokenTest, SignsWithAPrivateKey) {
  for (const auto& [algorithm, pair] : {std::pair{"RS256", export_key_pair(EVP_RSA_gen(2048))},
                                        std::pair{"ES256", export_key_pair(EVP_EC_gen("P-256"))}}) {
    const std::string token = issue_viewer_token({.keys = {pair.private_key}}, "viewer", 2 * now);
    EXPECT_NO_THROW(jwt::decode(token, jwt::params::algorithms({algorithm}),
                                jwt::params::secret(pair.public_key)));
    EXPECT_EQ(hash_token_subject(token), hash_token_subject(sign_token({})));
    EXPECT_NE(hash_token_subject(token), hash_token_subject(sign_token({{"sub", "other"}})));
  }
}

TEST(ViewerTokenTest, RequiresTheEntitlementClaim) {
  const ViewerTokenVerifier verify_token = create_viewer_token_verifier(
      {.keys = {secret}, .required_claim = "plan", .required_value = "sport"});
  for (const json_t& plan :
       {json_t("sport"), json_t("news sport"), json_t::array({"news", "sport"})}) {
    EXPECT_EQ(verify_token(sign_token({{"plan", plan}}), now), TokenVerdict{"viewer"}) << plan;
  }
  for (const json_t& plan :
       {json_t(), json_t("motorsport"), json_t(true), json_t::array({"news"})}) {
    EXPECT_EQ(verify_token(sign_token({{"plan", plan}}), now),
              TokenVerdict{DenialCause::not_entitled})
        << plan;
  }
}

TEST(ViewerTokenTest, RequiredClaimMayBeNestedAndItsNamesMayContainDots) {
  const auto verify_claims = [](const std::string& path, const char* claims) {
    return create_viewer_token_verifier(
        {.keys = {secret}, .required_claim = path, .required_value = "sport"})(
        sign_token(json_t::parse(claims)), now);
  };
  for (const char* claims : {R"({"a": {"b": {"c": ["sport"]}}})", R"({"a.b.c": "sport"})",
                             R"({"a": {"b.c": "sport"}})", R"({"a.b": {"c": "sport"}})"}) {
    EXPECT_EQ(verify_claims("a.b.c", claims), TokenVerdict{"viewer"}) << claims;
  }
  for (const char* claims : {R"({"a": "sport"})", R"({"a": {"b": ["c", "sport"]}})",
                             R"({"c": "sport"})", R"({"a": {"b": {"c": {"sport": 1}}}})"}) {
    EXPECT_EQ(verify_claims("a.b.c", claims), TokenVerdict{DenialCause::not_entitled}) << claims;
  }
}

TEST(ViewerTokenTest, ClientIdIsTheAudienceOnlyOfATokenWithoutOne) {
  const auto verify_token = create_viewer_token_verifier({.keys = {secret}, .audience = "app"});
  EXPECT_EQ(verify_token(sign_token({{"client_id", "app"}}), now), TokenVerdict{"viewer"});
  for (const json_t& claims :
       {json_t{{"client_id", "other"}}, json_t{{"client_id", "app"}, {"aud", "other"}}}) {
    EXPECT_EQ(verify_token(sign_token(claims), now), TokenVerdict{DenialCause::wrong_audience});
  }
}

TEST(ViewerTokenTest, ReadsTheTimeAtWhichTheVerifierFirstRefusesTheToken) {
  const std::string token = sign_token({});
  const TokenClaims claims = read_token_claims(token);
  const auto verify_token = create_viewer_token_verifier({.keys = {secret}});
  EXPECT_EQ(verify_token(token, claims.expiry - 1ms), TokenVerdict{claims.subject});
  EXPECT_EQ(verify_token(token, claims.expiry), TokenVerdict{DenialCause::expired});
  EXPECT_GT(read_token_claims(sign_token({{"exp", 1e300}})).expiry, 2 * now);
}

TEST(ViewerTokenTest, KeyIdSelectsTheKeyOfASetAndAPublicSetHasNoSecrets) {
  const json_t key{{"kty", "oct"}, {"kid", "first"}, {"k", encode_base64url(to_byte_view(secret))}};
  const std::string text =
      json_t{{"keys", {key, {{"kty", "OKP"}}, {{"kty", "RSA"}, {"n", 7}}}}}.dump();
  const ViewerTokenVerifier verify_token =
      create_viewer_token_verifier({}, parse_key_set(text, false));
  for (const std::string key_id : {"first", "", "second"}) {
    EXPECT_EQ(
        verify_token(issue_viewer_token({.keys = {secret}}, "viewer", 2 * now, {}, key_id), now),
        key_id == "second" ? TokenVerdict{DenialCause::wrong_key} : TokenVerdict{"viewer"});
  }
  EXPECT_TRUE(parse_key_set(text, true).empty());
}

TEST(ViewerTokenTest, ChecksTimesAndSubject) {
  const ViewerTokenVerifier verify_token = create_viewer_token_verifier({.keys = {secret}});
  for (const json_t& changes :
       {json_t{{"exp", now_seconds - 29}}, json_t{{"nbf", now_seconds + 30}}}) {
    EXPECT_EQ(verify_token(sign_token(changes), now), TokenVerdict{"viewer"}) << changes;
  }
  for (const auto& [changes, cause] : std::vector<std::pair<json_t, DenialCause>>{
           {json_t{{"exp", now_seconds - 30}}, DenialCause::expired},
           {json_t{{"nbf", now_seconds + 31}}, DenialCause::not_yet_valid},
           {json_t{{"aud", "another service"}}, DenialCause::wrong_audience},
           {json_t{{"exp", nullptr}}, DenialCause::malformed},
           {json_t{{"exp", "never"}}, DenialCause::malformed},
           {json_t{{"sub", nullptr}}, DenialCause::malformed},
           {json_t{{"sub", ""}}, DenialCause::malformed},
           {json_t{{"sub", 7}}, DenialCause::malformed}}) {
    EXPECT_EQ(verify_token(sign_token(changes), now), TokenVerdict{cause}) << changes;
  }
}

TEST(ViewerTokenTest, StreamsClaimRestrictsTheViewer) {
  const ViewerTokenPolicy policy{.keys = {secret}};
  const ViewerTokenVerifier verify_token = create_viewer_token_verifier(policy);
  for (const auto& [claim, expected_verdict] : std::vector<std::pair<json_t, TokenVerdict>>{
           {"final", RestrictedViewer{"viewer", {"final"}}},
           {json_t::array({"final", "derby"}), RestrictedViewer{"viewer", {"final", "derby"}}},
           {json_t::array(), RestrictedViewer{"viewer", {}}},
           {json_t::array({"final", 7}), DenialCause::malformed},
           {true, DenialCause::malformed}}) {
    EXPECT_EQ(verify_token(sign_token({{"streams", claim}}), now), expected_verdict) << claim;
  }
  EXPECT_EQ(verify_token(issue_viewer_token(policy, "viewer", 2 * now, {"derby"}), now),
            (TokenVerdict{RestrictedViewer{"viewer", {"derby"}}}));
}

TEST(ViewerTokenTest, AcceptsUpToFourKibibytes) {
  const ViewerTokenVerifier verify_token = create_viewer_token_verifier({.keys = {secret}});
  for (std::size_t claim_size = 2900; claim_size < 3000; ++claim_size) {
    const std::string token = sign_token({{"groups", std::string(claim_size, 'g')}});
    EXPECT_EQ(verify_token(token, now),
              token.size() <= 4096 ? TokenVerdict{"viewer"} : TokenVerdict{DenialCause::malformed});
  }
}

TEST(ViewerTokenTest, ChecksIssuerAndAudience) {
  const ViewerTokenVerifier verify_token =
      create_viewer_token_verifier({.keys = {secret}, .issuer = "login", .audience = "final"});
  const auto get_verdict = [&](const json_t& issuer, const json_t& audience) {
    return verify_token(sign_token({{"iss", issuer}, {"aud", audience}}), now);
  };
  EXPECT_EQ(get_verdict("login", "final"), TokenVerdict{"viewer"});
  EXPECT_EQ(get_verdict("login", json_t::array({"news", "final"})), TokenVerdict{"viewer"});
  EXPECT_EQ(get_verdict("login", json_t::array({"news"})),
            TokenVerdict{DenialCause::wrong_audience});
  EXPECT_EQ(get_verdict("login", nullptr), TokenVerdict{DenialCause::wrong_audience});
  EXPECT_EQ(get_verdict("other", "final"), TokenVerdict{DenialCause::wrong_issuer});
  EXPECT_EQ(get_verdict(nullptr, "final"), TokenVerdict{DenialCause::wrong_issuer});
}

TEST(ViewerTokenTest, AcceptsOnlyThePinnedAlgorithmAndTheConfiguredKeys) {
  const auto check_algorithm = [](TokenAlgorithm algorithm, const char* name, auto generate_key) {
    const KeyPair current = export_key_pair(generate_key());
    const KeyPair previous = export_key_pair(generate_key());
    const KeyPair other = export_key_pair(generate_key());
    const ViewerTokenVerifier verify_token = create_viewer_token_verifier(
        {.algorithm = algorithm, .keys = {current.public_key, previous.public_key}});
    EXPECT_EQ(verify_token(sign_token({}, name, current.private_key), now), TokenVerdict{"viewer"});
    EXPECT_EQ(verify_token(sign_token({}, name, previous.private_key), now),
              TokenVerdict{"viewer"});
    EXPECT_EQ(verify_token(sign_token({}, name, other.private_key), now),
              TokenVerdict{DenialCause::wrong_key});
    EXPECT_EQ(verify_token(sign_token({}, "HS256", current.public_key), now),
              TokenVerdict{DenialCause::wrong_key});
    EXPECT_EQ(verify_token(sign_token({}, "NONE", ""), now), TokenVerdict{DenialCause::malformed});
  };
  check_algorithm(TokenAlgorithm::es256, "ES256", [] { return EVP_EC_gen("P-256"); });
  check_algorithm(TokenAlgorithm::rs256, "RS256", [] { return EVP_RSA_gen(2048); });
}

TEST(ViewerTokenTest, RefusesUnsuitableKeys) {
  const std::string small_key = export_key_pair(EVP_RSA_gen(1024)).public_key;
  for (const ViewerTokenPolicy& policy :
       std::vector<ViewerTokenPolicy>{{TokenAlgorithm::hs256, {"short"}},
                                      {TokenAlgorithm::hs256, {small_key}},
                                      {TokenAlgorithm::rs256, {small_key}},
                                      {TokenAlgorithm::es256, {small_key}},
                                      {TokenAlgorithm::es256, {secret}}}) {
    EXPECT_THROW(static_cast<void>(create_viewer_token_verifier(policy)), std::invalid_argument);
  }
}

TEST(ViewerTokenTest, RequiredSubjectIsComparedAsAWhole) {
  const auto verify_token = create_viewer_token_verifier(
      {.keys = {secret}, .required_claim = "sub", .required_value = "smith"});
  EXPECT_EQ(verify_token(sign_token({{"sub", "smith"}}), now), TokenVerdict{"smith"});
  EXPECT_EQ(verify_token(sign_token({{"sub", "john smith"}}), now),
            TokenVerdict{DenialCause::not_entitled});
}

TEST(ViewerTokenTest, KeyIdSelectsAnyKeyOfALargeSet) {
  json_t keys;
  for (int index = 0; index < 100; ++index) {
    const std::string key = secret + std::to_string(index);
    keys.push_back({{"kty", "oct"},
                    {"kid", std::to_string(index)},
                    {"k", encode_base64url(to_byte_view(key))}});
  }
  const auto verify_token =
      create_viewer_token_verifier({}, parse_key_set(json_t{{"keys", keys}}.dump(), false));
  const ViewerTokenPolicy policy{.keys = {secret + "99"}};
  EXPECT_EQ(verify_token(issue_viewer_token(policy, "viewer", 2 * now, {}, "99"), now),
            TokenVerdict{"viewer"});
  EXPECT_EQ(verify_token(issue_viewer_token(policy, "viewer", 2 * now), now),
            TokenVerdict{DenialCause::wrong_key});
}

}  // namespace
}  // namespace fogrelay::tokens
