#include "roles/edge/players/player_service.h"

#include <algorithm>
#include <utility>

#include "roles/edge/players/repair_service.h"
#include "roles/edge/stream/index_replies.h"
#include "roles/edge/stream/track_status.h"
#include "wire/index_compaction.h"
#include "wire/trusted_keys.h"

namespace fogrelay::edge {
namespace {

// Each tick checks the access of one slice of the sessions with direct stripes.
constexpr PeerIndex access_slice_count = 10;
// For a player that has an offer to step down.
constexpr Duration surge_refusal_duration = 800ms;
// Of the playout deadline. A longer backlog needs capacity that later joins cannot take.
constexpr double short_backlog_ratio = 0.25;
// A longer backlog may wait this long for those of earlier joins.
constexpr Duration max_catch_up_wait = 100ms;

// The capacity that remains for a join's backlog. See journal/first-picture.md.
ByteRate get_catch_up_rate(const Ledger& ledger, bool is_short) {
  const StripeUsage<ByteRate>& rates = ledger.get_rates();
  const ByteRate later_rate = is_short ? ByteRate{} : clamp_to_positive(ledger.get_headroom());
  // What new players cannot get from fog nodes becomes direct stripes, which precede catch-up.
  const ByteRate idle_fog_rate = clamp_to_positive(rates.supply - rates.fog);
  return ledger.get_capacity() - ledger.get_load() -
         std::max(clamp_to_positive(rates.edge_only - rates.direct),
                  rates.unfilled + later_rate - idle_fog_rate);
}

EdgeDemand describe_demand(const EdgeContext& context) {
  const Ledger& ledger = context.ledger;
  ByteRate lowerable_rate;
  for (const auto& [id, track] : context.tracks.get_tracks()) {
    if (!track.has_live_stream() || &track == track.stream->renditions.back()) continue;
    lowerable_rate += ledger.get_stripe_rate(id) * data_stripe_count * ledger.get_lease_count(id);
  }
  return {.player_count = ledger.get_lease_count(),
          .playing_rate = ledger.get_rates().playing,
          .lowerable_rate = lowerable_rate,
          .needed_rate = ledger.get_load() + ledger.get_rates().unfilled,
          .capacity = ledger.get_capacity(),
          .backlog = context.get_excess_backlog()};
}

const std::string& get_stream_name(const EdgeConfig& config, const PlayerUpdate& update) {
  return update.stream_name.empty() && !config.stream_names.empty() ? config.stream_names.front()
                                                                    : update.stream_name;
}

}  // namespace

void PlayerService::handle_message(TimePoint now, PeerIndex peer, const ControlMessage& message) {
  if (!limiter_.accept_message(now, peer, message)) return;
  if (now >= context_.stale_input_end_time)
    context_.surge.add_input_delay(context_.config.get_input_delay());
  if (const RepairRequest* repair = find_repair_request(message)) {
    if (const EdgeTrack* track = context_.tracks.find_track(repair->track_id)) {
      handle_repair_request(context_, sessions_, now, peer, *repair,
                            context_.server.get_peer(peer).is_provisional
                                ? SequenceNumber{}
                                : matches_.get_last_servable_sequence(*track));
    }
  }
  if (const auto* update = std::get_if<PlayerUpdate>(&message)) {
    handle_update(now, peer, *update);
  } else if (const auto* audit = std::get_if<AuditRequest>(&message)) {
    handle_audit_request(context_, sessions_, now, peer, *audit);
  }
}

bool PlayerService::try_use_padding_allowance(TimePoint now, const Address& source) {
  const std::optional<PeerIndex> peer = context_.server.find_peer(source);
  // A padded reply that the egress limit drops would look like a limit of the path.
  if (!peer || context_.paced_network.get_available_size() < 0) return false;
  EdgeSession& session = sessions_.get_session(*peer);
  return session.has_lease() && session.padded_reply_bucket.try_consume_tokens(now, 1);
}

void PlayerService::handle_close(PeerIndex peer) {
  for (auto& [track_id, peers] : seeking_peers_) peers.erase(peer);
  announced_peers_.erase(peer);
  real_queued_peers_.erase(peer);
  switcher_.remove_player(peer);
  sessions_.detach_session(peer);
}

bool PlayerService::authorize_without_catalog(TimePoint now, PeerIndex peer,
                                              const PlayerUpdate& update) {
  if (!catalog_.get_catalog().streams.empty() || !update.is_first_join || has_match_ended(update))
    return false;
  const std::string& name = get_stream_name(context_.config, update);
  const MatchId match = context_.config.get_current_match(derive_stream_id(name));
  // Any other name may be that of a later match, which needs a token that is valid then.
  const bool is_known =
      !name.empty() &&
      (std::ranges::count(context_.config.stream_names, name) > 0 || match.serial > 0);
  return is_known && context_.server.authorize_peer(now, peer, match.stream_id,
                                                    update.queue_lease) == MatchAccess::granted;
}

const EdgeTrack* PlayerService::resolve_track(TimePoint now, PeerIndex peer,
                                              const PlayerUpdate& update) {
  const EdgeTrack* track = context_.tracks.find_track(update.track_id);
  const Catalog& catalog = catalog_.get_catalog();
  StreamError error = StreamError::none;
  if (track != nullptr && update.is_first_join) {
    if (const CatalogStream* stream = find_stream(catalog, update.stream_name)) {
      track = context_.tracks.find_track(stream->renditions.front().id);
    } else if (!update.stream_name.empty()) {
      track = nullptr;
      if (!catalog.streams.empty()) error = StreamError::unknown;
    }
  }
  const bool awaits_catalog = authorize_without_catalog(now, peer, update);
  std::optional<StreamError> refusal = error;
  if (has_match_ended(update)) {
    sessions_.apply_event(now, peer, event::Dequeue{});
    // An edge that is catching up may have missed `start-match`. A player that names its match
    // can tell that from the serial.
    if (update.match || !context_.server.get_peer(peer).is_provisional)
      refusal = StreamError::ended;
  } else if (track != nullptr && update.is_leaving) {
    return track;
  } else if (const CatalogStream* successor = find_successor_stream(update)) {
    const std::uint64_t stream_id = derive_stream_id(successor->name);
    const MatchAccess access = context_.server.authorize_peer(now, peer, stream_id, update.lease);
    if (access == MatchAccess::granted) {
      switcher_.offer_live_track(now, peer, update, stream_id);
      // A player that rejoins needs the catalog for its switch, which the refusal below has.
      const EdgeTrack* known = sessions_.find_track(now, peer, update.track_id, {});
      if (known != nullptr && !update.is_rejoining) return known;
    } else {
      refusal = refuse_update(now, peer, update, stream_id, access);
    }
  } else if (track != nullptr) {
    const MatchAccess access = sessions_.authorize_track(
        now, peer, *track, update.lease.empty() ? update.queue_lease : update.lease);
    if (access == MatchAccess::granted) {
      if (track->has_stopped_unseen() && update.is_home)
        switcher_.offer_live_track(now, peer, update, track->stream->id);
      return track;
    }
    if (track->stream != nullptr)
      refusal = refuse_update(now, peer, update, track->stream->id, access);
  }
  if (!refusal) return nullptr;
  EdgeStatus status{.echoed_send_time = update.send_time,
                    .retry_after = waiting_retry_interval,
                    .is_unavailable = true,
                    .track_id = update.track_id,
                    .catalog = send_catalog_pages(peer, update.catalog_version),
                    .stream_error = *refusal};
  if (*refusal == StreamError::ended) {
    add_match_end(update, status);
    status.origin_silence = now - context_.origin_answer_time;
    if (const EdgeTrack* own_track = context_.tracks.find_track(update.track_id))
      add_key_of_ended_match(context_, peer, *own_track, update, status);
  }
  if (awaits_catalog)
    status.lease = issue_queue_lease(context_.config, now, context_.server.get_peer(peer));
  const std::vector<IndexRequest> requests = complete_index_requests(update, status);
  add_index_updates(context_, peer, requests, status);
  compact_index_updates(requests, status);
  context_.send_message(peer, status);
  PlayerUpdate counts = update;
  remove_received_counts(counts, sessions_.get_session(peer).received_totals);
  report_sample(now, peer, counts, status, track, /*is_refused=*/true);
  return nullptr;
}

void PlayerService::follow_matches(TimePoint now) {
  std::map<const EdgeStream*, bool> may_admit_by_stream;  // Its live renditions decide for all.
  for (auto& [id, track] : context_.tracks.get_tracks()) {
    const auto [entry, is_new] = may_admit_by_stream.try_emplace(track.stream);
    if (is_new || !track.has_live_stream()) entry->second = matches_.may_admit(track);
    track.may_admit = entry->second;
    release_stripes_of_earlier_match(now, track);
  }
}

void PlayerService::release_stripes_of_earlier_match(TimePoint now, const EdgeTrack& track) {
  const std::optional<MatchId> match = matches_.find_match(track);
  if (!match) return;
  MatchId& served_match = served_matches_.try_emplace(track.id, *match).first->second;
  // An edge that has missed a whole match serves that match's last chunks in the next break.
  if (std::exchange(served_match, *match).get_match() == match->get_match()) return;
  for (const PeerIndex peer : sessions_.list_direct_peers()) {
    if (sessions_.get_session(peer).track == &track) sessions_.release_direct_stripes(now, peer);
  }
}

MatchId PlayerService::get_match(const PlayerUpdate& update) const {
  const EdgeTrack* track = context_.tracks.find_track(update.track_id);
  if (!update.is_first_join && track != nullptr && track->stream != nullptr && !track->is_stopped)
    return context_.index->get_match(track->stream->id);
  const Catalog& catalog = catalog_.get_catalog();
  const CatalogStream* stream = update.is_first_join
                                    ? find_stream(catalog, update.stream_name)
                                    : find_stream_of_track(catalog, update.track_id);
  return context_.index->get_match(derive_stream_id(
      stream != nullptr ? stream->name : get_stream_name(context_.config, update)));
}

void PlayerService::add_match_end(const PlayerUpdate& update, EdgeStatus& status) const {
  status.match = get_match(update);
  const EdgeTrack* track = context_.tracks.find_track(update.track_id);
  if (track == nullptr || !update.match) return;
  const SequenceNumber last_sequence = context_.index->find_last_chunk(track->id, *update.match);
  status.latest_sequence = last_sequence;
  status.expired_sequence = std::min(last_sequence, track->store.get_expired_sequence());
}

std::vector<IndexRequest> PlayerService::complete_index_requests(const PlayerUpdate& update,
                                                                 const EdgeStatus& status) const {
  std::vector<IndexRequest> requests = update.index_requests;
  const Catalog& catalog = catalog_.get_catalog();
  const CatalogStream* stream = find_stream(catalog, get_stream_name(context_.config, update));
  if (status.stream_error == StreamError::ended && update.match && stream != nullptr &&
      find_stream_of_track(catalog, update.track_id) == nullptr) {
    requests.push_back({.track_id = stream->renditions.front().id, .position = live_position});
  }
  return requests;
}

const CatalogStream* PlayerService::find_successor_stream(const PlayerUpdate& update) const {
  const EdgeTrack* track = context_.tracks.find_track(update.track_id);
  const Catalog& catalog = catalog_.get_catalog();
  return (track == nullptr || track->stream == nullptr) && update.is_home &&
                 !update.is_first_join && catalog.version >= update.catalog_version
             ? find_stream(catalog, update.stream_name)
             : nullptr;
}

std::optional<StreamError> PlayerService::refuse_update(TimePoint now, PeerIndex peer,
                                                        const PlayerUpdate& update,
                                                        std::uint64_t stream_id,
                                                        MatchAccess access) {
  sessions_.apply_event(now, peer, event::Dequeue{});
  if (update.is_first_join) {
    if (access == MatchAccess::needs_token) {
      // The next handshake verifies the player's present token, and names the cause of a denial.
      context_.server.request_token(now, peer);
      return std::nullopt;
    }
  } else {
    const std::optional<MatchId>& match = context_.server.get_peer(peer).match;
    const EdgeTrack* own_track = sessions_.get_session(peer).track;
    const bool is_own_track = own_track != nullptr && own_track->id == update.track_id;
    if (is_own_track) sessions_.apply_event(now, peer, event::End{});
    // The player has missed the end of its match, or its track now carries another stream. Fog
    // nodes would sustain it, so it must end its session and join again.
    if (is_own_track || access == MatchAccess::needs_token || !match ||
        match->stream_id == stream_id ||
        context_.tracks.find_live_stream(match->stream_id) == nullptr) {
      return StreamError::ended;
    }
  }
  context_.server.record_forbidden_stream(now, peer);
  return StreamError::forbidden;
}

bool PlayerService::has_access(TimePoint now, PeerIndex peer) {
  return sessions_.authorize_track(now, peer, *sessions_.get_session(peer).track) ==
         MatchAccess::granted;
}

bool PlayerService::is_stream_removed(TrackId track_id) const {
  const EdgeTrack* track = context_.tracks.find_track(track_id);
  return track != nullptr && track->stream != nullptr && track->is_stopped &&
         find_stream(catalog_.get_catalog(), track->stream->name) == nullptr;
}

bool PlayerService::is_stream_replaced(const PlayerUpdate& update) const {
  if (update.is_first_join || catalog_.get_catalog().version < update.catalog_version) return false;
  const EdgeTrack* track = context_.tracks.find_track(update.track_id);
  if (track == nullptr || track->stream == nullptr) return false;
  if (update.match && update.match->stream_id != track->stream->id) return true;
  return update.stream_name.empty() ? is_stream_removed(update.track_id)
                                    : track->stream->name != update.stream_name;
}

bool PlayerService::has_match_ended(const PlayerUpdate& update) const {
  if (update.is_leaving) return false;
  if (is_stream_replaced(update)) return true;
  const MatchId match = get_match(update);
  return is_break(match) || (update.match && update.match->stream_id == match.stream_id &&
                             update.match->serial < match.serial);
}

void PlayerService::handle_update(TimePoint now, PeerIndex peer, const PlayerUpdate& message) {
  PlayerUpdate update = message;
  // An edge without a catalog must still adopt leases.
  if (catalog_.get_catalog().streams.empty() &&
      context_.tracks.get_tracks().size() <= max_track_count &&
      sessions_.is_lease_valid(now, peer, update.lease)) {
    context_.tracks.add_track(update.track_id);
  }
  const EdgeTrack* track = resolve_track(now, peer, update);
  if (track == nullptr || !sessions_.attach_session(now, peer, update)) return;
  EdgeSession& session = sessions_.get_session(peer);
  announced_peers_.erase(peer);
  remove_received_counts(update, session.received_totals);
  if (update.is_leaving) {
    update.fog_stripe_count = session.fog_stripe_count;
    update.other_direct_count = session.other_direct_count;
    EdgeStatus status{.is_admitted = true, .track_id = session.track->id};
    status.direct_mask = session.direct_mask;
    report_sample(now, peer, update, status, session.track);
    const bool has_ended = matches_.is_in_break(*track);
    return sessions_.handle_leave(now, peer, update.may_restart && !has_ended);
  }
  session.is_first_join = update.is_first_join;
  if (update.is_first_join || update.is_rejoining)
    sessions_.apply_event(now, peer, make_join_event(now));
  if (!session.is_first_join || !session.has_lease()) switcher_.set_track(now, peer, *track);
  RenditionExclusion exclusion = get_exclusion(update);
  session.max_rate = exclusion.max_rate;
  session.excluded_track_ids = std::move(exclusion.track_ids);
  session.pacing_rate =
      context_.server.get_peer(peer).is_reliable() ? Bitrate{} : update.downlink_rate;
  session.playback_sequence = update.playback_sequence;
  session.match = update.match;
  session.join_match = context_.server.get_peer(peer).match;
  session.join_class = get_join_class(update, context_.server.get_peer(peer));
  if (!update.is_rejoining) sessions_.adopt_lease(now, peer, *session.track, update.lease);
  const bool is_provisional = context_.server.get_peer(peer).is_provisional;
  if (is_provisional) update.direct_mask &= session.direct_mask;
  const bool is_outsider = !session.has_lease() && !is_provisional &&
                           !context_.rollout.admits_account(context_.server.get_peer(peer).id);
  if (session.has_lease() || !update.is_home || is_provisional || is_outsider) {
    sessions_.apply_event(now, peer, event::Dequeue{});
  } else {
    queue_.add_player(now, peer, update);
    if (!is_rehearsal_viewer(context_.server.get_peer(peer).id)) real_queued_peers_.insert(peer);
    if (queue_.find_next_player(now) == peer) admit_player(now, peer);
  }

  sessions_.apply_event(now, peer, event::Update{});
  if (session.has_lease()) update_supply(now, peer, update);
  switcher_.apply_limits(now, peer);
  EdgeStatus status = sessions_.make_status(now, peer);
  status.echoed_send_time = update.send_time;
  // Its time on the CDN must not become skips.
  status.is_outside_rollout |= is_outsider && (update.is_rejoining || update.has_log_position);
  // A waiting player needs the catalog for its menus, and for the format of the CDN's stream.
  if (session.has_lease() || update.is_home)
    status.catalog = send_catalog_pages(peer, update.catalog_version);
  if (session.has_lease()) add_keys(context_, peer, *session.track, update, status);
  if (session.is_queued()) status.queue_ticket = queue_.make_ticket(session, update);
  if (session.is_queued() && !status.is_unavailable)
    status.referral_site_id = queue_.take_referral(session);
  status.has_request_surge = context_.surge.has_surge(now);
  status.has_starved_players =
      context_.ledger.get_starved_count() > 0 || renditions_.needs_direct_stripes(now);
  if (update.is_urgent) status.free_stripe_count = allocator_.count_free_stripes(peer);
  if (!status.lease.empty() && !update.match) status.match = matches_.find_match(*session.track);
  add_index_updates(context_, peer, update.index_requests, status);
  compact_index_updates(update.index_requests, status);
  context_.send_message(peer, status);
  switcher_.send_switch(now, peer);
  report_sample(now, peer, update, status, session.track);
}

void PlayerService::report_sample(TimePoint now, PeerIndex peer, const PlayerUpdate& update,
                                  const EdgeStatus& status, const EdgeTrack* track,
                                  bool is_refused) {
  if (!context_.config.observe_player) return;
  EdgeSession& session = sessions_.get_session(peer);
  // A modified player must not count as a further viewer with each update.
  if (session.sampled_player_id == 0) session.sampled_player_id = update.player_id;
  if (session.sampled_player_id != update.player_id) return;
  const Peer& viewer = context_.server.get_peer(peer);
  // A refusal causes a skip within the deadline, and the next update reports that.
  const TimePoint oldest_time = now - 3 * context_.settings.playout_deadline;
  context_.config.observe_player(
      now,
      {viewer.id, viewer.address.transport, track != nullptr ? track->mean_rate : Bitrate{}, update,
       status,
       session.downlink_refusal_time > oldest_time && session.capacity_refusal_time <= oldest_time,
       viewer.address,
       track != nullptr && track->stream != nullptr ? track->stream->name
                                                    : get_stream_name(context_.config, update),
       context_.tracks.get_largest_track().meter.get_planning_cost().chunk_interval, is_refused,
       !is_rehearsal_viewer(viewer.id) && !context_.rollout.admits_account(viewer.id),
       now < context_.stale_input_end_time});
}

void PlayerService::update_supply(TimePoint now, PeerIndex peer, const PlayerUpdate& update) {
  EdgeSession& session = sessions_.get_session(peer);
  const Demand demand = !session.is_streaming() || update.is_urgent ? Demand::urgent_grant
                        : update.is_optional                        ? Demand::optional_grant
                                                                    : Demand::ordinary_grant;
  session.is_home = update.is_home;
  session.needs_start = update.needs_start;
  session.is_downlink_slow = update.is_downlink_slow && update.downlink_rate != Bitrate{};
  // A player that is about to switch down gives up its sources, and reports that it lacks nothing.
  const bool is_leaving_track =
      session.track->has_live_stream() &&
      limit_track(*session.track, session.max_rate, session.excluded_track_ids)->mean_rate <
          session.track->mean_rate;
  if (!session.is_settling(now))
    context_.surge.add_lost_stripes(update.lost_stripe_count, update.lost_node_id);
  session.fog_stripe_count =
      std::min(update.fog_stripe_count,
               is_leaving_track ? session.fog_stripe_count : max_stripes_per_player);
  const std::uint32_t primary_count =
      update.fog_stripe_count - std::min(update.secondary_stripe_count, update.fog_stripe_count);
  // A player on a narrow line leaves its fog nodes in a switch.
  session.source_count = static_cast<std::uint8_t>(
      update.downlink_rate == Bitrate{} ? std::min(primary_count, data_stripe_count) : 0);
  session.other_direct_count = std::min(update.other_direct_count, data_stripe_count);
  sessions_.update_reservations(now, peer);
  const StripeMask mask = update.direct_mask & all_data_stripes_mask;
  const bool is_increase = count_stripes(mask) > count_stripes(session.direct_mask);
  if (is_increase && update.step_down_sequence.is_set() && !update.is_optional &&
      context_.surge.is_loss_excessive(now, count_missing_stripes(update.fog_stripe_count))) {
    switcher_.offer_step_down(now, peer);
  }
  if (is_increase && switcher_.has_offered_step_down(now, peer, update.step_down_sequence)) {
    session.refusal_end_time = now + surge_refusal_duration;
  } else {
    allocator_.request_stripes(now, peer, mask, demand);
  }
  if (update.is_discovery_complete &&
      (std::exchange(session.is_searching, false) || !session.is_streaming())) {
    sessions_.apply_event(now, peer, event::CompleteDiscovery{});
    sessions_.update_reservations(now, peer);
    if (session.is_home)
      join_classes_.record_search(now, session.join_class, update.fog_stripe_count);
  }
  if (session.needs_start) choose_start(now, peer, update.admission_sequence);
  if (session.is_home) playback_.add_update(now, peer, update);
  // An update that has waited in the socket does not show that its player still runs.
  if (now >= context_.stale_input_end_time) session.stream_evidence.add_update(now, update);
}

void PlayerService::push_chunk(TimePoint now, const ChunkHeader& header) {
  // A player logs each chunk that an edge has named, so no edge names one of a break.
  const EdgeTrack& track = *context_.tracks.find_track(header.track_id);
  release_stripes_of_earlier_match(now, track);
  if (header.sequence > matches_.get_last_servable_sequence(track)) return;
  switcher_.push_chunk(now, header);
  if (header.random_access_offset) {
    for (const PeerIndex peer : std::exchange(seeking_peers_[header.track_id], {})) {
      EdgeSession& session = sessions_.get_session(peer);
      if (!session.needs_start || session.track->id != header.track_id) continue;
      session.start_sequence = header.sequence;
      announce_status(now, peer);
    }
  }
  const std::vector<DirectGrant>& grants = sessions_.get_direct_grants();
  for (PeerIndex peer = 0; peer < grants.size(); ++peer) {
    const auto [mask, track_id, burst_count] = grants[peer];
    if (mask == 0 || track_id != header.track_id) continue;
    // A new epoch may start with a content key that the player lacks, and could request too late.
    if (header.sequence.get_index() == 0) announce_status(now, peer);
    push_stripes(now, {peer, {track_id, header.sequence}, mask});
  }
}

// A whole chunk would overflow the queue of a line that is only just fast enough.
void PlayerService::push_stripes(TimePoint now, PacedStripes stripes) {
  const DirectGrant& grant = sessions_.get_direct_grants()[stripes.peer];
  if (grant.track_id != stripes.chunk_id.track_id) return;
  stripes.mask &= grant.mask;
  const StripeMask mask = take_stripes(stripes.mask, grant.burst_count);
  if (mask == grant.mask && mask != 0)
    return context_.queue.add_stripes(stripes.peer, stripes.chunk_id, mask, Delivery::direct);
  if (mask != 0) context_.queue.add_paced_stripes(stripes.peer, stripes.chunk_id, mask);
  stripes.mask &= ~mask;
  if (stripes.mask != 0) paced_stripes_.emplace_back(now + pacing_interval, stripes);
}

void PlayerService::run_tick(TimePoint now) {
  for (; !paced_stripes_.empty() && paced_stripes_.front().first <= now; paced_stripes_.pop_front())
    push_stripes(paced_stripes_.front().first, paced_stripes_.front().second);
  check_access_slice(now);
  follow_matches(now);
  context_.surge.run_tick(now, describe_demand(context_));
  switcher_.offer_step_downs(now);
  while (const std::optional<PeerIndex> peer = queue_.find_next_player(now)) {
    // The player may have queued before the match ended, or before the catalog named its stream.
    if (!has_access(now, *peer)) {
      sessions_.apply_event(now, *peer, event::Dequeue{});
      continue;
    }
    admit_player(now, *peer);
    announce_status(now, *peer);
    announced_peers_.insert(*peer);
  }
}

void PlayerService::check_access_slice(TimePoint now) {
  access_slice_index_ = (access_slice_index_ + 1) % access_slice_count;
  const std::vector<DirectGrant>& grants = sessions_.get_direct_grants();
  for (PeerIndex peer = access_slice_index_; peer < grants.size(); peer += access_slice_count) {
    if (grants[peer].mask != 0 && !has_access(now, peer))
      sessions_.release_direct_stripes(now, peer);
  }
}

void PlayerService::run_maintenance(TimePoint now) {
  sessions_.remove_expired(now);
  allocator_.shed_load(now);
  renditions_.plan_switches(now, queue_.get_admissible_count());
  for (const PeerIndex peer : announced_peers_) announce_status(now, peer);
  context_.rollout.set_real_viewer_waiting(now, is_real_viewer_waiting());
  join_classes_.measure_growth(now);
  playback_.advance_time(now);
}

bool PlayerService::is_real_viewer_waiting() {
  // It stops at the first waiting viewer, so a long queue costs nothing.
  while (!real_queued_peers_.empty()) {
    const EdgeSession& session = sessions_.get_session(*real_queued_peers_.begin());
    if (session.is_queued() && session.track->has_live_stream())
      return context_.ledger.get_budget(Demand::join).reason != BudgetReason::frozen;
    real_queued_peers_.erase(real_queued_peers_.begin());
  }
  return false;
}

void PlayerService::admit_player(TimePoint now, PeerIndex peer) {
  EdgeSession& session = sessions_.get_session(peer);
  queue_.record_admission(now, peer);
  renditions_.admit_player(now, peer);
  sessions_.apply_event(now, peer, event::Admit{now});
  session.is_home = session.needs_start = true;
  session.has_switched = false;
  session.join_match = context_.server.get_peer(peer).match;
  session.lease_issuer.player_id = session.key.value().player_id;
  session.lease_issuer.start_time = context_.config.get_wall_time(now);
  session.stream_evidence = {};
  sessions_.update_reservations(now, peer);
  choose_start(now, peer, {});
  ++admitted_count_;
}

event::Join PlayerService::make_join_event(TimePoint now) const {
  return {now, context_.ledger.get_budget(Demand::join).reason != BudgetReason::capacity};
}

void PlayerService::choose_start(TimePoint now, PeerIndex peer, SequenceNumber admission_sequence) {
  EdgeSession& session = sessions_.get_session(peer);
  // A player that sends `admission_sequence` has declined any earlier start as too old.
  if (!admission_sequence.is_set() &&
      session.start_sequence > session.track->store.get_expired_sequence()) {
    return;
  }
  if (admission_sequence.is_set()) {
    session.start_sequence = session.track->store.find_start_after(admission_sequence);
  } else {
    const SequenceNumber start = session.track->store.choose_start_sequence(now);
    const bool is_usable = start.is_set() && !matches_.precedes_match(*session.track, start) &&
                           reserve_catch_up(now, *session.track, start);
    session.start_sequence = is_usable ? start : SequenceNumber{};
  }
  if (!session.start_sequence.is_set()) seeking_peers_[session.track->id].insert(peer);
}

bool PlayerService::reserve_catch_up(TimePoint now, const EdgeTrack& track, SequenceNumber start) {
  // The requests for a backlog would take the CPU time that admitted players' repairs lack.
  if (context_.queue.lacks_cpu_time() || context_.queue.get_cpu_shortage().is_active(now) ||
      context_.surge.has_surge(now)) {
    return false;
  }
  const ChunkStore::ChunkMap& chunks = track.store.get_chunks();
  const Duration backlog = std::distance(chunks.lower_bound(start), chunks.end()) *
                           track.meter.get_planning_cost().chunk_interval;
  const bool is_short =
      backlog <= scale_duration(context_.settings.playout_deadline, short_backlog_ratio);
  // Long backlogs that saturate the edge delay the searches of other joins, and with them the next
  // admissions.
  if (!is_short &&
      (queue_.get_admissible_count() > 0 || catch_up_end_time_ > now + max_catch_up_wait)) {
    return false;
  }
  const double spare_stripe_count =
      get_catch_up_rate(context_.ledger, is_short) / context_.ledger.get_stripe_rate(track.id);
  if (spare_stripe_count < 1) return false;
  const TimePoint end_time = std::max(now, catch_up_end_time_) +
                             scale_duration(backlog, data_stripe_count / spare_stripe_count);
  if (end_time - now > context_.settings.playout_deadline / 2) return false;
  catch_up_end_time_ = end_time;
  return true;
}

Bytes PlayerService::send_catalog_pages(PeerIndex peer, SequenceNumber peer_version) {
  for (const CatalogPage& page : catalog_.get_pages(peer_version))
    context_.send_message(peer, page);
  return catalog_.get_update(peer_version);
}

void PlayerService::announce_status(TimePoint now, PeerIndex peer) {
  const auto* offered = std::get_if<state::Offered>(&sessions_.get_session(peer).state);
  if (offered != nullptr && is_offer_void(offered->offer, make_join_event(now))) return;
  const EdgeSession& session = sessions_.get_session(peer);
  // has_access would authorize the session of an ended match for the next one.
  const std::optional<MatchId> match = matches_.find_match(*session.track);
  if (match && (is_break(*match) || !session.get_match(match).value().covers_match(*match))) return;
  if (!has_access(now, peer)) return;
  EdgeStatus status = sessions_.make_status(now, peer);
  // A repeated first join confirms the admission, although no status may have reached the player.
  if (!session.is_confirmed() || session.is_first_join)
    status.catalog = send_catalog_pages(peer, {});
  add_keys(context_, peer, *session.track, {}, status);
  if (!status.lease.empty()) status.match = match;
  context_.send_message(peer, status);
}

void PlayerService::collect_metrics(MetricSink& sink) const {
  const Ledger& ledger = context_.ledger;
  const ByteRate slot_rate = ledger.get_stripe_rate(context_.tracks.get_largest_track().id);
  renditions_.collect_metrics(sink);
  sink.add_metric("edge_players_admitted", "Players whose lease this edge counts.",
                  ledger.get_lease_count());
  sink.add_count("edge_players_held", "Players out of contact whose bandwidth this edge holds.",
                 sessions_.get_held_count());
  sink.add_count("edge_players_waiting", "Players that wait for admission, each at its first edge.",
                 queue_.get_waiting_count());
  sink.add_metric("edge_players_starved", "Admitted players that were refused stripes they lack.",
                  ledger.get_starved_count());
  sink.add_count("edge_join_limit",
                 "What limits joins: 0 capacity, 1 backlog, 2 unavailable, 3 warming up, 4 frozen, "
                 "5 admitted players lack bandwidth, 6 CPU time.",
                 static_cast<int>(context_.ledger.get_budget(Demand::join).reason));
  sink.add_count("edge_admissions_total", "Leases issued to new players.", admitted_count_);
  sink.add_count("edge_refusals_total", "Refusals of stripes that no other edge could supply.",
                 allocator_.get_refusal_count());
  sink.add_metric("edge_direct_stripes", "Stripes pushed straight to players.",
                  ledger.get_rates().direct / slot_rate);
  sink.add_metric("edge_player_fog_stripes", "Stripes that this edge's players get from fog nodes.",
                  ledger.get_rates().fog / slot_rate);
  playback_.collect_metrics(sink);
}

}  // namespace fogrelay::edge
