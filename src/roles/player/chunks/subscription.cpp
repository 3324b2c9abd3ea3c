#include "roles/player/chunks/subscription.h"

namespace fogrelay::player {
namespace {

constexpr std::int64_t max_peak_ratio = 2;
constexpr std::int64_t keyframe_chunk_count = 3;  // They share one deadline.

}  // namespace

Subscription::Subscription(TrackId track_id, const ClusterInfo& cluster, const PlayerHooks& hooks,
                           PlaybackLog& log)
    : settings_(cluster.settings),
      log_(log),
      stream_(settings_, track_id),
      assembler_(cluster, hooks, stream_, log),
      receiver_(track_id) {}

void Subscription::set_end_sequence(TimePoint now, SequenceNumber end_sequence) {
  end_sequence_ = end_sequence;
  // The chunk before the first one of an epoch is known only from that one.
  if (end_sequence.get_index() > 0) {
    stream_.add_edge_sequence({end_sequence.value - 1});
    stream_.add_match_sequence({end_sequence.value - 1});
  }
  assembler_.set_end_sequence(now, end_sequence);
}

void Subscription::expire_chunks(TimePoint now) {
  const SequenceNumber end = end_sequence_.value_or(SequenceNumber{});
  stream_.add_expired_sequence({end.value - (end.get_index() > 0 ? 1 : 0)});
  assembler_.release_chunks(now);
  assembler_.abandon_chunks();
}

void Subscription::release_overdue_chunks(TimePoint now) {
  SequenceNumber last_sequence;
  for (const auto& [sequence, chunk] : assembler_.get_chunks()) {
    if (chunk.header && sequence <= stream_.get_match_sequence() &&
        stream_.get_origin_time(*chunk.header).value_or(now) - stream_.get_clock_error() <=
            now - settings_.playout_deadline) {
      last_sequence = sequence;
    }
  }
  stream_.add_expired_sequence(last_sequence);
  assembler_.hold_keyframes({UINT64_MAX});
  assembler_.release_chunks(now);
}

void Subscription::handle_status(TimePoint now, const EdgeStatus& status, Duration rtt) {
  stream_.handle_status(now, status, rtt);
  start_.handle_status(now, status);
  assembler_.add_known_sequence(now, status.latest_sequence,
                                stream_.get_latest_send_time(status) - status.latest_age);
  assembler_.add_indexed_chunks(now);
  log_.add_named_chunk(stream_.get_track_id(), status.latest_sequence);
  assembler_.release_chunks(now);
}

std::optional<Stripe> Subscription::handle_edge_stripe(TimePoint now, EdgeConnection& edge,
                                                       const StripePacket& packet) {
  if (!edge.has_keys() || packet.header.session_id != get_session_id(stream_.get_track_id()))
    return std::nullopt;
  receiver_.add_reference(assembler_.get_next_sequence());
  receiver_.add_reference(stream_.get_latest_sequence());
  auto stripe = receiver_.receive_packet(packet, edge.get_keys().tag_key);
  if (!stripe) return std::nullopt;
  edge.receive_time = now;
  stream_.add_match_sequence(stripe->header.sequence);
  const auto reference_time = assembler_.add_stripe(now, *stripe, std::nullopt);
  if (stripe->header.is_repair) {
    edge.record_response();
    return stripe;
  }
  if (end_sequence_) return stripe;  // The grants are of the next track.
  edge.data_time = now;
  edge.tracker.add_arrival(now, stripe->header, reference_time, stream_.get_chunk_interval());
  return stripe;
}

std::uint32_t Subscription::count_missing_stripes() {
  std::uint32_t count = 0;
  for (const auto& [sequence, chunk] : assembler_.get_chunks()) {
    if (chunk.is_known() && !chunk.header)
      count += fogrelay::count_missing_stripes(chunk.stripes.get_count());
  }
  return count;
}

bool Subscription::lacks_stream(TimePoint now) const {
  // The chunks of a single fog node play without advancing the progress time.
  const TimePoint chunk_time =
      std::max(assembler_.get_progress_time(), assembler_.get_played_origin_time());
  const TimePoint cutoff_time = now - settings_.playout_deadline / 2;
  return chunk_time < cutoff_time && stream_.has_lost_origin(cutoff_time);
}

bool Subscription::is_position_stale(TimePoint now) const {
  if (lacks_stream(now)) return true;
  // Each status covers the chunks up to its latest_sequence, and says whether playback can start.
  if (!stream_.is_status_stale(now)) return false;
  const DeadlineEstimator& deadlines = stream_.get_deadlines();
  return deadlines.get_min_origin_time(assembler_.get_unready_sequence()) <=
         deadlines.get_due_origin_time(now);
}

std::vector<SequenceNumber> Subscription::take_unannounced_chunks(TimePoint horizon,
                                                                  bool has_sources) {
  const SequenceNumber confirmed = stream_.get_confirmed_sequence();
  const DeadlineEstimator& deadlines = stream_.get_deadlines();
  const Duration due_duration =
      deadlines.get_due_origin_time(horizon) -
      std::max(deadlines.get_min_origin_time(confirmed),
               has_sources ? stream_.get_announcement_bound() : infinite_past);
  if (due_duration < 0us || !confirmed.is_set() || end_sequence_) {
    unannounced_sequence_ = {};
    return {};
  }
  const std::int64_t count =
      keyframe_chunk_count + max_peak_ratio * std::min(due_duration, settings_.playout_deadline) /
                                 stream_.get_chunk_interval();
  std::vector<SequenceNumber> sequences;
  unannounced_sequence_ = std::max(unannounced_sequence_, confirmed);
  while (unannounced_sequence_.value < confirmed.value + count)
    sequences.push_back({++unannounced_sequence_.value});
  return sequences;
}

void Subscription::report_gap(TimePoint now) {
  const SequenceNumber position = start_.get_playback_position();
  // A chunk that played before its epoch's clock was known has only the time of its arrival.
  const TimePoint played_time =
      std::min(assembler_.get_played_origin_time(),
               stream_.find_min_verified_origin_time().value_or(infinite_future));
  const TimePoint news_time = std::max(played_time, stream_.get_status_bound());
  if (position.is_set() && (now - news_time > settings_.playout_deadline || lacks_stream(now))) {
    assembler_.report_gap(position);
  }
}

}  // namespace fogrelay::player
