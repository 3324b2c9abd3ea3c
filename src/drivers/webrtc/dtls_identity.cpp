#include "drivers/webrtc/dtls_identity.h"

#include <sodium.h>

#include <boost/multiprecision/cpp_int.hpp>

#include "base/byte_writer.h"

namespace fogrelay::webrtc {
namespace {

using Integer = boost::multiprecision::uint512_t;

constexpr std::string_view signing_scalar = "fogrelay: this key is no secret.";
constexpr std::string_view certificate_base64 =
    "MIIBEzCBu6ADAgECAgEBMAoGCCqGSM49BAMCMBMxETAPBgNVBAMMCGZvZ3JlbGF5"
    "MCAXDTAwMDEwMTAwMDAwMFoYDzk5OTkxMjMxMjM1OTU5WjATMREwDwYDVQQDDAhm"
    "b2dyZWxheTBZMBMGByqGSM49AgEGCCqGSM49AwEHA0IABJM32t15Kl6trRWUGM5K"
    "zsyBwSJSVbqvfpKJl9qX9FCtiyddzY88J4LkV2c0WlU1rhcwqXG9fNooiqIZWBVe"
    "Tk8wCgYIKoZIzj0EAwIDRwAwRAIgAss3fyfrp9bqszsbWR2/r+ygXsHRb7MKpxYQ"
    "tjDiz50CIG3YIsO2Kme1D6g0wqx5AHpl7nFFoH8xUpOXptqxU8rE";
// Of the curve P-256: the generator's x coordinate, and its order.
constexpr Integer generator_x = [] {
  using namespace boost::multiprecision::literals;
  return 0x6b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296_cppui512;
}();
constexpr Integer group_order = [] {
  using namespace boost::multiprecision::literals;
  return 0xffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551_cppui512;
}();
constexpr std::uint8_t der_integer_tag = 0x02;
constexpr std::uint8_t der_sequence_tag = 0x30;

Integer read_integer(ByteView bytes) {
  Integer value;
  import_bits(value, bytes.begin(), bytes.end());
  return value;
}

void append_der_integer(Bytes& destination, const Integer& value) {
  Bytes digits;
  export_bits(value, std::back_inserter(digits), 8);
  if (digits.front() >= 0x80) digits.insert(digits.begin(), 0);
  destination.insert(destination.end(),
                     {der_integer_tag, static_cast<std::uint8_t>(digits.size())});
  append_bytes(destination, digits);
}

}  // namespace

ByteView get_certificate() {
  static const Bytes certificate = [] {
    Bytes bytes(certificate_base64.size() / 4 * 3);
    sodium_base642bin(bytes.data(), bytes.size(), certificate_base64.data(),
                      certificate_base64.size(), nullptr, nullptr, nullptr,
                      sodium_base64_VARIANT_ORIGINAL);
    return bytes;
  }();
  return certificate;
}

// With the nonce 1, r is generator_x and s is digest + r * key, so no point is multiplied.
Bytes sign_with_public_identity(const Key256& sha256_digest) {
  static const Integer product =
      generator_x * read_integer(to_byte_view(signing_scalar)) % group_order;
  Bytes signature{der_sequence_tag, 0};
  append_der_integer(signature, generator_x);
  append_der_integer(signature, (read_integer(sha256_digest) + product) % group_order);
  signature[1] = static_cast<std::uint8_t>(signature.size() - 2);
  return signature;
}

}  // namespace fogrelay::webrtc
