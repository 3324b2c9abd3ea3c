#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <stdexcept>

#include "roles/origin/origin.h"
#include "wire/catalog.h"

namespace fogrelay::origin {
namespace {

constexpr std::size_t max_payload_alignment = 2048;

void check_value(bool condition, const std::string& message) {
  if (!condition) throw std::invalid_argument{message};
}

void validate_tracks(const std::vector<TrackConfig>& tracks) {
  check_value(
      !tracks.empty() && tracks.size() <= max_track_count,
      fmt::format("{} tracks are configured: expected 1 to {}", tracks.size(), max_track_count));
  std::set<std::string> stream_names;
  Bitrate total_rate;
  for (const TrackConfig& track : tracks) {
    validate_contract(track.contract);
    stream_names.insert(track.stream_name);
    total_rate.bits_per_second += track.contract.mean_rate.bits_per_second;
  }
  check_value(stream_names.size() <= max_stream_count,
              fmt::format("{} streams are configured: expected at most {}", stream_names.size(),
                          max_stream_count));
  check_value(total_rate <= max_input_rate,
              fmt::format("the mean rates of the tracks add up to {} bit/s: expected at most {}",
                          total_rate.bits_per_second, max_input_rate.bits_per_second));
}

}  // namespace

void validate_contract(const StreamContract& contract) {
  const Bitrate peak_rate = contract.peak_rate.value_or(contract.mean_rate);
  check_value(
      contract.mean_rate.bits_per_second > 0 && peak_rate >= contract.mean_rate &&
          peak_rate <= max_input_rate,
      fmt::format("declared mean rate {} bit/s and peak rate {} bit/s are invalid: expected 0 "
                  "< mean <= peak <= {}",
                  contract.mean_rate.bits_per_second, peak_rate.bits_per_second,
                  max_input_rate.bits_per_second));
}

void validate_config(const OriginConfig& config) {
  const std::size_t origin_count = config.origins.size();
  check_value(origin_count == 1 || origin_count == 3,
              fmt::format("origins lists {} addresses: expected 1 or 3", origin_count));
  check_value(std::set(config.origins.begin(), config.origins.end()).size() == origin_count,
              "origins lists the same address twice");
  check_value(config.origin_index < origin_count,
              fmt::format("origin_index = {} is invalid: expected less than {}",
                          config.origin_index, origin_count));
  check_value(
      config.origins[config.origin_index].port != 0,
      fmt::format("cannot resolve the name of origin_index = {} in origins", config.origin_index));
  check_value(config.payload_alignment >= 1 && config.payload_alignment <= max_payload_alignment,
              fmt::format("payload_alignment = {} is invalid: expected 1 to {}",
                          config.payload_alignment, max_payload_alignment));
  check_value(config.keys->get_active().signing_seed &&
                  std::ranges::count(config.keys->list_origin_keys(),
                                     config.cluster->origin_public_key) > 0,
              "signing_seed does not match origin_public_key");
  validate_tracks(config.tracks);
}

std::string get_default_rendition_name(const StreamContract& contract) {
  return fmt::format("{}k", contract.mean_rate.bits_per_second / 1000);
}

}  // namespace fogrelay::origin
