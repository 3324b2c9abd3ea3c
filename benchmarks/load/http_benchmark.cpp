// Clients that fetch one part of a stream from a web server over and over.
#include <openssl/ssl.h>

#include "drivers/posix/file_descriptor.h"
#include "drivers/posix/socket_address.h"
#include "drivers/posix/text_file.h"
#include "load/client_namespace.h"
#include "load/options.h"
#include "load/poller.h"

namespace fogrelay::load {
namespace {

constexpr std::string_view request = "GET /part HTTP/1.1\r\nHost: localhost\r\n\r\n";

class HttpClient final : public Endpoint {
 public:
  // `tls_context` is null for plain HTTP.
  HttpClient(const Address& server, SSL_CTX* tls_context, ByteView part, const Window& window,
             Tally& tally)
      : descriptor_(create_client_socket(SOCK_STREAM)),
        part_(part),
        window_(window),
        tally_(tally) {
    const posix::SocketAddress address = posix::to_socket_address(server, AF_INET);
    posix::check_system_call(connect(get_descriptor(), &address.generic, address.get_size()),
                             "connect");
    stream_.reset(BIO_new_socket(get_descriptor(), BIO_NOCLOSE));
    if (tls_context != nullptr) {
      stream_.reset(BIO_push(BIO_new_ssl(tls_context, 1), stream_.release()));
      if (BIO_do_handshake(stream_.get()) != 1)
        throw std::runtime_error("the TLS handshake failed");
    }
    BIO_socket_nbio(get_descriptor(), 1);
  }

  [[nodiscard]] int get_descriptor() const override { return descriptor_.get_value(); }

  TimePoint handle_timeout(TimePoint /*now*/) override {
    send_request();
    return infinite_future;
  }

  TimePoint handle_readable(TimePoint now) override {
    thread_local Bytes buffer(1 << 17);
    while (true) {
      const int size = BIO_read(stream_.get(), buffer.data(), static_cast<int>(buffer.size()));
      if (size <= 0 && BIO_should_retry(stream_.get())) return infinite_future;
      if (size <= 0) throw std::runtime_error("the web server closed a connection");
      if (consume_response(now, ByteView{buffer}.first(size))) {
        send_request();
        return infinite_future;
      }
    }
  }

 private:
  void send_request() {
    header_.clear();
    body_size_ = 0;
    BIO_write(stream_.get(), request.data(), static_cast<int>(request.size()));
  }

  // Returns true at the end of the response.
  bool consume_response(TimePoint now, ByteView bytes) {
    for (; !bytes.empty() && !header_.ends_with("\r\n\r\n"); bytes = bytes.subspan(1)) {
      header_ += static_cast<char>(bytes[0]);
    }
    if (bytes.size() > part_.size() - body_size_ ||
        std::memcmp(bytes.data(), part_.data() + body_size_, bytes.size()) != 0) {
      throw std::runtime_error("the response differs from the part: " + header_);
    }
    body_size_ += bytes.size();
    if (window_.contains_time(now)) tally_.payload_bytes += bytes.size();
    return body_size_ == part_.size();
  }

  posix::FileDescriptor descriptor_;
  std::unique_ptr<BIO, decltype(&BIO_free_all)> stream_{nullptr, BIO_free_all};
  ByteView part_;
  const Window& window_;
  Tally& tally_;
  std::string header_;
  std::size_t body_size_ = 0;
};

}  // namespace

// The clients are not paced, so the server is saturated, where it is most efficient.
Json run_http_benchmark(const Options& options) {
  const std::string part = posix::read_text_file(options.work_directory / "part", 1 << 24);
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> tls_context{
      SSL_CTX_new(TLS_client_method()), SSL_CTX_free};
  SSL_CTX_set_ciphersuites(tls_context.get(), "TLS_AES_128_GCM_SHA256");
  { const ServerCores cores(1); }
  Window window;
  Poller poller(options.client_thread_count);
  for (std::size_t index = 0; index < options.client_count; ++index) {
    poller.add_endpoint(
        index, std::make_unique<HttpClient>(options.get_server_address(options.port),
                                            options.uses_tls ? tls_context.get() : nullptr,
                                            to_byte_view(part), window, poller.get_tally(index)));
  }
  poller.start_threads();
  std::this_thread::sleep_for(2s);
  const Usage usage = measure_process(options.pid, window, options.get_duration());
  Json result =
      describe_delivery(usage, poller.stop_threads(), static_cast<double>(options.client_count));
  result.erase("delivered_fraction");
  return result;
}

}  // namespace fogrelay::load
