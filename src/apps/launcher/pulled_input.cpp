#include "apps/launcher/pulled_input.h"

#include <cmath>

#include "apps/config/cluster_config.h"
#include "media/cmaf_ingest/ladder_probe.h"
#include "media/cmaf_ingest/source_puller.h"

namespace fogrelay::launcher {
namespace {

constexpr Duration probe_timeout = 8s;  // A packager writes its manifest after the first segment.

}  // namespace

std::optional<http_client::HttpUrl> find_manifest_url(const LocalClusterOptions& options) {
  if (!http_client::has_http_scheme(options.inputs.front())) return std::nullopt;
  return cmaf_ingest::parse_manifest_url(options.inputs.front());
}

void adopt_source_ladder(LocalClusterOptions& options) {
  const std::optional<http_client::HttpUrl> url = find_manifest_url(options);
  if (!url || !options.lower_renditions_kbps.empty() || !options.input_program_numbers.empty())
    return;
  const cmaf_ingest::ProbedLadder ladder =
      cmaf_ingest::probe_ladder(*url, options.input_ca_path, probe_timeout);
  std::vector<Bitrate> rates;
  for (const cmaf_ingest::ProbedVideo& video : ladder.videos) {
    rates.push_back(video.track_rate);
    // Otherwise the origins would rank the videos by the manifest's bandwidths.
    if (ladder.is_corrected)
      options.input_program_numbers.push_back(static_cast<std::uint16_t>(video.listed_index + 1));
  }
  if (rates.empty()) return;
  const auto to_kbps = [](Bitrate rate) {
    return std::ceil(static_cast<double>(rate.bits_per_second) / 1000);
  };
  if (!options.has_explicit_rate) options.mean_rate_kbps = to_kbps(rates.front());
  const double scale = options.mean_rate_kbps / to_kbps(rates.front());
  double rate_kbps = options.mean_rate_kbps;
  for (const Bitrate rate : std::span{rates}.subspan(1)) {
    rate_kbps =
        std::min(rate_kbps - 1, std::ceil(scale * to_kbps(rate)));  // Rates name renditions.
    options.lower_renditions_kbps.push_back(rate_kbps);
  }
}

std::string format_cdn_keys(const LocalClusterOptions& options) {
  const std::optional<http_client::HttpUrl> url = find_manifest_url(options);
  if (!url) return "";
  std::string text = fmt::format("cdn_url = {}\n", config::quote_string(url->origin));
  if (options.input_ca_path)
    text += fmt::format(
        "cdn_ca_file = {}\n",
        config::quote_string(std::filesystem::absolute(*options.input_ca_path).string()));
  return text;
}

}  // namespace fogrelay::launcher
