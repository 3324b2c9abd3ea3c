#include "roles/edge/egress/feed_service.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "roles/edge/stream/index_replies.h"
#include "wire/message_limits.h"

namespace fogrelay::edge {
namespace {

constexpr Duration max_sampled_input_delay = 5ms;
constexpr Duration supply_timeout = 1500ms;  // A node sends four updates in this time.
constexpr Duration backfill_retry_interval = 400ms;
constexpr double max_drain_utilization = 0.8;
// A status lists all tracks of a small catalog. See journal/many-matches.md.
constexpr std::size_t max_complete_track_count = 16;
constexpr std::ptrdiff_t rotating_track_count = 12;
constexpr std::ptrdiff_t prefetch_distance = 8;  // In feeds.

double compute_variation(const std::vector<double>& values) {
  const double sum = std::accumulate(values.begin(), values.end(), 0.0);
  if (sum == 0) return 0;
  const double square_sum = std::inner_product(values.begin(), values.end(), values.begin(), 0.0);
  return std::sqrt(
      std::max(0.0, square_sum * static_cast<double>(values.size()) / (sum * sum) - 1));
}

}  // namespace

void FeedService::handle_update(TimePoint now, PeerIndex peer, const FeedUpdate& update) {
  std::unique_ptr<Feed>& entry = feeds_[peer];
  if (!entry) entry = std::make_unique<Feed>();
  Feed& feed = *entry;
  if (update.send_time < feed.send_time || update.stripe_indices.size() > 2 * data_stripe_count) {
    return;
  }
  feed.send_time = update.send_time;
  feed.update_time = now;
  feed.slot_count = std::min(update.slot_count, max_slot_count);
  // The node learns of a rendition's stop or return only from the reply.
  const bool is_slot_track_known =
      update.slot_track_id && context_.tracks.find_track(*update.slot_track_id) != nullptr;
  feed.slot_track_id =
      is_slot_track_known ? *update.slot_track_id : context_.tracks.get_largest_track().id;
  feed.needed_count = std::min(update.needed_count, feed.slot_count);
  feed.unreported_count = std::min(update.unreported_count, feed.needed_count);
  const std::vector<TrackFeed> tracks = list_tracks(update);
  const Bytes stripe_indices = tracks.empty() ? Bytes{} : update.stripe_indices;
  const bool has_room =
      update_feed(peer, feed, stripe_indices, tracks, update.extensions) ||
      (!update.extensions.empty() && update_feed(peer, feed, stripe_indices, tracks, {}));
  FeedStatus status = make_status(now, update, feed, has_room);
  add_index_updates(context_, peer, update.index_requests, status);
  context_.send_message(peer, status);
  if (!std::ranges::equal(feed.stripe_indices, update.stripe_indices)) return;
  resend_chunks(now, peer, feed, tracks);
  for (const FeedExtension& extension : update.extensions)
    send_backfill(now, peer, feed, extension);
  if (update.substitute_requests.size() > max_substitute_request_count) return;
  for (const SubstituteRequest& request : update.substitute_requests)
    send_substitutes(now, peer, feed, request);
}

std::vector<TrackFeed> FeedService::list_tracks(const FeedUpdate& update) const {
  std::vector<TrackFeed> tracks;
  const auto add_track = [&](const TrackFeed& track) {
    if (context_.tracks.find_track(track.track_id) != nullptr &&
        std::ranges::count(tracks, track.track_id, &TrackFeed::track_id) == 0) {
      tracks.push_back(track);
    }
  };
  add_track({update.track_id, update.resume_sequence, update.missing_stripes});
  std::ranges::for_each(update.other_tracks, add_track);
  return tracks;
}

bool FeedService::update_feed(PeerIndex peer, Feed& feed, const Bytes& stripe_indices,
                              const std::vector<TrackFeed>& tracks,
                              std::span<const FeedExtension> extensions) {
  Ledger& ledger = context_.ledger;
  const auto stripe_count = static_cast<std::uint32_t>(stripe_indices.size());
  std::vector<Usage> usages(std::max(tracks.size(), feed.reservations.size()));
  std::ranges::transform(tracks, usages.begin(), [&](const TrackFeed& track) {
    const auto extension = std::ranges::find(extensions, track.track_id, &FeedExtension::track_id);
    const std::uint32_t secondary_count =
        extension == extensions.end() ? 0
                                      : std::min(extension->secondary_count, max_secondary_count);
    return Usage{
        track.track_id, context_.get_weight(peer), {.feed = stripe_count * (1 + secondary_count)}};
  });
  const std::size_t previous_count = feed.reservations.size();
  feed.reservations.resize(usages.size());
  const bool is_reserved =
      ledger.try_reserve(Demand::feed, {feed.reservations.data(), usages.size()}, usages);
  feed.reservations.resize(is_reserved ? tracks.size() : previous_count);
  if (!is_reserved) return false;
  feed.stripe_indices.assign(stripe_indices.begin(), stripe_indices.end());
  feed.has_extensions = !extensions.empty();
  feed.track_ids.resize(tracks.size());
  std::ranges::transform(tracks, feed.track_ids.begin(), &TrackFeed::track_id);
  Usage supply{feed.slot_track_id, context_.get_weight(peer)};
  // No edge has a session of the unreported players, so the node's edge keeps their reserve.
  if (stripe_count > 0)
    supply.stripe_counts = {.supply = feed.slot_count, .fog = feed.unreported_count};
  ledger.update_usage(feed.supply, supply);
  if (stripe_count == 0) context_.queue.cancel_all(peer);
  // An edge that has lost capacity sends its feeds elsewhere until the rest fit.
  return ledger.get_rates().feed <= ledger.get_capacity();
}

FeedStatus FeedService::make_status(TimePoint now, const FeedUpdate& update, Feed& feed,
                                    bool has_room) const {
  const bool is_unavailable = context_.is_unavailable || !has_room;
  // The node would take the wait for a queue on its uplink, and shed its players onto the edges.
  const bool has_waited = now < context_.stale_input_end_time ||
                          context_.config.get_input_delay() > max_sampled_input_delay;
  FeedStatus status{.echoed_send_time = update.send_time,
                    .is_unavailable = is_unavailable,
                    .edge_time = has_waited ? 0us : now.time_since_epoch(),
                    .referral_site_id = is_unavailable ? context_.referral_site_id : std::nullopt,
                    .track_id = update.track_id,
                    .may_have_starved_players = context_.may_have_starved_players};
  // The node's players may have other edges, which have at least their reserve to spare.
  const ByteRate fog_rate = std::max(ByteRate{1}, context_.ledger.get_rates().fog);
  // Each omitted stripe costs a request, which an edge that lacks CPU time would answer too late.
  const double max_drain_share = has_waited ? 0 : backlog_drain_ratio;
  status.drain_share = static_cast<std::uint32_t>(
      1000 * std::min(max_drain_share, context_.ledger.get_budget(Demand::drain).rate *
                                           max_drain_utilization / fog_rate));
  for (const auto& [id, track] : context_.tracks.get_tracks()) {
    const TrackStatus entry{id, track.store.get_latest_header().sequence,
                            track.meter.get_planning_cost().rate.to_bitrate(),
                            track.meter.get_chunk_interval()};
    if (!track.is_live) continue;
    if (id != update.track_id) {
      status.other_tracks.push_back(entry);
      continue;
    }
    status.latest_sequence = entry.latest_sequence;
    status.stripe_rate = entry.stripe_rate;
    status.chunk_interval = entry.chunk_interval;
  }
  if (status.other_tracks.size() >= max_complete_track_count)
    select_listed_tracks(update, feed, status);
  return status;
}

void FeedService::select_listed_tracks(const FeedUpdate& update, Feed& feed,
                                       FeedStatus& status) const {
  const auto find_stream = [&](TrackId id) -> const EdgeStream* {
    const EdgeTrack* track = context_.tracks.find_track(id);
    return track == nullptr ? nullptr : track->stream;
  };
  std::vector<const EdgeStream*> fed_streams{find_stream(update.track_id)};
  for (const TrackId id : feed.track_ids) fed_streams.push_back(find_stream(id));
  std::vector<TrackStatus>& tracks = status.other_tracks;
  const auto others =
      std::stable_partition(tracks.begin(), tracks.end(), [&](const TrackStatus& track) {
        return std::ranges::count(fed_streams, find_stream(track.track_id)) > 0;
      });
  // The fed tracks precede the other renditions of their streams, which may not all fit.
  const auto fed_end = std::stable_partition(tracks.begin(), others, [&](const TrackStatus& track) {
    return std::ranges::count(feed.track_ids, track.track_id) > 0;
  });
  const auto listed_end =
      tracks.begin() + std::min<std::ptrdiff_t>(others - tracks.begin(),
                                                max_listed_track_count - rotating_track_count);
  const std::ptrdiff_t other_count = tracks.end() - listed_end;
  if (other_count <= rotating_track_count) return;
  status.omits_fed_tracks = fed_end > listed_end;
  std::rotate(listed_end, listed_end + feed.rotation_offset % other_count, tracks.end());
  feed.rotation_offset += rotating_track_count;
  tracks.erase(listed_end + rotating_track_count, tracks.end());
  status.omits_tracks = true;
}

void FeedService::resend_chunks(TimePoint now, PeerIndex peer, Feed& feed,
                                const std::vector<TrackFeed>& tracks) {
  // A node also asks to resume when its chunks are merely queued.
  const bool may_resume = !context_.queue.has_queued_feed(peer);
  const double stripe_cost = 1 / std::max(1.0, static_cast<double>(feed.stripe_indices.size()));
  for (const TrackFeed& track : tracks) {
    const auto& chunks = context_.tracks.find_track(track.track_id)->store.get_chunks();
    const auto resend_chunk = [&](StripeRequest request, bool is_repair) {
      for (std::size_t position = 0; position < feed.stripe_indices.size(); ++position) {
        if ((request.mask & get_feed_mask(position)) != 0 &&
            feed.repair_bucket.try_consume_tokens(now, stripe_cost)) {
          context_.queue.add_feed(peer, {track.track_id, request.sequence},
                                  {&feed.stripe_indices[position], 1}, is_repair);
        }
      }
    };
    for (const StripeRequest& request : track.missing_stripes) resend_chunk(request, true);
    if (!may_resume || !track.resume_sequence.is_set()) continue;
    for (auto entry = chunks.upper_bound(track.resume_sequence); entry != chunks.end(); ++entry) {
      resend_chunk({entry->first, ~StripeMask{}}, false);
    }
  }
}

void FeedService::handle_close(PeerIndex peer) {
  const auto entry = feeds_.find(peer);
  if (entry == feeds_.end()) return;
  for (Reservation& reservation : entry->second->reservations)
    context_.ledger.update_usage(reservation, {});
  feeds_.erase(entry);
}

void FeedService::release_silent_supply(TimePoint now) {
  // After a stall of the edge itself, every node seems silent until its next update.
  if (now < context_.stale_input_end_time + supply_timeout / 3) return;
  for (auto& [peer, feed] : feeds_) {
    if (feed->slot_count == 0 || now - feed->update_time <= supply_timeout) continue;
    Usage supply = feed->supply.get_usage();
    supply.stripe_counts.supply = feed->slot_count = 0;
    context_.ledger.update_usage(feed->supply, supply);
  }
}

void FeedService::close_feeds(const std::set<std::uint64_t>& node_ids) {
  std::vector<PeerIndex> peers;
  for (const auto& [peer, feed] : feeds_) {
    if (node_ids.contains(context_.server.get_peer(peer).id)) peers.push_back(peer);
  }
  for (const PeerIndex peer : peers) handle_close(peer);
}

void FeedService::push_chunk(const ChunkHeader& header) {
  for (auto entry = feeds_.begin(); entry != feeds_.end(); ++entry) {
    if (feeds_.end() - entry > prefetch_distance) {
      const auto& [next_peer, next_feed] = entry[prefetch_distance];
      prefetch_object(next_feed->stripe_indices);
      prefetch_object(next_feed->track_ids);
      context_.queue.prefetch_peer(next_peer);
    }
    const auto& [peer, feed] = *entry;
    if (std::ranges::count(feed->track_ids, header.track_id) > 0)
      add_chunk(peer, *feed, {header.track_id, header.sequence});
  }
}

std::size_t FeedService::count_reserved_stripes(const Feed& feed, TrackId track_id) {
  const auto index = std::ranges::find(feed.track_ids, track_id) - feed.track_ids.begin();
  return feed.reservations[static_cast<std::size_t>(index)].get_usage().stripe_counts.feed;
}

void FeedService::add_chunk(PeerIndex peer, const Feed& feed, ChunkId chunk_id,
                            std::size_t skipped_count) {
  const std::size_t width = feed.stripe_indices.size();
  if (skipped_count < width)
    context_.queue.add_feed(peer, chunk_id, {feed.stripe_indices.data(), width}, false);
  if (!feed.has_extensions) return;
  const std::size_t stripe_count = count_reserved_stripes(feed, chunk_id.track_id);
  for (std::size_t offset = std::max(width, skipped_count); offset < stripe_count; ++offset) {
    const std::uint8_t index = get_secondary_index(feed.stripe_indices[offset % width],
                                                   static_cast<std::uint32_t>(offset / width));
    context_.queue.add_feed(peer, chunk_id, {&index, 1}, false);
  }
}

// A node repeats its request for each subscriber that steps down before the stripes have arrived.
void FeedService::send_backfill(TimePoint now, PeerIndex peer, Feed& feed,
                                const FeedExtension& extension) {
  if (!extension.start_sequence.is_set() ||
      std::ranges::count(feed.track_ids, extension.track_id) == 0)
    return;
  SentBackfill& sent = feed.backfill;
  if (sent.track_id != extension.track_id || sent.time < now - backfill_retry_interval)
    sent = {extension.track_id, extension.start_sequence, 0, now};
  const std::size_t stripe_count = count_reserved_stripes(feed, extension.track_id);
  const auto& chunks = context_.tracks.find_track(extension.track_id)->store.get_chunks();
  const SequenceNumber start_sequence = std::min(sent.start_sequence, extension.start_sequence);
  for (auto entry = chunks.lower_bound(start_sequence); entry != chunks.end(); ++entry) {
    const std::size_t sent_count = entry->first >= sent.start_sequence ? sent.stripe_count : 0;
    if (sent_count >= stripe_count || !feed.repair_bucket.try_consume_tokens(now, 1)) break;
    add_chunk(peer, feed, {extension.track_id, entry->first}, sent_count);
  }
  sent.start_sequence = start_sequence;
  sent.stripe_count = stripe_count;
}

void FeedService::send_substitutes(TimePoint now, PeerIndex peer, Feed& feed,
                                   const SubstituteRequest& request) {
  EdgeTrack* track = context_.tracks.find_track(request.track_id);
  const auto has_substitute = [&](std::uint8_t primary_index) {
    return find_stripe_position(primary_index, request.stripe_index) > 0;
  };
  if (track == nullptr || std::ranges::none_of(feed.stripe_indices, has_substitute)) return;
  const double stripe_cost = 1 / static_cast<double>(feed.stripe_indices.size());
  for_each_chunk(request, [&](SequenceNumber sequence) {
    // As repairs, the stripes would be ordered by chunk, and each would take a send call.
    if (track->store.find_chunk(sequence) != nullptr &&
        feed.substitute_bucket.try_consume_tokens(now, stripe_cost)) {
      context_.queue.add_feed(peer, {track->id, sequence}, {&request.stripe_index, 1}, false);
    }
  });
}

FeedService::Population FeedService::measure_population() const {
  std::vector<double> sizes;
  std::vector<double> loads;
  for (const auto& [peer, feed] : feeds_) {
    if (feed->stripe_indices.empty() || feed->slot_count == 0) continue;
    sizes.push_back(feed->slot_count);
    loads.push_back(feed->needed_count);
  }
  return {static_cast<std::uint32_t>(sizes.size()), compute_variation(sizes),
          compute_variation(loads)};
}

std::size_t FeedService::get_feed_count() const {
  return static_cast<std::size_t>(std::ranges::count_if(
      feeds_, [](const auto& entry) { return !entry.second->stripe_indices.empty(); }));
}

}  // namespace fogrelay::edge
