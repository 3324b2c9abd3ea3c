#include "media/playback/cdn_feed.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "drivers/posix/clock.h"
#include "media/containers/ffmpeg/muxer.h"
#include "media/containers/h264/missing_parameter_sets.h"
#include "media/playback/cdn_playlist_filter.h"
#include "media/playback/cdn_variant.h"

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
constexpr Duration reload_interval = 250ms;  // While CdnPlaylistFilter waits for a segment.
constexpr std::size_t max_playlist_size = 8 << 20;

// One HLS playlist, with FFmpeg's demuxer. All methods throw std::runtime_error.
class HlsReader {
 public:
  // `is_cancelled` is polled during each wait. For `is_known_live`, see CdnPlaylistFilter.
  HlsReader(std::function<bool()> is_cancelled, std::optional<std::filesystem::path> ca_path,
            bool is_known_live)
      : is_cancelled_{std::move(is_cancelled)},
        ca_path_{std::move(ca_path)},
        filter_{is_known_live} {
    context_->opaque = context_->interrupt_callback.opaque = this;
    context_->interrupt_callback.callback = [](void* pointer) {
      return int{static_cast<HlsReader*>(pointer)->is_interrupted()};
    };
    open_resource_ = std::exchange(context_->io_open, &open_filtered_resource);
  }
  ~HlsReader() { get_ffmpeg().avformat_close_input(&context_); }
  HlsReader(const HlsReader&) = delete;
  HlsReader& operator=(const HlsReader&) = delete;

  CdnVariant open_playlist(const std::string& url, const containers::ProgramTracker& program,
                           Bitrate max_rate) {
    containers::FfmpegOptions options{{"protocol_whitelist", "http,https,tcp,tls"},
                                      {"format_whitelist", "hls,mpegts,mov,aac,ac3,eac3,webvtt"},
                                      // A persistent connection bypasses io_open.
                                      {"http_persistent", "0"},
                                      {"live_start_index", "-2"},
                                      {"analyzeduration", "300000"},
                                      {"rw_timeout", "4000000"},
                                      {"user_agent", "fogrelay"}};
    check_result(
        get_ffmpeg().avformat_open_input(&context_, url.c_str(), nullptr, options.get_dictionary()),
        "opening the playlist");
    check_result(get_ffmpeg().avformat_find_stream_info(context_, nullptr), "reading a segment");
    CdnVariant variant = select_cdn_variant(*context_, program, max_rate);
    for (AVStream* stream : std::span{context_->streams, context_->nb_streams})
      stream->discard = AVDISCARD_ALL;
    for (AVStream* stream : variant.streams) stream->discard = AVDISCARD_DEFAULT;
    return variant;
  }

  // Returns null at a discontinuity.
  containers::PacketPointer read_packet() {
    containers::PacketPointer packet{get_ffmpeg().av_packet_alloc()};
    const int result = get_ffmpeg().av_read_frame(context_, packet.get());
    if (result == AVERROR_EOF && filter_.has_discontinuity()) return nullptr;
    check_result(result, "reading a frame");
    // At a timeout, FFmpeg returns its buffered frames first.
    if (posix::get_monotonic_time() > deadline_)
      throw std::runtime_error("reading a frame timed out");
    deadline_ = posix::get_monotonic_time() + frame_timeout;
    return packet;
  }

 private:
  [[nodiscard]] bool is_interrupted() const {
    return is_cancelled_() || !refusal_.empty() || posix::get_monotonic_time() > deadline_;
  }

  void check_result(int result, std::string_view operation) const {
    if (!refusal_.empty()) throw std::runtime_error(refusal_);
    check_ffmpeg_result(result, operation);
  }

  static int open_filtered_resource(AVFormatContext* context, AVIOContext** resource,
                                    const char* url, int flags, AVDictionary** options) {
    auto& reader = *static_cast<HlsReader*>(context->opaque);
    try {
      while (!reader.is_interrupted()) {
        const int result = reader.open_verified_resource(context, resource, url, flags, options);
        if (result < 0 || reader.filter_resource(**resource, url)) return result;
        get_ffmpeg().avio_closep(resource);
        std::this_thread::sleep_for(reload_interval);
        reader.deadline_ = posix::get_monotonic_time() + frame_timeout;
      }
    } catch (const std::exception& error) {
      get_ffmpeg().avio_closep(resource);
      reader.refusal_ = error.what();
    }
    return AVERROR_EXIT;
  }

