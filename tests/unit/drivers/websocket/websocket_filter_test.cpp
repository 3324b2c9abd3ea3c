#include "drivers/websocket/websocket_filter.h"

#include <gmock/gmock.h>

#include <boost/asio/ssl/context.hpp>
#include <latch>
#include <thread>

#include "drivers/websocket/filter_factory.h"
#include "support/hex.h"

namespace fogrelay::websocket {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

// The key and the frames are the examples of RFC 6455, sections 1.3 and 5.7.
constexpr std::string_view request =
    "GET /chat HTTP/1.1\r\nHost: server.example.com\r\nUpgrade: websocket\r\n"
    "Connection: keep-alive, Upgrade\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n"
    "Sec-WebSocket-Version: 13\r\n\r\n";

class WebSocketFilterTest : public testing::Test {
 protected:
  bool decode_bytewise(ByteView input) {
    reply.clear();
    return std::ranges::all_of(input, [&](std::uint8_t byte) {
      return filter->decode_bytes({&byte, 1}, content, reply);
    });
  }
  [[nodiscard]] std::string get_reply_text() const { return std::string{to_string_view(reply)}; }

  std::unique_ptr<posix::StreamFilter> filter = create_websocket_filter();
  Bytes content;
  Bytes reply;
};

TEST_F(WebSocketFilterTest, FollowsTheExamplesOfRfc6455) {
  ASSERT_TRUE(decode_bytewise(to_byte_view(request)));
  EXPECT_THAT(get_reply_text(), HasSubstr("Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n"));
  ASSERT_TRUE(decode_bytewise(decode_hex("8985 37fa213d 7f9f4d5158  8185 37fa213d 7f9f4d5158")));
  EXPECT_EQ(reply, decode_hex("8a05 48656c6c6f"));
  EXPECT_EQ(to_string_view(content), "Hello");
  for (const auto& [size, header] :
       {std::pair{256, "827e0100"}, {65'536, "827f0000000000010000"}}) {
    Bytes expected = decode_hex(header);
    expected.resize(expected.size() + size);
    Bytes output;
    filter->encode_bytes(Bytes(size), output);
    EXPECT_EQ(output, expected);
  }
}

TEST_F(WebSocketFilterTest, ClosesAfterACloseFrameOrAnUnmaskedFrame) {
  for (const char* frame : {"8880 00000000", "8105 48656c6c6f"}) {
    filter = create_websocket_filter();
    ASSERT_TRUE(decode_bytewise(to_byte_view(request)));
    EXPECT_FALSE(decode_bytewise(decode_hex(frame)));
    EXPECT_EQ(reply.at(0), 0x88);
  }
}

TEST_F(WebSocketFilterTest, RefusesAPlainRequestAndAnOversizedOne) {
  for (const std::string& text : {std::string{"GET / HTTP/1.1\r\nHost: a\r\n\r\n"},
                                  "GET /" + std::string(max_request_size, 'a')}) {
    filter = create_websocket_filter();
    EXPECT_FALSE(decode_bytewise(to_byte_view(text)));
    EXPECT_THAT(get_reply_text(), StartsWith("HTTP/1.1 426"));
  }
}

TEST(FilterFactoryTest, AcceptsTlsOnlyWithACertificateAndWhileItsThreadKeepsUp) {
  constexpr std::uint8_t record_type = 22;
  EXPECT_EQ(create_filter_factory(nullptr)(record_type), nullptr);
  const auto worker = std::make_shared<posix::WorkerPool>(1);
  const auto create_filter =
      create_filter_factory(std::make_shared<http::TlsContext>(http::TlsContext::tls), worker);
  std::latch release{1};
  worker->post_task([&] { release.wait(); });
  std::size_t accepted_count = 0;
  Bytes output;
  for (std::size_t count = 0; count < 2 * max_tls_task_count; ++count) {
    const auto filter = create_filter(record_type);
    accepted_count += filter && filter->decode_bytes(Bytes{record_type}, output, output) ? 1 : 0;
  }
  EXPECT_EQ(accepted_count, max_tls_task_count - 1);
  release.count_down();
  while (worker->get_task_count() > 0) std::this_thread::yield();
  EXPECT_NE(create_filter(record_type), nullptr);
}

}  // namespace
}  // namespace fogrelay::websocket
