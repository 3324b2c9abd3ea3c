// Accepts RTMP publishers with libavformat, and remuxes their FLV streams to MPEG-TS.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "media/flv/flv_remuxer.h"
#include "media/sources/source.h"
#include "runtime/clock.h"
#include "runtime/file_descriptor.h"
#include "runtime/socket_address.h"

namespace fogrelay {
namespace {

// libavformat closes its listening socket when it has accepted one connection. Each idle worker
// therefore retries to listen, and one succeeds as soon as the previous listener has a client.
constexpr std::size_t worker_count = 4;
constexpr Duration listen_retry_interval = 50ms;
constexpr Duration idle_timeout = 30s;
// A silent connection is closed sooner if another one sends, so that dead ones hold no worker.
constexpr Duration replaced_timeout = 2s;
constexpr int read_buffer_size = 32768;

using ConnectionPointer = FfmpegPointer<AVIOContext, &FfmpegApi::avio_closep>;

class RtmpSource final : public Source {
 public:
  explicit RtmpSource(const SourceUrl& url)
      : url_(fmt::format("rtmp://{}{}", format_address(url.address),
                         url.rtmp_path.empty() ? "/live/stream" : url.rtmp_path)),
        has_stream_key_(std::ranges::count(url.rtmp_path, '/') >= 2 &&
                        url.rtmp_path.back() != '/') {
    check_address_is_free(url.address);
  }

  void read_input(const std::stop_token& stop_token, InputPipeline& pipeline) override {
    std::array<std::jthread, worker_count> workers;
    for (std::jthread& worker : workers) {
      worker = std::jthread([&] {
        do {
          serve_publisher(stop_token, pipeline);
        } while (sleep_until(stop_token, get_monotonic_time() + listen_retry_interval));
      });
    }
  }

 private:
  struct Publisher {
    const RtmpSource& source;
    std::stop_token stop_token;
    TimePoint last_input_time = infinite_future;

    [[nodiscard]] bool must_close() const {
      return stop_token.stop_requested() ||
             source.last_input_time_.load() - replaced_timeout > last_input_time;
    }
  };

  static void check_address_is_free(const Address& address) {
    const FileDescriptor probe(check_system_call(
        socket(get_address_family(address), SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
    set_socket_option(probe.get_value(), SOL_SOCKET, SO_REUSEADDR, 1);
    bind_socket(probe.get_value(), address);
  }

  void serve_publisher(const std::stop_token& stop_token, InputPipeline& pipeline) {
    Publisher publisher{.source = *this, .stop_token = stop_token};
    const AVIOInterruptCB interrupt{
        .callback =
            [](void* opaque) { return static_cast<Publisher*>(opaque)->must_close() ? 1 : 0; },
        .opaque = &publisher};
    FfmpegOptions options{{"rtmp_listen", "1"},
                          {"rw_timeout", std::to_string(idle_timeout.count())}};
    AVIOContext* io_context = nullptr;
    const int result = ffmpeg_.avio_open2(&io_context, url_.c_str(), AVIO_FLAG_READ, &interrupt,
                                          options.get_dictionary());
    const ConnectionPointer connection(io_context);
    const std::string handshake_log = take_ffmpeg_log();
    if (result == AVERROR(EADDRINUSE)) {
      return;
    }
    const std::string sender_name = fmt::format("RTMP connection {}", ++connection_count_);
    try {
      check_ffmpeg_result(result, "the RTMP handshake");
      // libavformat compares the stream key with the URL, but only logs a difference.
      if (has_stream_key_ && handshake_log.find("Unexpected stream") != std::string::npos) {
        throw std::runtime_error("its stream key differs from the one in the input URL");
      }
      remux_stream(*connection, publisher, sender_name, pipeline);
    } catch (const std::runtime_error& error) {
      if (!stop_token.stop_requested()) {
        spdlog::error("{} is closed: {}", sender_name, error.what());
      }
    }
    pipeline.remove_sender(sender_name);
  }

  void remux_stream(AVIOContext& connection, Publisher& publisher, const std::string& sender_name,
                    InputPipeline& pipeline) {
    FlvRemuxer remuxer;
    Bytes buffer(read_buffer_size);
    int size = 0;
    while ((size = ffmpeg_.avio_read_partial(&connection, buffer.data(), read_buffer_size)) > 0) {
      const Bytes packets = remuxer.remux_bytes(ByteView(buffer).first(size));
      last_input_time_ = publisher.last_input_time = get_monotonic_time();
      pipeline.add_bytes(publisher.last_input_time, sender_name, packets);
    }
  }

  const FfmpegApi& ffmpeg_ = get_ffmpeg();
  std::string url_;
  bool has_stream_key_;
  std::atomic<std::uint64_t> connection_count_ = 0;
  std::atomic<TimePoint> last_input_time_{};  // Of any connection.
};

}  // namespace

std::unique_ptr<Source> open_rtmp_source(const SourceUrl& url) {
  return std::make_unique<RtmpSource>(url);
}

}  // namespace fogrelay
