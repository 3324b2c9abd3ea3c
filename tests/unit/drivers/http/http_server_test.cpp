#include "drivers/http/http_server.h"

#include <gmock/gmock.h>
#include <netinet/tcp.h>

#include <future>
#include <semaphore>
#include <thread>

#include "drivers/http/web_assets.h"
#include "drivers/posix/file_descriptor.h"
#include "drivers/posix/socket_address.h"

namespace fogrelay::http {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class HttpServerTest : public testing::Test {
 protected:
  static constexpr std::size_t max_connection_count = 3;

  explicit HttpServerTest(bool enables_http2 = false) : accepts_http2(enables_http2) {
    add_asset_routes(server, "player/index.html");
    server.add_route("POST", "/echo", [](const HttpRequest& request) {
      return HttpResponse{.body = request.body + request.get_header("x-name").value_or(""),
                          .headers = {{"X-Query", request.get_query_parameter("q").value_or("")}}};
    });
    server.add_route("GET", "/throw", [](const HttpRequest&) -> HttpResponse {
      throw std::runtime_error("handler failed");
    });
    server.add_async_route("GET", "/stream", [this](const auto&, const auto& responder) {
      stream = responder->start_stream({}, {.max_size = 1000});
      stream_started.set_value();
    });
    server.add_async_route("GET", "/hold", [this](const auto&, const auto& responder) {
      responders.push_back(responder);
      held_count.release();
    });
    server.add_async_route("GET", "/abort", [](const auto&, const auto& responder) {
      responder->start_stream({.is_chunked = true}, {.max_size = 1000})->abort_response();
    });
    server.set_interceptor([](const HttpRequest& request, const auto& /*responder*/) {
      return request.path == "/intercept" ? throw std::runtime_error("interceptor failed") : false;
    });
    server.start();
  }
  void TearDown() override { server.stop(); }

  posix::FileDescriptor send_request(const std::string& text) {
    posix::FileDescriptor client(socket(AF_INET, SOCK_STREAM, 0));
    const posix::SocketAddress address = posix::to_socket_address(server.get_address(), AF_INET);
    posix::check_system_call(connect(client.get_value(), &address.generic, address.get_size()),
                             "connect");
    posix::check_system_call(send(client.get_value(), text.data(), text.size(), MSG_NOSIGNAL),
                             "send");
    return client;
  }
  static std::string read_until_closed(const posix::FileDescriptor& client) {
    std::string text;
    std::array<char, 65536> buffer{};
    for (ssize_t size = 0; (size = read(client.get_value(), buffer.data(), buffer.size())) > 0;) {
      text.append(buffer.data(), size);
    }
    return text;
  }
  std::string get_response(const std::string& request_line, const std::string& rest = "\r\n") {
    return read_until_closed(send_request(request_line + " HTTP/1.0\r\n" + rest));
  }

  bool accepts_http2;
  HttpServer server{{.address = Address::from_ipv4(0x7f000001, 0),
                     .max_connection_count = max_connection_count,
                     .max_header_size = 1000,
                     .max_body_size = 5000,
                     .max_total_body_size = 8000,
                     .request_timeout = 1s,
                     .accepts_http2 = accepts_http2}};
  std::shared_ptr<HttpStream> stream;
  std::promise<void> stream_started;
  std::vector<std::shared_ptr<HttpResponder>> responders;
  std::counting_semaphore<> held_count{0};
};

class Http2Test : public HttpServerTest {
 protected:
  Http2Test() : HttpServerTest(/*enables_http2=*/true) {}

  static std::string build_frame(char type, char flags, std::uint32_t stream_id,
                                 const std::string& payload) {
    return std::string{0, 0, static_cast<char>(payload.size()), type, flags}.append(
               to_string_view(to_big_endian(stream_id))) +
           payload;
  }
  // A HEADERS frame with :method GET, :scheme http, :authority and :path, which ends the stream.
  static std::string build_request(std::uint32_t stream_id, const std::string& path) {
    return build_frame(1, 5, stream_id,
                       "\x82\x86\x01\x01x\x04" + (static_cast<char>(path.size()) + path));
  }

