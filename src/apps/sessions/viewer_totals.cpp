#include "apps/sessions/viewer_totals.h"

#include <bit>
#include <nlohmann/json.hpp>

namespace fogrelay::sessions {
namespace {

constexpr std::array<std::pair<const char*, std::int64_t ViewerTotals::*>, 13> counters{
    {{"playing_ms", &ViewerTotals::playing_ms},
     {"fog_ms", &ViewerTotals::fog_ms},
     {"starved_ms", &ViewerTotals::starved_ms},
     {"stalled_ms", &ViewerTotals::stalled_ms},
     {"waiting_ms", &ViewerTotals::waiting_ms},
     {"cdn_ms", &ViewerTotals::cdn_ms},
     {"absence_ms", &ViewerTotals::absence_ms},
     {"cdn_absence_ms", &ViewerTotals::cdn_absence_ms},
     {"bits", &ViewerTotals::bit_count},
     {"starts", &ViewerTotals::start_count},
     {"skipping", &ViewerTotals::skipping_count},
     {"played", &ViewerTotals::played_count},
     {"skipped", &ViewerTotals::skipped_count}}};
constexpr std::array<std::pair<const char*, DurationHistogram ViewerTotals::*>, 2> histograms{
    {{"delays", &ViewerTotals::delays}, {"waits", &ViewerTotals::waits}}};

constexpr std::string_view negative_prefix = "withdrawn_";

// Sums of damaged values must not overflow.
std::int64_t add_saturated(std::int64_t left, std::int64_t right) {
  constexpr std::int64_t limit = std::int64_t{1} << 61;
  return std::clamp<std::int64_t>(left + std::clamp(right, -limit, limit), -limit, limit);
}

}  // namespace

void DurationHistogram::add_duration(Duration duration, std::int64_t count) {
  constexpr std::uint32_t min_bucket_width = 1;
  if (count == 0) return;
  const auto value = static_cast<std::uint32_t>(std::clamp<Duration>(duration, 1ms, 24h) / 1ms);
  const std::uint32_t width = std::max(std::bit_floor(value) / 32, min_bucket_width);
  counts[(value + width - 1) / width * width] += count;
}

std::optional<std::uint32_t> DurationHistogram::get_quantile_ms(double fraction) const {
  double total_count = 0;
  for (const auto& [bound, count] : counts) total_count += static_cast<double>(count);
  double lower_count = 0;
  for (const auto& [bound, count] : counts) {
    lower_count += static_cast<double>(count);
    if (lower_count >= fraction * total_count) return bound;
  }
  return std::nullopt;
}

void ViewerTotals::add_totals(const ViewerTotals& other) {
  for (const auto& [name, member] : counters)
    this->*member = add_saturated(this->*member, other.*member);
  for (const auto& [name, member] : histograms) {
    auto& counts = (this->*member).counts;
    for (const auto& [bound, count] : (other.*member).counts) {
      std::int64_t& sum = counts[bound];
      sum = add_saturated(sum, count);
      if (sum == 0) counts.erase(bound);
    }
  }
}

void to_json(nlohmann::json& json, const ViewerTotals& totals) {
  json = nlohmann::json::object();
  for (const auto& [name, member] : counters) {
    if (totals.*member > 0) json[name] = totals.*member;
    if (totals.*member < 0) json[std::string{negative_prefix} + name] = -(totals.*member);
  }
  for (const auto& [name, member] : histograms) {
    if (!(totals.*member).counts.empty()) json[name] = (totals.*member).counts;
  }
}

void from_json(const nlohmann::json& json, ViewerTotals& totals) {
  const auto read_count = [](const nlohmann::json& value) {
    if (!value.is_number_integer() || value < 0)
      throw std::invalid_argument("a viewer total is not a count");
    return add_saturated(0, value.get<std::int64_t>());
  };
  if (!json.is_object()) throw std::invalid_argument("the viewer totals are not an object");
  totals = {};
  for (const auto& [name, member] : counters) {
    if (json.contains(name)) totals.*member = read_count(json[name]);
    if (const auto entry = json.find(std::string{negative_prefix} + name); entry != json.end())
      totals.*member -= read_count(*entry);
  }
  for (const auto& [name, member] : histograms) {
    for (const nlohmann::json& bucket : json.value(name, nlohmann::json::array()))
      (totals.*member).counts[static_cast<std::uint32_t>(read_count(bucket.at(0)))] =
          read_count(bucket.at(1));
  }
}

}  // namespace fogrelay::sessions
