#include "media/cmaf_ingest/ladder_probe.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <ranges>
#include <thread>

#include "drivers/posix/clock.h"
#include "media/cmaf_ingest/hls_follower.h"
#include "media/cmaf_ingest/representation_follower.h"
#include "media/cmaf_ingest/source_puller.h"

namespace fogrelay::cmaf_ingest {
namespace {

// All rates are in bits per second. FFmpeg's bandwidth omits the boxes, which take 50 kbit/s with a
// chunk for each audio frame. A playlist states the rate of only one audio track.
constexpr double box_rate = 60'000;
constexpr double assumed_audio_rate = 200'000;
constexpr double document_rate = 80'000;
constexpr double headroom_ratio = 1.05;
constexpr double sample_ratio =
    1.1;  // Other segments may be this much larger than the measured one.
constexpr Duration poll_interval = 100ms;

struct Video {
  std::size_t listed_index = 0;
  double stated_rate = 0;
  double measured_rate = 0;
};

struct Ladder {
  std::vector<Video> videos;
  double shared_rate = 0;         // Of the audio and text that no stated_rate includes.
  double grouped_audio_rate = 0;  // Of the audio that a stated_rate includes, but no video segment.
};

// The Nth largest video gets the Nth highest stated rate, unless its segment exceeds that.
ProbedLadder choose_rates(Ladder ladder) {
  std::erase_if(ladder.videos, [](const Video& video) { return video.stated_rate == 0; });
  const auto is_understated = [](double measured_rate, double stated_rate) {
    return measured_rate > (stated_rate + box_rate) * sample_ratio;
  };
  ProbedLadder result;
  double previous_rate = INFINITY;
  for (const Video& video : ladder.videos) {
    result.is_corrected |= is_understated(video.measured_rate, video.stated_rate) ||
                           video.measured_rate > previous_rate * sample_ratio;
    previous_rate = video.measured_rate;
  }
  std::vector<Video> videos = ladder.videos;
  if (result.is_corrected) std::ranges::stable_sort(videos, std::greater{}, &Video::measured_rate);
  for (std::size_t index = 0; index < videos.size(); ++index) {
    double rate = ladder.videos[index].stated_rate;
    if (is_understated(videos[index].measured_rate, rate))
      rate = (videos[index].measured_rate * sample_ratio) + ladder.grouped_audio_rate;
    rate = (rate + ladder.shared_rate + box_rate + document_rate) * headroom_ratio;
    result.videos.push_back(
        {videos[index].listed_index, {static_cast<std::uint64_t>(std::min(rate, 1e12))}});
  }
  return result;
}

// Each request blocks, and throws SourceError after the deadline.
class Probe {
 public:
  Probe(const HttpUrl& url, const std::optional<std::filesystem::path>& ca_path, Duration timeout)
      : client_{ca_path},
        context_{.requester = client_, .manifest_url = url, .now = posix::get_monotonic_time()},
        timeout_{timeout},
        deadline_{context_.now + timeout} {}

  Ladder read_ladder() {
    context_.report_error(context_.manifest_url, "no complete response");
    while (true) {
      const std::string text = read_object({context_.manifest_url});
      try {
        return is_dash_url(context_.manifest_url) ? read_mpd(text) : read_playlist(text);
      } catch (const SourceError& error) {  // A starting packager may not have listed its video.
        context_.report_error(context_.manifest_url, error.what());
        std::this_thread::sleep_for(poll_interval);
      }
    }
  }

 private:
  std::string read_object(DownloadOptions options) {
    Download download{context_, std::move(options)};
    while (!download.poll_completion()) {
      if (context_.now >= deadline_) throw SourceError{"cannot read the input {}", context_.error};
      client_.wait_for_events(poll_interval);
      context_.now = posix::get_monotonic_time();
      client_.process_events();
    }
    return std::string{download.get_body()};
  }

  double measure_segment(DownloadOptions options, Duration duration) {
    options.max_size = max_segment_size;
    const auto size = static_cast<double>(read_object(std::move(options)).size());
    return 8 * size / to_seconds(std::max<Duration>(duration, 1ms));
  }

