#include "control/control_basis.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace fogrelay::inline control {
namespace {

constexpr Duration max_operator_clock_error = 10s;
constexpr std::uint64_t max_version_lead = 1min / 1us;
// With these, a stolen credential cannot exhaust the versions or the serials.
constexpr std::uint64_t max_version_step = 1h / 1us;
constexpr std::uint64_t max_serial_step = 1024;

template <typename Value>
Value find_median(std::vector<ControlBasis> reports, Value ControlBasis::*member) {
  std::ranges::sort(reports, {}, member);
  return reports[(reports.size() - 1) / 2].*member;
}

template <typename Value>
Value find_trusted_maximum(const std::vector<ControlBasis>& reports, Value ControlBasis::*member) {
  Value maximum = find_median(reports, member);
  for (const ControlBasis& report : reports) {
    if (report.is_origin) maximum = std::max(maximum, report.*member);
  }
  return maximum;
}

template <typename Value>
Value find_bounded_maximum(const std::vector<ControlBasis>& reports, Value ControlBasis::*member,
                           std::uint64_t limit) {
  Value maximum{};
  for (const ControlBasis& report : reports) {
    if (report.*member <= limit) maximum = std::max(maximum, report.*member);
  }
  return maximum;
}

}  // namespace

std::uint64_t find_highest_version(const ControlState& state) {
  std::uint64_t highest = std::max(state.tombstone_watermark, state.site_list_time);
  for (const auto& [key, version] : state.versions) highest = std::max(highest, version);
  return highest;
}

ControlBasis get_control_basis(const ControlState& state, const std::string& stream_name) {
  const MatchId match = state.controls.matches.get_match(stream_name);
  return {.version = find_highest_version(state),
          .match_serial = match.serial,
          .has_match_ended = is_break(match)};
}

ControlBasis combine_control_bases(const std::vector<ControlBasis>& reports,
                                   Duration operator_time) {
  if (reports.empty()) return {operator_time};
  const Duration server_time = find_median(reports, &ControlBasis::wall_time);
  const Duration time = std::chrono::abs(operator_time - server_time) > max_operator_clock_error
                            ? server_time
                            : operator_time;
  const std::uint64_t version = std::max(find_trusted_maximum(reports, &ControlBasis::version),
                                         static_cast<std::uint64_t>(time.count()));
  const std::uint32_t trusted_serial = find_trusted_maximum(reports, &ControlBasis::match_serial);
  const std::uint32_t serial =
      find_bounded_maximum(reports, &ControlBasis::match_serial, std::uint64_t{trusted_serial} + 1);
  return {
      .wall_time = time,
      .version = find_bounded_maximum(reports, &ControlBasis::version, version + max_version_lead),
      .match_serial = serial,
      .has_match_ended = is_break({.serial = trusted_serial}) || is_break({.serial = serial})};
}

ControlRequest assign_version(ControlRequest request, const ControlBasis& basis) {
  request.time = basis.wall_time;
  // Two requests that follow one version at different times rarely get the same one.
  const auto time = static_cast<std::uint64_t>(request.time.count());
  request.version = time > basis.version ? time : basis.version + 1 + time % 10'000;
  const MatchId match{.serial = basis.match_serial};
  if (request.action == ControlAction::end_match) {
    request.match_serial = match.get_break().serial;
    request.is_new_serial = !is_break(match);
  }
  if (request.action == ControlAction::start_match) {
    request.match_serial = (is_break(match) ? match.get_next_match() : match).serial;
    request.is_new_serial = basis.has_match_ended;
  }
  return request;
}

bool is_assigned_key(std::string_view key) {
  return key == "time_us" || key == "version" || key == "match_serial" || key == "new_match";
}

std::string find_excessive_step(const ControlState& state, const ControlState& change) {
  const std::uint64_t version = find_highest_version(change);
  if (version > max_control_time_us && version - max_version_step > find_highest_version(state))
    return fmt::format("the version {} is too far ahead", version);
  for (const auto& [name, match] : change.controls.matches.list_matches()) {
    if (match.serial > state.controls.matches.get_match(name).serial + max_serial_step)
      return fmt::format("the match serial {} is too far ahead", match.serial);
  }
  return "";
}

ControlState record_request(const ControlState& state, const ControlRequest& request) {
  ControlBasis basis = get_control_basis(state, request.stream_name);
  basis.wall_time = request.time;
  return merge_request(state, assign_version(request, basis));
}

void to_json(nlohmann::json& json, const ControlBasis& basis) {
  json = {{"wall_time_us", basis.wall_time.count()},
          {"version", basis.version},
          {"match_serial", basis.match_serial}};
}

void from_json(const nlohmann::json& json, ControlBasis& basis) {
  basis = {Duration{std::min(json.at("wall_time_us").get<std::uint64_t>(), max_control_time_us)},
           std::min<std::uint64_t>(json.at("version").get<std::uint64_t>(), INT64_MAX),
           json.at("match_serial")};
}

}  // namespace fogrelay::inline control
