#include "roles/fog/feed_client.h"

#include <algorithm>

#include "wire/message_limits.h"

namespace fogrelay::fog {
namespace {

constexpr Duration primary_update_interval = 333ms;  // Also samples the uplink's queue.
constexpr Duration standby_update_interval = 2s;
constexpr Duration probe_interval = 80ms;
constexpr Duration min_break_duration = 2s;
constexpr Duration refusal_duration = 2s;

constexpr Duration min_repair_interval = 30ms;
constexpr Duration min_substitute_interval = 100ms;  // The edge then lacks CPU time.
constexpr std::size_t max_request_count = 40;        // In one message, for all tracks.
constexpr std::size_t rotation_step = 163;           // A prime above max_track_count.
constexpr std::uint32_t max_unfed_status_count = 6;

}  // namespace

FeedClient::FeedClient(SiteSelector& sites, FeedTracks& tracks, const ClientIdentity& identity,
                       Network& network)
    : sites_(sites), tracks_(tracks), edges_(SiteService::edge, identity, network) {
  set_sites(infinite_past, sites.get_sites(SiteService::edge));
}

void FeedClient::set_sites(TimePoint now, std::vector<Site> sites) {
  // An edge that delivers, or would after a short outage, stays until another one does.
  for (const EdgeState& edge : edges_) {
    if (edge.is_feeding && now - edge.data_time < channel_idle_timeout &&
        sites.size() <= max_site_link_count &&
        std::ranges::count(sites, edge.site.id, &Site::id) <
            std::ranges::count(sites_.get_cluster().sites, edge.site.id, &Site::id)) {
      sites.push_back(edge.site);
    }
  }
  edges_.set_sites(sites);
  next_timeout_ = now;
}

std::optional<FeedClient::Result> FeedClient::handle_datagram(TimePoint now, const Address& source,
                                                              ByteView datagram) {
  EdgeState* edge = edges_.find_server(source);
  if (edge == nullptr) return std::nullopt;

  Result result;
  if (const auto packet = parse_stripe_packet(datagram)) {
    if (edge->has_keys()) result.stripe = receive_stripe(now, *edge, *packet);
    return result;
  }
  const Reception reception = edge->receive_datagram(now, datagram);
  if (reception.event == ChannelEvent::new_keys) {
    edge->baseline = edge->downlink_baseline = {};
  } else if (reception.event != ChannelEvent::none) {
    edge->is_confirmed = false;
    if (reception.event == ChannelEvent::reset) next_timeout_ = edge->next_request_time = now;
  } else if (const auto* status = reception.find_message<FeedStatus>()) {
    const std::optional<Duration> queue_delay = handle_status(now, *edge, *status);
    for (const IndexUpdate& update : status->index_updates)
      tracks_.get_index_relay().apply_update(update,
                                             edge->get_trusted_keys().get_accepted_origin_keys());
    if (status->referral_site_id &&
        edges_.find_usable(0, now, get_stall_timeout()) == edges_.size()) {
      sites_.follow_referral(now, *status->referral_site_id);
    }
    if (queue_delay && edge == &edges_.get_current()) {
      result.uplink_sample = {TimePoint{status->echoed_send_time}, std::max(0us, *queue_delay)};
    }
  } else if (const auto* page = reception.find_message<SiteListPage>()) {
    sites_.get_site_list().handle_page(now, *page, edge->get_trusted_keys().get_origin_keys());
  }
  return result;
}

std::optional<Stripe> FeedClient::receive_stripe(TimePoint now, EdgeState& edge,
                                                 const StripePacket& packet) {
  for (auto& [id, track] : tracks_.get_tracks()) {
    if (get_session_id(id) != packet.header.session_id) continue;
    StripeReceiver& receiver = edge.get_receiver(id);
    receiver.add_reference(track.gaps.get_highest_sequence());
    receiver.add_reference(track.latest_sequence);
    const std::optional<Stripe> stripe = receiver.receive_packet(packet, edge.get_keys().tag_key);
    if (!stripe) continue;
    handle_stripe(now, edge, track, stripe->header);
    return stripe;
  }
  return std::nullopt;
}

void FeedClient::handle_stripe(TimePoint now, EdgeState& edge, FeedTrack& track,
                               const StripeHeader& header) {
  const SequenceNumber sequence = header.sequence;
  const bool is_highest = sequence > track.gaps.get_highest_sequence();
  const bool has_new_gap =
      track.gaps.add_stripe(now, sequence, header.stripe_index, stripe_indices_);
  if (has_new_gap) next_timeout_ = std::min(next_timeout_, get_repair_time(now, edge));
  if (!header.is_repair) {
    // The first stripe after a stall ends the second feed.
    if (now - edge.data_time > get_stall_timeout()) next_timeout_ = now;
    edge.data_time = now;
  }
  if (!is_highest) return;
  track.latest_sequence = std::max(track.latest_sequence, sequence);
  track.data_time = track.advance_time = now;
  unfed_status_count_ = 0;
}

std::optional<Duration> FeedClient::handle_status(TimePoint now, EdgeState& edge,
                                                  const FeedStatus& status) {
  const TimePoint send_time{status.echoed_send_time};
  edge.add_rtt_sample(now - send_time);
  edge.get_receiver(status.track_id).add_reference(status.latest_sequence);
  edge.set_unavailable(status.is_unavailable);
  if (edge.is_feeding)
    edge.refusal_end_time = status.is_unavailable ? now + refusal_duration : infinite_past;
  edge.is_confirmed |= send_time >= edge.change_time;
  if (!status.is_unavailable && (edge.is_feeding || tracks_.get_slot_rate() == 0)) {
    drain_share_ = status.drain_share / 1000.0;
    unfed_status_count_ += tracks_.handle_status(now, status) ? 1 : 0;
  }
  next_timeout_ = now;
  if (status.edge_time == 0us) return std::nullopt;
  // A queue on the uplink delays one direction. A stall of this host, or a delay spike in the
  // provider's network, delays both, and sending less would not end it.
  return edge.baseline.add_sample(now, status.edge_time - status.echoed_send_time) -
         edge.downlink_baseline.add_sample(now, now.time_since_epoch() - status.edge_time);
}

void FeedClient::handle_timeout(TimePoint now) {
  if (now < next_timeout_) return;
  const bool is_stream_paused = now - tracks_.get_primary().advance_time > min_break_duration;
  const bool can_wait = is_stream_paused || std::ranges::any_of(edges_, [&](const EdgeState& edge) {
                          return now - edge.data_time < get_stall_timeout();
                        });
  const std::size_t first_index = edges_.select_current(now, get_stall_timeout(), can_wait);
  const std::size_t second_index = edges_.find_usable(first_index + 1, now, get_stall_timeout());
  const TimePoint stall_time = edges_.get_current().data_time + get_stall_timeout();
  const bool is_delivering = now < stall_time;
  next_timeout_ = is_delivering ? stall_time : infinite_future;
  // An edge that has lost the origin would have said so by now, so the encoder is off.
  const bool is_break =
      is_stream_paused && edges_.get_current().is_usable(now, get_stall_timeout());

  for (std::size_t index = 0; index < edges_.size(); ++index) {
    EdgeState& edge = edges_[index];
    const bool is_primary = index == edges_.get_current_index();
    const bool should_feed =
        !stripe_indices_.empty() &&
        (is_primary || (!is_delivering && !is_break && (index == second_index || edge.is_feeding)));
    if (should_feed != edge.is_feeding) {
      edge.is_feeding = should_feed;
      edge.is_confirmed = false;
      edge.change_time = edge.next_request_time = now;
    }
    if (index > second_index && !edge.is_feeding) {
      edge.close_channel();
      continue;
    }
    if (now >= get_update_time(now, edge)) send_update(now, edge, is_primary);
    next_timeout_ = std::min(next_timeout_, get_update_time(now, edge));
  }
}

TimePoint FeedClient::get_update_time(TimePoint now, const EdgeState& edge) const {
  const bool should_retry = edge.is_awaiting_response() && !edge.is_silent(now);
  return std::min(
      {edge.next_request_time, get_repair_time(now, edge),
       should_retry ? edge.get_request_time() + edge.get_retry_timeout() : infinite_future});
}

TimePoint FeedClient::get_repair_time(TimePoint now, const EdgeState& edge) const {
  TimePoint time = infinite_future;
  for (const auto& [id, track] : tracks_.get_tracks()) {
    if (track.is_held && edge.can_repair(now)) time = std::min(time, track.gaps.get_due_time());
  }
  // The refused part of a feed leaves a gap in every chunk.
  return std::max(time,
                  edge.get_request_time() +
                      (edge.is_unavailable(now) ? primary_update_interval : min_repair_interval));
}

TrackFeed FeedClient::take_request(TimePoint now, const EdgeState& edge, FeedTrack& track) const {
  if (!edge.is_feeding) return {track.id};
  const Duration deadline = sites_.get_cluster().settings.playout_deadline;
  const Duration data_age = now - track.data_time;
  const bool is_stalled = data_age >= get_stall_timeout(track);
  // A new feed starts after the last received chunk, even if the old feed ends first.
  const bool should_resume = std::exchange(track.is_new, false) ||
                             ((is_stalled || !edge.is_confirmed) && data_age < deadline);
  const FeedGaps::RequestLimits limits{
      .retry_time = now + std::min(primary_update_interval, edge.get_retry_timeout()),
      .max_distance = (deadline * 7 / 8 - std::min(deadline, data_age)) / track.chunk_interval,
      .max_count = std::max<std::size_t>(1, max_request_count / tracks_.get_held_count())};
  TrackFeed request{track.id, should_resume ? track.gaps.get_highest_sequence() : SequenceNumber{}};
  if (edge.can_repair(now))
    request.missing_stripes = track.gaps.take_requests(now, stripe_indices_, limits);
  return request;
}

void FeedClient::send_update(TimePoint now, EdgeState& edge, bool is_primary) {
  update_.send_time = now.time_since_epoch();
  update_.site_list = sites_.get_site_list().get_progress();
  update_.slot_count = is_primary ? slot_count_ : 0;  // One edge counts the node.
  update_.stripe_indices.clear();
  if (edge.is_feeding) update_.stripe_indices = stripe_indices_;
  TrackFeed primary = take_request(now, edge, tracks_.get_primary());
  update_.track_id = primary.track_id;
  update_.resume_sequence = primary.resume_sequence;
  update_.missing_stripes = std::move(primary.missing_stripes);
  update_.other_tracks.clear();
  for (auto& [id, track] : tracks_.get_tracks()) {
    if (track.is_held && id != update_.track_id)
      update_.other_tracks.push_back(take_request(now, edge, track));
  }
  update_.extensions.clear();
  for (auto& [id, track] : tracks_.get_tracks()) {
    if (track.is_held && edge.is_feeding &&
        (track.secondary_count > 0 || track.start_sequence.is_set())) {
      update_.extensions.push_back(
          {id, track.secondary_count, std::exchange(track.start_sequence, {})});
    }
  }
  update_.substitute_requests.clear();
  if (edge.is_feeding) update_.substitute_requests.swap(tracks_.get_substitute_requests());
  update_.index_requests.clear();
  for (const auto& [id, track] : tracks_.get_tracks()) {
    if (track.is_held && edge.is_feeding)
      update_.index_requests.push_back(tracks_.get_index_relay().make_request(id));
  }
  if (auto& requests = update_.index_requests; requests.size() > max_index_request_count) {
    const auto offset = static_cast<std::ptrdiff_t>(++rotation_count_ % requests.size());
    std::ranges::rotate(requests, requests.begin() + offset);
    requests.resize(max_index_request_count);
  }
  shorten_message(update_, edge.get_path().get_message_limit(), rotation_count_ * rotation_step);
  edge.send_request(now, update_);
  const bool is_active = is_primary && !edge.is_silent(now);
  // Until an edge returns, every wait adds to the backlog.
  const bool is_urgent = edge.is_silent(now) && update_.resume_sequence.is_set();
  edge.next_request_time = now + (is_urgent   ? probe_interval
                                  : is_active ? primary_update_interval
                                              : standby_update_interval);
}

void FeedClient::set_stripe_indices(TimePoint now, const Bytes& stripe_indices) {
  if (!tracks_.select_tracks(now) && stripe_indices == stripe_indices_) return;
  stripe_indices_ = stripe_indices;
  for (EdgeState& edge : edges_) {
    if (edge.is_feeding) edge.next_request_time = now;
  }
  next_timeout_ = now;
}

void FeedClient::request_extensions(TimePoint now) {
  next_timeout_ =
      std::min(next_timeout_, edges_.get_current().expedite_request(now, min_repair_interval));
}

void FeedClient::request_substitutes(TimePoint now) {
  next_timeout_ =
      std::min(next_timeout_, edges_.get_current().expedite_request(now, min_substitute_interval));
}

void FeedClient::request_probe(TimePoint now) {
  next_timeout_ =
      std::min(next_timeout_, edges_.get_current().expedite_request(now, probe_interval));
}

bool FeedClient::lacks_stripes() const { return unfed_status_count_ > max_unfed_status_count; }

bool FeedClient::has_feed(TimePoint now) const {
  return tracks_.get_slot_rate() > 0 && !lacks_stripes() &&
         std::ranges::any_of(edges_, [&](const EdgeState& edge) {
           return edge.is_feeding && edge.is_confirmed && !edge.is_silent(now);
         });
}

}  // namespace fogrelay::fog
