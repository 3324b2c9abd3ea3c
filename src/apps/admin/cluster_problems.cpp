#include "apps/admin/cluster_problems.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "apps/admin/match_summary.h"
#include "apps/admin/server_faults.h"

namespace fogrelay::admin {
namespace {

using IdSet = std::set<std::uint32_t>;
using enum ProblemSeverity;

constexpr double promised_delay_seconds = 3;
constexpr double high_delay_seconds = 1.5;  // The threshold of the alert FogrelayDelayHigh.
// Of an edge's admitted players. A large audience always includes a few invalid tokens.
constexpr double max_denied_fraction = 0.01;
constexpr std::size_t max_listed_count = 6;

// Such as "site 7", "sites 3, 10-24" or "sites 1, 3, 5, 7, 9, 11 and 20 more".
std::string format_ids(std::string_view noun, const IdSet& ids) {
  std::vector<std::string> ranges;
  auto next = ids.begin();
  while (next != ids.end() && ranges.size() < max_listed_count) {
    const std::uint32_t first_id = *next++;
    std::uint32_t last_id = first_id;
    while (next != ids.end() && *next == last_id + 1) last_id = *next++;
    ranges.push_back(first_id == last_id ? std::to_string(first_id)
                                         : fmt::format("{}-{}", first_id, last_id));
  }
  const auto omitted_count = std::distance(next, ids.end());
  return fmt::format("{}{} {}{}", noun, ids.size() == 1 ? "" : "s", fmt::join(ranges, ", "),
                     omitted_count > 0 ? fmt::format(" and {} more", omitted_count) : "");
}

bool is_past_start(const ServerReply& reply) {
  return reply.status->uptime_seconds > to_seconds(control_propagation_time);
}

class ProblemFinder {
 public:
  ProblemFinder(const std::vector<ServerReply>& replies, const ClusterSummary& summary)
      : replies_(replies), summary_(summary) {}

  std::vector<Problem> run_checks(const IdSet& skipping_site_ids,
                                  ProblemSeverity skip_severity) && {
    if (std::ranges::none_of(replies_,
                             [](const auto& reply) { return reply.status.has_value(); })) {
      return {{critical, "servers", "No server answers", describe_unready_servers()}};
    }
    check_stream();
    check_matches();
    check_viewers(skipping_site_ids, skip_severity);
    check_availability();
    check_servers();
    check_operator_file();
    for (const ServerFault& fault : list_server_faults(replies_)) add_server_problem(fault);
    check_origins();
    check_tracks();
    check_supply();
    check_access();
    check_controls();
    check_fleet();
    std::ranges::stable_sort(problems_, {}, &Problem::severity);
    return std::move(problems_);
  }

 private:
  [[nodiscard]] IdSet select_ids(Role role, const auto& predicate) const {
    IdSet ids;
    for (const ServerReply& reply : replies_) {
      if (reply.endpoint.name.role == role && predicate(reply)) ids.insert(reply.endpoint.name.id);
    }
    return ids;
  }

  [[nodiscard]] Figure count_viewers(const auto& predicate,
                                     std::optional<std::string_view> stream_name = {}) const {
    Figure sum;
    for (const ServerReply& reply : replies_) {
      if (predicate(reply)) add_figure(sum, count_served_viewers(reply, stream_name));
    }
    return sum;
  }

  // A player that moves reports skips to several edges, of which one counts it as a viewer.
  [[nodiscard]] Figure count_skipping_viewers() const {
    Figure sum;
    for (const ServerReply& reply : replies_) {
      if (const Figure count = count_served_viewers(reply)) {
        add_figure(sum, std::min(find_metric(reply, "edge_players_skipping"),
                                 Figure{*count +
                                        sum_viewer_metric(*reply.status, "edge_viewers_waiting")}));
      }
    }
    return sum;
  }

  // Appends the sites to the title. No effect if there are none.
  void add_site_problem(Problem problem) {
    if (problem.site_ids.empty()) return;
    problem.general_title = problem.title;
    problem.title += " at " + format_ids("site", problem.site_ids);
    problems_.push_back(std::move(problem));
  }

  void check_stream() {
    const bool is_between_matches =
        summary_.stream_state == StreamState::no_input && matches_.have_all_ended();
    if (summary_.stream_state == StreamState::live || is_between_matches) return;
    const bool is_stopped = is_stream_stopped(summary_.stream_state);
    problems_.push_back({is_stopped ? critical : warning,
                         "stream",
                         std::string{describe_stream_state(summary_.stream_state)},
                         is_stopped ? "The stream has stopped for every viewer."
                                    : "The state of the input is unknown.",
                         {},
                         is_stopped ? summary_.stalled_count : Figure{},
                         is_stopped ? "The stream has stopped" : "",
                         is_stopped ? find_stall_duration_s() : 0});
  }

