#include "drivers/webrtc/simd/simd_aead.h"

#include <gmock/gmock.h>

#include "base/node.h"
#include "base/random.h"

namespace fogrelay::webrtc {
namespace {

class SimdAeadTest : public testing::Test {
 protected:
  void SetUp() override {
    if (aead.seal_message == get_aead().seal_message) GTEST_SKIP() << "needs AVX-512";
  }

  [[nodiscard]] Bytes generate_bytes(std::size_t size) {
    Bytes bytes(size);
    random.fill_bytes(bytes);
    return bytes;
  }

  Random random{expand_test_seed(1)};
  const Aead aead = select_fastest_aead();
  Key256 key = random.generate_key<Key256>();
  AeadNonce nonce{1, 2, 3};
};

TEST_F(SimdAeadTest, AgreesWithLibsodiumForEveryMessageSize) {
  for (std::size_t size = 0; size <= 3 * max_datagram_size; ++size) {
    key = random.generate_key<Key256>();
    random.fill_bytes(nonce);
    const Bytes header = generate_bytes(size % 131);
    const Bytes plaintext = generate_bytes(size);
    Bytes expected(size + aead_tag_size);
    Bytes sealed(expected.size());
    get_aead().seal_message(key, nonce, header, plaintext, expected.data());
    aead.seal_message(key, nonce, header, plaintext, sealed.data());
    ASSERT_EQ(sealed, expected) << "size " << size;
    Bytes opened(size);
    ASSERT_TRUE(aead.open_message(key, nonce, header, sealed, opened.data())) << "size " << size;
    ASSERT_EQ(opened, plaintext) << "size " << size;
  }
}

TEST_F(SimdAeadTest, RejectsAChangeOfAnyByteAndLeavesNoPlaintext) {
  Bytes header = generate_bytes(13);
  const Bytes plaintext = generate_bytes(70);
  Bytes sealed(plaintext.size() + aead_tag_size);
  aead.seal_message(key, nonce, header, plaintext, sealed.data());
  Bytes opened(plaintext.size());
  for (const MutableByteView bytes : std::array<MutableByteView, 4>{header, sealed, nonce, key}) {
    for (std::uint8_t& byte : bytes) {
      byte ^= 1;
      EXPECT_FALSE(aead.open_message(key, nonce, header, sealed, opened.data()));
      EXPECT_THAT(opened, testing::Each(0));
      byte ^= 1;
    }
  }
  for (std::size_t size = 0; size < sealed.size(); ++size)
    EXPECT_FALSE(
        aead.open_message(key, nonce, header, ByteView{sealed}.first(size), opened.data()));
}

}  // namespace
}  // namespace fogrelay::webrtc
