// Accepts RTMP publishers with libavformat, and remuxes their FLV streams to MPEG-TS.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <thread>
#include <utility>

#include "media/ffmpeg/muxer.h"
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

using ConnectionPointer = FfmpegPointer<AVIOContext, &FfmpegApi::avio_closep>;
using DemuxerPointer = FfmpegPointer<AVFormatContext, &FfmpegApi::avformat_close_input>;

// FLV declares no streams in advance. The muxer is replaced, and with it the PMT, whenever a stream
// appears, its codec headers change, or its timestamps restart.
class Remuxer {
 public:
  Bytes remux_packet(const AVStream& stream, AVPacket& packet) {
    const AVMediaType type = stream.codecpar->codec_type;
    if ((type != AVMEDIA_TYPE_VIDEO && type != AVMEDIA_TYPE_AUDIO) || packet.size == 0) {
      return {};
    }
    const bool is_video = type == AVMEDIA_TYPE_VIDEO;
    Track& track = is_video ? video_ : audio_;
    update_parameters(track, *stream.codecpar, packet);
    if (packet.dts < std::exchange(track.last_dts, packet.dts)) {
      muxer_.reset();
    }
    if (!muxer_) {
      std::vector<const AVCodecParameters*> streams{video_.parameters.get(),
                                                    audio_.parameters.get()};
      std::erase(streams, nullptr);
      muxer_ = create_ts_muxer(streams, table_version_++);
    }
    muxer_->write_packet(!is_video && video_.parameters ? 1 : 0, packet, stream.time_base);
    return muxer_->take_output();
  }

 private:
  struct Track {
    CodecParametersPointer parameters;
    std::int64_t last_dts = AV_NOPTS_VALUE;
  };

  void update_parameters(Track& track, const AVCodecParameters& source, const AVPacket& packet) {
    const FfmpegApi& ffmpeg = get_ffmpeg();
    if (source.codec_id != AV_CODEC_ID_H264 && source.codec_id != AV_CODEC_ID_AAC &&
        source.codec_id != AV_CODEC_ID_MP3) {
      throw std::runtime_error(
          "RTMP input must be H.264 with AAC or MP3; send other codecs over SRT or UDP");
    }
    if (!track.parameters) {
      track.parameters.reset(ffmpeg.avcodec_parameters_alloc());
      check_ffmpeg_result(ffmpeg.avcodec_parameters_copy(track.parameters.get(), &source),
                          "copying codec parameters");
      track.parameters->codec_tag = 0;
      muxer_.reset();
    }
    std::size_t size = 0;
    const std::uint8_t* data =
        ffmpeg.av_packet_get_side_data(&packet, AV_PKT_DATA_NEW_EXTRADATA, &size);
    const ByteView extradata{track.parameters->extradata,
                             static_cast<std::size_t>(track.parameters->extradata_size)};
    if (data != nullptr && !std::ranges::equal(ByteView{data, size}, extradata)) {
      set_extradata(*track.parameters, {data, size});
      muxer_.reset();
    }
  }

  Track video_;
  Track audio_;
  std::unique_ptr<Muxer> muxer_;
  int table_version_ = 0;
};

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
  static void check_address_is_free(const Address& address) {
    const FileDescriptor probe(check_system_call(
        socket(get_address_family(address), SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
    set_socket_option(probe.get_value(), SOL_SOCKET, SO_REUSEADDR, 1);
    bind_socket(probe.get_value(), address);
  }

  void serve_publisher(std::stop_token stop_token, InputPipeline& pipeline) {
    const AVIOInterruptCB interrupt{
        .callback =
            [](void* token) {
              return static_cast<std::stop_token*>(token)->stop_requested() ? 1 : 0;
            },
        .opaque = &stop_token};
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
      remux_stream(*connection, sender_name, pipeline);
    } catch (const std::runtime_error& error) {
      if (!stop_token.stop_requested()) {
        spdlog::error("{} is closed: {}", sender_name, error.what());
      }
    }
    pipeline.remove_sender(sender_name);
  }

  void remux_stream(AVIOContext& connection, const std::string& sender_name,
                    InputPipeline& pipeline) const {
    AVFormatContext* context = ffmpeg_.avformat_alloc_context();
    context->pb = &connection;
    check_ffmpeg_result(ffmpeg_.avformat_open_input(&context, nullptr,
                                                    ffmpeg_.av_find_input_format("flv"), nullptr),
                        "reading the FLV header");
    const DemuxerPointer demuxer(context);
    const PacketPointer packet(ffmpeg_.av_packet_alloc());
    Remuxer remuxer;
    while (ffmpeg_.av_read_frame(context, packet.get()) == 0) {
      const Bytes bytes = remuxer.remux_packet(*context->streams[packet->stream_index], *packet);
      ffmpeg_.av_packet_unref(packet.get());
      pipeline.add_bytes(get_monotonic_time(), sender_name, bytes);
    }
  }

  const FfmpegApi& ffmpeg_ = get_ffmpeg();
  std::string url_;
  bool has_stream_key_;
  std::atomic<std::uint64_t> connection_count_ = 0;
};

}  // namespace

std::unique_ptr<Source> open_rtmp_source(const SourceUrl& url) {
  return std::make_unique<RtmpSource>(url);
}

}  // namespace fogrelay
