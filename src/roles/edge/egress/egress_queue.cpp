#include "roles/edge/egress/egress_queue.h"

#include <algorithm>

#include "policy/capacity.h"
#include "wire/stripe_packet.h"

namespace fogrelay::edge {
namespace {

constexpr std::size_t max_feed_job_count = 1 << 20;

}  // namespace

EgressQueue::EgressQueue(const std::shared_ptr<const Settings>& settings, PacedNetwork& network,
                         const ChannelServer& server, TrackSet& tracks)
    : settings_(*settings),
      network_(network),
      server_(server),
      tracks_(tracks),
      batch_(settings, network) {}

void EgressQueue::add_feed(PeerIndex peer, ChunkId chunk_id, ByteView stripe_indices,
                           bool is_repair) {
  if (feed_jobs_.size() >= max_feed_job_count) return;
  PeerState& state = get_peer_state(peer);
  for (const std::uint8_t stripe_index : stripe_indices) {
    const FeedJob job{chunk_id, peer, state.generation, stripe_index, is_repair};
    const auto precedes_job = [&](const FeedJob& other) { return other.is_repair && other < job; };
    const auto position =
        is_repair ? std::ranges::partition_point(feed_jobs_, precedes_job) : feed_jobs_.end();
    if (position != feed_jobs_.end() && *position == job) continue;
    feed_jobs_.insert(position, job);
    ++state.feed_job_count;
  }
  if (next_timeout_ == infinite_future) next_timeout_ = infinite_past;
}

void EgressQueue::add_stripes(PeerIndex peer, ChunkId chunk_id, StripeMask mask,
                              Delivery delivery) {
  PendingChunks& pending_chunks = get_peer_state(peer).pending_chunks;
  auto pending = std::ranges::find(pending_chunks, chunk_id, &PendingChunk::id);
  if (pending == pending_chunks.end()) {
    pending_chunks.push_back({chunk_id});
    pending = pending_chunks.end() - 1;
  }
  const PendingChunk before = *pending;
  const StripeMask new_mask = mask & ~(before.direct_mask | before.repair_mask);
  if (delivery == Delivery::direct) {
    pending->direct_mask |= new_mask;
  } else {
    pending->repair_mask |= new_mask;
    pending->is_catch_up =
        delivery == Delivery::catch_up && (before.repair_mask == 0 || before.is_catch_up);
  }
  TrackQueue& queue = get_queue(chunk_id.track_id);
  queue.backlog_count += pending->get_backlog_count() - before.get_backlog_count();
  if (before.direct_mask == 0 && pending->direct_mask != 0) {
    queue.direct_jobs[chunk_id.sequence].peers.push_back(peer);
  } else if (pending->repair_mask != 0 &&
             (before.repair_mask == 0 || before.is_catch_up != pending->is_catch_up)) {
    // A repair answered late is requested again, and then often sent twice.
    std::deque<PeerIndex>& peers = queue.get_jobs(delivery)[chunk_id.sequence].peers;
    peers.insert(delivery == Delivery::repair ? peers.begin() : peers.end(), peer);
  }
  if (next_timeout_ == infinite_future) next_timeout_ = infinite_past;
}

void EgressQueue::cancel_repair(PeerIndex peer, ChunkId chunk_id) {
  for (PendingChunk& pending : get_peer_state(peer).pending_chunks) {
    if (pending.id != chunk_id) continue;
    get_queue(pending.id.track_id).backlog_count -=
        pending.get_backlog_count() - count_stripes(pending.direct_mask);
    pending.repair_mask = 0;
  }
}

void EgressQueue::cancel_all(PeerIndex peer) {
  PeerState& state = get_peer_state(peer);
  for (PendingChunk& pending : state.pending_chunks) {
    remove_direct_stripes(pending, pending.direct_mask);
    get_queue(pending.id.track_id).backlog_count -= pending.get_backlog_count();
  }
  state.pending_chunks.clear();
  state.feed_job_count = 0;
  ++state.generation;
}

void EgressQueue::keep_direct_stripes(PeerIndex peer, StripeMask mask) {
  for (PendingChunk& pending : get_peer_state(peer).pending_chunks) {
    remove_direct_stripes(pending, pending.direct_mask & ~mask);
  }
}

void EgressQueue::remove_direct_stripes(PendingChunk& pending, StripeMask mask) {
  get_queue(pending.id.track_id).backlog_count -= count_stripes(mask);
  pending.direct_mask &= ~mask;
}

TimePoint EgressQueue::get_enqueue_time(PeerIndex peer, StripeMask mask) {
  TimePoint time = infinite_future;
  for (const PendingChunk& pending : get_peer_state(peer).pending_chunks) {
    if ((pending.direct_mask & mask) == 0) continue;
    time = std::min(time,
                    get_queue(pending.id.track_id).direct_jobs.at(pending.id.sequence).start_time);
  }
  return time;
}

StripeMask EgressQueue::get_queued_mask(PeerIndex peer, ChunkId chunk_id) const {
  if (peer >= peers_.size()) return 0;
  const PendingChunks& pending_chunks = peers_[peer].pending_chunks;
  const auto pending = std::ranges::find(pending_chunks, chunk_id, &PendingChunk::id);
  return pending == pending_chunks.end() ? 0 : pending->direct_mask | pending->repair_mask;
}

std::size_t EgressQueue::get_backlog_count(TrackId track_id) const {
  const auto entry = queues_.find(track_id);
  return entry == queues_.end() ? 0 : entry->second.backlog_count;
}

void EgressQueue::send_stripes(TimePoint now) {
  for (auto& [track_id, queue] : queues_) {
    for (auto& [sequence, job] : queue.direct_jobs) job.start_time = std::min(job.start_time, now);
  }
  available_size_ = static_cast<std::size_t>(std::max(0.0, network_.get_available_size()));
  bool is_limited = false;
  for (bool can_continue = true; can_continue;) {
    const std::optional<JobChoice> choice = choose_job(now);
    // Feeds can wait a moment, and an edge whose capacity is intact must not withdraw a grant.
    const bool precedes_feeds = choice && choice->is_expiring && !has_lost_capacity_;
    is_limited = (!precedes_feeds && !send_feeds(now)) ||
                 (choice && !send_oldest_job(*choice->queue, choice->delivery));
    can_continue = choice && !is_limited;
  }
  batch_.flush_stripes();
  next_timeout_ = is_limited ? network_.get_batch_time() : infinite_future;
}

// The oldest chunk goes first, and catch-up last. Repairs cannot overtake a direct stripe that is
// about to expire, so they cannot stop a grant.
std::optional<EgressQueue::JobChoice> EgressQueue::choose_job(TimePoint now) {
  const TimePoint expiring_time = now - get_discard_backlog(settings_);
  std::optional<JobChoice> choice;
  std::tuple<bool, bool, TimePoint> best_rank;
  for (auto& [track_id, queue] : queues_) {
    for (const Delivery delivery : {Delivery::repair, Delivery::direct, Delivery::catch_up}) {
      const JobMap& jobs = queue.get_jobs(delivery);
      if (jobs.empty()) continue;
      const TimePoint origin_time = queue.get_origin_time(jobs);
      // A job whose chunk has expired is discarded without egress.
      const bool is_expiring = origin_time == infinite_past ||
                               (delivery == Delivery::direct && origin_time < expiring_time);
      const std::tuple rank{!is_expiring, !is_expiring && delivery == Delivery::catch_up,
                            origin_time};
      if (choice && rank >= best_rank) continue;
      choice = {&queue, delivery, is_expiring};
      best_rank = rank;
    }
  }
  return choice;
}

EgressQueue::JobMap& EgressQueue::TrackQueue::get_jobs(Delivery delivery) {
  if (delivery == Delivery::direct) return direct_jobs;
  return delivery == Delivery::repair ? repair_jobs : catch_up_jobs;
}

TimePoint EgressQueue::TrackQueue::get_origin_time(const JobMap& jobs) const {
  const StoredChunk* chunk = track.store.find_chunk(jobs.begin()->first);
  return chunk == nullptr ? infinite_past : chunk->get_origin_time();
}

EgressQueue::TrackQueue& EgressQueue::get_queue(TrackId track_id) {
  if (TrackQueue* queue = find_value(queues_, track_id)) return *queue;
  return queues_.emplace(track_id, TrackQueue{tracks_.add_track(track_id)}).first->second;
}

EgressQueue::PeerState& EgressQueue::get_peer_state(PeerIndex peer) {
  if (peer >= peers_.size()) peers_.resize(peer + 1);
  return peers_[peer];
}

bool EgressQueue::send_feeds(TimePoint now) {
  feed_busy_time_ = std::min(feed_busy_time_, now);
  // Such a backlog would reach players too late, and would block the direct stripes for too long.
  const bool is_stale = now - feed_busy_time_ > settings_.playout_deadline / 2;
  for (; !feed_jobs_.empty(); feed_jobs_.pop_front()) {
    const FeedJob& job = feed_jobs_.front();
    PeerState& state = peers_[job.peer];
    if (job.generation != state.generation) continue;
    StoredChunk* chunk =
        is_stale ? nullptr
                 : tracks_.add_track(job.chunk_id.track_id).store.find_chunk(job.chunk_id.sequence);
    if (chunk != nullptr && send_run(job.peer, *chunk, {job.stripe_index, job.is_repair}) == 0)
      return false;
    ++(chunk != nullptr ? counters_.feed_count : counters_.expired_count);
    --state.feed_job_count;
  }
  feed_busy_time_ = infinite_future;
  return true;
}

bool EgressQueue::send_oldest_job(TrackQueue& queue, Delivery delivery) {
  const bool is_direct = delivery == Delivery::direct;
  const bool is_catch_up = delivery == Delivery::catch_up;
  JobMap& jobs = queue.get_jobs(delivery);
  auto& [sequence, job] = *jobs.begin();
  StoredChunk* chunk = queue.track.store.find_chunk(sequence);
  const ChunkId chunk_id{queue.track.id, sequence};
  std::uint64_t& counter = chunk == nullptr ? counters_.expired_count
                           : is_direct      ? counters_.direct_count
                           : is_catch_up    ? counters_.catch_up_count
                                            : counters_.repair_count;
  for (; !job.peers.empty(); job.peers.pop_front()) {
    const PeerIndex peer = job.peers.front();
    PendingChunks& pending_chunks = peers_[peer].pending_chunks;
    const auto pending = std::ranges::find(pending_chunks, chunk_id, &PendingChunk::id);
    if (pending == pending_chunks.end() || (!is_direct && pending->is_catch_up != is_catch_up))
      continue;
    StripeMask& mask = is_direct ? pending->direct_mask : pending->repair_mask;
    const StripeMask done_mask =
        chunk == nullptr || mask == 0 ? mask : send_run(peer, *chunk, {0, !is_direct, mask});
    counter += count_stripes(done_mask);
    if (!is_catch_up) queue.backlog_count -= count_stripes(done_mask);
    mask &= ~done_mask;
    if (mask != 0) return false;
    if ((pending->direct_mask | pending->repair_mask) == 0) pending_chunks.erase(pending);
  }
  jobs.erase(jobs.begin());
  return true;
}

StripeMask EgressQueue::send_run(PeerIndex peer, StoredChunk& chunk, StripeRun run) {
  const Peer& destination = server_.get_peer(peer);
  const std::size_t stripe_wire_size =
      get_stripe_wire_size(settings_, chunk.get_header().sequence, chunk.get_stripe_size(),
                           destination.get_wire_overhead(), destination.datagram_limit);
  const auto count = static_cast<std::uint32_t>(
      std::min<std::size_t>(count_stripes(run.mask), available_size_ / stripe_wire_size));
  if (count == 0) return 0;
  run.mask = take_stripes(run.mask, count);
  available_size_ -= count * stripe_wire_size;
  if (destination.role == PeerRole::viewer)
    counters_.player_byte_count += count * chunk.get_stripe_size();
  if (destination.role == PeerRole::fog) counters_.feed_wire_size += count * stripe_wire_size;
  batch_.add_stripes(destination, chunk, run, count * stripe_wire_size);
  return run.mask;
}

}  // namespace fogrelay::edge
