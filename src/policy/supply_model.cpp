#include "policy/supply_model.h"

#include <algorithm>
#include <cmath>

#include "policy/audience_model.h"

namespace fogrelay::inline policy {
namespace {

constexpr double max_search_factor = 1e12;
constexpr double min_search_step = 1.02;
constexpr double search_step_exponent = 0.05;  // The steps grow with the distance from the start.
constexpr double forecast_step = 1.25;
constexpr double max_forecast = 4e9;  // The limit of the setting expected_viewers.

bool has_waiting_viewers(const Supply& supply) {
  AudienceModel model(supply);
  model.admit_viewers();
  return model.has_waiting_viewers();
}

}  // namespace

StreamContract create_stream_contract(double mean_rate_kbps, std::optional<double> peak_ratio,
                                      std::optional<Duration> buffer) {
  StreamContract contract{.mean_rate = Bitrate::from_mbps(mean_rate_kbps / 1000)};
  if (peak_ratio) contract.peak_rate = Bitrate::from_mbps(mean_rate_kbps * *peak_ratio / 1000);
  if (buffer) {
    contract.buffer_size = static_cast<std::uint64_t>(
        std::ceil(contract.mean_rate.get_bytes_per_second() * to_seconds(*buffer)));
  }
  return contract;
}

StripeCost get_planned_cost(const Supply& supply, double bitrate_kbps) {
  const Bitrate rate = get_planning_rate(
      supply.settings, create_stream_contract(bitrate_kbps, supply.peak_ratio, supply.buffer));
  const Bitrate overhead = supply.lower_rates_kbps.empty() ? Bitrate{} : get_switch_overhead_rate();
  return get_stripe_cost(
      supply.settings,
      Bitrate::from_bytes_per_second(
          (rate.get_bytes_per_second() + overhead.get_bytes_per_second()) * supply.packing_ratio));
}

std::vector<double> list_rendition_rates_kbps(const Supply& supply) {
  std::vector<double> rates_kbps = supply.lower_rates_kbps;
  rates_kbps.insert(rates_kbps.begin(), supply.bitrate_kbps);
  return rates_kbps;
}

Prediction predict_audience(Supply supply) {
  supply.settings.expected_viewers = 0;
  AudienceModel model(supply);
  model.admit_viewers();
  const double viewer_count = model.get_rendition_counts().front();
  return {.carried_count = static_cast<std::uint64_t>(std::llround(viewer_count)),
          .capacity_count =
              static_cast<std::uint64_t>(std::llround(viewer_count * model.find_growth_factor())),
          .edge_budget = model.get_budget()};
}

std::vector<std::uint64_t> predict_rendition_mix(const Supply& supply) {
  AudienceModel model(supply);
  model.admit_viewers();
  model.raise_viewers();
  // Rounding the running total keeps the sum exact.
  std::vector<std::uint64_t> mix;
  double total_count = 0;
  for (const double count : model.get_rendition_counts()) {
    mix.push_back(std::llround(total_count + count) - std::llround(total_count));
    total_count += count;
  }
  return mix;
}

std::optional<std::uint32_t> find_sufficient_forecast(Supply supply) {
  if (supply.lower_rates_kbps.empty()) return std::nullopt;
  for (double count = supply.viewer_count; count <= max_forecast; count *= forecast_step) {
    supply.settings.expected_viewers = static_cast<std::uint32_t>(count);
    if (!has_waiting_viewers(supply)) return supply.settings.expected_viewers;
  }
  return std::nullopt;
}

// More is not always better (feeds cost edge capacity), so this scans before it bisects.
std::optional<double> find_required_value(const Supply& supply, double Supply::*member) {
  Supply changed = supply;
  changed.settings.expected_viewers = 0;
  const auto is_short = [&](double value) {
    changed.*member = value;
    return has_waiting_viewers(changed);
  };
  if (!is_short(supply.*member)) return supply.*member;
  const bool is_bitrate = member == &Supply::bitrate_kbps;
  const double start = std::max(supply.*member, 1e-3);
  double short_value = start;
  for (double factor = min_search_step; factor < max_search_factor;
       factor *= std::max(min_search_step, std::pow(factor, search_step_exponent))) {
    const double value = is_bitrate ? start / factor : start * factor;
    if (is_bitrate && value < 1) break;
    if (!is_short(value)) return find_boundary(short_value, value, is_short);
    short_value = value;
  }
  return std::nullopt;
}

}  // namespace fogrelay::inline policy
