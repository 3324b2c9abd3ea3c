// It uses OpenSSL directly; journal/viewer-token-verification.md gives the reasons.
#include "drivers/tokens/token_keys.h"

#include <fmt/format.h>
#include <openssl/core_names.h>
#include <openssl/ec.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/param_build.h>
#include <openssl/pem.h>
#include <sodium.h>

#include <nlohmann/json.hpp>
#include <stdexcept>

#include "base/key_text.h"
#include "wire/credentials.h"
#include "wire/jwt_encoding.h"

namespace fogrelay::tokens {
namespace {

using Json = nlohmann::json;
using AsymmetricKey = std::shared_ptr<EVP_PKEY>;

constexpr std::size_t integer_size = 32;  // Of P-256.

template <typename Object, typename Deleter>
std::unique_ptr<Object, Deleter> own_object(Object* object, Deleter deleter) {
  return {object, deleter};
}

Key256 compute_hmac(const std::string& secret, ByteView message) {
  crypto_auth_hmacsha256_state state;
  Key256 mac{};
  crypto_auth_hmacsha256_init(&state, to_byte_view(secret).data(), secret.size());
  crypto_auth_hmacsha256_update(&state, message.data(), message.size());
  crypto_auth_hmacsha256_final(&state, mac.data());
  return mac;
}

// A JWT holds the two ECDSA integers side by side, and OpenSSL expects DER.
Bytes encode_der_signature(ByteView signature) {
  if (signature.size() != 2 * integer_size) return {};
  const auto pair = own_object(ECDSA_SIG_new(), ECDSA_SIG_free);
  ECDSA_SIG_set0(pair.get(), BN_bin2bn(signature.data(), integer_size, nullptr),
                 BN_bin2bn(&signature[integer_size], integer_size, nullptr));
  Bytes der(static_cast<std::size_t>(i2d_ECDSA_SIG(pair.get(), nullptr)));
  std::uint8_t* cursor = der.data();
  i2d_ECDSA_SIG(pair.get(), &cursor);
  return der;
}

Bytes decode_der_signature(ByteView der) {
  const std::uint8_t* cursor = der.data();
  const auto pair = own_object(d2i_ECDSA_SIG(nullptr, &cursor, std::ssize(der)), ECDSA_SIG_free);
  Bytes signature(2 * integer_size);
  BN_bn2binpad(ECDSA_SIG_get0_r(pair.get()), signature.data(), integer_size);
  BN_bn2binpad(ECDSA_SIG_get0_s(pair.get()), &signature[integer_size], integer_size);
  return signature;
}

AsymmetricKey read_pem(const std::string& pem, decltype(PEM_read_bio_PUBKEY) read_key) {
  const auto input =
      own_object(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  return {read_key(input.get(), nullptr, nullptr, nullptr), EVP_PKEY_free};
}

std::string format_pem(const auto& write_key) {
  const auto output = own_object(BIO_new(BIO_s_mem()), BIO_free);
  if (write_key(output.get()) != 1) throw std::runtime_error("OpenSSL cannot write the key");
  std::string pem(BIO_ctrl_pending(output.get()), 0);
  BIO_read(output.get(), pem.data(), static_cast<int>(pem.size()));
  return pem;
}

std::optional<TokenAlgorithm> find_algorithm(const AsymmetricKey& key) {
  if (!key) return std::nullopt;
  const int bit_count = EVP_PKEY_get_bits(key.get());
  if (EVP_PKEY_is_a(key.get(), "EC") && bit_count == 256) return TokenAlgorithm::es256;
  if (EVP_PKEY_is_a(key.get(), "RSA") && bit_count >= 2048) return TokenAlgorithm::rs256;
  return std::nullopt;
}

bool is_pem(const std::string& key) { return key.find("-----BEGIN") != std::string::npos; }

void check_secret(const std::string& secret) {
  if (secret.size() < min_token_secret_size) {
    throw std::invalid_argument(fmt::format("an HS256 secret needs at least {} bytes, and has {}",
                                            min_token_secret_size, secret.size()));
  }
  if (is_pem(secret)) {
    throw std::invalid_argument("an HS256 secret cannot be a PEM key: use ES256 or RS256");
  }
}

VerificationKey make_secret_key(const std::string& secret) {
  return {{}, TokenAlgorithm::hs256, [secret](ByteView message, ByteView signature) {
            return are_secrets_equal(compute_hmac(secret, message), signature);
          }};
}

VerificationKey make_public_key(const AsymmetricKey& key, TokenAlgorithm algorithm) {
  const auto verify_signature = [algorithm, key](ByteView message, ByteView signature) {
    const Bytes encoded = algorithm == TokenAlgorithm::es256
                              ? encode_der_signature(signature)
                              : Bytes{signature.begin(), signature.end()};
    const auto context = own_object(EVP_MD_CTX_new(), EVP_MD_CTX_free);
    const bool is_valid =
        !encoded.empty() &&
        EVP_DigestVerifyInit(context.get(), nullptr, EVP_sha256(), nullptr, key.get()) == 1 &&
        EVP_DigestVerify(context.get(), encoded.data(), encoded.size(), message.data(),
                         message.size()) == 1;
    ERR_clear_error();
    return is_valid;
  };
  return {{}, algorithm, verify_signature};
}

// Returns null unless `jwk` is an RSA or a P-256 public key.
AsymmetricKey import_public_key(Json& jwk) {
  const auto read_bytes = [&](const char* name) {
    return jwk[name].is_string() ? decode_base64url(jwk[name].get<std::string>()) : Bytes{};
  };
  const auto read_number = [&](const char* name) {
    const Bytes bytes = read_bytes(name);
    return own_object(BN_bin2bn(bytes.data(), static_cast<int>(bytes.size()), nullptr), BN_free);
  };
  const auto builder = own_object(OSSL_PARAM_BLD_new(), OSSL_PARAM_BLD_free);
  const auto modulus = read_number("n");
  const auto exponent = read_number("e");
  std::array<std::uint8_t, 1 + 2 * integer_size> point{POINT_CONVERSION_UNCOMPRESSED};
  if (jwk["kty"] == "RSA" && BN_num_bits(exponent.get()) > 1) {
    OSSL_PARAM_BLD_push_BN(builder.get(), OSSL_PKEY_PARAM_RSA_N, modulus.get());
    OSSL_PARAM_BLD_push_BN(builder.get(), OSSL_PKEY_PARAM_RSA_E, exponent.get());
  } else if (jwk["kty"] == "EC" && jwk["crv"] == "P-256") {
    BN_bn2binpad(read_number("x").get(), &point[1], integer_size);
    BN_bn2binpad(read_number("y").get(), &point[1 + integer_size], integer_size);
    OSSL_PARAM_BLD_push_utf8_string(builder.get(), OSSL_PKEY_PARAM_GROUP_NAME, "P-256", 0);
    OSSL_PARAM_BLD_push_octet_string(builder.get(), OSSL_PKEY_PARAM_PUB_KEY, point.data(),
                                     point.size());
  } else {
    return nullptr;
  }
  const auto parameters = own_object(OSSL_PARAM_BLD_to_param(builder.get()), OSSL_PARAM_free);
  const auto context = own_object(
      EVP_PKEY_CTX_new_from_name(nullptr, jwk["kty"].get<std::string>().c_str(), nullptr),
      EVP_PKEY_CTX_free);
  EVP_PKEY* key = nullptr;
  EVP_PKEY_fromdata_init(context.get());
  const int result = EVP_PKEY_fromdata(context.get(), &key, EVP_PKEY_PUBLIC_KEY, parameters.get());
  const AsymmetricKey owned_key{key, EVP_PKEY_free};
  ERR_clear_error();
  return result == 1 ? owned_key : nullptr;
}

std::optional<VerificationKey> import_key(Json& jwk, bool is_public) {
  if (jwk["kty"] == "oct" && jwk["k"].is_string() && !is_public) {
    const std::string secret{to_string_view(decode_base64url(jwk["k"].get<std::string>()))};
    if (secret.size() >= min_token_secret_size) return make_secret_key(secret);
  }
  const AsymmetricKey key = import_public_key(jwk);
  const std::optional<TokenAlgorithm> algorithm = find_algorithm(key);
  return algorithm ? std::optional{make_public_key(key, *algorithm)} : std::nullopt;
}

}  // namespace

const char* get_algorithm_name(TokenAlgorithm algorithm) {
  return std::array{"HS256", "ES256", "RS256"}.at(static_cast<std::size_t>(algorithm));
}

VerificationKey parse_verification_key(const std::string& key, TokenAlgorithm algorithm) {
  if (algorithm == TokenAlgorithm::hs256) {
    check_secret(key);
    return make_secret_key(key);
  }
  const AsymmetricKey public_key = read_pem(key, PEM_read_bio_PUBKEY);
  if (find_algorithm(public_key) == algorithm) return make_public_key(public_key, algorithm);
  throw std::invalid_argument(
      algorithm == TokenAlgorithm::es256
          ? "ES256 needs a P-256 public key in PEM (BEGIN PUBLIC KEY)"
          : "RS256 needs an RSA public key of at least 2048 bits in PEM (BEGIN PUBLIC KEY)");
}

TokenAlgorithm identify_algorithm(const std::string& key) {
  if (parse_key(key)) return TokenAlgorithm::hs256;
  if (const auto algorithm = find_algorithm(read_pem(key, PEM_read_bio_PUBKEY))) return *algorithm;
  throw std::invalid_argument(
      "expected a public key in PEM (BEGIN PUBLIC KEY): P-256, or RSA of at least 2048 bits. A "
      "shared secret needs algorithm = \"HS256\", and lets every site issue tokens");
}

std::vector<VerificationKey> parse_key_set(std::string_view text, bool is_public) {
  Json document = Json::parse(text, nullptr, false);
  if (!document.is_object() || !document["keys"].is_array()) {
    throw std::invalid_argument("expected a JSON object with the array \"keys\"");
  }
  std::vector<VerificationKey> keys;
  for (Json& jwk : document["keys"]) {
    if (!jwk.is_object() || (!jwk["use"].is_null() && jwk["use"] != "sig")) continue;
    std::optional<VerificationKey> key = import_key(jwk, is_public);
    if (!key || (!jwk["alg"].is_null() && jwk["alg"] != get_algorithm_name(key->algorithm)))
      continue;
    if (jwk["kid"].is_string()) key->id = jwk["kid"].get<std::string>();
    keys.push_back(std::move(*key));
  }
  return keys;
}

bool has_signing_key(std::string_view text) {
  const Json document = Json::parse(text);
  return std::ranges::any_of(
      document.at("keys"), [](const Json& jwk) { return jwk.contains("k") || jwk.contains("d"); });
}

TokenSigner create_token_signer(const std::string& key) {
  if (!is_pem(key)) {
    check_secret(key);
    return {TokenAlgorithm::hs256, [key](ByteView message) {
              const Key256 mac = compute_hmac(key, message);
              return Bytes{mac.begin(), mac.end()};
            }};
  }
  const AsymmetricKey private_key = read_pem(key, PEM_read_bio_PrivateKey);
  const std::optional<TokenAlgorithm> algorithm = find_algorithm(private_key);
  if (!algorithm) {
    throw std::invalid_argument(
        "expected a private key in PEM: P-256, or RSA of at least 2048 bits");
  }
  const auto sign_message = [private_key, algorithm](ByteView message) {
    const auto context = own_object(EVP_MD_CTX_new(), EVP_MD_CTX_free);
    auto size = static_cast<std::size_t>(EVP_PKEY_get_size(private_key.get()));
    Bytes signature(size);
    if (EVP_DigestSignInit(context.get(), nullptr, EVP_sha256(), nullptr, private_key.get()) != 1 ||
        EVP_DigestSign(context.get(), signature.data(), &size, message.data(), message.size()) !=
            1) {
      throw std::runtime_error("OpenSSL cannot sign with the private key");
    }
    signature.resize(size);
    return algorithm == TokenAlgorithm::es256 ? decode_der_signature(signature) : signature;
  };
  return {*algorithm, sign_message};
}

std::string generate_private_key() {
  const AsymmetricKey key{EVP_EC_gen("P-256"), EVP_PKEY_free};
  return format_pem([&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string derive_public_key(const std::string& private_key) {
  const AsymmetricKey key = read_pem(private_key, PEM_read_bio_PrivateKey);
  if (find_algorithm(key) != TokenAlgorithm::es256) {
    throw std::invalid_argument("expected a P-256 private key in PEM");
  }
  return format_pem([&](BIO* output) { return PEM_write_bio_PUBKEY(output, key.get()); });
}

}  // namespace fogrelay::tokens
