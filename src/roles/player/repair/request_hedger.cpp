#include "roles/player/repair/request_hedger.h"

#include <algorithm>

#include "base/invariant.h"

namespace fogrelay::player {
namespace {

constexpr std::ptrdiff_t required_edge_count = 2;
// Two edges' answers can keep a narrow line's queue full, so that every chunk becomes due. The
// edges therefore refuse once the queue takes a quarter of a chunk's remaining time.
constexpr int queue_weight = 4;

std::uint32_t count_unrequested(const StripeSet& received, const EdgeEvidence& edge) {
  return count_missing_stripes((received | StripeSet{edge.requested_mask}).count());
}

StripeMask get_granted_mask(const EdgeConnection& edge, SequenceNumber sequence) {
  return sequence > edge.grant_sequence ? edge.granted_mask & edge.sent_mask : 0;
}

}  // namespace

SkipEvidence evaluate_evidence(const StripeSet& received, std::span<const EdgeEvidence> edges) {
  const std::ptrdiff_t required_count = std::min(required_edge_count, std::ssize(edges));
  if (std::ranges::count(edges, true, &EdgeEvidence::is_refusing) >= required_count)
    return SkipEvidence::refused;
  const std::ptrdiff_t count = std::ranges::count_if(edges, [&](const EdgeEvidence& edge) {
    return edge.is_refusing || count_unrequested(received, edge) == 0;
  });
  return count >= required_count ? SkipEvidence::asked : SkipEvidence::not_due;
}

StripeMask choose_due_stripes(const StripeSet& received, std::span<const EdgeEvidence> edges,
                              std::size_t index) {
  const EdgeEvidence& edge = edges[index];
  if (!edge.is_selected || edge.is_refusing ||
      evaluate_evidence(received, edges) == SkipEvidence::refused) {
    return 0;
  }
  const StripeMask candidates =
      all_data_stripes_mask & ~get_data_mask(received) & ~edge.requested_mask;
  StripeMask preferred_mask = candidates;
  for (const EdgeEvidence& other : edges) preferred_mask &= ~other.requested_mask;
  return take_preferred_stripes(candidates, preferred_mask, count_unrequested(received, edge));
}

void RequestHedger::run_tick(TimePoint now) {
  hedge_chunks(now, client_.get_request_horizon(now), /*counts_grants=*/is_current_);
}

void RequestHedger::prepare_reconnect(TimePoint now) {
  hedge_chunks(now, edges_.get_reconnect_horizon(now), /*counts_grants=*/false);
}

EdgeSelection RequestHedger::select_stream_edges(TimePoint now) const {
  return subscription_.is_position_stale(edges_.get_request_horizon(now))
             ? edges_.choose_hedge_edges(now)
             : EdgeSelection{};
}

void RequestHedger::hedge_chunks(TimePoint now, TimePoint horizon, bool counts_grants) {
  const StreamInfo& stream = subscription_.get_stream();
  const DeadlineEstimator& deadlines = stream.get_deadlines();
  // Any chunk that no edge has searched for a keyframe may be the start.
  const SequenceNumber position = subscription_.get_start().get_playback_position();
  if (!subscription_.get_assembler().is_started() && position <= stream.get_confirmed_sequence() &&
      deadlines.get_min_origin_time(position) <= deadlines.get_due_origin_time(horizon)) {
    subscription_.get_start().search_keyframe(now);
  }
  bool needs_second_edge = subscription_.is_position_stale(edges_.get_connect_horizon(now));
  for (auto& [sequence, chunk] : subscription_.get_assembler().get_chunks()) {
    if (!subscription_.get_assembler().is_started()) break;
    const ChunkTiming timing = chunk.get_timing(sequence);
    if (chunk.header) request_missing_key(now, *chunk.header);
    if (!chunk.is_known() || chunk.header || deadlines.has_expired(now, timing)) continue;
    chunk.evidence = std::max(chunk.evidence, SkipEvidence::not_due);
    const bool is_replaced = client_.is_replaced(stream.get_track_id(), sequence);
    needs_second_edge |= deadlines.is_request_due(
        now, timing, is_replaced ? horizon : edges_.get_connect_horizon(now));
    // Nothing is on its way to a line that is below the lowest rendition, so nothing is gained by
    // waiting.
    if (client_.is_downlink_slow() || deadlines.is_request_due(now, timing, horizon))
      hedge_chunk(now, sequence, chunk, counts_grants);
  }
  // On a narrow line, second copies of the direct stripes would keep the queue full.
  hedge_unannounced_chunks(now, horizon, counts_grants && client_.is_downlink_narrow());
  client_.send_repairs(now, stream.get_track_id(), batch_, queue_weight);
  if (needs_second_edge) client_.connect_second_edge(now);
}

void RequestHedger::hedge_unannounced_chunks(TimePoint now, TimePoint horizon, bool counts_grants) {
  for (const SequenceNumber sequence :
       subscription_.take_unannounced_chunks(horizon, !client_.is_downlink_slow())) {
    const auto& chunks = subscription_.get_assembler().get_chunks();
    if (chunks.contains(sequence) && chunks.at(sequence).is_known()) continue;
    const EdgeSelection selection = edges_.choose_hedge_edges(now);
    for (std::size_t index = 0; index < edges_.size(); ++index) {
      const StripeMask mask =
          all_data_stripes_mask & ~(counts_grants ? get_granted_mask(edges_[index], sequence) : 0);
      if (selection[index] && mask != 0)
        batch_.push_back({index, /*is_catch_up=*/true, {sequence, mask}});
    }
  }
}

// After the end of a match, each edge that answers counts as unavailable, so the home edge may be
// one that does not answer. No edge has a key for the player if the chunk is of the break.
void RequestHedger::request_missing_key(TimePoint now, const ChunkHeader& header) {
  const StreamInfo& stream = subscription_.get_stream();
  if (!is_current_ || stream.get_missing_key_id() != header.key_id ||
      header.sequence > stream.get_match_sequence()) {
    return;
  }
  for (EdgeConnection& edge : edges_) {
    if (!edge.is_open()) continue;
    client_.probe_edge(now, edge);
    // The interval between probes may outlast the chunk, so the first request leaves next tick.
    if (std::exchange(edge.requested_key_id, header.key_id) != header.key_id &&
        edge.get_request_time() < now) {
      edge.is_awaiting_status = true;
      edge.next_request_time = now;
    }
  }
}

void RequestHedger::hedge_chunk(TimePoint now, SequenceNumber sequence, PendingChunk& chunk,
                                bool counts_grants) {
  // No time is left to find out which stripes are corrupt.
  if (chunk.needs_audit()) subscription_.get_assembler().abandon_audit(sequence, chunk);
  if (chunk.header) return;
  const StripeSet& received = chunk.stripes.get_indices();
  const EdgeSelection selection = edges_.choose_hedge_edges(now);
  std::array<EdgeEvidence, max_edge_link_count> storage;
  const std::span evidence{storage.data(), edges_.size()};
  for (std::size_t index = 0; index < edges_.size(); ++index) {
    const EdgeConnection& edge = edges_[index];
    // A request that precedes the channel's keys may have been lost with the handshake.
    EdgeRequest& request = chunk.edge_requests.at(index);
    if (request.time < edge.get_cookie_time()) request = {};
    const bool is_granted =
        counts_grants && !chunk.was_corrupt() && edge.growth_time < chunk.known_time;
    evidence[index] = {
        .is_selected = selection[index],
        .is_refusing = is_current_ && client_.is_refused_by(now, edge),
        .requested_mask = request.mask | (is_granted ? get_granted_mask(edge, sequence) : 0)};
  }
  const bool is_home_filling_line = backlog_ > 0us && !client_.is_downlink_slow() &&
                                    !edges_.get_current().has_missed_response() &&
                                    !evidence[edges_.get_current_index()].is_refusing;
  for (std::size_t index = 0; index < edges_.size(); ++index) {
    const StripeMask mask = choose_due_stripes(received, evidence, index);
    if (mask == 0) continue;
    evidence[index].requested_mask |= mask;
    if (is_home_filling_line && index != edges_.get_current_index()) {
      // Its answer would share the line with the whole backlog. The edge refuses if that is too
      // late.
      chunk.add_backup_request(now, index, mask);
      RepairRequest request{.is_catch_up = true, .downlink_delay = required_edge_count * backlog_};
      request.requests.push_back({sequence, mask});
      client_.send_with_lease(now, edges_[index], request,
                              subscription_.get_stream().get_track_id());
      continue;
    }
    if (chunk.has_scheduled_stripes) {
      chunk.add_backup_request(now, index, mask);
    } else {
      chunk.add_request(now, index, mask, edges_[index].get_retry_timeout());
    }
    // In a shortage, the chunks of a track that the player has left must delay nobody.
    const bool is_catch_up = chunk.is_backlog || chunk.has_scheduled_stripes ||
                             (!is_current_ && client_.is_refused(now));
    batch_.push_back({index, is_catch_up, {sequence, mask}});
  }
  chunk.evidence = evaluate_evidence(received, evidence);
  check_invariant(chunk.evidence >= SkipEvidence::asked,
                  "a due chunk is requested from or refused by two edges");
}

}  // namespace fogrelay::player
