#include "roles/edge/players/repair_service.h"

#include "wire/message_limits.h"

namespace fogrelay::edge {
namespace {

constexpr Duration repair_refusal_duration = 150ms;
constexpr double audit_cost = 2;  // In stripes of the player's repair budget.

bool has_queue_room(const EdgeContext& context, const EdgeSession& session, const EdgeTrack& track,
                    StripeMask mask) {
  if (context.queue.get_cpu_shortage().refuses_repairs()) return false;
  const bool is_small = count_stripes(mask & ~session.direct_mask) <= small_repair_count;
  // The lowest rendition does not wait for the others.
  const Duration backlog = track.is_lowest_of_ladder()
                               ? std::min(context.get_backlog(track), context.get_excess_backlog())
                               : context.get_excess_backlog();
  return !AdmissionPolicy{context.settings}.is_shed(
      is_small ? Demand::small_repair : Demand::large_repair, backlog);
}

// In stripes. An overdraft is repaid, so it does not raise the player's long-term rate.
double get_repair_budget(const EdgeSession& session, TimePoint now) {
  return session.repair_bucket.get_token_count(now) +
         (session.may_overdraw_repairs ? session.repair_bucket.get_depth() : 0);
}

// A player must ask for every chunk that it lacks, and late answers would keep its queue full.
bool can_arrive_in_time(const EdgeContext& context, const StoredChunk* chunk, TimePoint now,
                        Duration downlink_delay) {
  return chunk != nullptr &&
         downlink_delay <=
             std::max(0us, chunk->get_origin_time() + context.settings.playout_deadline - now);
}

// The edge keeps capacity for each player's ordinary share of repairs. The rest gets only what
// remains, so that no small group on bad links lowers the capacity for the others.
bool try_reserve_repair(EdgeContext& context, EdgeSession& session, TimePoint now, EdgeTrack& track,
                        const StoredChunk& chunk, std::uint32_t stripe_count) {
  if (!session.ordinary_repair_bucket.try_consume_tokens(now, stripe_count)) {
    return context.ledger.try_reserve_excess_repair(
        now, static_cast<double>(stripe_count * chunk.get_stripe_size()));
  }
  // What a switch fetches says nothing about losses.
  if (!session.is_switching(now)) track.sample_repair_count += stripe_count;
  return true;
}

// The last chunks of a match stay due to its viewers, even if their tokens have expired or the next
// match has started.
EdgeTrack* find_track_of_ended_match(EdgeContext& context, PeerIndex peer, TrackId track_id) {
  EdgeTrack* track = context.tracks.find_track(track_id);
  const std::optional<MatchId>& match = context.server.get_peer(peer).match;
  if (track == nullptr || track->stream == nullptr || !match || is_break(*match)) return nullptr;
  const MatchId current = context.config.get_current_match(track->stream->id);
  return current.stream_id == match->stream_id && current.serial > match->serial ? track : nullptr;
}

// A player logs each chunk up to a repair's sequence or a refusal's `expired_sequence`, so neither
// may follow the end of its match.
SequenceNumber find_last_requestable_chunk(const EdgeContext& context, PeerIndex peer,
                                           const EdgeSession& session,
                                           const RepairRequest& request) {
  std::optional<MatchId> match = session.get_match(context.server.get_peer(peer).match);
  if (const std::optional<Lease> lease = parse_lease(request.lease)) match = lease->match;
  const IndexRecord* span = context.index->get_chain(request.track_id).find_newest_record();
  if (!match || span == nullptr || match->covers_match(span->match)) return live_position;
  return context.index->find_last_chunk(request.track_id, *match);
}

}  // namespace

void handle_repair_request(EdgeContext& context, PlayerSessions& sessions, TimePoint now,
                           PeerIndex peer, const RepairRequest& request,
                           SequenceNumber last_sequence) {
  EdgeTrack* track = sessions.find_track(now, peer, request.track_id, request.lease);
  if (track == nullptr) {
    track = find_track_of_ended_match(context, peer, request.track_id);
    if (track == nullptr) return;
    const MatchId& match = context.server.get_peer(peer).match.value();
    last_sequence = std::min(last_sequence, context.index->find_last_chunk(track->id, match));
  }
  if (!sessions.adopt_lease(now, peer, *track, request.lease) ||
      request.requests.size() > max_requested_count) {
    return;
  }
  EdgeSession& session = sessions.get_session(peer);
  last_sequence =
      std::min(last_sequence, find_last_requestable_chunk(context, peer, session, request));
  track->sample_omitted_count += std::min(request.omitted_count, data_stripe_count);
  RepairRefusal refusal{
      .retry_after = repair_refusal_duration,
      .expired_sequence = std::min(last_sequence, track->store.get_expired_sequence()),
      .track_id = track->id,
      .has_request_surge = context.surge.has_surge(now)};
  for (const auto& [sequence, requested_mask] : request.requests) {
    if (requested_mask == 0) {
      context.queue.cancel_repair(peer, {track->id, sequence});
      continue;
    }
    if ((requested_mask & all_data_stripes_mask) == 0) continue;
    const StripeMask mask =
        requested_mask & all_data_stripes_mask &
        ~context.queue.get_queued_mask(peer, {track->id, sequence}, requested_mask);
    // Stripes that were queued as catch-up take the priority of the repeated request.
    if (const StripeMask repeated_mask = requested_mask & all_data_stripes_mask & ~mask;
        repeated_mask != 0 && !request.is_catch_up &&
        has_queue_room(context, session, *track, requested_mask)) {
      context.queue.add_stripes(peer, {track->id, sequence}, repeated_mask, Delivery::repair);
    }
    if (mask == 0) continue;
    const StoredChunk* chunk =
        sequence <= last_sequence ? track->store.find_chunk(sequence) : nullptr;
    const std::uint32_t stripe_count = count_stripes(mask);
    const bool is_in_time = can_arrive_in_time(context, chunk, now, request.downlink_delay);
    const bool is_allowed = is_in_time && !sessions.is_throttled(now, session) &&
                            has_queue_room(context, session, *track, mask) &&
                            get_repair_budget(session, now) >= stripe_count;
    if (is_allowed) session.repair_bucket.consume_tokens(now, stripe_count);
    if (is_allowed && (request.is_catch_up ||
                       try_reserve_repair(context, session, now, *track, *chunk, stripe_count))) {
      context.queue.add_stripes(peer, {track->id, sequence}, mask,
                                request.is_catch_up ? Delivery::catch_up : Delivery::repair);
      session.stream_evidence.add_repair(now, stripe_count);
    } else {
      refusal.sequences.push_back(sequence);
      if (chunk == nullptr) continue;
      // A player that exceeds its own budget has lost more than a working line does.
      const bool is_downlink_at_fault =
          !is_in_time || get_repair_budget(session, now) < stripe_count;
      (is_downlink_at_fault && has_queue_room(context, session, *track, mask)
           ? session.downlink_refusal_time
           : session.capacity_refusal_time) = now;
    }
  }
  if (const CpuShortage& shortage = context.queue.get_cpu_shortage();
      shortage.refuses_repairs() && !refusal.sequences.empty()) {
    refusal.retry_after = std::max(refusal.retry_after, shortage.get_retry_duration());
  }
  // An empty refusal tells a player on a new channel that its lease is adopted.
  if (!refusal.sequences.empty() || !request.lease.empty()) context.send_message(peer, refusal);
}

void handle_audit_request(EdgeContext& context, PlayerSessions& sessions, TimePoint now,
                          PeerIndex peer, const AuditRequest& request) {
  EdgeTrack* track = sessions.find_track(now, peer, request.track_id, request.lease);
  StoredChunk* chunk = track == nullptr ? nullptr : track->store.find_chunk(request.sequence);
  if (chunk == nullptr || !sessions.adopt_lease(now, peer, *track, request.lease) ||
      request.hashes.size() != request.stripe_indices.size() ||
      request.hashes.size() > max_requested_count ||
      !sessions.get_session(peer).repair_bucket.try_consume_tokens(now, audit_cost)) {
    return;
  }
  AuditReply reply{.sequence = request.sequence, .track_id = track->id};
  for (std::size_t index = 0; index < request.hashes.size(); ++index) {
    const std::uint64_t hash = hash_stripe(chunk->get_stripe(request.stripe_indices[index]));
    if (hash == request.hashes[index]) continue;
    reply.stripe_indices.push_back(request.stripe_indices[index]);
    reply.hashes.push_back(hash);
  }
  context.send_message(peer, reply);
}

}  // namespace fogrelay::edge
