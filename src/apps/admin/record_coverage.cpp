#include "apps/admin/record_coverage.h"

#include <nlohmann/json.hpp>

namespace fogrelay::admin {
namespace {

std::int64_t read_time_s(const nlohmann::json& value) {
  constexpr std::int64_t max_time_s = 100'000'000'000;
  if (!value.is_number_integer() || value < 0 || value > max_time_s)
    throw std::invalid_argument("the time " + value.dump() + " of the records is out of range");
  return value;
}

std::map<std::uint32_t, std::int64_t> read_site_times(const nlohmann::json& pairs) {
  std::map<std::uint32_t, std::int64_t> times_s;
  for (const nlohmann::json& pair : pairs) times_s[pair.at(0)] = read_time_s(pair.at(1));
  return times_s;
}

}  // namespace

void to_json(nlohmann::json& json, const RecordCoverage& coverage) {
  json = {{"start_time_s", coverage.start_time_s},
          {"retention_s", coverage.retention_s},
          {"power_losses", coverage.power_loss_times_s},
          {"added_sites", coverage.added_site_times_s},
          {"removed_sites", coverage.removed_site_times_s},
          {"match_ends", coverage.match_end_times_s}};
  if (coverage.first_viewer_time_s) json["first_viewer_time_s"] = *coverage.first_viewer_time_s;
}

void from_json(const nlohmann::json& json, RecordCoverage& coverage) {
  coverage = {.start_time_s = read_time_s(json.at("start_time_s")),
              .retention_s = read_time_s(json.at("retention_s")),
              .added_site_times_s = read_site_times(json.at("added_sites")),
              .removed_site_times_s = read_site_times(json.at("removed_sites"))};
  for (const nlohmann::json& time : json.at("power_losses"))
    coverage.power_loss_times_s.push_back(read_time_s(time));
  for (const auto& [name, time] : json.at("match_ends").items())
    coverage.match_end_times_s[name] = read_time_s(time);
  if (json.contains("first_viewer_time_s"))
    coverage.first_viewer_time_s = read_time_s(json["first_viewer_time_s"]);
}

void to_json(nlohmann::json& json, const EdgeStarts& starts) {
  json = {{"witness_time_s", starts.witness_time_s}, {"sites", starts.first_times_s}};
}

void from_json(const nlohmann::json& json, EdgeStarts& starts) {
  starts = {read_time_s(json.at("witness_time_s")), read_site_times(json.at("sites"))};
}

}  // namespace fogrelay::admin
