#include "apps/admin/control_replica.h"

#include <spdlog/spdlog.h>

#include "transport/site_list.h"

namespace fogrelay::admin {

ControlReplica::ControlReplica(ReplicaConfig config, Node& role, posix::EventLoop& loop)
    : NodeProxy(loop.get_network()),
      config_(std::move(config)),
      loop_(loop),
      store_(config_.state_directory, config_.name.role, *config_.server.keys, loop,
             std::bind_front(&ControlReplica::adopt_controls, this)),
      gossip_(*config_.server.keys, derive_key(config_.server.random_seed, "gossip"),
              {.send_packet = std::bind_front(&ControlReplica::send_packet, this),
               .start_merge =
                   [this](std::string snapshot) {
                     merge_ = std::async(std::launch::async, &ControlReplica::merge_snapshot, this,
                                         std::move(snapshot));
                   }},
              now_) {
  set_role(role);
  if (controls_->role_controls != Controls{}) spdlog::warn("stored operator controls are in force");
  adopt_controls(controls_, /*is_request=*/false);
  update_peers();
  is_new_origin_ = !config_.state_directory.empty() &&
                   std::filesystem::exists(get_new_origin_path(config_.state_directory));
  update_replacement_state();
  loop.add_periodic_task(gossip_tick_interval, [this](TimePoint now) {
    now_ = now;
    gossip_.run_tick(now);
    update_gate();
  });
  loop.add_periodic_task(1s, [this](TimePoint) { retry_failed_write(); });
  loop.add_metric_source(std::bind_front(&ControlReplica::collect_replica_metrics, this));
}

void ControlReplica::handle_datagram(TimePoint now, const Address& source, ByteView datagram) {
  if (has_packet_type(datagram, PacketType::gossip)) {
    now_ = now;
    gossip_.handle_packet(now, source, datagram);
    update_gate();
  } else if (!gossip_.is_catching_up() || !channel_packet::is_viewer_connect(datagram)) {
    NodeProxy::handle_datagram(now, source, datagram);
  }
}

void ControlReplica::handle_resume(TimePoint now, Duration pause_duration) {
  NodeProxy::handle_resume(now, pause_duration);
  gossip_.handle_resume(now, pause_duration);
  update_gate();
}

void ControlReplica::extend_status(ServerStatus& status) const {
  status.is_ready &= !is_gate_closed();
  status.metrics["ready"].value = status.is_ready ? 1 : 0;
  std::set<std::string>& recent_controls = status.recent_controls.emplace();
  for (const auto& [name, time] : controls_->change_times) {
    if (now_ - time < control_propagation_time) recent_controls.insert(name);
  }
  status.site_list_version = site_list_version_;
  status.site_ids = site_ids_;
  if (config_.name.role != Role::origin) return;
  for (TrackStatus& track : status.tracks) {
    MetricCollector{track.metrics}.add_count("origin_track_match_ended",
                                             "1 while the match on the track's stream has ended.",
                                             get_controls().ended_streams.count(track.stream_name));
  }
}

void ControlReplica::adopt_controls(std::shared_ptr<const PreparedControls> controls,
                                    bool is_request) {
  const bool has_new_sites = controls->state.controls.site_list != get_controls().site_list;
  apply_controls(*controls, is_request);
  if (controls->snapshot != controls_->snapshot) change_time_ = now_;
  controls_ = std::move(controls);
  gossip_.set_snapshot(controls_->snapshot);
  if (has_new_sites) update_peers();
}

void ControlReplica::apply_controls(const PreparedControls& controls, bool is_request) {
  Controls effective = controls.state.controls;
  effective.are_joins_frozen |= is_catching_up_;  // For viewers whose channel is open already.
  try {
    config_.apply_controls(effective);
  } catch (const std::invalid_argument& error) {
    if (is_request && effective.site_list != get_controls().site_list) throw;
    effective.site_list.clear();
    config_.apply_controls(effective);
    spdlog::warn("the site list of the controls is not in use: {}", error.what());
  }
}

void ControlReplica::update_peers() {
  const ServerConfig& server = config_.server;
  const std::optional<ClusterInfo> update =
      open_site_list(*server.cluster, get_controls().site_list, server.keys->list_origin_keys());
  const bool is_newer = update && update->site_list_version > server.cluster->site_list_version;
  std::vector<GossipPeer> peers;
  for (const Address& origin : config_.origins) {
    peers.push_back({[origin] { return std::vector{origin}; }, /*is_origin=*/true});
  }
  const ClusterInfo& cluster = is_newer ? *update : *server.cluster;
  site_list_version_ = cluster.site_list_version;
  site_ids_.clear();
  for (const Site& site : cluster.sites) {
    site_ids_.insert(site.id);
    for (const Role role : {Role::edge, Role::scheduler}) {
      if (config_.name == ServerName{role, site.id}) continue;
      const SiteService service = role == Role::edge ? SiteService::edge : SiteService::scheduler;
      peers.push_back({[site, service, &server] {
        return resolve_site(site, service, server.resolve_address);
      }});
    }
  }
  gossip_.set_peers(std::move(peers), config_.name.role == Role::origin);
}

// A site list from after the first deployment, or any control, shows that the cluster is older than
// a new origin. At a first deployment, no server has controls, so sites that are off must not block
// the others.
void ControlReplica::update_replacement_state() {
  if (is_new_origin_ && !gossip_.is_catching_up() && !store_.has_write_failed()) {
    is_new_origin_ = false;
    std::error_code error;  // After a failure, the next start also waits for the other servers.
    std::filesystem::remove(get_new_origin_path(config_.state_directory), error);
  }
  gossip_.set_replacement(is_new_origin_ && (site_list_version_ > config_.first_site_list_version ||
                                             !controls_->state.versions.empty()));
}

void ControlReplica::update_gate() {
  update_replacement_state();
  if (is_catching_up_.exchange(gossip_.is_catching_up()) != gossip_.is_catching_up()) {
    store_.set_caught_up(!is_catching_up_);
    apply_controls(*controls_, /*is_request=*/false);
  }
}

void ControlReplica::retry_failed_write() {
  if (!store_.has_write_failed() ||
      (write_retry_.valid() && write_retry_.wait_for(0s) != std::future_status::ready)) {
    return;
  }
  write_retry_ = std::async(std::launch::async, [this] {
    try {
      store_.retry_write();
      spdlog::info("the controls are stored again");
    } catch (const std::system_error& error) {
      spdlog::debug("{}", error.what());
    }
  });
}

void ControlReplica::send_packet(const Address& destination, ByteView packet) {
  if (reserve_upload(now_, packet.size() + destination.get_wire_overhead(),
                     TrafficClass::control)) {
    send(destination, packet, {});
  }
}

void ControlReplica::merge_snapshot(const std::string& snapshot) {
  bool is_merged = true;
  try {
    if (store_.merge_snapshot(snapshot))
      spdlog::info("received newer controls from another server");
  } catch (const std::system_error& error) {
    spdlog::error("another server's controls are in force, but not stored: {}", error.what());
  } catch (const std::runtime_error&) {
    is_merged = false;  // The role's thread was busy.
  } catch (const std::exception& error) {
    spdlog::error("another server's controls are invalid: {}", error.what());
  }
  loop_.post([this, is_merged](TimePoint now) {
    gossip_.finish_merge(now, is_merged);
    update_gate();
  });
}

void ControlReplica::collect_replica_metrics(MetricSink& sink) const {
  sink.add_count("controls_digest", "A hash of the controls that all servers of this role share.",
                 controls_->role_digest);
  sink.add_metric("controls_age_seconds", "Time since those controls changed, or since the start.",
                  to_seconds(now_ - change_time_));
  sink.add_count("controls_isolated", "1 while no other server answers with its controls.",
                 gossip_.is_isolated(now_));
  sink.add_count("controls_catching_up", "1 while this server may lack the cluster's controls.",
                 gossip_.is_catching_up());
  sink.add_count("controls_write_failed", "1 while the controls in force are not stored.",
                 store_.has_write_failed());
}

}  // namespace fogrelay::admin