  // The shortest at any edge, or 0 if no viewer is stalled.
  [[nodiscard]] double find_stall_duration_s() const {
    Figure shortest_s;
    for (const ServerReply& reply : replies_) {
      if (!reply.status) continue;
      for (const ViewerGroupStatus& group : reply.status->viewer_groups) {
        const double duration_s = get_metric_value(group.metrics, "edge_viewer_stall_seconds");
        if (duration_s > 0) shortest_s = std::min(shortest_s.value_or(duration_s), duration_s);
      }
    }
    return shortest_s.value_or(0);
  }

  // True if no track of the stream has video at the active origin.
  [[nodiscard]] bool is_without_video(const std::string& stream_name) const {
    return std::ranges::any_of(replies_, [&](const ServerReply& reply) {
      return reply.status && reply.status->is_active &&
             std::ranges::none_of(reply.status->tracks, [&](const TrackStatus& track) {
               return track.stream_name == stream_name &&
                      get_metric_value(track.metrics, "origin_track_input_has_video") > 0;
             });
    });
  }

  void check_matches() {
    if (summary_.stream_state != StreamState::live || matches_.matches.size() < 2) return;
    for (const auto& [name, match] : matches_.matches) {
      if (match.has_ended() || !is_without_video(name)) continue;
      stopped_streams_.insert(name);
      problems_.push_back({critical,
                           "stream",
                           fmt::format("Stream {} has no video", name),
                           "It has stopped, or has not begun, and its match has not ended.",
                           {},
                           count_viewers([](const ServerReply&) { return true; }, name)});
    }
  }

  void check_viewers(const IdSet& skipping_site_ids, ProblemSeverity skip_severity) {
    if (!summary_.playing_count) {
      problems_.push_back(
          {critical, "servers", "No edge answers", "The state of the viewers is unknown."});
    }
    if (is_stream_stopped(summary_.stream_state)) return;
    add_site_problem({critical, "playing", "Viewers are stalled",
                      "They are admitted, but report no played chunk.", summary_.stalled_site_ids,
                      summary_.stalled_count});
    const auto is_starved = [](const ServerReply& reply) {
      return find_metric(reply, "edge_players_starved") > 0;
    };
    add_site_problem({critical, "playing", "Viewers lack stripes",
                      "The loss of supply exceeds the reserve.", select_ids(Role::edge, is_starved),
                      summary_.starved_count});
    add_site_problem({skip_severity, "skips", "Viewers skip chunks",
                      "Chunks have missed the playout deadline.", skipping_site_ids,
                      count_skipping_viewers()});
    const auto is_late = [](const ServerReply& reply) {
      return find_delay_p99(reply) > promised_delay_seconds;
    };
    add_site_problem(
        {critical, "delay", "Viewers are late",
         fmt::format("The p99 delay exceeds the promised {} s.", promised_delay_seconds),
         select_ids(Role::edge, is_late), count_viewers(is_late)});
    const auto has_high_delay = [&](const ServerReply& reply) {
      return find_delay_p99(reply) > high_delay_seconds && !is_late(reply);
    };
    add_site_problem({warning, "delay", "High delay",
                      fmt::format("The p99 delay exceeds {} s.", high_delay_seconds),
                      select_ids(Role::edge, has_high_delay), count_viewers(has_high_delay)});
  }

  // Such as "Unreachable: edges 3-5 (Connection refused). Draining: scheduler 7."
  [[nodiscard]] std::string describe_unready_servers() const {
    std::map<std::tuple<Health, Role, std::string>, IdSet, std::greater<>> groups;
    for (const ServerReply& reply : replies_) {
      if (get_health(reply) == Health::ready) continue;
      const auto [role, id] = reply.endpoint.name;
      groups[{get_health(reply), role, reply.error}].insert(id);
    }
    std::vector<std::string> sentences;
    for (const auto& [key, ids] : groups) {
      if (sentences.size() == max_listed_count) {
        sentences.emplace_back("The list of servers has the rest.");
        break;
      }
      const auto& [health, role, error] = key;
      std::string& sentence = sentences.emplace_back(
          fmt::format("{}: {}{}.", get_health_name(health), format_ids(get_role_name(role), ids),
                      error.empty() ? "" : " (" + error + ")"));
      sentence.front() = static_cast<char>(std::toupper(sentence.front()));
    }
    return fmt::format("{}", fmt::join(sentences, " "));
  }