  // FFmpeg verifies no certificate by default, and does not pass that option on to segments.
  int open_verified_resource(AVFormatContext* context, AVIOContext** resource, const char* url,
                             int flags, AVDictionary* const* options) const {
    containers::FfmpegOptions copy{{"tls_verify", "1"}};
    if (options != nullptr)
      get_ffmpeg().av_dict_copy(copy.get_dictionary(), *options, AV_DICT_DONT_OVERWRITE);
    if (ca_path_) get_ffmpeg().av_dict_set(copy.get_dictionary(), "ca_file", ca_path_->c_str(), 0);
    return open_resource_(context, resource, url, flags, copy.get_dictionary());
  }

  // If `resource` is a playlist, puts the filter's text into its buffer. The demuxer needs the
  // original AVIOContext for the URL after a redirect. Returns false if it must be loaded again.
  bool filter_resource(AVIOContext& resource, const std::string& url) {
    const bool is_playlist = get_ffmpeg().avio_r8(&resource) == '#';
    get_ffmpeg().avio_seek(&resource, 0, SEEK_SET);
    if (!is_playlist) return true;
    const std::optional<std::string> text =
        filter_.filter_playlist(posix::get_monotonic_time(), url, read_playlist_text(resource));
    if (!text) return false;
    const int size = static_cast<int>(text->size());
    resource.buffer_size = std::max(resource.buffer_size, size);
    auto* buffer = static_cast<std::uint8_t*>(get_ffmpeg().av_mallocz(resource.buffer_size));
    if (buffer == nullptr) throw std::bad_alloc();
    get_ffmpeg().av_free(std::exchange(resource.buffer, buffer));
    resource.buf_ptr = buffer;
    resource.buf_end = std::ranges::copy(to_byte_view(*text), buffer).out;
    resource.pos = size;
    resource.eof_reached = 0;
    return true;
  }

  static std::string read_playlist_text(AVIOContext& resource) {
    std::string text;
    for (std::array<std::uint8_t, 4096> block{}; text.size() <= max_playlist_size;) {
      const int size = get_ffmpeg().avio_read_partial(&resource, block.data(), block.size());
      if (size == 0 || size == AVERROR_EOF) return text;
      check_ffmpeg_result(size, "reading the playlist");
      text += to_string_view(ByteView{block}.first(size));
    }
    throw std::runtime_error(fmt::format("the playlist exceeds {} bytes", max_playlist_size));
  }

  std::function<bool()> is_cancelled_;
  std::optional<std::filesystem::path> ca_path_;
  CdnPlaylistFilter filter_;
  std::string refusal_;  // The cause for which a playlist must not be played, or empty.
  TimePoint deadline_ = posix::get_monotonic_time() + frame_timeout;
  AVFormatContext* context_ = get_ffmpeg().avformat_alloc_context();
  decltype(AVFormatContext::io_open) open_resource_;
};

// Its tables are the next version of those of `program`, with the same PIDs and languages.
std::unique_ptr<containers::Muxer> create_muxer(const CdnVariant& variant,
                                                const containers::ProgramTracker& program) {
  std::vector<const AVCodecParameters*> parameters(variant.streams.size());
  std::ranges::transform(variant.streams, parameters.begin(), &AVStream::codecpar);
  const Bytes& pmt = program.get_pmt().section;
  return containers::create_ts_muxer(
      parameters, (pmt[5] >> 1) + 1,
      {.program_number = read_big_endian<std::uint16_t>(&pmt[3]), .pmt_pid = program.get_pmt().pid},
      variant.entries);
}

void insert_parameter_sets(const AVCodecParameters& parameters,
                           containers::PacketPointer& keyframe) {
  if (parameters.codec_id != AV_CODEC_ID_H264) return;
  const ByteView frame(keyframe->data, keyframe->size);
  Bytes bytes = containers::get_missing_parameter_sets(
      ByteView(parameters.extradata, parameters.extradata_size), frame);
  if (bytes.empty()) return;
  append_bytes(bytes, frame);
  containers::PacketPointer packet =
      containers::create_packet(bytes, keyframe->dts, keyframe->duration);
  packet->pts = keyframe->pts;
  packet->flags = keyframe->flags;
  keyframe = std::move(packet);
}

}  // namespace