  const std::string preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + build_frame(4, 0, 0, "");
  const std::string goaway = build_frame(7, 0, 0, std::string(8, 0));
};

TEST_F(Http2Test, AnswersEachStreamThatTheClientHasNotReset) {
  const std::string reset = build_frame(3, 0, 1, std::string(4, 0));
  const std::string output = read_until_closed(send_request(preface + build_request(1, "/throw") +
                                                            reset + build_request(3, "/missing") +
                                                            build_request(5, "/stream") + goaway));
  EXPECT_THAT(output, testing::Not(HasSubstr("handler failed")));
  EXPECT_THAT(output, HasSubstr("no such path"));
  EXPECT_THAT(output, HasSubstr("needs HTTP/1.1"));
}

TEST_F(Http2Test, StopsReadingFromAClientThatReadsNoResponse) {
  const posix::FileDescriptor client = send_request(preface);
  constexpr std::size_t max_size = 64 << 20;  // Far above the kernel's socket buffers.
  std::size_t sent_size = 0;
  for (std::uint32_t stream_id = 1; sent_size < max_size;) {
    std::string requests;
    for (; requests.size() < 65536; stream_id += 2) requests += build_request(stream_id, "/");
    // It blocks until the server's request timeout closes the connection.
    if (send(client.get_value(), requests.data(), requests.size(), MSG_NOSIGNAL) < 0) break;
    sent_size += requests.size();
  }
  EXPECT_LT(sent_size, max_size);
}

TEST_F(Http2Test, LimitsTheResetRequestsThatAHandlerKeeps) {
  std::string input = preface;
  for (std::uint32_t stream_id = 1; stream_id < 4000; stream_id += 2) {
    input += build_request(stream_id, "/hold") + build_frame(3, 0, stream_id, std::string(4, 0));
  }
  read_until_closed(send_request(input + goaway));
  server.stop();
  EXPECT_THAT(responders.size(), testing::AllOf(testing::Gt(128), testing::Le(1024)));
}

TEST_F(Http2Test, ClosesInvalidAndIdleConnectionsAndStillSpeaksHttp1) {
  for (const std::string& input : {std::string("PR"), "PRI " + std::string(40, 'x'), preface,
                                   preface + build_frame(1, 5, 1, "\xff\xff\xff\xff\x0f")}) {
    read_until_closed(send_request(input));
  }
  EXPECT_THAT(get_response("GET /missing"), StartsWith("HTTP/1.1 404"));
}

TEST_F(HttpServerTest, DecodesTheRequestAndKeepsItsTextOutOfTheHeaderSyntax) {
  const std::string response =
      get_response("POST /echo?q=a%20b%0D%0AX:y", "X-NAME: 2\r\nContent-Length: 1\r\n\r\n1");
  EXPECT_THAT(response, HasSubstr("\r\nX-Query: a bX:y\r\n"));
  EXPECT_THAT(response, EndsWith("\r\n\r\n12"));
}

TEST_F(HttpServerTest, AnswersEachErrorWithItsStatus) {
  EXPECT_THAT(get_response("GET /missing"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(get_response("GET /assets/../package.json"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(get_response("GET /echo"), HasSubstr("Allow: POST"));
  EXPECT_THAT(get_response("GET /missing[1]?a=b|{c}"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(get_response("GET /%zz"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(get_response("not a request"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(get_response("GET /" + std::string(2000, 'a')), StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(get_response("POST /echo", "Content-Length: 5001\r\n\r\n"),
              StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(get_response("GET /throw"), EndsWith("handler failed\n"));
}

TEST_F(HttpServerTest, ExceptionOfTheInterceptorFailsOnlyItsRequest) {
  EXPECT_THAT(get_response("GET /intercept"), StartsWith("HTTP/1.1 500"));
}

TEST_F(HttpServerTest, AbortedResponseResetsAConnectionWithoutTheChunkedCoding) {
  const posix::FileDescriptor client = send_request("GET /abort HTTP/1.0\r\n\r\n");
  errno = 0;
  read_until_closed(client);
  EXPECT_EQ(errno, ECONNRESET);
}

TEST_F(HttpServerTest, LimitsChunkSizeLinesAndTrailers) {
  const auto post_chunks = [this](const std::string& chunks) {
    return read_until_closed(send_request(
        "POST /echo HTTP/1.1\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n" + chunks));
  };
  EXPECT_THAT(post_chunks("1;a=b\r\nx\r\n2\r\nyz\r\n0\r\nA: b\r\n\r\n"), EndsWith("\r\n\r\nxyz"));
  std::string extended_chunks;
  while (extended_chunks.size() < 7000) extended_chunks += "1;extension\r\nx\r\n";
  for (const std::string& chunks : {"1;" + std::string(7000, 'a'), std::string(7000, '0'),
                                    "0\r\nA: " + std::string(7000, 'a'), extended_chunks}) {
    EXPECT_THAT(post_chunks(chunks), StartsWith("HTTP/1.1 413")) << chunks.substr(0, 10);
  }
}

TEST_F(HttpServerTest, LimitsAHeaderThatArrivesOneFieldAtATime) {
  const posix::FileDescriptor client = send_request("GET / HTTP/1.0\r\nA: b\r\nA");
  posix::set_socket_option(client.get_value(), IPPROTO_TCP, TCP_NODELAY, 1);
  const std::string field = ": " + std::string(200, 'b') + "\r\nA";
  for (int field_count = 0; field_count < 10; ++field_count) {
    std::this_thread::sleep_for(5ms);
    send(client.get_value(), field.data(), field.size(), MSG_NOSIGNAL);
  }
  EXPECT_THAT(read_until_closed(client), StartsWith("HTTP/1.1 431"));
}

TEST_F(HttpServerTest, LimitsTheFieldCount) {
  std::string fields;
  for (int field_count = 0; field_count < 100; ++field_count) fields += "A:\r\n";
  EXPECT_THAT(get_response("GET /", fields + "\r\n"), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(get_response("GET /", fields + "A:\r\n\r\n"), StartsWith("HTTP/1.1 431"));
}

TEST_F(HttpServerTest, LimitsTheTotalSizeOfIncompleteBodies) {
  const std::string header = "Content-Length: 5000\r\n\r\n";
  const std::string body(5000, 'a');
  const posix::FileDescriptor client = send_request("POST /echo HTTP/1.0\r\n" + header);
  EXPECT_THAT(get_response("POST /echo", "Content-Length: 4000\r\n\r\n" + body.substr(0, 4000)),
              StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(get_response("POST /echo", header + body), HasSubstr("exceed 8000 bytes"));
  send(client.get_value(), body.data(), body.size(), MSG_NOSIGNAL);
  EXPECT_THAT(read_until_closed(client), EndsWith(body));
  EXPECT_THAT(get_response("POST /echo", header + body), EndsWith(body));
}

TEST_F(HttpServerTest, ServesEmbeddedAssetsOnAPersistentConnection) {
  const std::string responses = read_until_closed(send_request(
      "HEAD /assets/vendor/hls.js HTTP/1.1\r\n\r\nGET / HTTP/1.1\r\nConnection: close\r\n\r\n"));
  EXPECT_THAT(responses, HasSubstr("text/javascript"));
  EXPECT_THAT(responses, HasSubstr("\r\n\r\nHTTP/1.1 200 OK"));
  EXPECT_THAT(responses, EndsWith("</html>\n"));
}

TEST_F(HttpServerTest, IdleConnectionsMakeRoomForARequestAndAreClosed) {
  std::array<posix::FileDescriptor, 2 * max_connection_count> idle_clients;
  for (posix::FileDescriptor& client : idle_clients) client = send_request("");
  EXPECT_THAT(get_response("GET /"), StartsWith("HTTP/1.1 200"));
  for (const posix::FileDescriptor& client : idle_clients) EXPECT_EQ(read_until_closed(client), "");
}

TEST_F(HttpServerTest, RefusesAConnectionWhileAllOthersWaitForTheServer) {
  std::array<posix::FileDescriptor, max_connection_count> clients;
  for (posix::FileDescriptor& client : clients) {
    client = send_request("GET /hold HTTP/1.1\r\n\r\n");
    held_count.acquire();
  }
  EXPECT_THAT(read_until_closed(send_request("")), StartsWith("HTTP/1.1 503"));
}

TEST_F(HttpServerTest, AStreamDiscardsWholeBlocksOnOverflowAndContinues) {
  const posix::FileDescriptor client = send_request("GET /stream HTTP/1.1\r\n\r\n");
  stream_started.get_future().wait();
  server.post([this] {
    const SharedBytes block = copy_to_shared_bytes(Bytes(600, 'a'));
    while (stream->write(block)) {
    }
    stream->write(copy_to_shared_bytes(to_byte_view("live")));
    stream->finish();
  });
  const std::string response = read_until_closed(client);
  EXPECT_THAT(response.substr(response.find("\r\n\r\n") + 4),
              testing::AnyOf("live", std::string(600, 'a') + "live"));
}

TEST(OutputQueueTest, DiscardsEverythingWhenTheOldestBlockIsTooOld) {
  OutputQueue queue({.max_age = 2s});
  const OutputQueue::Clock::time_point start_time;
  const SharedBytes block = copy_to_shared_bytes(Bytes(1));
  EXPECT_TRUE(queue.push(start_time, block));
  EXPECT_TRUE(queue.push(start_time + 2s, block));
  EXPECT_FALSE(queue.push(start_time + 2001ms, block));
  EXPECT_TRUE(queue.is_empty());
}

}  // namespace
}  // namespace fogrelay::http