  void check_servers() {
    const auto is_unready = [](const ServerReply& reply) {
      return get_health(reply) != Health::ready;
    };
    const IdSet origin_ids = select_ids(Role::origin, is_unready);
    IdSet site_ids = select_ids(Role::edge, is_unready);
    site_ids.merge(select_ids(Role::scheduler, is_unready));
    std::vector<std::string> names;
    if (!origin_ids.empty()) names.push_back(format_ids("origin", origin_ids));
    if (!site_ids.empty()) names.push_back(format_ids("site", site_ids));
    if (const IdSet ids = select_ids(Role::packager, is_unready); !ids.empty()) {
      names.push_back(format_ids("packager", ids));
    }
    if (names.empty()) return;
    problems_.push_back(
        {warning,
         "servers",
         fmt::format("{} of {} servers not ready: {}", std::ranges::count_if(replies_, is_unready),
                     replies_.size(), fmt::join(names, "; ")),
         describe_unready_servers(),
         std::move(site_ids),
         {},
         "Servers are not ready"});
    for (const ServerReply& reply : replies_) {
      if (is_unready(reply))
        problems_.back().servers[reply.endpoint.name] = count_served_viewers(reply);
    }
  }

  void check_operator_file() {
    std::vector<AdminEndpoint> endpoints;
    for (const ServerReply& reply : replies_) endpoints.push_back(reply.endpoint);
    const IdSet ids = find_unlisted_sites(endpoints, replies_);
    if (ids.empty()) return;
    problems_.push_back({warning, "servers", "The operator file lacks " + format_ids("site", ids),
                         "The totals omit those servers. Get the present operator.toml."});
  }

  // Adds one problem for all servers that have `fault`.
  void add_server_problem(const ServerFault& fault) {
    std::vector<std::string> names;
    IdSet site_ids;
    for (const Role role : {Role::origin, Role::edge, Role::scheduler, Role::packager}) {
      const IdSet ids = select_ids(role, fault.is_affected);
      if (!ids.empty()) names.push_back(format_ids(get_role_name(role), ids));
      if (role == Role::edge || role == Role::scheduler) site_ids.insert(ids.begin(), ids.end());
    }
    if (names.empty()) return;
    problems_.push_back({fault.severity,
                         fault.topic,
                         fmt::format("{} at {}", fault.title, fmt::join(names, "; ")),
                         std::string{fault.detail},
                         std::move(site_ids),
                         {},
                         std::string{fault.title}});
  }

  void check_origins() {
    const auto has_value = [](std::string_view metric_name, double value) {
      return [=](const ServerReply& reply) { return find_metric(reply, metric_name) == value; };
    };
    const auto lacks_storage = has_value("origin_storage_healthy", 0);
    // An origin whose storage fails cannot acknowledge, and three origins need two that can.
    const bool has_quorum = 2 * select_ids(Role::origin, lacks_storage).size() <
                            select_ids(
                                Role::origin, [](const auto&) { return true; })
                                .size();
    add_server_problem({"Storage fails", "Log writes fail or stall.", lacks_storage,
                        has_quorum ? warning : critical});
    add_server_problem(
        {"No access to etcd", "A failover can fail.", has_value("origin_etcd_failing", 1)});
    add_server_problem({"Failing etcd members are seen",
                        "Failover may not survive another failure. If an origin was replaced, "
                        "restart the others, one at a time.",
                        [](const ServerReply& reply) {
                          return find_metric(reply, "origin_etcd_members_failing") > 0 &&
                                 find_metric(reply, "origin_etcd_failing") != 1;
                        }});
    if (summary_.stream_state == StreamState::live) {
      add_server_problem({"No video input", "A standby needs it to take over.",
                          has_value("origin_input_has_video", 0)});
    }
  }

