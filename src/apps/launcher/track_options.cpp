#include "apps/launcher/track_options.h"

#include <fmt/format.h>

#include "apps/config/cluster_config.h"
#include "apps/launcher/cluster_files.h"
#include "media/cmaf_ingest/push_url.h"

namespace fogrelay::launcher {
namespace {

double get_rate_kbps(const LocalClusterOptions& options, std::size_t track_index) {
  return track_index == 0 ? options.mean_rate_kbps : options.lower_renditions_kbps[track_index - 1];
}

// Each further origin listens on the next port after an input's own.
void check_input_ports(const LocalClusterOptions& options) {
  for (const std::string& input : options.inputs) {
    for (std::size_t origin_index = 1; origin_index < options.origin_count; ++origin_index) {
      const std::string source = get_origin_source(input, origin_index);
      if (source != input && std::ranges::count(options.inputs, source) > 0) {
        throw std::invalid_argument(fmt::format(
            "with --origin-count {0}, the ports of two --input values must be at least {0} apart",
            options.origin_count));
      }
    }
  }
}

}  // namespace

std::vector<ingest::IngestOptions> list_track_inputs(const LocalClusterOptions& options) {
  const std::size_t track_count = options.lower_renditions_kbps.size() + 1;
  const std::vector<std::uint16_t>& program_numbers = options.input_program_numbers;
  const auto check_count = [&](std::string_view flag, std::size_t count, std::size_t other_count) {
    if (count == track_count || count == other_count) return;
    throw std::invalid_argument(
        fmt::format("{} has {} values, but --lower-renditions-kbps makes {} renditions", flag,
                    count, track_count));
  };
  check_count("--input", options.inputs.size(), 1);
  check_count("--input-program", program_numbers.size(), 0);
  check_input_ports(options);
  std::vector<ingest::IngestOptions> inputs;
  for (std::size_t index = 0; index < track_count; ++index) {
    const double rate_kbps = get_rate_kbps(options, index);
    if (index > 0 && rate_kbps >= get_rate_kbps(options, index - 1)) {
      throw std::invalid_argument(
          fmt::format("--lower-renditions-kbps {} is invalid: expected less than {}", rate_kbps,
                      get_rate_kbps(options, index - 1)));
    }
    ingest::IngestOptions input{.source = options.inputs[index % options.inputs.size()],
                                .match_clock_rate = Bitrate::from_mbps(rate_kbps / 1000)};
    if (!program_numbers.empty()) {
      input.program_number = program_numbers[index];
    } else if (options.inputs.size() < track_count && input.source != ingest::match_clock_source &&
               !cmaf_ingest::is_cmaf_source(input.source)) {
      input.program_number = index + 1;
    }
    inputs.push_back(std::move(input));
  }
  return inputs;
}

std::string format_tracks(const LocalClusterOptions& options, std::size_t origin_index) {
  const std::vector<ingest::IngestOptions> inputs = list_track_inputs(options);
  std::string text = options.adds_aac_audio ? "add_aac_audio = true\n" : "";
  if (options.input_ca_path) {
    text += fmt::format(
        "input_ca_file = {}\n",
        config::quote_string(std::filesystem::absolute(*options.input_ca_path).string()));
  }
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    const double rate_kbps = get_rate_kbps(options, index);
    text += fmt::format(
        "{}mean_rate_kbps = {}\ninput = {}\n", index == 0 ? "" : "\n[[tracks]]\n", rate_kbps,
        config::quote_string(get_origin_source(inputs[index].source, origin_index)));
    if (const auto number = inputs[index].program_number) {
      text += fmt::format("input_program = {}\n", *number);
    }
    for (const auto& [key, value] : {std::pair{"peak_rate_kbps", options.peak_rate_kbps},
                                     std::pair{"buffer_kbit", options.buffer_kbit}}) {
      if (value) text += fmt::format("{} = {}\n", key, *value * rate_kbps / options.mean_rate_kbps);
    }
  }
  return text;
}

}  // namespace fogrelay::launcher
