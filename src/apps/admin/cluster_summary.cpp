#include "apps/admin/cluster_summary.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

namespace fogrelay::admin {
namespace {

constexpr std::string_view site_list_note = "site list version";

std::string format_list(const auto& items, std::size_t total_count) {
  constexpr std::ptrdiff_t max_count = 20;
  const auto end = std::next(items.begin(), std::min(max_count, std::ssize(items)));
  std::string text = fmt::to_string(fmt::join(items.begin(), end, ", "));
  if (end != items.end()) text += fmt::format(" and {} more", total_count - max_count);
  return text;
}

std::vector<std::string> describe_controls(const ServerStatus& status) {
  const Controls& controls = status.controls;
  const RevocationSummary revocations = status.summarize_revocations();
  std::vector<std::string> notes;
  if (controls.are_joins_frozen) notes.emplace_back("joins frozen");
  for (const std::string& name : controls.matches.list_ended_streams())
    notes.push_back("match ended on " + name);
  if (controls.is_fleet_idle) notes.emplace_back("fleet idle");
  for (const auto& [name, address] : controls.preferred_encoders) {
    notes.push_back(fmt::format("encoder {} preferred for {}", address, name));
  }
  if (controls.overflow_url)
    notes.push_back(fmt::format("overflow URL {:?}", *controls.overflow_url));
  if (controls.rollout_fraction)
    notes.push_back(fmt::format("rollout {:g}%", *controls.rollout_fraction * 100));
  if (controls.fog_loss_reserve) {
    notes.push_back(fmt::format("fog loss reserve {:g}%", *controls.fog_loss_reserve * 100));
  }
  for (const auto& [track_id, contract] : controls.contracts) {
    std::string& note = notes.emplace_back(
        fmt::format("declared rate {} kbps mean", contract.mean_rate.bits_per_second / 1000));
    if (const auto rate = contract.peak_rate)
      note += fmt::format(", {} kbps peak", rate->bits_per_second / 1000);
    if (const auto size = contract.buffer_size)
      note += fmt::format(", {} kbit buffer", *size * 8 / 1000);
    if (track_id != 0) note += fmt::format(" for track {}", track_id);
  }
  if (const auto count = controls.expected_viewers) {
    notes.push_back(*count == 0 ? "no audience forecast"
                                : fmt::format("{} expected viewers", *count));
  }
  if (!controls.excluded_site_ids.empty()) {
    notes.push_back(
        fmt::format("fog nodes excluded at sites {}", fmt::join(controls.excluded_site_ids, ", ")));
  }
  if (!controls.revoked_node_ids.empty()) {
    notes.push_back("revoked fog nodes: " +
                    format_list(controls.revoked_node_ids, revocations.node_count));
  }
  if (!controls.revoked_operators.empty()) {
    notes.push_back("revoked operators: " +
                    format_list(controls.revoked_operators, controls.revoked_operators.size()));
  }
  if (const std::size_t count = revocations.viewer_count; count > 0) {
    notes.push_back(fmt::format("{} revoked account{}", count, count == 1 ? "" : "s"));
  }
  if (const double version = status.get_metric("edge_site_list_version"); version > 0) {
    notes.push_back(fmt::format("{} {:.0f}", site_list_note, version));
  }
  return notes;
}

std::vector<std::string> collect_control_notes(const std::vector<ServerReply>& replies) {
  std::map<Role, std::size_t> server_counts;
  std::map<std::pair<Role, std::string>, std::size_t> note_counts;
  for (const ServerReply& reply : replies) {
    if (!reply.status) continue;
    const Role role = reply.status->name.role;
    ++server_counts[role];
    for (const std::string& note : describe_controls(*reply.status)) {
      ++note_counts[{role, note}];
    }
  }
  std::vector<std::string> notes;
  for (const auto& [key, count] : note_counts) {
    const auto& [role, note] = key;
    if (count < server_counts[role]) {
      notes.push_back(fmt::format("{} (only on {} of {} {}s)", note, count, server_counts[role],
                                  get_role_name(role)));
    } else if (!note.starts_with(site_list_note) && std::ranges::count(notes, note) == 0) {
      notes.push_back(note);  // A site list that every edge has is no control to undo.
    }
  }
  return notes;
}

StreamState get_stream_state(const std::vector<ServerReply>& replies) {
  bool has_active_origin = false;
  bool has_unreachable_origin = false;
  Figure input_rate;
  Figure current_edge_count;
  for (const ServerReply& reply : replies) {
    add_figure(current_edge_count, find_metric(reply, "edge_origin_current"));
    if (reply.endpoint.name.role != Role::origin) continue;
    has_unreachable_origin |= !reply.status;
    if (!reply.status) continue;
    add_figure(input_rate, get_input_rate(*reply.status));
    if (!reply.status->is_active) continue;
    if (get_input_rate(*reply.status) == 0) return StreamState::no_input;
    if (find_metric(reply, "origin_input_has_video") == 0) return StreamState::no_video;
    has_active_origin = true;
  }
  if (input_rate && !has_active_origin && !has_unreachable_origin) {
    return input_rate == 0 ? StreamState::no_input : StreamState::no_active_origin;
  }
  if (current_edge_count == 0) return StreamState::no_current_edge;
  return has_active_origin ? StreamState::live : StreamState::unknown;
}

void add_viewers(ClusterSummary& summary, const ServerReply& reply, bool has_unreachable_edge) {
  const ServerStatus& status = *reply.status;
  const auto get_count = [&](std::string_view name) { return sum_viewer_metric(status, name); };
  // An edge that answers counts the viewers that have left it until they time out there.
  double playing_count = get_count("edge_viewers_playing") +
                         (has_unreachable_edge ? get_count("edge_viewers_arriving") : 0);
  double starved_count = get_count("edge_viewers_starved");
  double stalled_count = get_count("edge_viewers_stalled");
  if (is_stream_stopped(summary.stream_state))
    stalled_count += std::exchange(playing_count, 0) + std::exchange(starved_count, 0);
  add_figure(summary.playing_count, playing_count);
  add_figure(summary.starved_count, starved_count);
  add_figure(summary.stalled_count, stalled_count);
  add_figure(summary.waiting_count, get_count("edge_viewers_waiting"));
  add_figure(summary.cdn_count, get_count("edge_viewers_on_cdn"));
  for (const ViewerGroupStatus& group : status.viewer_groups) {
    if (is_widespread(sum_viewer_metric(status, "edge_viewers_stalled", group.stream_name),
                      count_served_viewers(reply, group.stream_name).value_or(0)))
      summary.stalled_site_ids.insert(status.name.id);
  }
  add_figure(summary.played_chunk_count, find_chunk_count(reply, "played"));
  add_figure(summary.skipped_chunk_count, find_chunk_count(reply, "skipped"));
}

void add_edge(ClusterSummary& summary, const ServerReply& reply) {
  const ServerStatus& status = *reply.status;
  summary.denied_count = std::max(summary.denied_count, find_metric(reply, "edge_clients_denied"));
  const bool is_stopped = is_stream_stopped(summary.stream_state);
  if (!is_stopped) {
    summary.delay_p99_seconds = std::max(summary.delay_p99_seconds, find_delay_p99(reply));
  }
  const bool is_isolated = !is_stopped && find_metric(reply, "edge_origin_current") == 0;
  add_figure(summary.spare_egress, status.controls.is_draining || is_isolated
                                       ? 0
                                       : 8 * status.get_metric("edge_spare_bytes_per_second"));
}

}  // namespace

Health get_health(const ServerReply& reply) {
  if (!reply.status) return Health::unreachable;
  if (reply.status->controls.is_draining) {
    return reply.status->is_drained ? Health::drained : Health::draining;
  }
  return reply.status->is_ready ? Health::ready : Health::not_ready;
}

std::string_view get_health_name(Health health) {
  constexpr std::array<std::string_view, 5> names{"ready", "not ready", "draining", "drained",
                                                  "unreachable"};
  return names.at(static_cast<std::size_t>(health));
}

double get_input_rate(const ServerStatus& origin_status) {
  return 8 * origin_status.get_metric("origin_input_bytes_per_second");
}

Figure find_metric(const ServerReply& reply, std::string_view name) {
  if (!reply.status || !reply.status->metrics.contains(name)) return std::nullopt;
  return reply.status->get_metric(name);
}

Figure scale_figure(Figure figure, double factor) {
  return figure ? Figure{*figure * factor} : std::nullopt;
}

void add_figure(Figure& sum, Figure term) {
  if (term) sum = sum.value_or(0) + *term;
}

nlohmann::json encode_figure(Figure figure) {
  return figure ? nlohmann::json(*figure) : nlohmann::json{};
}

Figure find_delay_p99(const ServerReply& reply) {
  const Figure delay = find_metric(reply, "edge_player_delay_p99_seconds");
  return delay > 0 ? delay : std::nullopt;
}

Figure find_chunk_count(const ServerReply& reply, std::string_view kind) {
  const Figure count = find_metric(reply, fmt::format("edge_recorded_{}_chunks", kind));
  // During an upgrade, an edge of 0.4.0 has only the count since its start.
  return count ? count : find_metric(reply, fmt::format("edge_player_{}_chunks_total", kind));
}

double sum_viewer_metric(const ServerStatus& status, std::string_view name,
                         std::optional<std::string_view> stream_name) {
  double sum = 0;
  for (const ViewerGroupStatus& group : status.viewer_groups) {
    if (!stream_name || group.stream_name == stream_name)
      sum += get_metric_value(group.metrics, name);
  }
  return sum;
}

Figure count_served_viewers(const ServerReply& reply, std::optional<std::string_view> stream_name) {
  if (!reply.status || reply.status->name.role != Role::edge) return std::nullopt;
  double count = 0;
  for (const char* name : {"edge_viewers_playing", "edge_viewers_starved", "edge_viewers_stalled"})
    count += sum_viewer_metric(*reply.status, name, stream_name);
  return count;
}

bool is_widespread(double affected_count, double viewer_count) {
  return affected_count > 0.02 * viewer_count + std::min(5.0, viewer_count / 2);
}

ClusterSummary summarize_cluster(const std::vector<ServerReply>& replies) {
  const auto sum_metric = [&](std::string_view name) {
    Figure sum;
    for (const ServerReply& reply : replies) add_figure(sum, find_metric(reply, name));
    return sum;
  };
  ClusterSummary summary{
      .stream_state = get_stream_state(replies),
      .egress_cap = scale_figure(sum_metric("edge_egress_cap_bytes_per_second"), 8),
      .reserve_needed = scale_figure(sum_metric("edge_reserve_bytes_per_second"), 8),
      .fog_node_count = sum_metric("scheduler_fog_nodes"),
      .slot_count = sum_metric("scheduler_slots"),
      .needed_slot_count = sum_metric("scheduler_slots_needed"),
      .demoted_node_count = sum_metric("scheduler_demoted_nodes"),
      .banned_node_count = sum_metric("scheduler_banned_nodes"),
      .control_notes = collect_control_notes(replies)};
  const bool has_unreachable_edge = std::ranges::any_of(replies, [](const ServerReply& reply) {
    return reply.endpoint.name.role == Role::edge && !reply.status;
  });
  if (summary.stream_state == StreamState::no_input) summary.input_rate = 0;
  for (const ServerReply& reply : replies) {
    if (!reply.status) continue;
    if (reply.status->name.role == Role::edge) {
      add_viewers(summary, reply, has_unreachable_edge);
      add_edge(summary, reply);
    }
    if (!reply.status->is_active) continue;
    summary.input_rate = std::max<Figure>(summary.input_rate, get_input_rate(*reply.status));
    summary.declared_rate =
        scale_figure(find_metric(reply, "origin_declared_mean_bytes_per_second"), 8);
    summary.tracks = summarize_tracks(*reply.status);
    summary.is_above_declared_rate |= find_metric(reply, "origin_input_rate_alarm") > 0;
  }
  for (const ServerReply& reply : replies) {
    if (reply.status) count_viewers(summary.tracks, *reply.status);
  }
  const double fog_stripe_count = sum_metric("edge_player_fog_stripes").value_or(0);
  const double stripe_count = fog_stripe_count + sum_metric("edge_direct_stripes").value_or(0);
  // Edges hold the stripes of viewers who have vanished for the grace period.
  if (stripe_count > 0 && summary.playing_count > 0 && !is_stream_stopped(summary.stream_state)) {
    summary.fog_share = fog_stripe_count / stripe_count;
  }
  return summary;
}

void to_json(nlohmann::json& json, const ClusterSummary& summary) {
  constexpr std::array<std::string_view, 6> stream_state_names{
      "live", "unknown", "no_input", "no_video", "no_active_origin", "no_current_edge"};
  const auto encode_count = [](Figure count) {
    return count ? nlohmann::json(std::llround(*count)) : nlohmann::json{};
  };
  const auto encode_mbps = [](Figure rate) {
    return rate ? nlohmann::json(*rate / 1e6) : nlohmann::json{};
  };
  json = {{"stream", stream_state_names.at(static_cast<std::size_t>(summary.stream_state))},
          {"input_mbps", encode_mbps(summary.input_rate)},
          {"declared_mbps", encode_mbps(summary.declared_rate)},
          {"above_declared_rate", summary.is_above_declared_rate},
          {"tracks", summary.tracks},
          {"playing", encode_count(summary.playing_count)},
          {"waiting", encode_count(summary.waiting_count)},
          {"on_cdn", encode_count(summary.cdn_count)},
          {"starved", encode_count(summary.starved_count)},
          {"stalled", encode_count(summary.stalled_count)},
          {"denied", encode_count(summary.denied_count)},
          {"played_chunks", encode_count(summary.played_chunk_count)},
          {"skipped_chunks", encode_count(summary.skipped_chunk_count)},
          {"delay_p99_ms", encode_figure(scale_figure(summary.delay_p99_seconds, 1000))},
          {"fog_share", encode_figure(summary.fog_share)},
          {"egress_cap_mbps", encode_mbps(summary.egress_cap)},
          {"reserve_needed_mbps", encode_mbps(summary.reserve_needed)},
          {"spare_egress_mbps", encode_mbps(summary.spare_egress)},
          {"fog_nodes", encode_count(summary.fog_node_count)},
          {"slots", encode_count(summary.slot_count)},
          {"needed_slots", encode_count(summary.needed_slot_count)},
          {"demoted_nodes", encode_count(summary.demoted_node_count)},
          {"banned_nodes", encode_count(summary.banned_node_count)},
          {"controls", summary.control_notes}};
}

}  // namespace fogrelay::admin