  // Causes for which viewers get no video, although the stream is live.
  void check_availability() {
    if (summary_.stream_state != StreamState::live || matches_.have_all_ended()) return;
    const auto are_all = [&](Role role, const auto& predicate) {
      const IdSet ids = select_ids(role, [](const auto&) { return true; });
      return !ids.empty() && select_ids(role, predicate) == ids;
    };
    const auto is_closed = [](const ServerReply& reply) {
      return !reply.status || reply.status->controls.is_draining ||
             (find_metric(reply, "controls_catching_up") > 0 && is_past_start(reply));
    };
    if (summary_.playing_count && are_all(Role::edge, is_closed)) {
      problems_.push_back({critical, "servers", "No edge admits viewers",
                           "Each is drained, lacks the controls, or does not answer."});
    }
    if (are_all(Role::packager, [](const ServerReply& reply) {
          return !reply.status ||
                 (find_metric(reply, "packager_stalled") > 0 && is_past_start(reply));
        })) {
      problems_.push_back({critical, "servers", "No packager serves the CDN",
                           "Viewers that wait have no picture."});
    }
    // The players of a CMAF stream know the CDN from their own configuration.
    if (std::ranges::all_of(summary_.tracks, &TrackSummary::is_cmaf)) return;
    const auto excludes_accounts = [](const ServerReply& reply) {
      return reply.status && reply.status->controls.rollout_fraction.value_or(1) < 1 &&
             find_metric(reply, "edge_cdn_known") == 0;
    };
    add_server_problem(
        {"Accounts outside the rollout get no video",
         "They have no CDN. Run `fogrelay control reset-rollout` or `set-overflow-url`.",
         excludes_accounts, critical, "access"});
  }

  void check_tracks() {
    std::string rate_detail = "Viewers were admitted against a lower rate.";
    for (const TrackSummary& track : summary_.tracks) {
      const std::string stream_name = track.name.substr(0, track.name.find('/'));
      const auto match = matches_.matches.find(stream_name);
      if (match != matches_.matches.end() && match->second.has_ended() && track.input_kbps == 0)
        continue;
      if (track.exceeds_contract)
        rate_detail += fmt::format(" Track {} {}.", track.name, describe_requirement(track));
      if (track.is_stopped) {
        problems_.push_back({warning, "stream",
                             fmt::format("Rendition {} has no input", track.name),
                             "Its viewers move to the other renditions."});
      } else if (track.input_kbps == 0 && summary_.stream_state == StreamState::live &&
                 !stopped_streams_.contains(stream_name)) {
        problems_.push_back({warning, "stream", fmt::format("Track {} has no input", track.name),
                             "Its stream has stopped, or has not begun."});
      }
      if (!track.input_error.empty()) {
        // SourcePuller::describe_problem also reports an error that a retry has repaired.
        const bool has_stalled = track.input_error.find("has stalled") != std::string::npos;
        problems_.push_back({has_stalled ? critical : warning, "stream",
                             fmt::format("The source of track {} fails", track.name),
                             track.input_error});
      }
      for (const std::string& limit : track.browser_limits) {
        problems_.push_back({warning, "stream",
                             fmt::format("Track {} does not play in every browser", track.name),
                             limit});
      }
      if (track.is_misaligned) {
        problems_.push_back(
            {critical, "stream", fmt::format("Rendition {} is misaligned", track.name),
             "It shares no keyframe with the highest rendition, so viewers cannot switch."});
      }
    }
    if (summary_.is_above_declared_rate) {
      problems_.push_back({critical, "stream", "Input above the declared rate", rate_detail});
    }
  }

  void check_supply() {
    if (!is_stream_stopped(summary_.stream_state) &&
        summary_.spare_egress < summary_.reserve_needed) {
      problems_.push_back({warning, "reserve", "Edge reserve too low",
                           "A power cut of the configured size would starve viewers."});
    }
    if (summary_.banned_node_count > 0) {
      problems_.push_back({warning, "fog", "Fog nodes banned", "They sent corrupt stripes."});
    }
    if (summary_.waiting_count > 0) {
      problems_.push_back({warning,
                           "waiting",
                           "New viewers wait",
                           "No edge admits them now.",
                           {},
                           summary_.waiting_count});
    }
  }

  void check_fleet() {
    const auto has_duplicates = [](const ServerReply& reply) {
      return find_metric(reply, "scheduler_duplicate_boxes") > 0;
    };
    if (std::ranges::any_of(replies_, has_duplicates)) {
      problems_.push_back({warning, "fog", "Boxes share an identity",
                           "`fogrelay fleet summary` lists the node ids."});
    }
    if (matches_.have_all_ended()) return;
    const auto is_idle = [](const ServerReply& reply) {
      return reply.status && reply.status->controls.is_fleet_idle;
    };
    add_site_problem({warning, "fog", "Boxes idle during a match",
                      "Run `fogrelay control wake-fleet`.", select_ids(Role::scheduler, is_idle)});
  }