  double measure_representation(const Representation& representation, Duration period_time) {
    // The segment before the latest one is complete.
    const std::optional<DashSegment> latest = representation.find_latest_segment(period_time);
    const std::optional<DashSegment> segment = representation.find_segment(
        latest ? latest->time - std::min(latest->time, latest->duration) : 0);
    if (!segment) throw SourceError{"Representation \"{}\" has no segment", representation.id};
    return measure_segment({context_.resolve_url(resolve_base_url(context_, representation),
                                                 representation.expand_template(
                                                     representation.media_template, segment))},
                           representation.to_duration(segment->duration));
  }

  double measure_variant(const HlsVariant& variant) {
    const HttpUrl url = context_.resolve_url(context_.manifest_url, variant.uri);
    while (true) {
      const MediaPlaylist playlist = parse_media_playlist(read_object({url}));
      for (const HlsSegment& segment : std::views::reverse(playlist.segments)) {
        if (!segment.resource || segment.resource->is_gap) continue;
        const HttpUrl segment_url = context_.resolve_any_url(url, segment.resource->uri);
        if (context_.is_external(segment_url)) continue;
        return measure_segment({segment_url, segment.resource->offset, segment.resource->size},
                               segment.duration);
      }
      context_.report_error(url, "no complete segment on the input's host");
      std::this_thread::sleep_for(poll_interval);
    }
  }

  // The origin reports a source whose segments fail, so the manifest's rates are used meanwhile.
  void measure_videos(Ladder& ladder, const std::function<double(std::size_t)>& measure_video) {
    deadline_ = context_.now + timeout_;
    try {
      for (std::size_t index = 0; index < ladder.videos.size(); ++index) {
        if (ladder.videos[index].stated_rate > 0)
          ladder.videos[index].measured_rate = measure_video(index);
      }
    } catch (const SourceError& error) {
      spdlog::warn("the manifest's bandwidths are unchecked: {}", error.what());
      for (Video& video : ladder.videos) video.measured_rate = 0;
    }
  }

  Ladder read_mpd(const std::string& text) {
    Mpd mpd = parse_mpd(text);
    remove_external_media(context_, mpd);
    const Period* period = mpd.find_last_video_period();
    if (period == nullptr) throw SourceError{"{}", mpd.periods.back().omission_cause};
    Ladder ladder;
    for (const Representation& other : period->others)
      ladder.shared_rate += static_cast<double>(other.bandwidth.bits_per_second) + box_rate;
    for (const Representation& video : period->videos)
      ladder.videos.push_back(
          {video.listed_index, static_cast<double>(video.bandwidth.bits_per_second)});
    const Duration period_time =
        std::min(posix::get_wall_time() - mpd.availability_start_time - period->start,
                 period->duration.value_or(Duration::max()));
    if (!mpd.is_dynamic) return ladder;
    measure_videos(ladder, [&](std::size_t index) {
      return measure_representation(period->videos[index], period_time);
    });
    return ladder;
  }

  Ladder read_playlist(const std::string& text) {
    MultivariantPlaylist playlist = parse_multivariant_playlist(text);
    remove_external_playlists(context_, playlist);
    Ladder ladder;
    if (!playlist.audio_uris.empty()) {
      ladder.grouped_audio_rate = assumed_audio_rate;
      ladder.shared_rate =
          box_rate + (assumed_audio_rate * static_cast<double>(playlist.audio_uris.size() - 1));
    }
    for (const HlsVariant& variant : playlist.variants)
      ladder.videos.push_back(
          {variant.listed_index, static_cast<double>(variant.bandwidth.bits_per_second)});
    measure_videos(ladder,
                   [&](std::size_t index) { return measure_variant(playlist.variants[index]); });
    return ladder;
  }

  http_client::HttpClient client_;
  SourceContext context_;
  Duration timeout_;
  TimePoint deadline_;
};

}  // namespace

ProbedLadder probe_ladder(const HttpUrl& url, const std::optional<std::filesystem::path>& ca_path,
                          Duration timeout) {
  return choose_rates(Probe{url, ca_path, timeout}.read_ladder());
}

}  // namespace fogrelay::cmaf_ingest
