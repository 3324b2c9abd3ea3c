#include "media/playback/cdn_feed.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "drivers/posix/clock.h"
#include "media/containers/ffmpeg/muxer.h"

namespace fogrelay::playback {
namespace {

using containers::check_ffmpeg_result;
using containers::get_ffmpeg;

constexpr Duration poll_interval = 50ms;
constexpr Duration retry_interval = 1s;
constexpr Duration frame_timeout = 15s;  // Exceeds the longest usual segment.
// Frames may be this early, which restores what the clients' buffers have lost in the outage.
constexpr Duration max_lead = 4s;
// A reopened playlist starts before the previous position by less than this.
constexpr Duration max_overlap = 30s;
constexpr double max_rate_tolerance = 1.25;  // BANDWIDTH is a peak rate, with the audio.

// One HLS playlist, with FFmpeg's demuxer. All methods throw std::runtime_error.
class HlsReader {
 public:
  // `is_cancelled` is polled during each wait.
  explicit HlsReader(std::function<bool()> is_cancelled) : is_cancelled_{std::move(is_cancelled)} {
    context_->opaque = context_->interrupt_callback.opaque = this;
    context_->interrupt_callback.callback = [](void* pointer) {
      const auto& reader = *static_cast<HlsReader*>(pointer);
      return int{reader.is_cancelled_() || posix::get_monotonic_time() > reader.deadline_};
    };
    open_resource_ = std::exchange(context_->io_open, &open_verified_resource);
  }
  ~HlsReader() { get_ffmpeg().avformat_close_input(&context_); }
  HlsReader(const HlsReader&) = delete;
  HlsReader& operator=(const HlsReader&) = delete;

  // Returns the video and the audio of the selected variant.
  std::vector<const AVStream*> open_playlist(const std::string& url, Bitrate max_rate) {
    containers::FfmpegOptions options{{"protocol_whitelist", "http,https,tcp,tls,crypto"},
                                      {"format_whitelist", "hls,mpegts,mov,aac,ac3,eac3,webvtt"},
                                      {"live_start_index", "-2"},
                                      {"analyzeduration", "300000"},
                                      {"rw_timeout", "4000000"},
                                      {"user_agent", "fogrelay"}};
    check_ffmpeg_result(
        get_ffmpeg().avformat_open_input(&context_, url.c_str(), nullptr, options.get_dictionary()),
        "opening the playlist");
    // In a break, the CDN may still have the previous match.
    if (context_->duration != AV_NOPTS_VALUE) throw std::runtime_error("the playlist has ended");
    check_ffmpeg_result(get_ffmpeg().avformat_find_stream_info(context_, nullptr),
                        "reading a segment");
    for (AVStream* stream : std::span{context_->streams, context_->nb_streams})
      stream->discard = AVDISCARD_ALL;
    const AVProgram& variant = select_variant(max_rate);
    std::vector<const AVStream*> streams;
    for (const AVMediaType type : {AVMEDIA_TYPE_VIDEO, AVMEDIA_TYPE_AUDIO}) {
      for (const unsigned index : std::span{variant.stream_index, variant.nb_stream_indexes}) {
        if (context_->streams[index]->codecpar->codec_type != type) continue;
        context_->streams[index]->discard = AVDISCARD_DEFAULT;
        streams.push_back(context_->streams[index]);
      }
    }
    if (streams.empty()) throw std::runtime_error("the playlist has neither video nor audio");
    return streams;
  }

  containers::PacketPointer read_packet() {
    deadline_ = posix::get_monotonic_time() + frame_timeout;
    containers::PacketPointer packet{get_ffmpeg().av_packet_alloc()};
    check_ffmpeg_result(get_ffmpeg().av_read_frame(context_, packet.get()), "reading a frame");
    return packet;
  }

 private:
  // FFmpeg verifies no certificate by default, and does not pass that option on to segments.
  static int open_verified_resource(AVFormatContext* context, AVIOContext** resource,
                                    const char* url, int flags, AVDictionary** options) {
    get_ffmpeg().av_dict_set(options, "tls_verify", "1", 0);
    return static_cast<HlsReader*>(context->opaque)
        ->open_resource_(context, resource, url, flags, options);
  }

