// `fogrelay plan`: what a supply carries, and what would close the gap.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>

#include "apps/cli/commands.h"
#include "apps/cli/scenario_supply.h"
#include "drivers/config_file/config_table.h"
#include "policy/supply_model.h"
#include "roles/origin/packing_monitor.h"
#include "testing/scenario/scenario_reader.h"
#include "wire/coding/ts_packing.h"

namespace fogrelay::cli {
namespace {

struct PlanOptions {
  std::filesystem::path scenario_path;
  std::optional<std::uint64_t> seed;
  double scale = 1;
  // The following four replace a scenario.
  Supply supply;
  std::uint64_t viewer_count = 0;
  double edge_only_fraction = 0;
  std::optional<double> buffer_kbit;
  std::optional<double> fog_loss;
  std::vector<std::string> assignments;
  bool prints_json = false;
};

struct Remedy {
  const char* key;
  double Supply::*member;
  double resolution;
  const char* description;
};
constexpr std::array<Remedy, 4> remedies{{
    {"fog_count", &Supply::fog_count, 1, "fog nodes"},
    {"fog_uplink_mbps", &Supply::fog_uplink_mbps, 0.1, "Mbps of upload per fog node"},
    {"edge_gbps", &Supply::edge_gbps, 0.001, "Gbps of edge egress"},
    {"bitrate_kbps", &Supply::bitrate_kbps, -1, "kbps of stream bitrate"},  // Rounds down.
}};

using Json = nlohmann::ordered_json;

struct PlanInput {
  Supply supply;
  double cut_fraction = 0;  // The largest power cut of a scenario.
};

double to_gbps(ByteRate rate) { return rate.bytes_per_second * 8e-9; }
double to_kbps(Bitrate rate) { return rate.get_bytes_per_second() / bytes_per_kilobit; }

PlanInput read_scenario_input(const PlanOptions& options) {
  scenario::Scenario scenario = scenario::read_scenario(options.scenario_path);
  scenario.seed = options.seed.value_or(scenario.seed);
  scenario::apply_scale(scenario, options.scale);
  PlanInput input{describe_supply(scenario)};
  for (const scenario::Event& event : scenario.events) {
    if (event.kind != scenario::EventKind::power_cut) continue;
    input.cut_fraction = std::max(input.cut_fraction, scenario::get_target_share(scenario, event));
  }
  return input;
}

PlanInput read_flag_input(const PlanOptions& options) {
  Supply supply = options.supply;
  supply.viewer_count = static_cast<double>(options.viewer_count);
  supply.viewer_classes = {{1 - options.edge_only_fraction},
                           {options.edge_only_fraction, ViewerPath::edge_only}};
  supply.settings.expected_viewers = std::min<std::uint64_t>(options.viewer_count, UINT32_MAX);
  if (options.buffer_kbit) supply.buffer = from_seconds(*options.buffer_kbit / supply.bitrate_kbps);
  std::ranges::sort(supply.lower_rates_kbps, std::greater{});
  const std::vector<double> rates_kbps = list_rendition_rates_kbps(supply);
  if (std::ranges::adjacent_find(rates_kbps, std::less_equal{}) != rates_kbps.end()) {
    throw std::invalid_argument(
        "--lower-renditions-kbps needs distinct rates below --bitrate-kbps");
  }
  return {supply};
}

void add_stream_figures(const Supply& supply, Json& plan) {
  const StreamContract contract =
      create_stream_contract(supply.bitrate_kbps, supply.peak_ratio, supply.buffer);
  const std::optional<Bitrate> peak_rate = find_peak_rate(contract);
  plan["peak_ratio"] = peak_rate ? Json(supply.peak_ratio.value_or(default_peak_ratio)) : Json{};
  plan["peak_rate_kbps"] = peak_rate ? Json(to_kbps(*peak_rate)) : Json{};
  plan["buffer_kbit"] =
      supply.buffer ? Json(std::round(supply.bitrate_kbps * to_seconds(*supply.buffer))) : Json{};
  plan["planning_rate_kbps"] = to_kbps(get_planning_rate(supply.settings, contract));
}

Json make_plan(const PlanInput& input) {
  const Supply& supply = input.supply;
  const Prediction prediction = predict_audience(supply);
  const std::vector<std::uint64_t> mix = predict_rendition_mix(supply);
  const std::vector<double> rates_kbps = list_rendition_rates_kbps(supply);
  const auto viewer_count = static_cast<std::uint64_t>(supply.viewer_count);
  const std::uint64_t carried_count = std::reduce(mix.begin(), mix.end());
  const double total_kbps = std::inner_product(mix.begin(), mix.end(), rates_kbps.begin(), 0.0);
  Supply packed_supply = supply;
  if (origin::uses_packing(supply.settings, packable_packet_size))
    packed_supply.packing_ratio = guaranteed_packing_ratio;
  const EdgeBudget& budget = prediction.edge_budget;
  Json plan{{"viewers", viewer_count},
            {"carried_viewers", carried_count},
            {"waiting_viewers", viewer_count - carried_count},
            {"capacity_viewers", prediction.capacity_count},
            {"packed_capacity_viewers", predict_audience(packed_supply).capacity_count},
            {"renditions_kbps", rates_kbps},
            {"carried_by_rendition", mix},
            {"mean_bitrate_kbps", total_kbps / std::max(1.0, static_cast<double>(carried_count))},
            {"has_cut_beyond_reserve", input.cut_fraction > supply.settings.fog_loss_reserve},
            {"edge_gbps",
             {{"feeds", to_gbps(budget.feed)},
              {"direct", to_gbps(budget.direct)},
              {"repair", to_gbps(budget.repair)},
              {"reserve", to_gbps(budget.reserve)}}},
            {"sufficient_forecast", nullptr},
            {"to_close_gap", nullptr}};
  add_stream_figures(supply, plan);
  if (carried_count == viewer_count) return plan;
  if (const auto forecast = find_sufficient_forecast(supply))
    plan["sufficient_forecast"] = *forecast;
  for (const Remedy& remedy : remedies) {
    const std::optional<double> value = find_required_value(supply, remedy.member);
    auto& entry = plan["to_close_gap"][remedy.key];
    if (value) entry = std::ceil(*value / remedy.resolution) / (1 / remedy.resolution);
  }
  return plan;
}

void print_plan(const Json& plan) {
  const auto get_count = [&](const char* key) { return plan[key].get<std::uint64_t>(); };
  const Json& rates_kbps = plan["renditions_kbps"];
  const std::string rate_suffix =
      rates_kbps.size() > 1 ? fmt::format(" at {:g} kbps", rates_kbps[0].get<double>()) : "";
  fmt::print("This supply carries {} of {} viewers; its limit{} is {}.\n",
             get_count("carried_viewers"), get_count("viewers"), rate_suffix,
             get_count("capacity_viewers"));
  for (std::size_t index = 0; rates_kbps.size() > 1 && index < rates_kbps.size(); ++index) {
    fmt::print("  {} at {:g} kbps\n", plan["carried_by_rendition"][index].dump(),
               rates_kbps[index].get<double>());
  }
  fmt::print("The origin's lossless packing of MPEG-TS raises that limit to {}.\n",
             get_count("packed_capacity_viewers"));
  if (!plan["peak_ratio"].is_null()) {
    fmt::print("It assumes a peak ratio of {}: the origin's peak_rate_kbps is {:.0f}.\n",
               plan["peak_ratio"].get<double>(), plan["peak_rate_kbps"].get<double>());
  }
  if (!plan["buffer_kbit"].is_null()) {
    fmt::print("It assumes that the origin's buffer_kbit is {:.0f}.\n",
               plan["buffer_kbit"].get<double>());
  }
  if (plan["has_cut_beyond_reserve"].get<bool>()) {
    fmt::print("A power cut of the scenario exceeds fog_loss_reserve; --fog-loss plans for it.\n");
  }
  fmt::print("Edge egress in Gbps:");
  for (const auto& [use, gbps] : plan["edge_gbps"].items()) {
    fmt::print("  {} {:.3f}", use, gbps.get<double>());
  }
  fmt::print("\n");
  if (plan["to_close_gap"].is_null()) return;
  if (!plan["sufficient_forecast"].is_null()) {
    fmt::print(
        "{} viewers would wait. The lower renditions carry them all if expected_viewers is {}.\n",
        get_count("waiting_viewers"), get_count("sufficient_forecast"));
    return;
  }
  fmt::print("{} viewers would wait. Any one of these totals carries them all{}:\n",
             get_count("waiting_viewers"), rate_suffix);
  for (const Remedy& remedy : remedies) {
    const auto& value = plan["to_close_gap"][remedy.key];
    fmt::print("  {} {}\n",
               value.is_null() ? "no amount of" : fmt::format("{}", value.get<double>()),
               remedy.description);
  }
}

int run_plan(const PlanOptions& options) {
  PlanInput input =
      options.scenario_path.empty() ? read_flag_input(options) : read_scenario_input(options);
  Supply& supply = input.supply;
  for (const std::string& assignment : options.assignments) {
    config_file::apply_setting_assignment(supply.settings, assignment);
  }
  supply.settings.fog_loss_reserve = options.fog_loss.value_or(supply.settings.fog_loss_reserve);
  const Json plan = make_plan(input);
  if (options.prints_json) {
    fmt::print("{}\n", plan.dump(2));
  } else {
    print_plan(plan);
  }
  return 0;
}

// CLI::Range accepts NaN.
CLI::Validator make_range(double minimum, double maximum) {
  const std::string range = fmt::format("from {} to {}", minimum, maximum);
  return {[=](const std::string& text) {
            char* end = nullptr;
            const double value = std::strtod(text.c_str(), &end);
            const bool is_valid =
                !text.empty() && *end == '\0' && value >= minimum && value <= maximum;
            return is_valid ? "" : fmt::format("\"{}\" is not a number {}", text, range);
          },
          range};
}

}  // namespace

void add_plan_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<PlanOptions>();
  Supply& supply = options->supply;
  CLI::App* command =
      app.add_subcommand("plan", "Predict what a supply carries, and what would close the gap");
  const auto add_number = [&](const char* name, auto& value, const std::string& help,
                              double minimum, double maximum) {
    return command->add_option(name, value, help)->check(make_range(minimum, maximum));
  };
  CLI::Option* scenario = command->add_option("scenario", options->scenario_path,
                                              "A scenario file, in place of the supply's options");
  command->add_option("--seed", options->seed, "Replaces the scenario's seed")->needs(scenario);
  add_number("--scale", options->scale, "Multiplies the scenario's homes and edge capacity", 1e-6,
             1e6)
      ->needs(scenario);
  const std::array required_options{
      add_number("--viewers", options->viewer_count, "The audience", 1, 1e11),
      add_number("--bitrate-kbps", supply.bitrate_kbps, "Mean payload rate", 1, 1e6),
      add_number("--edge-gbps", supply.edge_gbps, "Egress of all edges", 0, 1e8),
      add_number("--fog-count", supply.fog_count, "Fog nodes", 0, 1e10),
      add_number("--fog-uplink-mbps", supply.fog_uplink_mbps, "Spare upload of each", 0, 1e5)};
  for (CLI::Option* option : required_options) option->excludes(scenario);
  add_number("--site-count", supply.site_count, "Edge sites (1)", 1, 1e6)->excludes(scenario);
  add_number("--drop-rate", supply.drop_rate,
             "Share of all fog data that nodes drop: 0.006 if a fifth of them drop 3% (0)", 0, 1)
      ->excludes(scenario);
  add_number(
      "--peak-ratio", supply.peak_ratio,
      fmt::format("Declared peak rate over mean rate ({} without a buffer, as at the origin)",
                  default_peak_ratio),
      1, 100)
      ->excludes(scenario);
  add_number("--buffer-kbit", options->buffer_kbit, "The encoder's declared buffer (none)", 1, 1e7)
      ->excludes(scenario);
  add_number("--lower-renditions-kbps", supply.lower_rates_kbps,
             "Further renditions, separated by commas", 1, 1e6)
      ->delimiter(',')
      ->excludes(scenario);
  add_number("--edge-only-fraction", options->edge_only_fraction,
             "Share of viewers that use no fog node (0)", 0, 1)
      ->excludes(scenario);
  add_number("--fog-loss", options->fog_loss, "Share of fog nodes that may fail at once (0.05)", 0,
             1);
  command->add_option("--set", options->assignments, "Override a system setting: KEY=VALUE");
  command->add_flag("--json", options->prints_json, "Print JSON");
  command->callback([options, required_options, &exit_code] {
    for (const CLI::Option* option : required_options) {
      if (options->scenario_path.empty() && option->empty())
        throw CLI::RequiredError(option->get_name());
    }
    exit_code = run_plan(*options);
  });
}

}  // namespace fogrelay::cli
