#include "roles/edge/stream/track_status.h"

#include "wire/credentials.h"

namespace fogrelay::edge {
namespace {

// Half the round trip to a near origin. Reporting it would lengthen every status and delay every
// skip.
constexpr Duration max_unreported_uncertainty = 20ms;

}  // namespace

void add_stream_position(const EdgeContext& context, TimePoint now, const EdgeTrack& track,
                         EdgeStatus& status) {
  const ChunkStore& store = track.store;
  status.latest_sequence = store.get_latest_header().sequence;
  status.expired_sequence = store.get_expired_sequence();
  status.stream_time = store.get_stream_time(now);
  if (store.get_clock_uncertainty() > max_unreported_uncertainty)
    status.clock_uncertainty = store.get_clock_uncertainty();
  status.latest_age = status.stream_time - store.get_latest_header().origin_time;
  const auto start = store.get_chunks().find(status.start_sequence);
  if (start != store.get_chunks().end() &&
      start->first.get_epoch() == status.latest_sequence.get_epoch())
    status.start_age = status.stream_time - start->second.get_header().origin_time;
  status.origin_silence = now - context.origin_answer_time;
  status.chunk_interval = track.meter.get_chunk_interval();
  if (const double ratio = track.meter.get_recent_cost_ratio(); ratio < 1)
    status.recent_wire_rate = (track.get_stream_rate() * ratio).to_bitrate();
}

void add_keys(const EdgeContext& context, PeerIndex peer, const EdgeTrack& track,
              const PlayerUpdate& update, EdgeStatus& status) {
  const ChunkStore::ChunkMap& chunks = track.store.get_chunks();
  if (chunks.empty()) return;
  // The origin can be ahead of this edge's controls and catalog. A token that is valid in a break
  // opens no key either.
  const IndexRecord* span =
      context.index->get_chain(track.id).find_record(track.store.get_latest_header().sequence);
  const std::optional<MatchId>& match = context.server.get_peer(peer).match;
  if (span == nullptr || (match && (is_break(*match) || !match->covers_match(span->match)))) return;
  const std::uint32_t oldest_id = chunks.begin()->second.get_header().key_id;
  const std::uint32_t current_id = track.store.get_latest_header().key_id;
  const auto add_key = [&](std::uint32_t id) {
    if (const ContentKey* key = context.content_keys->find_key(track.id, id)) {
      status.keys.push_back(*key);
    }
  };
  // The ids of a staged generation come last, because shorten_message omits the last keys.
  const Generation generation = context.config.keys->get_newest_generation();
  const std::uint32_t staged_id = move_key_id(current_id, generation);
  const std::uint32_t newest_id = move_key_id(current_id + 1, generation);
  if (update.newest_key_id == newest_id && !update.missing_key_id) return;
  if (oldest_id != current_id) add_key(oldest_id);
  // A rotation can directly follow a regular change of the key.
  const auto has_missing_id = [&](const auto& entry) {
    return entry.second.get_header().key_id == update.missing_key_id;
  };
  if (update.missing_key_id > oldest_id && update.missing_key_id < current_id &&
      std::ranges::any_of(chunks, has_missing_id)) {
    add_key(*update.missing_key_id);
  }
  add_key(current_id);
  add_key(current_id + 1);
  if (staged_id == current_id) return;
  add_key(staged_id);
  add_key(newest_id);
}

void add_key_of_ended_match(const EdgeContext& context, PeerIndex peer, const EdgeTrack& track,
                            const PlayerUpdate& update, EdgeStatus& status) {
  if (!update.missing_key_id) return;
  const ChunkStore::ChunkMap& chunks = track.store.get_chunks();
  const auto chunk = std::ranges::find(chunks, *update.missing_key_id, [](const auto& entry) {
    return entry.second.get_header().key_id;
  });
  if (chunk == chunks.end()) return;
  const IndexRecord* span = context.index->get_chain(track.id).find_record(chunk->first);
  // Without a record of the end, the leader may still use the key in the break.
  if (span == nullptr || is_break(span->match) ||
      context.index->find_match_end(track.id, span->match, chunk->first) == nullptr) {
    return;
  }
  // Any request with a valid token moves Peer::match to the break, but not the lease's match.
  const Peer& viewer = context.server.get_peer(peer);
  const std::optional<Lease> lease = context.config.keys->open_lease(update.lease);
  const bool was_admitted = lease && lease->viewer_id == viewer.id && lease->expiry != 0us &&
                            lease->match.covers_match(span->match);
  if (viewer.match != span->match && !was_admitted) return;
  if (const ContentKey* key = context.content_keys->find_key(track.id, *update.missing_key_id))
    status.keys.push_back(*key);
}

}  // namespace fogrelay::edge
