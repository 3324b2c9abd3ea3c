#include "control/controls.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <array>
#include <boost/url/parse.hpp>
#include <boost/url/url_view.hpp>
#include <charconv>
#include <limits>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "base/printable_text.h"
#include "base/stream/overflow_url.h"
#include "policy/prefix_table.h"
#include "wire/catalog.h"

namespace fogrelay::inline control {
namespace {

using nlohmann::json;

// In the order of ControlAction.
constexpr std::array action_names{"freeze-joins",
                                  "resume-joins",
                                  "set-reserve",
                                  "reset-reserve",
                                  "set-rate",
                                  "reset-rate",
                                  "exclude-sites",
                                  "include-sites",
                                  "revoke-nodes",
                                  "restore-nodes",
                                  "start-drain",
                                  "cancel-drain",
                                  "set-sites",
                                  "set-overflow-url",
                                  "reset-overflow-url",
                                  "set-expected-viewers",
                                  "reset-expected-viewers",
                                  "start-match",
                                  "end-match",
                                  "wake-fleet",
                                  "idle-fleet",
                                  "switch-encoder",
                                  "reset-encoder",
                                  "revoke-accounts",
                                  "restore-accounts",
                                  "revoke-operator",
                                  "restore-operator",
                                  "set-rollout",
                                  "reset-rollout"};

constexpr std::uint64_t max_expected_viewers = 4'000'000'000;  // As for the setting.
constexpr std::size_t max_operator_name_size = 64;
constexpr Bitrate min_declared_rate{50'000};
constexpr Bitrate max_declared_rate{1'000'000'000};

double validate_reserve(double fraction) {
  if (fraction >= 0 && fraction <= 1) return fraction;
  throw std::invalid_argument(
      fmt::format("reserve {} is invalid: expected a fraction from 0 to 1", fraction));
}

StreamContract validate_contract(const StreamContract& contract) {
  const auto to_kbps = [](Bitrate rate) { return static_cast<double>(rate.bits_per_second) / 1e3; };
  const Bitrate peak_rate = contract.peak_rate.value_or(contract.mean_rate);
  if (contract.mean_rate < min_declared_rate || peak_rate < contract.mean_rate ||
      peak_rate > max_declared_rate) {
    throw std::invalid_argument(fmt::format(
        "mean rate {} kbps with peak rate {} kbps is invalid: expected {} <= mean <= peak <= {}",
        to_kbps(contract.mean_rate), to_kbps(peak_rate), to_kbps(min_declared_rate),
        to_kbps(max_declared_rate)));
  }
  const double buffer_kbit =
      static_cast<double>(contract.buffer_size.value_or(0)) / bytes_per_kilobit;
  const double min_kbit = to_kbps(contract.mean_rate) * to_seconds(min_declared_buffer);
  const double max_kbit = to_kbps(contract.mean_rate) * to_seconds(max_declared_buffer);
  if (contract.buffer_size && (buffer_kbit < min_kbit || buffer_kbit > max_kbit)) {
    throw std::invalid_argument(
        fmt::format("buffer {} kbit is invalid: expected {} to {} at this mean rate", buffer_kbit,
                    min_kbit, max_kbit));
  }
  return contract;
}

std::uint32_t validate_viewer_count(std::uint64_t count) {
  if (count <= max_expected_viewers) return static_cast<std::uint32_t>(count);
  throw std::invalid_argument(
      fmt::format("viewer count {} is invalid: expected at most {}", count, max_expected_viewers));
}

double validate_rollout(double fraction) {
  if (fraction >= 0 && fraction <= 1) return fraction;
  throw std::invalid_argument(
      fmt::format("rollout {:g}% is invalid: expected 0 to 100", fraction * 100));
}

std::string validate_overflow_url(std::string text) {
  constexpr std::size_t max_size = 512;  // As for the setting.
  if (text.size() > max_size) {
    throw std::invalid_argument(
        fmt::format("the overflow URL has {} bytes; the limit is {}", text.size(), max_size));
  }
  const auto url = boost::urls::parse_uri(text);
  if (!text.empty() &&
      (!is_http_url(text) || !url || url->encoded_host().empty() || url->has_userinfo())) {
    throw std::invalid_argument(
        fmt::format("overflow URL {:?} is invalid: expected a percent-encoded http:// or https:// "
                    "URL with a host and without a user name",
                    text));
  }
  return text;
}

std::string validate_encoder(const std::string& text) {
  if (parse_ip_address(text) || parse_address(text)) return text;
  throw std::invalid_argument(
      fmt::format("encoder \"{}\" is invalid: expected an IP address, with or without a port",
                  make_printable(text)));
}

std::uint32_t to_site_id(std::uint64_t id) {
  if (id > std::numeric_limits<std::uint32_t>::max()) {
    throw std::invalid_argument(fmt::format("site id {} does not fit in 32 bits", id));
  }
  return static_cast<std::uint32_t>(id);
}

// json::get would convert a negative or fractional number silently.
std::uint64_t read_unsigned(const json& value) {
  if (!value.is_number_unsigned()) {
    throw std::invalid_argument(
        fmt::format("expected an unsigned integer, found another {}", value.type_name()));
  }
  return value.get<std::uint64_t>();
}

std::set<std::uint64_t> read_ids(const json& values) {
  std::set<std::uint64_t> ids;
  for (const json& value : values.get_ref<const json::array_t&>()) ids.insert(read_unsigned(value));
  return ids;
}

void write_site_list(json& object, const Bytes& site_list) {
  if (!site_list.empty()) object["site_list"] = fmt::format("{:02x}", fmt::join(site_list, ""));
}

Bytes read_site_list(const json& object) {
  const std::string text = object.value("site_list", "");
  Bytes bytes(text.size() / 2);
  if (!text.empty() && sodium_hex2bin(bytes.data(), bytes.size(), text.data(), text.size(), nullptr,
                                      nullptr, nullptr) != 0) {
    throw std::invalid_argument("site_list is not hexadecimal");
  }
  return bytes;
}

json write_contract(const StreamContract& contract) {
  json value{{"mean_bits_per_second", contract.mean_rate.bits_per_second}};
  if (contract.peak_rate) value["peak_bits_per_second"] = contract.peak_rate->bits_per_second;
  if (contract.buffer_size) value["buffer_bytes"] = *contract.buffer_size;
  return value;
}

StreamContract read_contract(const json& value) {
  StreamContract contract{{read_unsigned(value.at("mean_bits_per_second"))}};
  if (value.contains("peak_bits_per_second")) {
    contract.peak_rate = Bitrate{read_unsigned(value.at("peak_bits_per_second"))};
  }
  if (value.contains("buffer_bytes"))
    contract.buffer_size = read_unsigned(value.at("buffer_bytes"));
  return contract;
}

std::uint16_t read_track_id(const json& object) {
  const std::uint64_t id = read_unsigned(object.value("track_id", json(0U)));
  if (!std::in_range<std::uint16_t>(id)) {
    throw std::invalid_argument(fmt::format("track id {} does not fit in 16 bits", id));
  }
  return static_cast<std::uint16_t>(id);
}

Duration read_time(const json& value) {
  return Duration{std::min(read_unsigned(value), max_control_time_us)};
}

std::size_t count_most_ids(const Controls& controls) {
  return std::max({controls.excluded_site_ids.size(), controls.revoked_node_ids.size(),
                   controls.revoked_viewer_ids.size(), controls.revoked_operators.size(),
                   controls.matches.list_ended_streams().size(),
                   controls.preferred_encoders.size()});
}

}  // namespace

std::string validate_stream_name(const std::string& name) {
  if (is_valid_track_name(name)) return name;
  throw std::invalid_argument(fmt::format("stream name \"{}\" is invalid", make_printable(name)));
}

std::string_view get_action_name(ControlAction action) {
  return action_names.at(static_cast<std::size_t>(action));
}

bool is_action_for_role(ControlAction action, Role role) {
  switch (action) {
    case ControlAction::freeze_joins:
    case ControlAction::resume_joins:
    case ControlAction::set_reserve:
    case ControlAction::reset_reserve:
    case ControlAction::set_overflow_url:
    case ControlAction::reset_overflow_url:
    case ControlAction::set_expected_viewers:
    case ControlAction::reset_expected_viewers:
    case ControlAction::set_rollout:
    case ControlAction::reset_rollout:
      return role == Role::edge;
    case ControlAction::start_match:
    case ControlAction::end_match:
      return role == Role::origin || role == Role::edge;
    case ControlAction::set_rate:
    case ControlAction::reset_rate:
    case ControlAction::switch_encoder:
    case ControlAction::reset_encoder:
      return role == Role::origin;
    case ControlAction::exclude_sites:
    case ControlAction::include_sites:
    case ControlAction::wake_fleet:
    case ControlAction::idle_fleet:
      return role == Role::scheduler;
    case ControlAction::set_sites:
    case ControlAction::revoke_nodes:
    case ControlAction::restore_nodes:
    case ControlAction::start_drain:
    case ControlAction::cancel_drain:
    case ControlAction::revoke_accounts:
    case ControlAction::restore_accounts:
      return role == Role::edge || role == Role::scheduler;
    case ControlAction::revoke_operator:
    case ControlAction::restore_operator:
      return role != Role::packager;
  }
  return false;
}

bool is_valid_operator_name(std::string_view name) {
  return !name.empty() && name.size() <= max_operator_name_size &&
         std::ranges::all_of(name, [](char character) {
           return std::isalnum(static_cast<unsigned char>(character)) != 0 ||
                  std::string_view{"._-@"}.find(character) != std::string_view::npos;
         });
}

std::string validate_operator_name(const std::string& name) {
  if (is_valid_operator_name(name)) return name;
  throw std::invalid_argument(fmt::format(
      "operator name \"{}\" is invalid: expected 1 to {} letters, digits, '.', '_', '-' or '@'",
      make_printable(name), max_operator_name_size));
}

std::pair<std::uint64_t, std::uint64_t> parse_id_range(const std::string& text) {
  const char* end = text.data() + text.size();
  std::uint64_t first = 0;
  auto result = std::from_chars(text.data(), end, first);
  std::uint64_t last = first;
  if (result.ec == std::errc{} && result.ptr != end && *result.ptr == '-') {
    result = std::from_chars(result.ptr + 1, end, last);
  }
  if (result.ec != std::errc{} || result.ptr != end || last < first) {
    throw std::invalid_argument(
        fmt::format("id \"{}\" is invalid: expected a number, or a range such as 10-24", text));
  }
  return {first, last};
}

std::set<std::uint64_t> parse_id_ranges(const std::vector<std::string>& texts) {
  std::set<std::uint64_t> ids;
  for (const std::string& text : texts) {
    const auto [first, last] = parse_id_range(text);
    for (std::uint64_t offset = 0; offset <= last - first; ++offset) {
      ids.insert(first + offset);
      if (ids.size() > max_control_id_count) {
        throw std::invalid_argument(
            fmt::format("id \"{}\" exceeds the limit of {} ids", text, max_control_id_count));
      }
    }
  }
  return ids;
}

Controls apply_request(Controls controls, const ControlRequest& request) {
  // A merge of several servers' controls can exceed the limit, and must remain reversible.
  const std::size_t allowed_id_count = std::max(max_control_id_count, count_most_ids(controls));
  switch (request.action) {
    case ControlAction::freeze_joins:
    case ControlAction::resume_joins:
      controls.are_joins_frozen = request.action == ControlAction::freeze_joins;
      break;
    case ControlAction::set_reserve:
      controls.fog_loss_reserve = validate_reserve(request.fraction);
      break;
    case ControlAction::reset_reserve:
      controls.fog_loss_reserve.reset();
      break;
    case ControlAction::set_rate:
      controls.contracts[request.track_id] = validate_contract(request.contract);
      break;
    case ControlAction::reset_rate:
      controls.contracts.erase(request.track_id);
      break;
    case ControlAction::exclude_sites:
      for (const std::uint64_t id : request.ids) controls.excluded_site_ids.insert(to_site_id(id));
      break;
    case ControlAction::include_sites:
      for (const std::uint64_t id : request.ids) controls.excluded_site_ids.erase(to_site_id(id));
      break;
    case ControlAction::revoke_nodes:
      controls.revoked_node_ids.insert(request.ids.begin(), request.ids.end());
      break;
    case ControlAction::restore_nodes:
      for (const std::uint64_t id : request.ids) controls.revoked_node_ids.erase(id);
      break;
    case ControlAction::start_drain:
    case ControlAction::cancel_drain:
      controls.is_draining = request.action == ControlAction::start_drain;
      break;
    case ControlAction::set_sites:
      if (request.site_list.empty()) throw std::invalid_argument("the site list is empty");
      controls.site_list = request.site_list;
      break;
    case ControlAction::set_overflow_url:
      controls.overflow_url = validate_overflow_url(request.url);
      break;
    case ControlAction::reset_overflow_url:
      controls.overflow_url.reset();
      break;
    case ControlAction::set_rollout:
      controls.rollout_fraction = validate_rollout(request.fraction);
      break;
    case ControlAction::reset_rollout:
      controls.rollout_fraction.reset();
      break;
    case ControlAction::set_expected_viewers:
      controls.expected_viewers = validate_viewer_count(request.viewer_count);
      break;
    case ControlAction::reset_expected_viewers:
      controls.expected_viewers.reset();
      break;
    case ControlAction::start_match:
      if (controls.matches.has_ended(request.stream_name))
        controls.match_start_times[request.stream_name] = request.time;
      controls.matches.start_match(request.stream_name);
      break;
    case ControlAction::end_match:
      controls.matches.end_match(validate_stream_name(request.stream_name));
      break;
    case ControlAction::wake_fleet:
    case ControlAction::idle_fleet:
      controls.is_fleet_idle = request.action == ControlAction::idle_fleet;
      break;
    case ControlAction::switch_encoder:
      controls.preferred_encoders[validate_stream_name(request.stream_name)] =
          validate_encoder(request.encoder);
      break;
    case ControlAction::reset_encoder:
      controls.preferred_encoders.erase(request.stream_name);
      break;
    case ControlAction::revoke_accounts:
      controls.revoked_viewer_ids.insert(request.ids.begin(), request.ids.end());
      break;
    case ControlAction::restore_accounts:
      for (const std::uint64_t id : request.ids) controls.revoked_viewer_ids.erase(id);
      break;
    case ControlAction::revoke_operator:
      for (const std::string& name : request.names) {
        controls.revoked_operators.insert(validate_operator_name(name));
      }
      break;
    case ControlAction::restore_operator:
      for (const std::string& name : request.names) controls.revoked_operators.erase(name);
      break;
  }
  if (const std::size_t id_count = count_most_ids(controls); id_count > allowed_id_count) {
    throw std::invalid_argument(fmt::format("{} would leave {} ids; the limit is {}",
                                            get_action_name(request.action), id_count,
                                            max_control_id_count));
  }
  return controls;
}

void to_json(json& json, const Controls& controls) {
  json = {{"joins_frozen", controls.are_joins_frozen},
          {"fog_loss_reserve", nullptr},
          {"declared_rates", nullptr},
          {"excluded_sites", controls.excluded_site_ids},
          {"revoked_nodes", controls.revoked_node_ids},
          {"draining", controls.is_draining}};
  if (controls.fog_loss_reserve) json["fog_loss_reserve"] = *controls.fog_loss_reserve;
  for (const auto& [track_id, contract] : controls.contracts) {
    if (track_id == 0) {
      json["declared_rates"] = write_contract(contract);
    } else {
      json["other_declared_rates"].emplace_back(write_contract(contract))["track_id"] = track_id;
    }
  }
  if (!controls.revoked_viewer_ids.empty()) json["revoked_viewers"] = controls.revoked_viewer_ids;
  if (!controls.revoked_operators.empty()) json["revoked_operators"] = controls.revoked_operators;
  write_site_list(json, controls.site_list);
  if (controls.overflow_url) json["overflow_url"] = *controls.overflow_url;
  if (controls.rollout_fraction) json["rollout_fraction"] = *controls.rollout_fraction;
  if (controls.expected_viewers) json["expected_viewers"] = *controls.expected_viewers;
  if (controls.is_fleet_idle) json["fleet_idle"] = true;
  if (!controls.preferred_encoders.empty()) json["encoders"] = controls.preferred_encoders;
  for (const auto& [name, match] : controls.matches.list_matches()) {
    if (controls.matches.has_assigned_serial(name)) {
      json["match_serials"][name] = match.serial;
    } else {
      json["ended_streams"].push_back(name);
    }
  }
  for (const auto& [name, time] : controls.match_start_times) {
    json["match_start_times_us"][name] = static_cast<std::uint64_t>(time.count());
  }
}

void from_json(const json& json, Controls& controls) {
  controls = {.are_joins_frozen = json.at("joins_frozen").get<bool>(),
              .revoked_node_ids = read_ids(json.at("revoked_nodes")),
              .is_draining = json.at("draining").get<bool>(),
              .site_list = read_site_list(json)};
  if (const auto& reserve = json.at("fog_loss_reserve"); !reserve.is_null()) {
    controls.fog_loss_reserve = validate_reserve(reserve.get<double>());
  }
  if (const auto& rates = json.at("declared_rates"); !rates.is_null()) {
    controls.contracts[0] = validate_contract(read_contract(rates));
  }
  for (const auto& rates : json.value("other_declared_rates", nlohmann::json::array())) {
    controls.contracts[read_track_id(rates)] = validate_contract(read_contract(rates));
  }
  const nlohmann::json start_times = json.value("match_start_times_us", nlohmann::json::object());
  for (const auto& [name, time] : start_times.items()) {
    controls.match_start_times[validate_stream_name(name)] = read_time(time);
  }
  const nlohmann::json serials = json.value("match_serials", nlohmann::json::object());
  for (const auto& [name, serial] : serials.items()) {
    controls.matches.set_serial(validate_stream_name(name),
                                static_cast<std::uint32_t>(read_unsigned(serial)));
  }
  // Earlier files and checkpoints have this list. Before 0.3.0 they have no serials.
  for (const auto& name : json.value("ended_streams", std::set<std::string>{})) {
    controls.matches.end_migrated_match(validate_stream_name(name));
  }
  controls.is_fleet_idle = json.value("fleet_idle", false);
  for (const auto& [name, encoder] : json.value("encoders", std::map<std::string, std::string>{})) {
    controls.preferred_encoders[validate_stream_name(name)] = validate_encoder(encoder);
  }
  if (json.contains("expected_viewers")) {
    controls.expected_viewers = validate_viewer_count(read_unsigned(json.at("expected_viewers")));
  }
  controls.revoked_viewer_ids = read_ids(json.value("revoked_viewers", nlohmann::json::array()));
  for (const auto& name : json.value("revoked_operators", std::set<std::string>{})) {
    controls.revoked_operators.insert(validate_operator_name(name));
  }
  if (json.contains("rollout_fraction")) {
    controls.rollout_fraction = validate_rollout(json.at("rollout_fraction").get<double>());
  }
  if (json.contains("overflow_url")) {
    controls.overflow_url = validate_overflow_url(json.at("overflow_url").get<std::string>());
  }
  for (const std::uint64_t id : read_ids(json.at("excluded_sites"))) {
    controls.excluded_site_ids.insert(to_site_id(id));
  }
}

void to_json(json& json, const ControlRequest& request) {
  json = {{"action", get_action_name(request.action)},
          {"fraction", request.fraction},
          {"rates", write_contract(request.contract)},
          {"track_id", request.track_id},
          {"ids", request.ids},
          {"names", request.names},
          {"url", request.url},
          {"viewer_count", request.viewer_count},
          {"stream", request.stream_name},
          {"encoder", request.encoder},
          {"time_us", static_cast<std::uint64_t>(request.time.count())},
          {"version", request.version},
          {"match_serial", request.match_serial},
          {"new_match", request.is_new_serial}};
  write_site_list(json, request.site_list);
}

void from_json(const json& json, ControlRequest& request) {
  const auto& name = json.at("action").get_ref<const std::string&>();
  const auto* found = std::ranges::find(action_names, name);
  if (found == action_names.end()) {
    throw std::invalid_argument(fmt::format("unknown action \"{}\"", name));
  }
  request = {.action = static_cast<ControlAction>(found - action_names.begin()),
             .fraction = json.at("fraction").get<double>(),
             .contract = read_contract(json.at("rates")),
             .ids = read_ids(json.at("ids")),
             .site_list = read_site_list(json),
             .url = json.value("url", "")};
  request.track_id = read_track_id(json);
  request.names = json.value("names", std::set<std::string>{});
  if (json.contains("viewer_count")) request.viewer_count = read_unsigned(json.at("viewer_count"));
  request.stream_name = json.value("stream", "");
  request.encoder = json.value("encoder", "");
  if (json.contains("time_us")) request.time = read_time(json.at("time_us"));
  request.version = read_unsigned(json.value("version", nlohmann::json(0U)));
  request.match_serial = json.value("match_serial", 0U);
  request.is_new_serial = json.value("new_match", false);
}

}  // namespace fogrelay::inline control
