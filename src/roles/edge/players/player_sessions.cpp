#include "roles/edge/players/player_sessions.h"

#include <utility>

#include "roles/edge/stream/track_status.h"
#include "wire/credentials.h"
#include "wire/overflow_url.h"

namespace fogrelay::edge {
namespace {

constexpr Duration rejoin_priority_duration = 4h;  // After the lease's expiry.
// Players report skips with their renewals, so an overload may be this much older than it seems.
constexpr Duration overload_detection_delay = 500ms;
constexpr Duration unavailable_duration = 1200ms;
constexpr double control_stripe_count = 0.5;  // A player's control replies count towards its limit.
constexpr double min_repair_stripe_count = 0.5;
constexpr double max_silent_share = 0.03;
// How long after the start of a player its predecessor's last message may arrive. A viewer who
// changes devices may start the second before stopping the first.
constexpr Duration max_renewal_overlap = 1s;
constexpr Duration max_leave_overlap = 6s;

bool is_silent_session(TimePoint now, const EdgeSession& session) {
  return session.is_confirmed() && session.is_home && now - session.renewal_time > renewal_timeout;
}

// What the player's line carries in pacing_interval, and at least the stream's own rate.
std::uint8_t count_burst_stripes(const EdgeSession& session) {
  if (session.pacing_rate == Bitrate{}) return data_stripe_count;
  const double rate_ratio = ByteRate{session.pacing_rate.get_bytes_per_second()} /
                            std::max(ByteRate{1}, session.track->get_stream_rate());
  const double chunk_share =
      std::max(1.0, rate_ratio) * to_seconds(pacing_interval) /
      to_seconds(session.track->meter.get_planning_cost().chunk_interval + 1us);
  return static_cast<std::uint8_t>(std::ceil(data_stripe_count * std::min(1.0, chunk_share)));
}

// True if the player's ceiling or line keeps it below `admitted_track`, and its switch is complete.
bool is_self_limited(const EdgeSession& session, const EdgeTrack& admitted_track) {
  if (session.track == &admitted_track || session.is_switching(session.renewal_time)) return false;
  // A limit of lowest_rate reports a shortage.
  return (session.max_rate > lowest_rate && session.max_rate < admitted_track.mean_rate) ||
         std::ranges::count(session.excluded_track_ids, admitted_track.id) > 0;
}

std::string get_overflow_url(const EdgeContext& context, TimePoint now, PeerIndex peer,
                             const EdgeStream* stream) {
  return create_overflow_url(
      context.overflow_url,
      {stream != nullptr ? std::string_view{stream->name} : "", context.tracks.get_stream_count(),
       context.config.get_wall_time(now), context.settings.key_rotation_interval,
       stream != nullptr ? context.config.get_current_match(stream->id).serial : 0,
       context.server.get_peer(peer).id},
      *context.config.keys);
}

}  // namespace

EdgeSession& PlayerSessions::get_session(PeerIndex peer) {
  if (peer >= sessions_.size()) {
    sessions_.resize(peer + 1);
    direct_grants_.resize(peer + 1);
  }
  return sessions_[peer];
}

void PlayerSessions::apply_event(TimePoint now, PeerIndex peer, const SessionEvent& event) {
  EdgeSession& session = get_session(peer);
  const bool had_lease = session.has_lease();
  const SessionState previous = std::exchange(session.state, get_next_state(session.state, event));
  if (const auto* entry = std::get_if<state::Queued>(&previous);
      entry != nullptr && (!session.is_queued() || std::holds_alternative<event::Enqueue>(event))) {
    handle_dequeue_(peer, entry->position);
  }
  if (!had_lease || session.has_lease()) return;
  session.is_home = false;
  session.shortfall = Shortfall::none;
  session.supply = {};
  release_direct_stripes(now, peer);
}

MatchAccess PlayerSessions::authorize_track(TimePoint now, PeerIndex peer, const EdgeTrack& track,
                                            ByteView lease) {
  const MatchAccess access = context_.server.authorize_peer(
      now, peer, track.stream != nullptr ? track.stream->id : 0, lease);
  // An edge without a catalog must adopt leases. While it has no chunk, it can disclose nothing.
  const bool is_adoptable = track.stream == nullptr && track.store.get_chunks().empty() &&
                            (get_session(peer).has_lease() || context_.server.get_peer(peer).match);
  return is_adoptable ? MatchAccess::granted : access;
}

EdgeTrack* PlayerSessions::find_track(TimePoint now, PeerIndex peer, TrackId id, ByteView lease) {
  EdgeTrack* track = context_.tracks.find_track(id);
  return track != nullptr && authorize_track(now, peer, *track, lease) == MatchAccess::granted
             ? track
             : nullptr;
}

bool PlayerSessions::attach_session(TimePoint now, PeerIndex peer, const PlayerUpdate& update) {
  EdgeSession& session = get_session(peer);
  if (update.send_time < session.send_time) return false;
  if (!session.key) {
    const PlayerKey key{context_.server.get_peer(peer).id, update.player_id};
    if (const auto other = attached_peers_.find(key); other != attached_peers_.end()) {
      if (update.send_time < sessions_[other->second].send_time) return false;
      context_.server.close_channel(now, other->second);
    }
    if (std::optional<EdgeSession> held = held_sessions_.take_session(key)) {
      session = std::move(*held);
      apply_event(now, peer, event::Reconnect{});
      session.may_overdraw_repairs = context_.server.get_peer(peer).is_reliable();
      direct_grants_[peer] = {session.direct_mask, session.track->id};
    }
    session.key = key;
    attached_peers_[key] = peer;
  }
  if (session.track == nullptr) session.track = context_.tracks.find_track(update.track_id);
  // A repeated first join keeps its admitted track, whose stream may not be the authorized one.
  if (const std::optional<MatchId>& match = context_.server.get_peer(peer).match;
      match && session.has_lease() && session.track->stream != nullptr &&
      session.track->stream->id != match->stream_id && !update.is_leaving) {
    apply_event(now, peer, event::End{});
  }
  session.send_time = update.send_time;
  session.renewal_time = now;
  return true;
}

void PlayerSessions::detach_session(PeerIndex peer) {
  EdgeSession session = std::exchange(get_session(peer), {});
  direct_grants_[peer] = {};
  if (session.is_queued()) handle_dequeue_(peer, session.find_queue_entry()->position);
  if (session.key) attached_peers_.erase(*session.key);
  const bool is_held = session.has_left() ||
                       (session.is_confirmed() &&
                        (session.is_home || session.direct_mask != 0 || session.has_shortfall()));
  if (!session.key || !is_held) return;
  const TimePoint expiry_time =
      session.renewal_time +
      (session.has_left() ? context_.settings.grace_period : get_hold_duration(context_.settings));
  held_sessions_.add_session(std::move(session), expiry_time);
}

void PlayerSessions::handle_leave(TimePoint now, PeerIndex peer, bool may_restart) {
  EdgeSession& session = sessions_[peer];
  const bool is_counted = session.is_home && session.is_confirmed();
  const bool is_held = is_counted && may_restart;
  if (is_counted && !is_held) release_to_successor(session);
  const std::uint32_t fog_count = session.supply.get_usage().stripe_counts.fog;
  Usage held_usage = session.entitlement.get_usage();
  held_usage.stripe_counts = {.held_fog = fog_count, .held_direct = data_stripe_count - fog_count};
  apply_event(now, peer, event::Leave{session.is_home});
  if (is_held) context_.ledger.update_usage(session.entitlement, held_usage);
  context_.server.close_channel(now, peer);
}

void PlayerSessions::release_to_successor(const EdgeSession& session) {
  const auto get_stream_rate = [&](const Reservation& reservation) {
    const Usage& usage = reservation.get_usage();
    return context_.ledger.get_stripe_rate(usage.track_id) * usage.weight *
           (usage.stripe_counts.playing + usage.stripe_counts.entitled +
            usage.stripe_counts.held_fog + usage.stripe_counts.held_direct);
  };
  context_.ledger.add_successor_rate(
      std::max(get_stream_rate(session.supply), get_stream_rate(session.entitlement)));
}

std::optional<EdgeSession> PlayerSessions::take_session(TimePoint now, std::uint64_t viewer_id,
                                                        const SessionPredicate& is_match) {
  for (auto entry = attached_peers_.lower_bound({viewer_id});
       entry != attached_peers_.end() && entry->first.viewer_id == viewer_id; ++entry) {
    if (!is_match(sessions_[entry->second])) continue;
    context_.server.close_channel(now, entry->second);  // The session is then a held one.
    break;
  }
  const EdgeSession* session = held_sessions_.find_session(viewer_id, is_match);
  return session != nullptr ? held_sessions_.take_session(session->key.value()) : std::nullopt;
}

std::optional<JoinPriority> PlayerSessions::take_over_session(TimePoint now, PeerIndex peer,
                                                              TimePoint player_start_time) {
  const std::optional<EdgeSession> predecessor =
      take_session(now, context_.server.get_peer(peer).id, [&](const EdgeSession& session) {
        const Duration overlap = session.renewal_time - player_start_time;
        return session.has_left()
                   ? overlap <= max_leave_overlap
                   : overlap <= max_renewal_overlap && is_silent_session(now, session);
      });
  if (!predecessor) return std::nullopt;
  EdgeSession& successor = sessions_[peer];
  successor.lease_issuer.predecessor_player_id = predecessor->lease_issuer.player_id;
  if (!predecessor->has_left() && takeover_times_.size() < HeldSessions::max_session_count)
    takeover_times_[predecessor->key.value()] = now;
  release_to_successor(*predecessor);
  // An admission ends with its match. The limits of a restart suit a few players, and would
  // overcommit the edges if the whole audience used them.
  if (const std::optional<MatchId>& match = predecessor->match;
      match && !match->covers_match(context_.config.get_current_match(match->stream_id))) {
    return std::nullopt;
  }
  const StripeUsage<std::uint32_t>& counts = predecessor->entitlement.get_usage().stripe_counts;
  const bool is_reserved = predecessor->track->stream == successor.track->stream &&
                           counts.entitled + counts.held_fog + counts.held_direct > 0;
  if (is_reserved) successor.admitted_track_id = get_admitted_track(*predecessor).id;
  // No edge has held direct stripes in place of the fog stripes that the successor cannot use.
  const bool needs_more_egress =
      successor.join_class == JoinClass::edge_only &&
      counts.held_fog + predecessor->supply.get_usage().stripe_counts.fog > 0;
  return is_reserved && !needs_more_egress ? JoinPriority::reserved_restart : JoinPriority::restart;
}

// A predecessor that has renewed since was only out of contact, and has joined again.
void PlayerSessions::end_predecessor(TimePoint now, const Lease& lease) {
  if (lease.predecessor_player_id == 0) return;
  take_session(now, lease.viewer_id, [&](const EdgeSession& session) {
    return session.lease_issuer.player_id == lease.predecessor_player_id && !session.is_home &&
           session.is_confirmed() &&
           context_.config.get_wall_time(session.renewal_time) < lease.start_time;
  });
}

void PlayerSessions::remove_expired(TimePoint now) {
  // A player that stays out of contact for longer ends its lease itself.
  std::erase_if(takeover_times_, [&](const auto& entry) {
    return now - entry.second > 2 * get_hold_duration(context_.settings);
  });
  // If many have fallen silent together, they have more likely moved to another edge than left.
  const bool have_left =
      static_cast<double>(get_held_count()) < max_silent_share * context_.ledger.get_lease_count();
  while (const std::optional<EdgeSession> session = held_sessions_.take_expired_session(now)) {
    if (have_left || session->has_left()) release_to_successor(*session);
  }
}

bool PlayerSessions::is_lease_valid(TimePoint time, PeerIndex peer, ByteView lease) const {
  return !lease.empty() &&
         context_.config.keys->verify_lease(context_.server.get_peer(peer).id, lease,
                                            context_.config.get_wall_time(time));
}

bool PlayerSessions::was_admitted(TimePoint now, PeerIndex peer, ByteView lease) const {
  return is_lease_valid(now - rejoin_priority_duration, peer, lease);
}

void PlayerSessions::read_admitted_track(PeerIndex peer, ByteView lease) {
  const std::optional<Lease> content = context_.config.keys->open_lease(lease);
  get_session(peer).admitted_track_id = content ? std::optional{content->track_id} : std::nullopt;
}

bool PlayerSessions::adopt_lease(TimePoint now, PeerIndex peer, const EdgeTrack& track,
                                 ByteView lease) {
  EdgeSession& session = get_session(peer);
  if (!is_lease_valid(now, peer, lease)) return session.has_lease();
  // Several edges may have admitted the player. Its lease is from the one that it chose.
  read_admitted_track(peer, lease);
  if (!session.has_lease()) {
    const Lease content = parse_lease(lease).value();
    end_predecessor(now, content);
    session.lease_issuer.start_time = content.start_time;
    session.lease_issuer.predecessor_player_id = content.predecessor_player_id;
    apply_event(now, peer, event::AdoptLease{});
    session.track = &track;
    update_reservations(now, peer);
  }
  return true;
}

const EdgeTrack& PlayerSessions::get_admitted_track(const EdgeSession& session) const {
  const EdgeTrack* track =
      context_.tracks.find_track(session.admitted_track_id.value_or(session.track->id));
  return track != nullptr && track->stream == session.track->stream ? *track : *session.track;
}

Usage PlayerSessions::describe_supply(PeerIndex peer, StripeMask direct_mask) const {
  const EdgeSession& session = sessions_[peer];
  Usage usage{.track_id = session.track->id,
              .weight = context_.get_weight(peer),
              .stripe_counts = {.direct = count_stripes(direct_mask)},
              .shortfall = session.shortfall,
              .is_settled = !session.is_settling(session.renewal_time),
              .renewal_time = session.renewal_time,
              .join_class = session.join_class};
  if (!session.has_lease() || !session.is_home) return usage;
  StripeUsage<std::uint32_t>& counts = usage.stripe_counts;
  counts.playing = data_stripe_count;
  if (is_self_limited(session, get_admitted_track(session)))
    counts.limited_playing = data_stripe_count;
  if (session.is_downlink_slow && session.fog_stripe_count >= data_stripe_count) {
    counts.paused = data_stripe_count;
    return usage;
  }
  // Until the player has searched for fog nodes, it may turn out to need every stripe.
  counts.unfilled = count_missing_stripes(
      session.is_streaming() ? session.count_supplied_stripes(direct_mask) : counts.direct);
  if (!session.is_streaming()) return usage;
  counts.owed = session.has_shortfall() ? counts.unfilled : 0;
  counts.fog = std::min(data_stripe_count, session.fog_stripe_count);
  counts.revocable = session.fog_stripe_count - counts.fog;
  counts.redundant = counts.revocable > 0 ? data_stripe_count : 0;
  return usage;
}

void PlayerSessions::update_reservations(TimePoint now, PeerIndex peer) {
  EdgeSession& session = sessions_[peer];
  const std::uint32_t supplied_count = session.count_supplied_stripes(session.direct_mask);
  // A player that stays in contact and has long stopped asking confirms that it lacks nothing.
  if (session.has_shortfall() &&
      (supplied_count >= data_stripe_count ||
       now - session.shortfall_time > get_hold_duration(context_.settings))) {
    session.shortfall = Shortfall::none;
  }
  direct_grants_[peer] = {session.direct_mask, session.track->id, count_burst_stripes(session)};
  session.stream_evidence.set_direct_count(now, count_stripes(session.direct_mask));
  const Usage usage = describe_supply(peer, session.direct_mask);
  context_.ledger.update_usage(session.supply, usage);
  const std::uint32_t entitled_count = usage.stripe_counts.playing;
  context_.ledger.update_usage(
      session.entitlement,
      {get_admitted_track(session).id,
       usage.weight,
       {.edge_only = session.join_class == JoinClass::edge_only ? entitled_count : 0,
        .entitled = entitled_count,
        .limited_entitled = usage.stripe_counts.limited_playing}});

  // The limit is that of the highest rendition, since a switch fetches parts of two.
  const EdgeTrack& top_track = session.track->has_live_stream()
                                   ? *session.track->stream->renditions.front()
                                   : *session.track;
  const double rate_ratio = context_.ledger.get_stripe_rate(session.track->id) /
                            context_.ledger.get_stripe_rate(top_track.id);
  const double chunk_rate =
      1 / to_seconds(top_track.meter.get_planning_cost().chunk_interval + 1us);
  // Extra parity does not count: it comes from the same lossy nodes that make repairs necessary.
  const double repair_stripe_count = std::max(
      min_repair_stripe_count, max_stripes_per_player - control_stripe_count -
                                   std::min(supplied_count, data_stripe_count) * rate_ratio);
  const double burst_chunk_count = 2 + chunk_rate * to_seconds(context_.settings.playout_deadline);
  session.repair_bucket.set_limits(now, repair_stripe_count * chunk_rate,
                                   data_stripe_count * burst_chunk_count);
  session.ordinary_repair_bucket.set_limits(now, small_repair_count * chunk_rate,
                                            data_stripe_count * burst_chunk_count);
}

bool PlayerSessions::try_grant_stripes(TimePoint now, PeerIndex peer, StripeMask mask,
                                       Demand demand, ByteRate kept_rate) {
  EdgeSession& session = sessions_[peer];
  const Usage usage = describe_supply(peer, mask);
  if (!context_.ledger.try_reserve(demand, {&session.supply, 1}, {&usage, 1}, kept_rate))
    return false;
  session.direct_mask = mask;
  update_reservations(now, peer);
  return true;
}

void PlayerSessions::release_direct_stripes(TimePoint now, PeerIndex peer) {
  sessions_[peer].direct_mask = 0;
  update_reservations(now, peer);
}

bool PlayerSessions::is_admitted_in_overload(const EdgeSession& session) const {
  const auto* streaming = std::get_if<state::Streaming>(&session.state);
  return context_.overload_start_time && streaming != nullptr && streaming->is_adopted &&
         session.lease_issuer.start_time >=
             context_.config.get_wall_time(*context_.overload_start_time -
                                           overload_detection_delay);
}

std::vector<PeerIndex> PlayerSessions::list_direct_peers() const {
  std::vector<PeerIndex> peers;
  for (PeerIndex peer = 0; peer < direct_grants_.size(); ++peer) {
    if (direct_grants_[peer].mask != 0) peers.push_back(peer);
  }
  return peers;
}

EdgeStatus PlayerSessions::make_status(TimePoint now, PeerIndex peer) {
  EdgeSession& session = sessions_[peer];
  EdgeStatus status{.is_admitted = session.has_lease(),
                    .is_unavailable = context_.is_unavailable || now < session.move_end_time ||
                                      is_admitted_in_overload(session),
                    .track_id = session.track->id};
  if (status.is_unavailable || now < session.refusal_end_time) {
    status.referral_site_id = context_.referral_site_id;
  }
  // A player logs each chunk that a status names, and an unsolicited one can follow its match.
  const std::optional<MatchId> match = session.get_match(context_.server.get_peer(peer).match);
  const IndexRecord* span = context_.index->get_chain(session.track->id).find_newest_record();
  if (!match || span == nullptr || match->covers_match(span->match)) {
    if (session.has_lease() && session.needs_start) status.start_sequence = session.start_sequence;
    if (session.has_lease() || session.is_rejoining())
      add_stream_position(context_, now, *session.track, status);
  }
  if (!session.has_lease()) {
    status.retry_after = context_.random.add_jitter(waiting_retry_interval);
    status.lease = issue_queue_lease(context_.config, now, context_.server.get_peer(peer));
    status.overflow_url = get_overflow_url(context_, now, peer, session.track->stream);
    return status;
  }
  apply_event(now, peer, event::SendStatus{context_.server.get_peer(peer).is_reliable()});
  status.retry_after = std::max(0us, session.refusal_end_time.value_or(now) - now);
  // The player cannot ask for chunks that this edge has not heard of, so it is told why none come.
  if (context_.is_unavailable)
    status.retry_after = std::max(status.retry_after, unavailable_duration);
  if (const TimePoint* time = session.key ? find_value(takeover_times_, *session.key) : nullptr)
    status.takeover_age = now - *time;
  status.direct_mask = session.direct_mask;
  status.is_delayed = context_.is_egress_delayed || now < context_.stale_input_end_time ||
                      context_.surge.is_input_queued();
  status.queue_delay = std::max(0us, context_.get_excess_backlog());
  status.awaits_start = session.needs_start && !session.start_sequence.is_set();
  if (session.needs_start) {
    status.previous_start_sequence = session.track->store.find_start_before(
        status.awaits_start ? status.latest_sequence.get_next() : status.start_sequence);
  }
  status.admitted_track_id = session.admitted_track_id.value_or(session.track->id);
  if (session.next_track != nullptr) status.next_track_id = session.next_track->id;
  if (session.is_home) {
    status.should_hold_keyframes = context_.should_hold_keyframes;
    status.lease = session.lease_issuer.refresh_lease(
        context_.config, now, context_.server.get_peer(peer),
        session.needs_start || !session.is_streaming(), *status.admitted_track_id);
    // For an outage of all edges.
    if (!status.lease.empty())
      status.overflow_url = get_overflow_url(context_, now, peer, session.track->stream);
    status.is_outside_rollout =
        !context_.rollout.keeps_account(now, context_.server.get_peer(peer).id);
  }
  return status;
}

}  // namespace fogrelay::edge
