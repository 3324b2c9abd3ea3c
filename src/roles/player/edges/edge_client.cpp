#include "roles/player/edges/edge_client.h"

#include <algorithm>

#include "policy/capacity.h"
#include "transport/playback_counts.h"
#include "wire/index_compaction.h"
#include "wire/jwt_encoding.h"
#include "wire/message_limits.h"

namespace fogrelay::player {
namespace {

constexpr Duration renewal_interval = 2s;
constexpr Duration standby_renewal_interval = channel_idle_timeout * 2 / 3;
// An earlier update would cost the edge more in further statuses than the saved datagram.
constexpr Duration max_update_advance = renewal_interval / 4;
constexpr Duration max_tick_interval = 150ms;
constexpr Duration failed_edge_interval = 1500ms;
// "Unavailable" expires, because the player may not be polling that edge. A poll renews it in time.
constexpr Duration unavailable_duration = 2 * failed_edge_interval;
constexpr Duration stalled_probe_interval = 300ms;
constexpr Duration max_probe_interval = 800ms;
constexpr Duration supply_report_interval = 100ms;
// A further handshake would cost the edge as much as the renewals of two minutes.
constexpr Duration standby_duration = 60s;
constexpr Duration standby_spread = 10s;
constexpr Duration surge_duration = 2s;  // After the last message that reports a request surge.
constexpr Duration busy_duration = renewal_interval * 3 / 2;
constexpr Duration max_busy_queue_delay = 50ms;
constexpr Duration surge_update_interval = 400ms;
constexpr Duration paced_update_interval = 150ms;
constexpr Duration max_paced_interval = 800ms;
constexpr Duration switch_report_delay = 1s;
constexpr Duration arrival_report_delay = 300ms;  // An update is often due within it anyway.
constexpr Duration idle_close_timeout = 5s;       // Before the edge would time the channel out.
constexpr Duration idle_handshake_timeout = 500ms;
// A scheduler's handshake and answer, a subscription, and the first stripe.
constexpr std::int64_t fog_search_round_trip_count = 4;
constexpr std::int64_t max_retransmission_count = 2;  // That the age of an announcement allows for.
constexpr double max_fog_search_ratio = 0.4;          // Of the playout deadline.

bool reports_surge(const Reception& reception) {
  if (const auto* status = reception.find_message<EdgeStatus>()) return status->has_request_surge;
  if (const auto* offer = reception.find_message<TrackSwitch>())
    return offer->status.has_request_surge;
  const auto* refusal = reception.find_message<RepairRefusal>();
  return refusal != nullptr && refusal->has_request_surge;
}

// An update from before the admission names no match, so an edge answers it for its current one.
bool is_of_other_match(const Reception& reception, const MatchId& match) {
  const auto* offer = reception.find_message<TrackSwitch>();
  const auto* status = offer != nullptr ? &offer->status : reception.find_message<EdgeStatus>();
  return status != nullptr && status->stream_error != StreamError::ended && status->match &&
         status->match->get_match() != match;
}

}  // namespace

EdgeClient::EdgeClient(const PlayerConfig& config, SiteSelector& sites, Random& random,
                       PlayerLease& lease, EdgeSet& edges, Timeline& timeline)
    : config_(config),
      sites_(sites),
      random_(random),
      lease_(lease),
      edges_(edges),
      timeline_(timeline),
      player_id_(random.generate_integer()) {
  get_reporter().start_session(hash_token_subject(config.token));
}

void EdgeClient::set_sites(TimePoint now, const std::vector<Site>& sites) {
  const bool is_fallback = edges_.have_all_timed_out(now) ||
                           (lease_.is_active() && timeline_.get_current().is_position_stale(now));
  const bool lacks_standby = edges_.find_standby_failure_time(now).has_value();
  // A removed site would otherwise hold the session for the grace period.
  for (EdgeConnection& edge : edges_) {
    const bool is_listed = std::ranges::count(sites_.get_cluster().sites, edge.site.id, &Site::id);
    if (!is_fallback && !is_listed) leave_edge(now, edge);
  }
  const std::vector<Site> new_sites = edges_.add_kept_sites(now, sites, is_fallback);
  for (EdgeConnection& edge : edges_) {
    if (!edge.has_keys() || edge.sent_mask == 0 ||
        std::ranges::count(new_sites, edge.site.id, &Site::id) > 0)
      continue;
    edge.is_home = false;
    edge.requested_mask = 0;
    edge.use_time = now;
    send_update(now, edge);
  }
  edges_.connect_sites(now, new_sites);
  if (is_fallback || lacks_standby) probe_all_edges(now);
}

// Whichever answers first will do, so all are asked together.
void EdgeClient::probe_all_edges(TimePoint now) {
  for (EdgeConnection& edge : edges_) {
    edge.is_home |= !lease_.is_active();
    probe_edge(now, edge);
  }
}

Reception EdgeClient::handle_control_packet(TimePoint now, EdgeConnection& edge,
                                            ByteView datagram) {
  // An announced admission sets the clock, and may have waited as long as the unanswered requests.
  // get_rtt ignores round trips that are long enough to be a pause.
  Duration rtt_estimate = std::max(edge.get_rtt(), lease_.is_active() ? 0us : edge.standing_rtt);
  if (!lease_.is_active() && edge.get_request_time() > edge.echo_time) {
    // On a reliable path, the replies that precede it have waited too.
    const bool is_queued = edge.get_path().is_reliable() && edge.echo_time != infinite_past;
    rtt_estimate = std::max(rtt_estimate, is_queued ? now - edge.echo_time : edge.get_silence(now));
  }
  // Each retransmission on a reliable path delays it by another round trip.
  if (!lease_.is_active() && edge.get_path().is_reliable() && edge.echo_time != infinite_past) {
    rtt_estimate =
        std::max(rtt_estimate,
                 std::min(now - edge.echo_time, (1 + max_retransmission_count) * edge.get_rtt()));
  }
  Reception reception = edge.receive_datagram(now, datagram);
  if (reception.message) edge.receive_time = now;
  if (match_ && is_of_other_match(reception, *match_)) return {};
  if (reports_surge(reception)) edge.surge_end_time = now + surge_duration;
  if (reception.event == ChannelEvent::reset) {
    // The edge may still hold the direct stripes, so the next update asks for the same.
    edge.is_lease_confirmed = false;
    edge.next_request_time = now;
    // It has not read the updates on the closed channel, so the next one repeats their counts.
    if (edge.is_home) {
      base_totals_ = reported_totals_ = acknowledged_totals_;
      edges_.take_former_home().reset();
    }
  } else if (reception.event == ChannelEvent::new_keys) {
    if (edge.is_home && timeline_.get_counters().skipped_count > reported_totals_.skipped_count)
      edge.next_request_time = now;
  } else if (reception.event == ChannelEvent::denied) {
    edge.is_lease_confirmed = edge.is_awaiting_status = false;
    edge.record_response();
    edge.requested_mask = edge.granted_mask = edge.previous_mask = 0;
    edge.next_request_time = now + random_.add_jitter(failed_edge_interval);
    edge.set_unavailable(true, now + unavailable_duration);
  } else if (const auto* status = reception.find_message<EdgeStatus>()) {
    if (status->is_delayed && status->queue_delay < max_busy_queue_delay)
      edge.busy_end_time = now + busy_duration;
    if (edge.site.id == report_site_id_ && status->echoed_send_time == report_send_time_) {
      base_totals_ = acknowledged_totals_ = reported_totals_;
      get_reporter().set_recorded_totals(reported_totals_);
    }
    if (status->echoed_send_time != 0us &&
        get_reporter().handle_answer(now, edge.site.id, TimePoint{status->echoed_send_time}) &&
        !edges_.get_current().is_busy(now)) {
      TimePoint& request_time = edges_.get_current().next_request_time;
      request_time = std::min(request_time, now + arrival_report_delay);
    }
    if (!status->lease.empty()) has_overflow_url_ = !status->overflow_url.empty();
    catalog_.update_catalog(status->catalog, edge.get_trusted_keys());
    for (const IndexUpdate& update : status->index_updates) {
      timeline_.handle_index_update(
          now, expand_index_update(update, *status, timeline_.get_log().get_index()),
          edge.get_trusted_keys().get_accepted_origin_keys());
    }
    // The edge selects the track of a first join.
    const bool is_first_join = !lease_.is_active() && !lease_.has_ended();
    const bool is_own_track = status->track_id == timeline_.get_stream().get_track_id();
    if (is_first_join && status->is_admitted && !is_own_track) {
      // The player could not name the rendition that it plays. The next reply has the catalog.
      // If that omits the track, it has stopped, and only an admitted player is offered another.
      if (find_track(get_catalog(), status->track_id) == nullptr &&
          (get_catalog().streams.empty() || status->echoed_send_time == 0us)) {
        edge.is_awaiting_status = true;
        return reception;
      }
      timeline_.select_track(now, status->track_id);
      // handle_status may log a skip, which the output attributes to the last reported rendition.
      if (const CatalogStream* stream = find_stream_of_track(get_catalog(), status->track_id)) {
        const bool has_ladder = stream->renditions.size() + stream->stopped_renditions.size() > 1;
        const Bitrate rate = find_track(get_catalog(), status->track_id)->mean_rate;
        timeline_.set_rendition({status->track_id, rate, SwitchReason::admission, has_ladder});
      }
    }
    if (is_first_join || is_own_track) handle_status(now, edge, *status, rtt_estimate);
  } else if (const auto* catalog_page = reception.find_message<CatalogPage>()) {
    catalog_.add_page(*catalog_page);
  } else if (const auto* page = reception.find_message<SiteListPage>()) {
    sites_.get_site_list().handle_page(now, *page, edge.get_trusted_keys().get_origin_keys());
  } else if (reception.message) {
    const auto* offer = reception.find_message<TrackSwitch>();
    // An edge offers a live track also to a player whose lease it has not adopted.
    edge.is_lease_confirmed |= offer == nullptr;
    // The repetition of an offer that the player has taken may name newer chunks.
    if (offer != nullptr && offer->status.track_id == get_track_id() &&
        timeline_.get_assembler().is_started())
      timeline_.get_current().handle_status(now, offer->status, rtt_estimate);
  }
  return reception;
}

void EdgeClient::handle_status(TimePoint now, EdgeConnection& edge, const EdgeStatus& status,
                               Duration rtt_estimate) {
  const TimePoint send_time{status.echoed_send_time};
  const bool is_reply = status.echoed_send_time != 0us;
  if (is_reply) edge.echo_time = std::max(edge.echo_time, send_time);
  // An edge does not hold an admission that a frozen player has failed to confirm.
  if (!lease_.is_active() &&
      now - (is_reply ? edge.get_departure_time(send_time) : edge.get_request_time()) >
          channel_idle_timeout)
    return;
  const Duration rtt = is_reply ? now - edge.get_departure_time(send_time) : rtt_estimate;
  if (is_reply) edge.add_rtt_sample(rtt);
  if (is_reply) edge.standing_rtt = std::min(rtt, std::exchange(edge.last_rtt, rtt));
  if (is_reply) edge.min_rtt = std::min(edge.min_rtt, rtt);
  if (is_reply && (status.is_admitted || !lease_.is_active())) lease_.record_contact(send_time);
  if (is_reply && status.takeover_age) lease_.record_takeover(send_time - *status.takeover_age);
  if (is_reply && send_time < edge.change_time) {
    // It answers an earlier request, so only its news of the stream holds.
    if (lease_.is_active() && status.is_admitted)
      timeline_.get_current().handle_status(now, status, rtt);
    return;
  }
  edge.is_awaiting_status &= !is_reply;
  // An edge that does not honour the lease is of no more use than one without the stream.
  const bool is_unavailable = status.is_unavailable || (lease_.is_active() && !status.is_admitted);
  edge.set_unavailable(is_unavailable, now + unavailable_duration);
  edge.is_lease_confirmed = status.is_admitted;
  edge.queue_delay = status.queue_delay;
  // No edge would have the CPU time for the handshakes of all players during a large failure.
  if (status.should_hold_keyframes) {
    if (!has_held_keyframes())
      standby_start_time_ = now + scale_duration(standby_spread, random_.generate_fraction());
    standby_end_time_ = now + standby_duration;
  }
  edge.free_stripe_count = std::min(status.free_stripe_count, data_stripe_count);
  // On a long path, refusals end before the player has heard all edges, so it is never starved.
  const bool is_refused = planner_.is_refused(now) && edges_.back().granted_mask == 0 &&
                          now - timeline_.get_assembler().get_played_origin_time() >
                              2 * config_.cluster->settings.playout_deadline;
  // Urgent requests go to the edges in their order, so all usable ones have now declined.
  const bool is_last_refusal =
      is_reply && edge.is_urgent &&
      count_stripes(status.direct_mask) < count_stripes(edge.sent_mask) &&
      edges_.find_usable(edges_.get_index(edge) + 1, now) == edges_.size() &&
      edges_.back().granted_mask == 0;
  // A referral replaces the last edge, which may hold the session of this player's predecessor.
  const bool is_queued_at_all = !lease_.is_active() && !status.is_admitted && !is_unavailable &&
                                edges_.back().is_home &&
                                (!edges_.back().is_awaiting_status || edges_.back().is_silent(now));
  if (status.referral_site_id && (is_refused || is_last_refusal || is_queued_at_all ||
                                  edges_.find_usable(0, now) == edges_.size())) {
    sites_.follow_referral(now, *status.referral_site_id);
  }
  // The log of skips goes on while the player waits.
  if (lease_.has_ended() && status.stream_error != StreamError::ended)
    timeline_.get_current().handle_status(now, status, rtt);
  // An edge that has restarted in a break does not know whether the next match has started.
  const bool is_break_uncontested = timeline_.get_log().is_between_matches() &&
                                    status.is_unavailable && status.overflow_url.empty();
  if ((lease_.has_unreported_end() || !status.is_admitted) &&
      status.stream_error == StreamError::none && !is_break_uncontested)
    lease_.report_wait(status.overflow_url);
  if (!status.is_admitted) {
    if (!status.lease.empty()) lease_.accept_queue_lease(status.lease);
    if (status.queue_ticket) lease_.accept_queue_ticket(*status.queue_ticket);
    // The status may have waited in the socket of a suspended player.
    edge.next_request_time = edge.refusal_end_time = now -
                                                     std::max(0us, rtt - edge.get_retry_timeout()) +
                                                     std::min(status.retry_after, max_retry_after);
    return;
  }
  const bool is_admission = !lease_.is_active();
  if (is_admission && status.lease.empty()) return;

  if (is_admission) {
    // A repeated admission names the break if the match has ended since the first one.
    if (!match_ && status.match) match_ = {status.match->stream_id, status.match->serial & ~1U};
    if (match_) timeline_.get_log().start_match(*match_);
    timeline_.set_suspended(false);
    get_reporter().record_admission(now, match_);
  }
  if (!status.lease.empty()) lease_.accept_lease(now, status.lease);
  if (is_admission) timeline_.get_current().get_start().record_admission(status.latest_sequence);
  timeline_.get_current().handle_status(now, status, rtt);
  if (send_time >= edge.get_request_time() &&
      edge.reported_supply.fog_count + edge.reported_supply.direct_count >= data_stripe_count)
    edge.has_shortfall = false;
  planner_.handle_grant(now, edge, status, timeline_.get_stream().get_chunk_interval());
  if (status.has_starved_players && edge.granted_mask != 0) planner_.record_shortage(now);
  if (!is_admission) return;
  // The edge holds an announced admission only once the player has confirmed it.
  if (!is_reply) edge.next_request_time = now;
  lease_.record_contact(edge.get_request_time());
  sites_.pin_edge_site(edge.site);
  edges_.promote_edge(now, edge);
}

TimePoint EdgeClient::run_join(TimePoint now) {
  TimePoint next_time = infinite_future;
  // A denied player asks all its edges in rounds, so that one denial answers each round. Between
  // the rounds it would only repeat its requests to the edges that are down.
  const bool is_between_rounds =
      std::ranges::any_of(edges_, [&](const auto& edge) { return edge.is_backing_off(now); }) &&
      std::ranges::none_of(edges_, [&](const EdgeConnection& edge) {
        return !edge.is_home || (edge.is_established() && !edge.is_silent(now));
      });
  if (is_between_rounds) return next_time;
  bool should_request = true;
  TimePoint failure_time = infinite_past;  // When the latest edge fell silent.
  for (const EdgeConnection& edge : edges_) {
    if (!edge.is_silent(now)) continue;
    failure_time = std::max(failure_time, now - edge.get_silence(now));
  }
  for (EdgeConnection& edge : edges_) {
    const bool is_first_request = !edge.is_home && should_request;
    // An edge that said to wait may have failed together with another.
    const bool needs_probe = !edge.is_awaiting_status && edge.get_request_time() < failure_time;
    if (is_first_request || (edge.is_home && (needs_probe || now >= edge.get_due_time(now)))) {
      if (is_first_request) edge.use_time = now;
      edge.is_home = true;
      send_update(now, edge);
    }
    // After the admission, each round trip of a browser's handshake with the second edge would wait
    // behind the first chunks in the downlink's queue.
    if (is_first_request && &edge == &edges_.front() && edges_.size() > 1 &&
        edge.get_network().has_socket_per_peer()) {
      edges_[1].send_hello();
    }
    if (!edge.is_home) break;
    // The next edge is asked once this one has said to wait, or is slow to answer.
    should_request = !edge.is_awaiting_status || now >= edge.use_time + edge.get_retry_timeout();
    next_time = std::min(next_time, edge.get_due_time(now));
  }
  return next_time;
}

void EdgeClient::run_tick(TimePoint now, const FogSupply& supply, EdgeSelection stream_edges) {
  const std::uint64_t stripe_count = timeline_.get_assembler().get_counters().stripe_count;
  if (stripe_count - marked_stripe_count_ >= data_stripe_count) {
    marked_stripe_count_ = stripe_count;
    stripe_time_ = now;
  }
  // A ticket is no proof of a source, so it does not end a shortfall.
  const bool has_shortfall = std::ranges::any_of(edges_, &EdgeConnection::has_shortfall);
  // At edges that lack only bandwidth, a backoff would cost attempts and gain nothing.
  const EdgeConnection& home = edges_.get_current();
  const RequestPacing pacing = has_surge(now)  ? RequestPacing::surge
                               : is_paced(now) ? RequestPacing::loss
                                               : RequestPacing::none;
  budget_.start_tick(now, home.lacks_cpu_time(now) || (!has_shortfall && home.queue_delay == 0us),
                     pacing);
  const StripeSet connecting = has_shortfall ? supply.expected & ~supply.live : StripeSet{};
  fog_stripe_count_ = static_cast<std::uint32_t>((supply.tolerated & ~connecting).count());
  const auto live_count = std::min(
      data_stripe_count, static_cast<std::uint32_t>(timeline_.get_fog().get_supply().live.count()));
  lost_stripe_count_ +=
      std::max(live_count, std::exchange(live_stripe_count_, live_count)) - live_count;
  const std::size_t usable_index = edges_.select_current(now);
  for (EdgeConnection& edge : edges_) {
    if (edge.is_silent(now) &&
        now - edge.data_time > 3 * timeline_.get_stream().get_chunk_interval()) {
      edge.held_mask |= edge.granted_mask;
      edge.granted_mask = edge.previous_mask = 0;
    }
  }
  // Stripes arrive, but no edge names a start, so the player looks for a keyframe itself.
  if (timeline_.get_stream().is_status_stale(now) && supply.live.count() >= data_stripe_count)
    timeline_.get_current().get_start().search_keyframe(now);
  const DirectPlanner::Masks masks = plan_stripes(now, supply, stream_edges);
  for (std::size_t index = 0; index < edges_.size(); ++index) {
    if (planner_.is_complete()) edges_[index].held_mask = 0;
    update_edge(now, index, masks.at(index) | edges_[index].held_mask, usable_index);
  }
}

DirectPlanner::Masks EdgeClient::plan_stripes(TimePoint now, const FogSupply& supply,
                                              EdgeSelection stream_edges) {
  // Direct stripes bridge a search for fog nodes that would leave too much to catch up on.
  // On a narrow line they would add to the stripes that replace them, so repairs bridge it.
  const bool is_search_slow =
      downlink_rate_ == Bitrate{} &&
      now - get_discovery_start_time() +
              fog_search_round_trip_count * timeline_.get_stream().get_min_rtt() >
          scale_duration(config_.cluster->settings.playout_deadline, max_fog_search_ratio);
  if (is_replaced(get_track_id(), timeline_.get_stream().get_confirmed_sequence())) return {};
  DirectPlanner::Masks masks =
      is_discovery_complete_ || is_search_slow
          ? planner_.plan_stripes(now, edges_, supply,
                                  get_backlog_budget(config_.cluster->settings))
          : DirectPlanner::Masks{};
  // If the downlink's queue is what delays the statuses, more stripes would keep it full.
  if (downlink_delay_ >= config_.cluster->settings.playout_deadline / 4) return masks;
  for (std::size_t index = 0; stream_edges.any() && index < edges_.size(); ++index) {
    EdgeConnection& edge = edges_[index];
    if (!stream_edges[index] && edge.requested_mask == 0) continue;
    masks.at(index) = all_data_stripes_mask;
    // After a refusal, the next periodic update repeats the request.
    if (edge.sent_mask == all_data_stripes_mask) edge.requested_mask = all_data_stripes_mask;
  }
  return masks;
}

void EdgeClient::update_edge(TimePoint now, std::size_t index, StripeMask mask,
                             std::size_t usable_index) {
  EdgeConnection& edge = edges_[index];
  const std::size_t home_index = edges_.get_current_index();
  const bool is_home = index == home_index;
  const bool has_changed = is_home != edge.is_home || mask != edge.requested_mask;
  // When a second edge fails too, the rest are tried together.
  if (index > home_index && home_index > 0 && edges_[home_index].has_missed_response())
    probe_edge(now, edge);
  // Failed edges that rank above the home edge are polled, so that the player can return.
  const bool needs_supply = is_home || edge.has_shortfall;
  const bool is_needed = has_changed || needs_supply || mask != 0 || index < usable_index;
  if (!is_needed) cancel_idle_handshake(now, edge);
  if (!is_needed && !edge.is_awaiting_status) {
    if (!needs_standby(now, index)) return close_if_idle(now, edge);
    if (now - edge.get_request_time() > standby_renewal_interval) probe_edge(now, edge);
    return;
  }
  if (now < std::min(edge.next_request_time, get_paced_time(now, edge))) return;
  if (is_home && now < switch_report_time_ && (mask | edge.sent_mask) == 0) return;
  // In a surge, a report that only confirms a grant is not worth the edge's CPU time.
  const bool may_report_supply =
      !edge.has_surge(now) || edge.has_shortfall || lost_stripe_count_ > 0;
  const bool has_new_supply =
      needs_supply && may_report_supply && is_discovery_complete_ &&
      is_supply_report_needed(edge) &&
      now - edge.get_request_time() > std::max(supply_report_interval, edge.get_backoff(now));
  if (!has_changed && !has_new_supply && now < edge.get_due_time(now) &&
      !needs_stall_probe(now, edge, is_home)) {
    return;
  }
  if (has_changed) edge.change_time = now;
  edge.is_home = is_home;
  edge.requested_mask = mask;
  edge.is_urgent = planner_.is_urgent();
  if (is_needed || edge.is_established()) edge.use_time = now;
  send_update(now, edge);
}

void EdgeClient::send_repairs(TimePoint now, TrackId track_id, RepairBatch& batch,
                              int queue_weight) {
  while (!batch.empty()) {
    const QueuedRepair first = batch.front();
    EdgeConnection& edge = edges_[first.edge_index];
    const std::size_t max_count = edge.get_path().get_message_limit() / max_stripe_request_size;
    RepairRequest message{
        .is_catch_up = first.is_catch_up,
        .omitted_count = timeline_.get_fog().take_omitted_count(),
        // Edges refuse every request of a line that is below the lowest rendition.
        .downlink_delay = is_downlink_slow_ ? config_.cluster->settings.playout_deadline
                                            : queue_weight * downlink_delay_};
    std::erase_if(batch, [&](const QueuedRepair& queued) {
      if (queued.edge_index != first.edge_index || queued.is_catch_up != first.is_catch_up ||
          message.requests.size() == max_count) {
        return false;
      }
      message.requests.push_back(queued.request);
      requested_count_ += count_stripes(queued.request.mask);
      return true;
    });
    // A window already limits the requests on a narrow line, and those after a join or a switch.
    if (is_discovery_complete_ && !is_downlink_narrow()) budget_.record_request(now);
    // The update usually fits into the other half of the message.
    if (can_advance_update(now, edge, max_update_advance) &&
        message.requests.size() <= max_count / 2) {
      message.track_id = track_id;
      edge.use_time = now;
      send_update(now, edge, std::move(message));
    } else {
      send_with_lease(now, edge, std::move(message), track_id);
    }
  }
}

void EdgeClient::restart_sessions(TimePoint now) {
  track_time_ = now;
  // The edge first needs its CPU time for the players that lack stripes.
  if (has_surge(now)) switch_report_time_ = now + random_.add_jitter(switch_report_delay);
  restart_discovery();
  for (EdgeConnection& edge : edges_) {
    if (edge.is_home || (edge.granted_mask | edge.held_mask | edge.sent_mask) != 0) {
      edge.is_awaiting_status = true;
      edge.next_request_time = now;
    }
    edge.requested_mask = edge.granted_mask = edge.previous_mask = edge.held_mask = 0;
    edge.grant_sequence = {};
    edge.tracker = {};
    edge.refusal_end_time = edge.shortage_end_time = infinite_past;
  }
}

void EdgeClient::restart_discovery() {
  planner_ = {};
  fog_stripe_count_ = live_stripe_count_ = 0;
  is_discovery_complete_ = false;
}

void EdgeClient::connect_second_edge(TimePoint now) {
  standby_end_time_ = now + standby_duration;
  // Edges often fail together, and no time is left to try them in turn.
  const bool has_failure =
      std::ranges::any_of(edges_, [&](const EdgeConnection& edge) { return edge.is_silent(now); });
  const EdgeConnection& second_edge = edges_[edges_.find_second_edge(now)];
  // Edges are busy together, and then drop handshakes. More handshakes would keep them busy.
  const bool is_busy = edges_.get_current().is_busy(now) && !edges_.get_current().is_silent(now);
  const bool needs_all = !second_edge.is_open() && !is_busy &&
                         (has_failure || edges_.is_handshake_overdue(now, second_edge));
  for (EdgeConnection& edge : edges_) {
    if (&edge != &second_edge && !needs_all) continue;
    edge.use_time = now;
    if (!edge.is_established() || now - edge.get_request_time() > standby_renewal_interval)
      probe_edge(now, edge);
  }
  const std::optional<TimePoint> failure_time = edges_.find_standby_failure_time(now);
  if (!failure_time || is_busy) return;
  // Until the first edge answers a later request, a queue on the player's link may be the cause.
  if (edges_.front().echo_time >= *failure_time) return sites_.replace_standby_edges();
  if (sites_.has_unselected_sites()) probe_edge(now, edges_.front());
}

SupplyCounts EdgeClient::count_supply() const {
  SupplyCounts counts{.fog_count = std::min(fog_stripe_count_, data_stripe_count)};
  for (const EdgeConnection& edge : edges_) counts.direct_count += count_stripes(edge.granted_mask);
  return counts;
}

// While sources connect one by one, the edge needs to hear at once only of the last.
bool EdgeClient::is_supply_report_needed(const EdgeConnection& edge) const {
  const SupplyCounts counts = count_supply();
  const SupplyCounts& reported = edge.reported_supply;
  const bool is_growing = counts.direct_count == reported.direct_count &&
                          counts.fog_count > reported.fog_count &&
                          counts.fog_count + counts.direct_count < data_stripe_count;
  return counts != reported && !is_growing;
}

bool EdgeClient::needs_stall_probe(TimePoint now, const EdgeConnection& edge, bool is_home) const {
  const Duration stall_timeout = 3 * timeline_.get_stream().get_chunk_interval() + 60ms;
  // While the stream itself is paused, every player probes.
  // During a backlog, stripes arrive only for chunks that a status has already named.
  const Duration progress_age =
      now - std::max(timeline_.get_assembler().get_progress_time(), stripe_time_);
  const bool is_stalled =
      (edge.granted_mask != 0 && now - edge.data_time > stall_timeout) ||
      (is_home &&
       (progress_age > stall_timeout || timeline_.get_assembler().is_near_deadline() ||
        !timeline_.get_assembler().is_started() || timeline_.get_stream().get_missing_key_id() ||
        timeline_.get_log().has_early_skips()));
  return is_stalled && (is_home || edge.is_usable(now)) &&
         now - edge.get_request_time() >
             std::clamp(progress_age / 4, stalled_probe_interval, max_probe_interval);
}

// Each lost source changes the direct stripes, and the first report of a surge may come too late.
bool EdgeClient::is_paced(TimePoint now) const {
  return has_surge(now) || (step_down_sequence_.is_set() && has_held_keyframes());
}

TimePoint EdgeClient::get_paced_time(TimePoint now, const EdgeConnection& edge) const {
  // Each lost source would otherwise change the request to an edge that has no bandwidth for it.
  const bool is_edge_short = edge.has_shortfall && edge.queue_delay > 0us;
  if (!is_paced(now) && !edge.has_surge(now) && !is_edge_short) return infinite_past;
  // The other edges are slow too.
  if (has_surge(now) && !edge.is_home && edge.is_established() && edge.is_awaiting_status &&
      !edges_.get_current().is_silent(now) && &edge != &edges_.get_current())
    return edge.get_request_time() + max_paced_interval;
  // A missing answer may be the first sign of a surge.
  const Duration interval = edge.has_surge(now) || edge.is_awaiting_status ? surge_update_interval
                                                                           : paced_update_interval;
  // The wait for an answer doubles.
  const Duration silence = edge.is_awaiting_response() ? edge.get_silence(now) : 0us;
  return edge.get_request_time() + std::clamp(silence / 2, interval, max_paced_interval);
}

bool EdgeClient::needs_standby(TimePoint now, std::size_t index) const {
  // A player that has lost sources is about to need the channel.
  const bool may_connect = (now >= standby_start_time_ && !edges_.get_current().is_busy(now)) ||
                           step_down_sequence_.is_set();
  return now < standby_end_time_ && (may_connect || edges_[index].is_established()) &&
         index == edges_.find_second_edge(now);
}

// In a fault, all players start handshakes with further edges, which would keep those busy for long
// after it.
void EdgeClient::cancel_idle_handshake(TimePoint now, EdgeConnection& edge) {
  if (!edge.is_awaiting_status || edge.is_established() ||
      now - edge.use_time < idle_handshake_timeout) {
    return;
  }
  const auto is_working = [&](const EdgeConnection& other) {
    return other.is_established() && other.is_usable(now);
  };
  if (!is_working(edges_.get_current()) || !is_working(edges_[edges_.find_second_edge(now)]))
    return;
  // The edge may have accepted the handshake, although its status is lost or still queued.
  if (edge.data_time > now - renewal_interval) return;
  edges_.retire_edge(now, edge);
  edge.close_channel();
  edge.forget_requests();
  edge.is_awaiting_status = false;
}

void EdgeClient::close_if_idle(TimePoint now, EdgeConnection& edge) {
  if (edge.has_keys() && now - edge.use_time > idle_close_timeout) {
    // Stripes may be under way: in a TCP queue, or from a grant that the player has missed.
    if (edge.get_path().is_reliable() || edge.data_time > now - renewal_interval)
      edges_.retire_edge(now, edge);
    edge.close_channel();
    edge.is_lease_confirmed = false;
    edge.granted_mask = edge.previous_mask = 0;
  }
}

void EdgeClient::probe_edge(TimePoint now, EdgeConnection& edge) {
  if (!edge.is_awaiting_status &&
      now - edge.get_request_time() >
          (edge.has_surge(now) ? max_probe_interval : stalled_probe_interval)) {
    send_update(now, edge);
  }
}

void EdgeClient::leave_edges(TimePoint now) {
  const bool has_home_channel = std::ranges::any_of(
      edges_, [](const EdgeConnection& edge) { return edge.is_home && edge.has_keys(); });
  // During a change of transport, only the previous channel can carry the last counts.
  std::unique_ptr<EdgeConnection> former_home = edges_.take_former_home();
  if (has_home_channel) former_home.reset();
  const auto get_rank = [&](const EdgeConnection& edge) {
    const ReportTarget target{edge.site.id, edge.is_home, edge.is_silent(now)};
    return std::tuple{edge.has_keys(), get_reporter().is_responsive(now, target), edge.is_home,
                      get_reporter().get_answer_time(edge.site.id)};
  };
  const EdgeConnection* last_edge = &*std::ranges::max_element(edges_, {}, get_rank);
  if (former_home && get_rank(*former_home) > get_rank(*last_edge)) last_edge = former_home.get();
  for (EdgeConnection& edge : edges_) leave_edge(now, edge, &edge == last_edge);
  if (former_home) leave_edge(now, *former_home, former_home.get() == last_edge);
}

void EdgeClient::leave_edge(TimePoint now, EdgeConnection& edge, bool is_last_offer) {
  if (edge.has_keys()) {
    PlayerUpdate update{
        .send_time = now.time_since_epoch(),
        .is_home = edge.is_home ||
                   (edge.site.id == report_site_id_ && reported_totals_ != base_totals_) ||
                   (is_last_offer && get_reporter().get_totals() != acknowledged_totals_),
        .player_id = player_id_,
        .is_leaving = true,
        .track_id = timeline_.get_stream().get_track_id(),
        .may_restart = config_.ranking_key.has_value()};
    if (update.is_home) add_playback_report(now, edge, update);
    update.report = get_reporter().make_leaving_report(
        now, {edge.site.id, update.is_home, edge.is_silent(now)}, is_last_offer);
    edge.send_notification(now, update);
  }
  // The edge closes the channel. A close packet could overtake the update.
  edge.discard_channel();
}

bool EdgeClient::end_expired_session(TimePoint now, TimePoint previous_tick_time) {
  // Fog nodes send only while they receive renewals. Stripes since previous_tick_time may have
  // waited in the socket of a suspended player.
  lease_.record_contact(
      std::min(timeline_.get_assembler().get_played_origin_time(), previous_tick_time) -
      subscription_timeout);
  lease_.record_suspension(now, now - previous_tick_time);
  if (!lease_.end_if_expired(now)) return false;
  restart_discovery();
  return true;
}

void EdgeClient::add_playback_report(TimePoint now, EdgeConnection& edge, PlayerUpdate& update) {
  update.totals = get_reporter().get_totals();
  // A handshake keeps only its latest updates, so the counts wait for its end.
  if (edge.has_keys()) {
    if (std::exchange(report_site_id_, edge.site.id) != edge.site.id)
      base_totals_ = reported_totals_;
    set_playback_counts(update, subtract_totals(update.totals, base_totals_));
    reported_totals_ = update.totals;
    report_send_time_ = update.send_time;
  } else {
    update.totals = reported_totals_;
  }
  update.switch_reason = static_cast<std::uint32_t>(timeline_.get_counters().switch_reason);
  if (lease_.is_active()) update.session_age = lease_.get_stream_age(now);
  update.max_delay = get_reporter().take_max_delay();
}

bool EdgeClient::can_advance_update(TimePoint now, const EdgeConnection& edge, Duration advance) {
  return edge.is_home && edge.is_lease_confirmed && !edge.is_awaiting_status &&
         now + advance >= edge.next_request_time;
}

bool EdgeClient::is_update_imminent(TimePoint now) const {
  return can_advance_update(now, edges_.get_current(), max_tick_interval);
}

void EdgeClient::send_update(TimePoint now, EdgeConnection& edge,
                             std::optional<RepairRequest> repair) {
  PlayerUpdate update{.send_time = std::max(now.time_since_epoch(), Duration{1}),
                      .is_home = edge.is_home,
                      .lease = edge.is_lease_confirmed ? Bytes{} : lease_.get_bytes(),
                      .is_discovery_complete = is_discovery_complete_,
                      .fog_stripe_count = fog_stripe_count_,
                      .direct_mask = edge.requested_mask,
                      .is_urgent = edge.is_urgent,
                      .is_edge_only = config_.is_edge_only,
                      .needs_start = !timeline_.get_assembler().is_started(),
                      .missing_key_id = timeline_.get_stream().get_missing_key_id(),
                      .newest_key_id = timeline_.get_stream().get_newest_key_id(),
                      .site_list = sites_.get_site_list().get_progress()};
  for (const EdgeConnection& other : edges_) {
    if (&other != &edge) update.other_direct_count += count_stripes(other.granted_mask);
    update.is_queued_elsewhere |=
        !lease_.is_active() && &other < &edge && other.is_established() && !other.is_silent(now);
  }
  update.match = match_;
  // After the end of the match, only the lease entitles the player to the key.
  if (update.missing_key_id) update.lease = lease_.get_bytes();
  if (edge.is_home) {
    add_playback_report(now, edge, update);
    update.lost_stripe_count = std::exchange(lost_stripe_count_, 0);
    if (update.lost_stripe_count > 0) update.lost_node_id = timeline_.get_fog().get_lost_node_id();
    update.step_down_sequence = step_down_sequence_;
    update.secondary_stripe_count = timeline_.get_fog().get_supply().secondary_count;
  }
  update.report = get_reporter().make_report(now, {edge.site.id, edge.is_home, edge.is_silent(now)},
                                             lease_.is_active());
  if (update.report) update.report->has_cdn = config_.has_cdn || has_overflow_url_;
  // An edge that has restarted must grant again what the player relies on.
  update.is_optional = edge.is_optional =
      planner_.is_optional() && (edge.is_lease_confirmed || edge.granted_mask == 0);
  update.is_rejoining = lease_.has_ended();
  start_time_ = std::min(start_time_, now);
  update.queue_ticket = lease_.get_queue_ticket();
  update.is_first_join = !lease_.is_active() && !lease_.has_ended();
  if (update.is_first_join) {
    update.running_duration = now - start_time_;
    update.has_log_position = timeline_.get_log().has_position();
    update.queue_lease = lease_.get_queue_bytes();
  }
  update.index_requests = timeline_.make_index_requests();
  update.player_id = player_id_;
  update.track_id = timeline_.get_stream().get_track_id();
  update.catalog_version = catalog_.get_catalog().version;
  update.nat_type = nat_type_;
  update.stream_name = config_.stream_name;
  update.max_rate = max_rate_;
  if (!config_.excluded_track_ids.empty())
    update.exclusion = {config_.excluded_track_ids, max_rate_};
  for (const TrackId track_id : config_.excluded_track_ids) {
    const CatalogTrack* track = find_track(get_catalog(), track_id);
    if (track != nullptr && (update.max_rate == Bitrate{} || update.max_rate >= track->mean_rate)) {
      update.max_rate = {track->mean_rate.bits_per_second - 1};
    }
  }
  update.downlink_rate = downlink_rate_;
  update.is_downlink_slow = is_downlink_slow_;
  update.playback_sequence = playback_sequence_;
  if (update.needs_start)
    update.admission_sequence = timeline_.get_current().get_start().get_searched_sequence();
  update.repair = std::move(repair);
  if (const auto separate_repair = shorten_message(update, edge.get_path().get_message_limit()))
    send_with_lease(now, edge, *separate_repair, separate_repair->track_id);
  edge.send_request(now, update);
  if ((edge.requested_mask & ~edge.sent_mask) != 0) edge.growth_time = now;
  edge.sent_mask = edge.requested_mask;
  edge.reported_supply = count_supply();
  edge.is_awaiting_status = true;
  edge.next_request_time =
      now + random_.add_jitter(edge.is_usable(now) ? renewal_interval : failed_edge_interval);
}

}  // namespace fogrelay::player
