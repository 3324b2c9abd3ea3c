#include "roles/player/subscription.h"

namespace fogrelay::player {
namespace {

// For a class that has references, and so cannot be assigned.
template <typename Object, typename... Arguments>
void reconstruct_object(Object& object, Arguments&&... arguments) noexcept {
  std::destroy_at(&object);
  std::construct_at(&object, std::forward<Arguments>(arguments)...);
}

}  // namespace

Subscription::Subscription(TrackId track_id, const ClusterInfo& cluster, const PlayerHooks& hooks,
                           Network& network, Random& random, PlayerOutput& output)
    : cluster_(cluster),
      hooks_(hooks),
      output_(output),
      stream_(settings_, track_id),
      assembler_(cluster, hooks, stream_, output),
      fog_(settings_, network, random, stream_, assembler_) {}

void Subscription::change_track(TimePoint now, TrackId track_id) {
  if (fog_.has_sources()) fog_.leave_all(now);
  earlier_stripe_count_ = get_stripe_count();
  earlier_corrupt_count_ = get_corrupt_count();
  for (std::size_t index = 0; index < earlier_evidence_counts_.size(); ++index)
    earlier_evidence_counts_.at(index) = get_evidence_count(index);
  const StreamInfo previous_stream = stream_;
  reconstruct_object(stream_, settings_, track_id);
  stream_.copy_clock(previous_stream);
  reconstruct_object(assembler_, cluster_, hooks_, stream_, output_);
  reconstruct_object(start_, settings_, stream_, assembler_);
}

void Subscription::handle_status(TimePoint now, const EdgeStatus& status, Duration rtt) {
  stream_.handle_status(now, status, rtt);
  start_.handle_status(now, status);
  assembler_.add_known_sequence(now, status.latest_sequence, stream_.get_latest_send_time(status));
  for (const EpochStart& start : status.epoch_starts) {
    if (start.predecessor.is_set()) assembler_.add_known_sequence(now, start.predecessor);
  }
  assembler_.release_chunks(now);
}

void Subscription::handle_edge_stripe(TimePoint now, EdgeConnection& edge,
                                      const StripePacket& packet) {
  if (!edge.has_keys()) return;
  edge.receiver.add_reference(assembler_.get_next_sequence());
  edge.receiver.add_reference(stream_.get_latest_sequence());
  const auto stripe = edge.receiver.receive_packet(packet, edge.get_keys().tag_key);
  if (!stripe) return;
  edge.receive_time = now;
  if (stripe->header.is_repair) start_.measure_downlink(now);
  const auto reference_time = assembler_.add_stripe(now, *stripe, std::nullopt);
  if (stripe->header.is_repair) {
    edge.record_response();
    return;
  }
  edge.data_time = now;
  edge.tracker.add_arrival(now, stripe->header, reference_time, stream_.get_chunk_interval());
}

bool Subscription::lacks_stream(TimePoint now) const {
  return stream_.is_edge_behind() &&
         now - assembler_.get_progress_time() > settings_.playout_deadline / 2;
}

bool Subscription::is_position_stale(TimePoint now) const {
  if (lacks_stream(now)) return true;
  // Each status covers the chunks up to its latest_sequence, and says whether playback can start.
  if (!stream_.is_status_stale(now)) return false;
  const DeadlineEstimator& deadlines = stream_.get_deadlines();
  return deadlines.get_min_origin_time(assembler_.get_next_sequence()) <=
         deadlines.get_due_origin_time(now);
}

void Subscription::report_gap(TimePoint now) {
  const SequenceNumber position = start_.get_playback_position();
  const TimePoint news_time =
      std::max(assembler_.get_played_origin_time(), stream_.get_status_bound());
  if (position.is_set() && (now - news_time > settings_.playout_deadline || lacks_stream(now))) {
    assembler_.report_gap(position);
  }
}

}  // namespace fogrelay::player
