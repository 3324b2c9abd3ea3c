#include "apps/server/admin_targets.h"

#include "roles/edge/edge_controls.h"
#include "roles/scheduler/fog_node_registry.h"
#include "roles/scheduler/reputation.h"
#include "roles/scheduler/scheduler_controls.h"

namespace fogrelay::server {

admin::AdminTarget create_admin_target(origin::Origin& origin,
                                       const std::vector<origin::TrackConfig>& tracks) {
  const auto apply_controls = [&](const Controls& controls) {
    for (const auto& [track_id, contract] : controls.contracts) origin::validate_contract(contract);
    for (const origin::TrackConfig& track : tracks) {
      const auto entry = controls.contracts.find(track.id.value);
      origin.set_contract(track.id,
                          entry == controls.contracts.end() ? track.contract : entry->second);
    }
  };
  const auto collect_role_status = [&](admin::ServerStatus& status) {
    status.is_active = origin.is_active();
    status.committed_matches = origin.get_committed_matches();
    for (const origin::TrackConfig& track : tracks) {
      status.tracks.push_back({track.id.value, track.stream_name, track.rendition_name});
      admin::MetricCollector collector{status.tracks.back().metrics};
      origin.collect_track_metrics(track.id, collector);
      collector.add_count("origin_track_match_ended",
                          "1 while the match on the track's stream has ended.",
                          status.committed_matches.has_ended(track.stream_name));
    }
  };
  return {.role = Role::origin,
          .node = origin,
          .apply_controls = apply_controls,
          .collect_role_status = collect_role_status,
          .get_committed_matches = [&origin] { return origin.get_committed_matches(); }};
}

admin::AdminTarget create_admin_target(edge::Edge& edge, const Settings& settings) {
  const auto apply_controls = [&edge, settings](const Controls& controls) {
    edge::apply_controls(edge, controls, settings.fog_loss_reserve);
  };
  const auto collect_role_status = [&edge, settings](admin::ServerStatus& status) {
    status.settings = settings;
    status.settings.overflow_url.clear();
    status.set_flag("edge_cdn_known", "1 if there is an overflow URL or a cdn_playlist_url.",
                    !status.controls.overflow_url.value_or(settings.overflow_url).empty() ||
                        !settings.cdn_playlist_url.empty());
    status.is_drained = edge.is_drained();
    status.committed_matches = edge.get_committed_matches();
    status.set_flag("edge_joins_frozen", "1 if an operator has frozen joins.",
                    status.controls.are_joins_frozen);
    for (const edge::TrackAudience& track : edge.list_audiences()) {
      status.tracks.push_back({track.track_id.value, track.stream_name});
      admin::MetricCollector{status.tracks.back().metrics}.add_count(
          "edge_track_players", "Admitted players on the track.", track.player_count);
    }
  };
  return {Role::edge, edge, apply_controls, collect_role_status};
}

admin::AdminTarget create_admin_target(scheduler::Scheduler& scheduler) {
  const auto apply_controls = [&scheduler](const Controls& controls) {
    scheduler::apply_controls(scheduler, controls);
  };
  const auto collect_role_status = [&scheduler](admin::ServerStatus& status) {
    status.is_drained = scheduler.is_drained();
    status.banned_node_ids = scheduler.get_reputation().get_banned_nodes();
    status.demoted_node_ids = scheduler.get_reputation().get_demoted_nodes();
    for (const scheduler::BoxRecord& box : scheduler.get_registry().list_boxes()) {
      if (!box.is_counted) continue;
      status.fallback_box_count += box.is_at_fallback ? 1 : 0;
      ++status.box_counts[std::string{get_box_state_name(box.state)}];
    }
  };
  return {Role::scheduler, scheduler, apply_controls, collect_role_status};
}

void add_encoder_controls(admin::AdminTarget& target, const std::unique_ptr<ingest::Ingest>& ingest,
                          std::map<std::string, std::string>& preferred_encoders) {
  target.apply_controls = [&preferred_encoders,
                           apply_others = target.apply_controls](const Controls& controls) {
    apply_others(controls);
    preferred_encoders = controls.preferred_encoders;
  };
  target.collect_role_status =
      [&ingest, collect_others = target.collect_role_status](admin::ServerStatus& status) {
        collect_others(status);
        for (std::size_t index = 0; ingest && index < status.tracks.size(); ++index) {
          status.tracks[index].encoders = ingest->list_encoders(index);
          status.tracks[index].browser_limits = ingest->describe_browser_limits(index);
          status.tracks[index].input_error = ingest->describe_input_error(index);
        }
      };
}

}  // namespace fogrelay::server
