#include "media/cmaf_ingest/ladder_probe.h"

#include <thread>

#include "drivers/posix/clock.h"
#include "media/cmaf_ingest/hls_parser.h"
#include "media/cmaf_ingest/mpd_parser.h"
#include "media/cmaf_ingest/source_puller.h"

namespace fogrelay::cmaf_ingest {
namespace {

// In bits per second. FFmpeg's bandwidth omits the boxes, which take 50 kbit/s with a chunk for
// each audio frame. A playlist states the rate of only one audio track.
constexpr double box_rate = 60'000;
constexpr double further_audio_rate = 200'000;
constexpr double document_rate = 80'000;
constexpr double headroom_ratio = 1.05;

Bitrate add_overhead(double rate) {
  return {static_cast<std::uint64_t>(
      std::min((rate + box_rate + document_rate) * headroom_ratio, 1e12))};
}

}  // namespace

std::vector<Bitrate> estimate_track_rates(std::string_view manifest, bool is_dash) {
  std::vector<Bitrate> rates;
  double shared_rate = 0;
  if (is_dash) {
    const Period period = parse_mpd(manifest).periods.back();
    for (const Representation& other : period.others)
      shared_rate += static_cast<double>(other.bandwidth.bits_per_second) + box_rate;
    for (const Representation& video : period.videos) rates.push_back(video.bandwidth);
  } else {
    const MultivariantPlaylist playlist = parse_multivariant_playlist(manifest);
    if (!playlist.audio_uris.empty())
      shared_rate =
          box_rate + (further_audio_rate * static_cast<double>(playlist.audio_uris.size() - 1));
    for (const HlsVariant& variant : playlist.variants) rates.push_back(variant.bandwidth);
  }
  std::erase(rates, Bitrate{});
  for (Bitrate& rate : rates)
    rate = add_overhead(static_cast<double>(rate.bits_per_second) + shared_rate);
  return rates;
}

std::vector<Bitrate> probe_track_rates(const HttpUrl& url,
                                       const std::optional<std::filesystem::path>& ca_path,
                                       Duration timeout) {
  constexpr Duration poll_interval = 100ms;
  http_client::HttpClient client{ca_path};
  SourceContext context{
      .requester = client, .manifest_url = url, .now = posix::get_monotonic_time()};
  context.report_error(url, "no complete response");
  auto download = std::make_unique<Download>(context, DownloadOptions{url});
  for (const TimePoint deadline = context.now + timeout; context.now < deadline;) {
    client.wait_for_events(poll_interval);
    context.now = posix::get_monotonic_time();
    client.process_events();
    try {
      if (download->poll_completion())
        return estimate_track_rates(download->get_body(), is_dash_url(url));
    } catch (const SourceError& error) {  // A starting packager may not have listed its video yet.
      context.report_error(url, error.what());
      std::this_thread::sleep_for(poll_interval);
      download = std::make_unique<Download>(context, DownloadOptions{url});
    }
  }
  throw SourceError{"cannot read the input {}", context.error};
}

}  // namespace fogrelay::cmaf_ingest