  [[nodiscard]] const AVProgram& select_variant(Bitrate max_rate) const {
    const std::span variants{context_->programs, context_->nb_programs};
    if (variants.empty()) throw std::runtime_error("the playlist has no variant");
    return **std::ranges::max_element(variants, {}, [&](const AVProgram* variant) {
      const auto* entry =
          get_ffmpeg().av_dict_get(variant->metadata, "variant_bitrate", nullptr, 0);
      const double rate = entry == nullptr ? 0 : std::strtod(entry->value, nullptr);
      const double limit = max_rate_tolerance * static_cast<double>(max_rate.bits_per_second);
      return limit == 0 || rate <= limit ? rate : -rate;
    });
  }

  std::function<bool()> is_cancelled_;
  TimePoint deadline_ = posix::get_monotonic_time() + frame_timeout;
  AVFormatContext* context_ = get_ffmpeg().avformat_alloc_context();
  decltype(AVFormatContext::io_open) open_resource_;
};

}  // namespace

void CdnFeed::set_sources(std::vector<std::string> urls, Bitrate max_rate) {
  if (!urls.empty() && !thread_.joinable())
    thread_ = std::jthread{[this](const std::stop_token& stop_token) { run_feed(stop_token); }};
  const std::scoped_lock lock{mutex_};
  sources_ = {std::move(urls), max_rate};
}

CdnFeed::Sources CdnFeed::get_sources() const {
  const std::scoped_lock lock{mutex_};
  return sources_;
}

void CdnFeed::run_feed(const std::stop_token& stop_token) {
  std::string last_error;
  std::size_t url_index = 0;
  for (TimePoint retry_time; !stop_token.stop_requested();) {
    const auto [urls, max_rate] = get_sources();
    if (urls.empty()) keyframe_time_.reset();
    if (url_index >= urls.size()) url_index = 0;
    const TimePoint start_time = posix::get_monotonic_time();
    if (urls.empty() || (url_index == 0 && start_time < retry_time)) {
      std::this_thread::sleep_for(poll_interval);
      continue;
    }
    retry_time = start_time + retry_interval;
    try {
      read_playlist(urls[url_index], max_rate, stop_token);
    } catch (const std::exception& error) {
      if (!get_sources().urls.empty() && std::exchange(last_error, error.what()) != last_error)
        spdlog::warn("cannot continue from the CDN's URL {}: {}", url_index + 1, last_error);
    }
    // A signed URL that has expired has a successor at the same index.
    if (const auto new_urls = get_sources().urls; new_urls == urls) ++url_index;
  }
}

void CdnFeed::read_playlist(const std::string& url, Bitrate max_rate,
                            const std::stop_token& stop_token) {
  const auto is_cancelled = [&] {
    return stop_token.stop_requested() || get_sources().urls.empty();
  };
  HlsReader reader{is_cancelled};
  const std::vector<const AVStream*> streams = reader.open_playlist(url, max_rate);
  std::vector<const AVCodecParameters*> parameters(streams.size());
  std::ranges::transform(streams, parameters.begin(), &AVStream::codecpar);
  const std::unique_ptr<containers::Muxer> muxer = containers::create_ts_muxer(parameters);
  std::optional<TimePoint> zero_time;  // When the timestamp 0 is due. Set by the first frame.
  while (!is_cancelled()) {
    const containers::PacketPointer packet = reader.read_packet();
    const auto stream = std::ranges::find(streams, packet->stream_index, &AVStream::index);
    if (stream == streams.end() || packet->dts == AV_NOPTS_VALUE) continue;
    const AVRational time_base = (*stream)->time_base;
    const Duration time = from_seconds(static_cast<double>(packet->dts) * av_q2d(time_base));
    const bool is_keyframe = stream == streams.begin() && (packet->flags & AV_PKT_FLAG_KEY) != 0;
    const bool is_first = !zero_time;
    const bool is_repeated = keyframe_time_ >= time && *keyframe_time_ - time < max_overlap;
    if (is_first && (!is_keyframe || is_repeated)) continue;
    if (is_keyframe) keyframe_time_ = time;
    // A step of the timestamps causes no long wait.
    const TimePoint now = posix::get_monotonic_time();
    zero_time = std::min(zero_time.value_or(now - time - max_lead), now - time + poll_interval);
    std::this_thread::sleep_for(*zero_time + time - now);
    muxer->write_packet(static_cast<int>(stream - streams.begin()), *packet, time_base);
    const Bytes bytes = muxer->take_output();
    handle_chunk_(std::make_shared<const OwnedChunk>(
        PlayedChunk{.payload = bytes,
                    .random_access_offset = is_keyframe ? std::optional{0U} : std::nullopt},
        /*follows_skip=*/is_first));
  }
}

}  // namespace fogrelay::playback
