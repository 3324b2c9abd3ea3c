#include "control/control_replica.h"

#include <fmt/format.h>

#include "base/printable_text.h"
#include "transport/site_list.h"

namespace fogrelay::inline control {
namespace {

// Most catch-ups end within this time. A player repeats an unanswered connect sooner than it asks
// again an edge that has said that it is unavailable.
constexpr Duration max_silent_duration = 500ms;

constexpr Duration write_retry_interval = 1s;
constexpr Duration refusal_log_interval = 1min;

std::exception_ptr capture_exception(const auto& function) {
  try {
    function();
    return nullptr;
  } catch (const std::exception&) {
    return std::current_exception();
  }
}

std::string describe_exception(const std::exception_ptr& error) {
  try {
    std::rethrow_exception(error);
  } catch (const std::exception& exception) {
    return exception.what();
  }
}

std::shared_ptr<PreparedControls> prepare_controls(SignedState own, Role role,
                                                   const KeyRing& keys) {
  if (role == Role::origin) own.entries = sign_checkpoint(own.state, keys);
  auto result = std::make_shared<PreparedControls>(PreparedControls{std::move(own)});
  result->role_controls = select_role_controls(result->state.controls, role);
  result->role_digest = hash_shared_controls(result->role_controls);
  result->snapshot = format_snapshot(result->entries);
  result->has_unsigned_controls = has_unsigned_controls(*result, keys.get_phase().active);
  return result;
}

// Returns `previous` if `controls` equals it.
SharedControls prepare_successor(const SharedControls& previous,
                                 const std::shared_ptr<PreparedControls>& controls, TimePoint now) {
  if (controls->state == previous->state && controls->snapshot == previous->snapshot &&
      controls->drain_version == previous->drain_version &&
      controls->has_unsigned_controls == previous->has_unsigned_controls) {
    return previous;
  }
  constexpr std::size_t max_digest_count = 256;
  auto& digests = controls->replaced_digests = previous->replaced_digests;
  if (controls->role_digest != previous->role_digest)
    digests.emplace_back(now, previous->role_digest);
  if (digests.size() > max_digest_count) digests.erase(digests.begin());
  return controls;
}

}  // namespace

ControlReplica::ControlReplica(ReplicaConfig config, Node& role, Network& network,
                               ControlStorage& storage, ReplicaDriver& driver, TimePoint now)
    : NodeProxy(network),
      config_(std::move(config)),
      storage_(storage),
      driver_(driver),
      now_(now),
      gossip_(*config_.server.keys, derive_key(config_.server.random_seed, "gossip"),
              {.send_packet = std::bind_front(&ControlReplica::send_packet, this),
               .start_merge = std::bind_front(&ControlReplica::merge_snapshot, this)},
              now) {
  set_role(role);
  StoredControls stored = storage.read_controls();
  is_new_origin_ = stored.is_new_origin;
  controls_ = prepare_controls(
      {std::move(stored.state), parse_snapshot(stored.snapshot, *config_.server.keys)},
      config_.name.role, *config_.server.keys);
  if (controls_->role_controls != Controls{}) {
    driver_.write_log(ReplicaLogLevel::warning, "stored operator controls are in force");
  }
  adopt_controls(controls_, /*is_request=*/false);
  update_peers();
  update_gate();
}

void ControlReplica::handle_datagram(TimePoint now, const Address& source, ByteView datagram) {
  if (has_packet_type(datagram, PacketType::gossip)) {
    now_ = now;
    gossip_.handle_packet(now, source, datagram);
    update_gate();
  } else if (!channel_packet::is_viewer_connect(datagram) || accepts_viewer_connects(now)) {
    NodeProxy::handle_datagram(now, source, datagram);
  }
}

bool ControlReplica::accepts_viewer_connects(TimePoint now) const {
  return !is_catching_up_ ||
         (config_.name.role == Role::edge && now - catch_up_start_time_ >= max_silent_duration);
}

void ControlReplica::handle_resume(TimePoint now, Duration pause_duration) {
  NodeProxy::handle_resume(now, pause_duration);
  now_ = now;
  gossip_.handle_resume(now, pause_duration);
  update_gate();
}

void ControlReplica::handle_timeout(TimePoint now) {
  NodeProxy::handle_timeout(now);
  if (now < tick_time_) return;
  now_ = now;
  tick_time_ = now + gossip_tick_interval;
  if (const Generation generation = config_.server.keys->get_phase().active;
      std::exchange(checkpoint_generation_, generation) != generation) {
    // An origin then signs its checkpoint with the new key.
    enqueue_update(
        {[](SignedState own, const ControlVerifier&) { return SnapshotMerge{std::move(own)}; },
         [](TimePoint, const std::exception_ptr&) {}});
  }
  follow_committed_matches();
  gossip_.run_tick(now);
  update_gate();
  start_due_write();
}

void ControlReplica::execute_request(TimePoint now, SignedControl request, TimePoint deadline,
                                     RequestHandler handle_result) {
  now_ = now;
  auto compute_state = [request = std::move(request)](SignedState own,
                                                      const ControlVerifier& verifier) {
    return SnapshotMerge{merge_signed_request(std::move(own), request, verifier)};
  };
  enqueue_update({std::move(compute_state), std::move(handle_result), deadline});
}

// The index is ahead of the controls only if those were lost, or restored from a backup.
void ControlReplica::follow_committed_matches() {
  if (!updates_.empty()) return;
  MatchTable matches = controls_->state.controls.matches;
  if (!raise_serials(matches, config_.get_committed_matches())) return;
  enqueue_update({[matches](SignedState own, const ControlVerifier&) {
                    own.state.controls.matches = matches;
                    return SnapshotMerge{std::move(own)};
                  },
                  [](TimePoint, const std::exception_ptr&) {}});
}

void ControlReplica::merge_snapshot(std::string snapshot) {
  auto compute_state = [snapshot = std::move(snapshot)](SignedState own,
                                                        const ControlVerifier& verifier) {
    return merge_signed_snapshot(std::move(own), snapshot, verifier);
  };
  const auto handle_result = [this](TimePoint now, const std::exception_ptr& error) {
    refused_snapshot_count_ += error ? 1 : 0;
    if (error && now - refusal_log_time_ >= refusal_log_interval) {
      refusal_log_time_ = now;
      driver_.write_log(ReplicaLogLevel::warning, "another server's controls are refused: " +
                                                      make_printable(describe_exception(error)));
    }
    gossip_.finish_merge(now, /*is_merged=*/!error);
  };
  enqueue_update({std::move(compute_state), handle_result});
}

void ControlReplica::enqueue_update(Update update) {
  updates_.push_back(std::move(update));
  if (updates_.size() == 1) start_update();
}

void ControlReplica::start_update() {
  driver_.start_task([this, compute_state = std::move(updates_.front().compute_state),
                      previous = controls_, role = config_.name.role,
                      verifier = ControlVerifier{*config_.server.keys, config_.find_operator_key},
                      is_caught_up = !is_catching_up_, start_time = now_]() -> TaskCompletion {
    SharedControls controls;
    std::string refusal;
    const std::exception_ptr error = capture_exception([&] {
      SnapshotMerge merge = compute_state(*previous, verifier);
      refusal = merge.refusal;
      if (is_caught_up && role == Role::origin) forget_oldest_undone_ids(merge.result.state);
      controls = prepare_successor(
          previous, prepare_controls(std::move(merge.result), role, verifier.keys), start_time);
    });
    return [this, controls, error, refusal](TimePoint now) {
      now_ = now;
      finish_update(controls, error, refusal);
    };
  });
}

// The role gets the controls before the disk does: a full disk must not prevent a freeze of joins.
void ControlReplica::finish_update(const SharedControls& controls, std::exception_ptr error,
                                   const std::string& refusal) {
  Update update = std::move(updates_.front());
  updates_.pop_front();
  const bool is_request = update.request_deadline.has_value();
  if (now_ > update.request_deadline.value_or(infinite_future)) {
    error = std::make_exception_ptr(std::runtime_error("the request's deadline has passed"));
  }
  if (!error && controls != controls_) {
    error = capture_exception([&] {
      const bool has_changed = controls->state.controls != controls_->state.controls;
      adopt_controls(controls, is_request);
      write_due_time_ = now_;
      if (has_changed) change_time_ = now_;
      if (is_request || !has_changed) return;
      driver_.write_log(ReplicaLogLevel::info, "received newer controls from another server");
    });
  }
  if (!refusal.empty()) error = std::make_exception_ptr(std::invalid_argument(refusal));
  if (is_request && !error) {
    unstored_requests_.push_back(std::move(update.handle_result));
    write_due_time_ = now_;
  } else {
    update.handle_result(now_, error);
  }
  update_gate();
  start_due_write();
  if (!updates_.empty()) start_update();
}

void ControlReplica::adopt_controls(const SharedControls& controls, bool is_request) {
  const bool has_new_sites =
      controls->state.controls.site_list != controls_->state.controls.site_list;
  apply_controls(*controls, is_request);
  if (!controls_->has_unsigned_controls) signed_time_ = now_;
  controls_ = controls;
  gossip_.set_snapshot(controls_->snapshot);
  if (has_new_sites) update_peers();
  driver_.publish_controls(controls_, is_catching_up_);
}

void ControlReplica::apply_controls(const PreparedControls& controls, bool is_request) {
  Controls effective = controls.state.controls;
  effective.are_joins_frozen |= is_catching_up_;  // For viewers whose channel is open already.
  *config_.server.matches = effective.matches;
  *config_.server.is_catching_up = is_catching_up_;
  try {
    config_.apply_controls(effective);
  } catch (const std::invalid_argument& error) {
    if (is_request && effective.site_list != controls_->state.controls.site_list) throw;
    effective.site_list.clear();
    config_.apply_controls(effective);
    driver_.write_log(ReplicaLogLevel::warning,
                      fmt::format("the site list of the controls is not in use: {}", error.what()));
  }
}

void ControlReplica::start_due_write() {
  if (is_writing_ || now_ < write_due_time_) return;
  is_writing_ = true;
  write_due_time_ = infinite_future;
  driver_.start_task([this, &storage = storage_, controls = controls_, is_new = is_new_origin_,
                      handlers = std::exchange(unstored_requests_, {})]() -> TaskCompletion {
    const std::exception_ptr error = capture_exception([&] {
      storage.write_controls({controls->state, is_new, controls->snapshot});
    });
    return [this, error, handlers](TimePoint now) {
      now_ = now;
      finish_write(error, handlers);
    };
  });
}

void ControlReplica::finish_write(const std::exception_ptr& error,
                                  const std::vector<RequestHandler>& handlers) {
  if (error && !has_write_failed_) {
    driver_.write_log(ReplicaLogLevel::error,
                      "the controls are in force, but not stored: " + describe_exception(error));
  } else if (!error && has_write_failed_) {
    driver_.write_log(ReplicaLogLevel::info, "the controls are stored again");
  }
  is_writing_ = false;
  has_write_failed_ = error != nullptr;
  if (error) write_due_time_ = std::min(write_due_time_, now_ + write_retry_interval);
  for (const RequestHandler& handle_result : handlers) handle_result(now_, error);
  start_due_write();
}

void ControlReplica::update_peers() {
  const ServerConfig& server = config_.server;
  const std::optional<ClusterInfo> update = open_site_list(
      *server.cluster, controls_->state.controls.site_list, server.keys->list_origin_keys());
  const bool is_newer = update && update->site_list_version > server.cluster->site_list_version;
  std::vector<GossipPeer> peers;
  for (const Address& origin : config_.origins) {
    peers.push_back({[origin] { return std::vector{origin}; }, /*is_origin=*/true});
  }
  const ClusterInfo& cluster = is_newer ? *update : *server.cluster;
  site_list_version_ = cluster.site_list_version;
  if (config_.name.role == Role::origin)
    announced_sites_ = update ? describe_announced_sites(*update) : config_.first_sites;
  site_ids_.clear();
  for (const Site& site : cluster.sites) {
    site_ids_.insert(site.id);
    for (const Role role : {Role::edge, Role::scheduler}) {
      if (config_.name == ServerName{role, site.id}) {
        address_digest_ = hash_site_addresses(site);
        continue;
      }
      const SiteService service = role == Role::edge ? SiteService::edge : SiteService::scheduler;
      peers.push_back(
          {.locate = [site, service,
                      &server] { return resolve_site(site, service, server.resolve_address); },
           .handle_history_time =
               std::bind_front(config_.handle_history_time, ServerName{role, site.id})});
    }
  }
  gossip_.set_peers(std::move(peers), config_.name.role == Role::origin);
}

void ControlReplica::update_gate() {
  if (is_new_origin_ && !gossip_.is_catching_up()) {
    is_new_origin_ = false;
    write_due_time_ = now_;
  }
  // A later deployment or site list than the first, or any control, shows that the cluster is older
  // than a new origin. At a first deployment, no server has controls, so sites that are off must
  // not block the others.
  gossip_.set_replacement(is_new_origin_ && (config_.is_redeployed ||
                                             site_list_version_ > config_.first_sites.version ||
                                             !controls_->state.versions.empty()));
  if (std::exchange(is_catching_up_, gossip_.is_catching_up()) != gossip_.is_catching_up()) {
    catch_up_start_time_ = now_;
    apply_controls(*controls_, /*is_request=*/false);
    driver_.publish_controls(controls_, is_catching_up_);
  }
}

void ControlReplica::send_packet(const Address& destination, ByteView packet) {
  if (reserve_upload(now_, packet.size() + destination.get_wire_overhead(),
                     TrafficClass::control)) {
    send(destination, packet, {});
  }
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
  sink.add_count("controls_unsigned",
                 "1 while no origin has signed the controls with the active key.",
                 controls_->has_unsigned_controls);
  sink.add_metric("controls_unsigned_seconds", "For how long that has been so.",
                  controls_->has_unsigned_controls ? to_seconds(now_ - signed_time_) : 0);
  sink.add_count("controls_refused_total", "Other servers' controls that failed verification.",
                 refused_snapshot_count_);
  sink.add_count("controls_write_failed", "1 while the controls in force are not stored.",
                 has_write_failed_);
}

}  // namespace fogrelay::inline control