  void check_access() {
    IdSet site_ids;
    for (const Role role : {Role::edge, Role::scheduler}) {
      site_ids.merge(select_ids(role, [&](const ServerReply& reply) {
        return find_metric(reply, fmt::format("{}_clients_incompatible", get_role_name(role))) > 0;
      }));
    }
    add_site_problem({warning, "access", "Incompatible peers",
                      "Boxes or players speak an earlier protocol, and need an upgrade. The "
                      "servers' logs have their addresses.",
                      std::move(site_ids)});
    const auto has_many_denials = [](const ServerReply& reply) {
      return find_metric(reply, "edge_clients_denied") >
             scale_figure(find_metric(reply, "edge_players_admitted"), max_denied_fraction);
    };
    const auto has_denied_login = [](const ServerReply& reply) {
      return find_metric(reply, "edge_clients_misconfigured") > 0;
    };
    const auto has_viewers = [](const ServerReply& reply) {
      return find_metric(reply, "edge_players_admitted") > 0 ||
             find_metric(reply, "edge_players_waiting") > 0;
    };
    const bool are_all_refused = std::ranges::any_of(replies_, has_denied_login) &&
                                 std::ranges::none_of(replies_, has_viewers) &&
                                 !(summary_.cdn_count > 0) && !matches_.have_all_ended();
    add_site_problem(
        {are_all_refused ? critical : warning, "access", "Clients are refused",
         fmt::format("{}The metrics edge_denied_*_total count each cause.",
                     are_all_refused ? "No viewer has a token that the edges accept. " : ""),
         select_ids(Role::edge, has_many_denials), summary_.denied_count});
  }

  void check_controls() {
    add_server_problem({"No origin has signed the controls",
                        "A new server can miss them. Start an origin or, if one is running, repeat "
                        "the controls.",
                        [](const ServerReply& reply) {
                          return find_metric(reply, "controls_unsigned_seconds") >
                                 to_seconds(control_propagation_time);
                        }});
    for (const Role role : {Role::origin, Role::edge, Role::scheduler}) {
      const IdSet ids = find_servers_with_other_controls(replies_, role);
      if (ids.empty()) continue;
      problems_.push_back({critical,
                           "access",
                           "Controls differ at " + format_ids(get_role_name(role), ids),
                           "They cannot reach the other servers. Repeat the control.",
                           role == Role::origin ? IdSet{} : ids,
                           {},
                           "Controls differ"});
    }
  }

  const std::vector<ServerReply>& replies_;
  const ClusterSummary& summary_;
  MatchSummary matches_ = summarize_matches(replies_);
  std::set<std::string> stopped_streams_;
  std::vector<Problem> problems_;
};

}  // namespace

std::string_view describe_stream_state(StreamState state) {
  constexpr std::array<std::string_view, 6> descriptions{
      "Live",
      "No answer from the publishing origin",
      "No input from the encoder",
      "The encoder sends no video",
      "No active origin",
      "No edge receives the stream from an origin"};
  return descriptions.at(static_cast<std::size_t>(state));
}

bool are_skips_widespread(const std::vector<ServerReply>& replies) {
  Figure skipping_count;
  double admitted_count = 0;
  for (const ServerReply& reply : replies) {
    add_figure(skipping_count, find_metric(reply, "edge_players_skipping"));
    admitted_count += find_metric(reply, "edge_players_admitted").value_or(0);
  }
  return !skipping_count || is_widespread(*skipping_count, admitted_count);
}

std::vector<Problem> find_problems(const std::vector<ServerReply>& replies,
                                   const ClusterSummary& summary) {
  IdSet site_ids;
  for (const ServerReply& reply : replies) {
    if (find_metric(reply, "edge_players_skipping") > 0) site_ids.insert(reply.endpoint.name.id);
  }
  return find_problems(replies, summary, site_ids,
                       are_skips_widespread(replies) ? critical : warning);
}

std::vector<Problem> find_problems(const std::vector<ServerReply>& replies,
                                   const ClusterSummary& summary, const IdSet& skipping_site_ids,
                                   ProblemSeverity skip_severity) {
  return ProblemFinder{replies, summary}.run_checks(skipping_site_ids, skip_severity);
}

void to_json(nlohmann::json& json, const Problem& problem) {
  json = {{"severity", problem.severity == critical ? "critical" : "warning"},
          {"topic", problem.topic},
          {"title", problem.title},
          {"detail", problem.detail},
          {"sites", problem.site_ids},
          {"viewers", encode_figure(problem.viewer_count)}};
}

}  // namespace fogrelay::admin
