#include "drivers/websocket/tls_filter.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <utility>

#include "base/byte_writer.h"

namespace fogrelay::websocket {
namespace {

constexpr std::size_t max_waiting_size = 32 << 10;

// What a filter shares with the worker thread.
struct HandshakeStep {
  std::atomic<bool> is_done = false;  // Until then, the worker owns the session.
  bool has_failed = false;
};

class TlsFilter final : public posix::StreamFilter {
 public:
  TlsFilter(SSL_CTX& context, std::shared_ptr<posix::WorkerPool> worker,
            std::unique_ptr<posix::StreamFilter> inner_filter)
      : session_(SSL_new(&context), SSL_free),
        worker_(std::move(worker)),
        inner_filter_(std::move(inner_filter)) {
    SSL_set_bio(session_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_mode(session_.get(), SSL_MODE_RELEASE_BUFFERS);
    // A renegotiation would run on the caller's thread.
    SSL_set_options(session_.get(), SSL_OP_NO_RENEGOTIATION);
    SSL_set_accept_state(session_.get());
  }

  void set_resume_handler(const std::function<void()>& handler) override { resume_ = handler; }

  bool decode_bytes(ByteView input, Bytes& content, Bytes& reply) override {
    append_bytes(waiting_input_, input);
    if (step_) {
      if (!step_->is_done) return waiting_input_.size() <= max_waiting_size;
      take_records(reply);
      if (std::exchange(step_, nullptr)->has_failed) return false;
      is_established_ = SSL_is_init_finished(session_.get()) != 0;
    }
    const Bytes records = std::exchange(waiting_input_, {});
    BIO_write(SSL_get_rbio(session_.get()), records.data(), static_cast<int>(records.size()));
    if (is_established_) return read_plaintext(content, reply);
    if (!records.empty()) start_handshake_step();
    return true;
  }

  void encode_bytes(ByteView content, Bytes& output) override {
    if (!is_established_) return;  // `content` is for an earlier connection from the same port.
    Bytes plaintext;
    inner_filter_->encode_bytes(content, plaintext);
    write_plaintext(plaintext);
    take_records(output);
  }

 private:
  void start_handshake_step() {
    step_ = std::make_shared<HandshakeStep>();
    worker_->post_task([session = session_, step = step_, resume = resume_] {
      ERR_clear_error();
      const int result = SSL_do_handshake(session.get());
      step->has_failed = result != 1 && SSL_get_error(session.get(), result) != SSL_ERROR_WANT_READ;
      step->is_done = true;
      resume();
    });
  }
  bool read_plaintext(Bytes& content, Bytes& reply) {
    ERR_clear_error();
    std::array<std::uint8_t, 2048> buffer{};
    bool is_open = true;
    while (is_open) {
      const int size = SSL_read(session_.get(), buffer.data(), buffer.size());
      if (size <= 0) {
        is_open = SSL_get_error(session_.get(), size) == SSL_ERROR_WANT_READ;
        break;
      }
      Bytes inner_reply;
      is_open = inner_filter_->decode_bytes(ByteView{buffer}.first(size), content, inner_reply);
      write_plaintext(inner_reply);
    }
    take_records(reply);
    return is_open;
  }
  void write_plaintext(ByteView plaintext) {
    SSL_write(session_.get(), plaintext.data(), static_cast<int>(plaintext.size()));
  }
  void take_records(Bytes& output) {
    BIO* records = SSL_get_wbio(session_.get());
    const std::size_t size = BIO_ctrl_pending(records);
    output.resize(output.size() + size);
    BIO_read(records, MutableByteView{output}.last(size).data(), static_cast<int>(size));
  }

  std::shared_ptr<SSL> session_;
  std::shared_ptr<posix::WorkerPool> worker_;
  std::unique_ptr<posix::StreamFilter> inner_filter_;
  std::function<void()> resume_ = [] {};
  std::shared_ptr<HandshakeStep> step_;
  Bytes waiting_input_;  // Arrived during step_.
  bool is_established_ = false;
};

}  // namespace

std::unique_ptr<posix::StreamFilter> create_tls_filter(
    SSL_CTX& context, std::shared_ptr<posix::WorkerPool> worker,
    std::unique_ptr<posix::StreamFilter> inner_filter) {
  return std::make_unique<TlsFilter>(context, std::move(worker), std::move(inner_filter));
}

}  // namespace fogrelay::websocket
