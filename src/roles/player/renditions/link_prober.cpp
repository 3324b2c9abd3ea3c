#include "roles/player/renditions/link_prober.h"

namespace fogrelay::player {
namespace {

constexpr Duration max_edge_backlog = 100ms;  // A longer one delays a train beyond its timeout.

}  // namespace

// An edge sends the oldest chunk first, and keeps none beyond its deadline.
SequenceNumber LinkProber::choose_train_sequence(TimePoint now) const {
  const ChunkAssembler& assembler = timeline_.get_assembler();
  const SequenceNumber next = assembler.get_next_sequence();
  if (assembler.is_started() && !timeline_.has_released() && !link_.is_measured()) return next;
  return next.get_index() > 0 &&
                 now - assembler.get_played_origin_time() < settings_.playout_deadline / 2
             ? SequenceNumber{next.value - 1}
             : timeline_.get_stream().get_confirmed_sequence();
}

// A chunk that lacks a few stripes may only be waiting for the request budget. That delay, and the
// delay of the chunks behind it, says nothing about the line.
Duration LinkProber::get_delivery_delay(TimePoint now) const {
  Duration delay = timeline_.get_playback_delay(now);
  if (client_.get_budget().has_token(now) || link_.get_window_size()) return delay;
  for (const auto& [sequence, chunk] : timeline_.get_assembler().get_chunks()) {
    if (!chunk.header &&
        !is_repair_deferrable(chunk, count_missing_stripes(chunk.stripes.get_count())))
      break;
    delay = std::min(delay, now - chunk.known_time);
  }
  return delay;
}

void LinkProber::run_tick(TimePoint now, bool is_lowering) {
  const StreamInfo& stream = timeline_.get_stream();
  const CatalogStream* ladder = find_stream_of_track(client_.get_catalog(), stream.get_track_id());
  if (ladder == nullptr || !stream.get_confirmed_sequence().is_set()) return;
  const Bitrate rate = find_track(client_.get_catalog(), stream.get_track_id())->mean_rate;
  EdgeConnection& edge = client_.get_edges().get_current();
  StripeMask ungranted_mask = all_data_stripes_mask;
  for (const EdgeConnection& other : client_.get_edges()) ungranted_mask &= ~other.granted_mask;
  const LinkRequests requests = link_.run_tick(
      now, {.renditions = ladder->renditions,
            .current_rate = rate,
            .chunk_interval = stream.get_chunk_interval(),
            .train_sequence = choose_train_sequence(now),
            .playback_delay = get_delivery_delay(now),
            .edge_rtt = edge.get_rtt(),
            .is_edge_ready = edge.is_usable(now) && edge.queue_delay <= max_edge_backlog &&
                             !client_.get_planner().is_refused(now),
            .supplied_count = count_supplied_stripes(),
            .has_released = timeline_.has_released(),
            .is_switching = is_lowering,
            .ungranted_mask = ungranted_mask,
            .recent_wire_rate = stream.get_recent_wire_rate()});
  if (!requests.trains.requests.empty()) client_.send_with_lease(now, edge, requests.trains);
  // In a surge, statuses wait for the edge's CPU time, so a poll shows nothing of the line.
  if (requests.poll_interval && !edge.has_surge(now))
    edge.expedite_request(now, *requests.poll_interval);
  if (!timeline_.has_switched()) limit_catch_up(now, *ladder, rate);
  timeline_.get_fog().set_takes_extras(!link_.get_window_size());
  client_.describe_downlink(link_.get_rate().value_or(Bitrate{}), link_.is_insufficient(),
                            link_.get_queue_delay(now));
}

void LinkProber::limit_catch_up(TimePoint now, const CatalogStream& ladder, Bitrate rate) {
  StartSelector& start = timeline_.get_current().get_start();
  start.set_burst_size(link_.get_burst_size());
  const Bitrate limit = link_.get_rendition_limit(ladder.renditions);
  const Bitrate fitting_rate = limit == Bitrate{} ? rate : std::min(rate, limit);
  // The edge announces the next keyframe only once it knows that the player waits for it.
  if (start.limit_backlog(now, link_.get_load(fitting_rate), /*awaits_switch=*/fitting_rate < rate))
    client_.get_edges().get_current().expedite_request(now, 0us);
}

std::size_t LinkProber::count_supplied_stripes() const {
  std::size_t count = timeline_.get_fog().get_supply().live.count();
  for (const EdgeConnection& edge : client_.get_edges()) count += count_stripes(edge.granted_mask);
  return count;
}
}  // namespace fogrelay::player
