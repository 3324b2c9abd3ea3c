#include "apps/admin/kickoff_checks.h"

#include <fmt/format.h>

#include <cmath>
#include <map>
#include <numeric>

#include "apps/admin/cluster_problems.h"
#include "policy/audience_model.h"
#include "policy/fog_model.h"

namespace fogrelay::admin {
namespace {

using enum CheckResult;

constexpr double max_uplink_mbps = 100'000;
constexpr int min_cut_stream_count = 8;  // See journal/bugs/cut-within-reserve-causes-skips.md.

bool has_control(const std::vector<ServerReply>& replies, const auto& predicate) {
  return std::ranges::any_of(replies, [&](const ServerReply& reply) {
    return reply.status && predicate(reply.status->controls);
  });
}

// The highest at any edge.
double find_rollout_fraction(const std::vector<ServerReply>& replies) {
  Figure fraction;
  for (const ServerReply& reply : replies) {
    if (reply.status && reply.status->name.role == Role::edge)
      fraction = std::max<Figure>(fraction, reply.status->controls.rollout_fraction.value_or(1));
  }
  return fraction.value_or(1);
}

void check_controls(const std::vector<ServerReply>& replies, const ClusterSummary& summary,
                    std::vector<KickoffCheck>& checks) {
  if (has_control(replies, std::mem_fn(&Controls::are_joins_frozen)))
    checks.push_back({failed, "Joins are frozen. Run `fogrelay control resume-joins`."});
  if (has_control(replies, std::mem_fn(&Controls::is_fleet_idle)))
    checks.push_back({failed, "The fleet is idle. Run `fogrelay control wake-fleet`."});
  if (has_control(replies,
                  [](const Controls& controls) { return !controls.excluded_site_ids.empty(); }))
    checks.push_back({failed, "Sites are excluded. Run `fogrelay control include-sites`."});
  if (has_control(replies, [](const Controls& controls) {
        return !controls.matches.list_ended_streams().empty();
      }))
    checks.push_back(
        {note, "A match has ended. Viewers join after `fogrelay control start-match`."});
  if (find_rollout_fraction(replies) < 1 &&
      std::ranges::any_of(summary.tracks, &TrackSummary::is_cmaf)) {
    checks.push_back({note,
                      "Accounts outside the rollout need the CDN's URL in their players, which "
                      "the servers cannot check."});
  }
  for (const std::string& text : summary.control_notes)
    checks.push_back({note, "Control in force: " + text + "."});
}

void check_origins(const std::vector<ServerReply>& replies, const ClusterSummary& summary,
                   std::vector<KickoffCheck>& checks) {
  const auto active_count = std::ranges::count_if(
      replies, [](const ServerReply& reply) { return reply.status && reply.status->is_active; });
  checks.push_back({active_count == 1 ? passed : failed,
                    fmt::format("Active origins: {}, of exactly 1.", active_count)});
  checks.push_back({summary.stream_state == StreamState::live ? passed : failed,
                    fmt::format("Stream: {}.", describe_stream_state(summary.stream_state))});
  for (const TrackSummary& track : summary.tracks) {
    const bool is_excessive = track.exceeds_contract || track.exceeds_contract_so_far;
    checks.push_back(
        {is_excessive || track.input_kbps == 0 ? failed : passed,
         fmt::format("Track {}.{}", describe_track(track),
                     track.exceeds_contract_so_far
                         ? " Its mean so far exceeds the declared rate; it is final after 30 s."
                         : "")});
  }
  for (const ServerReply& reply : replies) {
    if (!reply.status || reply.status->name.role != Role::origin || reply.status->is_active)
      continue;
    for (const TrackSummary& track : summarize_tracks(*reply.status)) {
      if (track.input_kbps > 0) continue;
      checks.push_back({failed, fmt::format("Track {} has no input at the standby {}.", track.name,
                                            format_server_name(reply.status->name))});
    }
  }
}

// The planning rates of the stream with the highest one, in descending order.
std::vector<double> list_costliest_ladder(const std::vector<TrackSummary>& tracks) {
  std::map<std::string, std::set<double, std::greater<>>> ladders;
  for (const TrackSummary& track : tracks)
    ladders[track.name.substr(0, track.name.find('/'))].insert(track.planning_kbps);
  const auto& rates = std::ranges::max_element(ladders, {}, [](const auto& entry) {
                        return *entry.second.begin();
                      })->second;
  return {rates.begin(), rates.end()};
}

// Treats the fog nodes as equal, each with the mean number of slots.
Supply describe_live_supply(const std::vector<ServerReply>& replies,
                            const ClusterSummary& summary) {
  const std::vector<double> rates_kbps = list_costliest_ladder(summary.tracks);
  Supply supply{.bitrate_kbps = rates_kbps.front(),
                .edge_gbps = summary.egress_cap.value_or(0) / 1e9,
                .fog_count = summary.fog_node_count.value_or(0),
                .peak_ratio = 1,
                .site_count = 0,
                .lower_rates_kbps = {rates_kbps.begin() + 1, rates_kbps.end()}};
  for (const ServerReply& reply : replies) {
    if (!reply.status || reply.status->name.role != Role::edge) continue;
    ++supply.site_count;
    supply.settings = reply.status->settings;
    supply.settings.fog_loss_reserve =
        reply.status->controls.fog_loss_reserve.value_or(supply.settings.fog_loss_reserve);
    supply.settings.expected_viewers =
        static_cast<std::uint32_t>(reply.status->get_metric("edge_expected_viewers"));
  }
  const double slot_count =
      std::floor(summary.slot_count.value_or(0) / std::max(1.0, supply.fog_count));
  const double stripe_rate = get_planned_cost(supply, supply.bitrate_kbps).rate.bytes_per_second;
  supply.fog_uplink_mbps = find_boundary(0, max_uplink_mbps, [&](double uplink_mbps) {
    return get_slot_count(get_link_rate(uplink_mbps).bytes_per_second, stripe_rate) < slot_count;
  });
  return supply;
}

// One edge decides each admission, and replaces all stripes of a viewer that a power cut hits.
void check_edge_sizes(const std::vector<ServerReply>& replies, const ClusterSummary& summary,
                      std::vector<KickoffCheck>& checks) {
  if (summary.tracks.empty()) return;
  const Supply supply = describe_live_supply(replies, summary);
  const std::vector<double> rates_kbps = list_rendition_rates_kbps(supply);
  std::vector<double> caps_mbps;
  for (const ServerReply& reply : replies) {
    if (reply.status && reply.status->name.role == Role::edge)
      caps_mbps.push_back(reply.status->get_metric("edge_egress_cap_bytes_per_second") * 8e-6);
  }
  if (caps_mbps.empty() || rates_kbps.back() <= 0) return;
  const auto get_stream_mbps = [&](double rate_kbps) {
    return get_planned_cost(supply, rate_kbps).rate.bytes_per_second * data_stripe_count * 8e-6 /
           (1 - supply.settings.edge_margin);
  };
  const auto [min_cap_mbps, max_cap_mbps] = std::ranges::minmax(caps_mbps);
  const double admission_mbps = get_stream_mbps(rates_kbps.back());
  const double cut_mbps = min_cut_stream_count * get_stream_mbps(rates_kbps.front());
  if (max_cap_mbps < admission_mbps) {
    checks.push_back({failed, fmt::format("The largest edge has {:.1f} Mbps, and admits nobody. An "
                                          "edge needs {:.1f} Mbps for one stream.",
                                          max_cap_mbps, admission_mbps)});
  } else if (min_cap_mbps < cut_mbps && supply.fog_count > 0) {
    checks.push_back({note, fmt::format("The smallest edge has {:.1f} Mbps. Below {:.1f} Mbps, or "
                                        "{} streams, viewers can skip in a power cut that the "
                                        "reserve covers, or after their own restart.",
                                        min_cap_mbps, cut_mbps, min_cut_stream_count)});
  }
}

KickoffCheck check_capacity(const std::vector<ServerReply>& replies, const ClusterSummary& summary,
                            const ExpectedAudience& audience) {
  if (summary.tracks.empty() || summary.egress_cap.value_or(0) == 0 ||
      std::ranges::any_of(summary.tracks,
                          [](const auto& track) { return track.planning_kbps <= 0; }))
    return {failed, "The capacity is unknown without an active origin and an edge."};
  Supply supply = describe_live_supply(replies, summary);
  const double rollout_fraction = find_rollout_fraction(replies);
  if (rollout_fraction == 0) return {note, "No account is in the rollout, so none needs capacity."};
  // The forecast is what the edges plan for, whatever the rollout.
  const std::uint32_t viewer_count =
      audience.viewer_count
          ? static_cast<std::uint32_t>(std::ceil(*audience.viewer_count * rollout_fraction))
          : supply.settings.expected_viewers;
  supply.viewer_count = std::max(1U, viewer_count);
  supply.viewer_classes = {{1 - audience.edge_only_fraction},
                           {audience.edge_only_fraction, ViewerPath::edge_only}};
  const std::string supply_text =
      fmt::format("{:.0f} fog nodes and {:.3f} Gbps of edges", supply.fog_count, supply.edge_gbps);
  if (viewer_count == 0) {
    return {note, fmt::format("{} carry {} viewers at the highest rendition. There is no forecast "
                              "to compare: pass --viewers.",
                              supply_text, predict_audience(supply).capacity_count)};
  }
  const std::vector<std::uint64_t> mix = predict_rendition_mix(supply);
  const std::uint64_t carried_count = std::reduce(mix.begin(), mix.end());
  std::string text = fmt::format(
      "{} carry {} of {} expected viewers{}, {} at the highest rendition.", supply_text,
      carried_count, viewer_count, rollout_fraction < 1 ? " in the rollout" : "", mix.front());
  if (carried_count >= viewer_count) return {passed, std::move(text)};
  const std::optional<std::uint32_t> forecast = find_sufficient_forecast(supply);
  return {
      failed,
      text + (forecast ? fmt::format(" All fit after `fogrelay control set-expected-viewers {}`.",
                                     *forecast)
                       : " `fogrelay plan` shows what would close the gap.")};
}

}  // namespace

std::vector<KickoffCheck> run_kickoff_checks(const std::vector<ServerReply>& replies,
                                             const ExpectedAudience& audience) {
  const ClusterSummary summary = summarize_cluster(replies);
  std::vector<KickoffCheck> checks;
  const auto ready_count = std::ranges::count(replies, Health::ready, get_health);
  checks.push_back({ready_count == std::ssize(replies) ? passed : failed,
                    fmt::format("Ready servers: {} of {}.", ready_count, replies.size())});
  check_origins(replies, summary, checks);
  check_controls(replies, summary, checks);
  checks.push_back(check_capacity(replies, summary, audience));
  check_edge_sizes(replies, summary, checks);
  for (const Problem& problem : find_problems(replies, summary)) {
    // Any large fleet has some banned nodes, and any audience some refused or slow clients.
    const bool concerns_clients = problem.topic == "fog" || problem.topic == "access" ||
                                  problem.topic == "skips" || problem.topic == "delay" ||
                                  problem.topic == "waiting";
    checks.push_back(
        {concerns_clients && problem.severity == ProblemSeverity::warning ? note : failed,
         fmt::format("{}. {}", problem.title, problem.detail)});
  }
  return checks;
}

}  // namespace fogrelay::admin
