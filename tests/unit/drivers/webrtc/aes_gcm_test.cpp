#include "drivers/webrtc/gcm/aes_gcm.h"

#include <gtest/gtest.h>

#include "base/node.h"
#include "base/random.h"

namespace fogrelay::webrtc {
namespace {

// EndpointTest checks the fastest cipher against libsrtp.
TEST(GcmCipherTest, BothCiphersAgreeForEveryPacketSize) {
  Random random{expand_test_seed(1)};
  const std::array ciphers{create_portable_cipher(), create_fastest_cipher()};
  for (std::size_t size = 1; size <= max_datagram_size; ++size) {
    const auto key = random.generate_key<Key128>();
    const auto nonce = random.generate_key<Key128>();
    Bytes header(12);
    Bytes plaintext(size);
    random.fill_bytes(header);
    random.fill_bytes(plaintext);
    const auto seal_with = [&](GcmCipher& cipher) {
      Bytes output(size + gcm_tag_size);
      cipher.set_key(key);
      cipher.seal_message(nonce.data(), header, plaintext, output.data());
      return output;
    };
    ASSERT_EQ(seal_with(*ciphers[0]), seal_with(*ciphers[1])) << "size " << size;
  }
}

}  // namespace
}  // namespace fogrelay::webrtc