void CdnFeed::set_sources(Sources sources) {
  if (!sources.urls.empty() && !thread_.joinable())
    thread_ = std::jthread{[this](const std::stop_token& stop_token) { run_feed(stop_token); }};
  const std::scoped_lock lock{mutex_};
  sources_ = std::move(sources);
}

CdnFeed::Sources CdnFeed::get_sources() const {
  const std::scoped_lock lock{mutex_};
  return sources_;
}

void CdnFeed::run_feed(const std::stop_token& stop_token) {
  std::string last_error;
  std::size_t url_index = 0;
  for (TimePoint retry_time; !stop_token.stop_requested();) {
    const Sources sources = get_sources();
    const std::vector<std::string>& urls = sources.urls;
    if (urls.empty()) {
      keyframe_time_.reset();
      live_url_index_.reset();
    }
    if (url_index >= urls.size()) url_index = 0;
    const TimePoint start_time = posix::get_monotonic_time();
    if (urls.empty() || (url_index == 0 && start_time < retry_time)) {
      std::this_thread::sleep_for(poll_interval);
      continue;
    }
    retry_time = start_time + retry_interval;
    try {
      read_playlist(sources, url_index, stop_token);
      keyframe_time_.reset();  // The timestamps can restart.
      if (live_url_index_) continue;
    } catch (const std::exception& error) {
      if (!get_sources().urls.empty() && std::exchange(last_error, error.what()) != last_error)
        spdlog::warn("cannot continue from the CDN's URL {}: {}", url_index + 1, last_error);
    }
    // A signed URL that has expired has a successor at the same index.
    if (const auto new_urls = get_sources().urls; new_urls == urls) ++url_index;
  }
}

void CdnFeed::read_playlist(const Sources& sources, std::size_t url_index,
                            const std::stop_token& stop_token) {
  const auto is_cancelled = [&] {
    return stop_token.stop_requested() || get_sources().urls.empty();
  };
  containers::ProgramTracker program;
  containers::for_each_packet(sources.program_tables, [&](ByteView packet) {
    program.handle_packet(containers::parse_ts_packet(packet));
  });
  if (program.get_streams().empty())
    throw std::runtime_error(
        "no chunk has been played, so the stream's codecs and PIDs are unknown");
  HlsReader reader{is_cancelled, ca_path_,
                   std::exchange(live_url_index_, std::nullopt) == url_index};
  const CdnVariant variant =
      reader.open_playlist(sources.urls[url_index], program, sources.max_rate);
  const std::vector<AVStream*>& streams = variant.streams;
  const std::unique_ptr<containers::Muxer> muxer = create_muxer(variant, program);
  std::optional<TimePoint> zero_time;  // When the timestamp 0 is due. Set by the first frame.
  std::int64_t first_pts = 0;
  while (!is_cancelled()) {
    containers::PacketPointer packet = reader.read_packet();
    if (!packet) return;
    const auto stream = std::ranges::find(streams, packet->stream_index, &AVStream::index);
    if (stream == streams.end() || packet->dts == AV_NOPTS_VALUE) continue;
    const AVRational time_base = (*stream)->time_base;
    const Duration time = from_seconds(static_cast<double>(packet->dts) * av_q2d(time_base));
    const bool is_keyframe = stream == streams.begin() && (packet->flags & AV_PKT_FLAG_KEY) != 0;
    const bool is_first = !zero_time;
    const bool is_repeated = keyframe_time_ >= time && *keyframe_time_ - time < max_overlap;
    if (is_first && (!is_keyframe || is_repeated)) continue;
    if (is_first) first_pts = packet->pts;
    // The leading pictures of an open GOP reference frames that the clients lack.
    if (stream == streams.begin() && packet->pts < first_pts && !is_keyframe) continue;
    if (is_keyframe) {
      keyframe_time_ = time;
      live_url_index_ = url_index;
      insert_parameter_sets(*(*stream)->codecpar, packet);
    }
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
