#include "roles/edge/egress/egress_queue.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "policy/capacity.h"
#include "wire/rehearsal.h"
#include "wire/stripe_packet.h"

namespace fogrelay::edge {
namespace {

constexpr std::size_t max_feed_job_count = 1 << 20;
constexpr Duration max_feed_wait = 450ms;  // Behind direct stripes that are about to expire.
constexpr Duration min_time_slice = 2ms;
constexpr Duration max_time_slice = 6ms;
constexpr Duration max_hold_duration = 290ms;       // Players take a longer gap for a fault.
constexpr std::uint32_t max_held_stripe_count = 7;  // Of one chunk. More fill a send call.
constexpr std::size_t prefetch_distance = 6;        // In destinations.
constexpr PeerIndex scan_size = 512;                // In peer indices.

using DuePeers = boost::container::static_vector<PeerIndex, scan_size>;

// The peers in [first_peer, end_peer) whose stripes are not held back in the pass of `chunk_index`.
// Whether a peer has stripes is unpredictable, so the loop does not branch on it.
DuePeers list_due_peers(const std::vector<StripeMask>& masks, PeerIndex first_peer,
                        PeerIndex end_peer, std::uint32_t chunk_index, std::uint32_t chunk_count) {
  DuePeers peers(end_peer - first_peer, boost::container::default_init);
  std::size_t due_count = 0;
  std::uint32_t remainder = (first_peer + chunk_index) % chunk_count;
  for (PeerIndex peer = first_peer; peer < end_peer; ++peer) {
    const StripeMask mask = masks[peer];
    const StripeMask without_first = mask & (mask - 1);
    const bool is_large =
        (without_first & (without_first - 1)) != 0 && count_stripes(mask) > max_held_stripe_count;
    peers[due_count] = peer;
    due_count += (remainder == 0 || is_large ? mask : 0) != 0 ? 1 : 0;
    remainder = remainder + 1 == chunk_count ? 0 : remainder + 1;
  }
  peers.resize(due_count);
  return peers;
}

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
    if (is_repair) {
      const auto position = std::ranges::partition_point(
          feed_jobs_, [&](const FeedJob& other) { return other.is_repair && other < job; });
      if (position != feed_jobs_.end() && *position == job) continue;
      feed_jobs_.insert(position, job);
    } else {
      // Repairs are inserted before all other jobs, so they do not change the distances.
      const std::uint64_t distance = ++feed_serial_ - state.last_feed_serial;
      if (std::exchange(state.last_feed_serial, feed_serial_) != 0)
        feed_jobs_[feed_jobs_.size() - distance].next_distance =
            static_cast<std::uint32_t>(distance);
      feed_jobs_.push_back(job);
    }
    ++state.feed_job_count;
  }
  if (next_timeout_ == infinite_future) next_timeout_ = infinite_past;
}

void EgressQueue::add_stripes(PeerIndex peer, ChunkId chunk_id, StripeMask mask,
                              Delivery delivery) {
  if (next_timeout_ == infinite_future) next_timeout_ = infinite_past;
  if (delivery == Delivery::direct) return add_direct_stripes(peer, chunk_id, mask, false);
  PendingRepairs& repairs = get_peer_state(peer).repairs;
  auto repair = std::ranges::find(repairs, chunk_id, &PendingRepair::id);
  if (repair == repairs.end()) repair = repairs.insert(repair, PendingRepair{chunk_id});
  const PendingRepair before = *repair;
  repair->mask |= mask & ~get_queued_direct_mask(peer, chunk_id, mask);
  if (delivery == Delivery::repair) repair->priority_mask |= mask & repair->mask;
  TrackQueue& queue = get_queue(chunk_id.track_id);
  queue.backlog_count += repair->get_backlog_count() - before.get_backlog_count();
  if (repair->get_mask(delivery) != 0 && before.get_mask(delivery) == 0) {
    // A repair answered late is requested again, and then often sent twice.
    std::deque<PeerIndex>& peers = queue.get_repair_jobs(delivery)[chunk_id.sequence].peers;
    peers.insert(delivery == Delivery::repair ? peers.begin() : peers.end(), peer);
  }
  if (repair->mask == 0) repairs.erase(repair);
}

void EgressQueue::add_paced_stripes(PeerIndex peer, ChunkId chunk_id, StripeMask mask) {
  if (next_timeout_ == infinite_future) next_timeout_ = infinite_past;
  // While nothing is held, they need no job of their own.
  add_direct_stripes(peer, chunk_id, mask & ~get_queued_mask(peer, chunk_id, mask),
                     get_coalesced_count() > 1);
}

void EgressQueue::add_direct_stripes(PeerIndex peer, ChunkId chunk_id, StripeMask mask,
                                     bool is_paced) {
  TrackQueue& queue = get_queue(chunk_id.track_id);
  DirectJob& job = queue.direct_jobs[{chunk_id.sequence, is_paced}];
  queue.set_held(job, false);
  if (peer >= job.masks.size()) job.masks.resize(peer + 1);
  const std::uint32_t added_count = count_stripes(mask & ~job.masks[peer]);
  queue.backlog_count += added_count;
  job.stripe_count += added_count;
  job.masks[peer] |= mask;
  if (peer >= direct_masks_.size()) direct_masks_.resize(peer + 1);
  direct_masks_[peer] |= mask;
  job.next_peer = std::min(job.next_peer, peer);
}

void EgressQueue::cancel_repair(PeerIndex peer, ChunkId chunk_id) {
  for (PendingRepair& repair : get_peer_state(peer).repairs) {
    if (repair.id != chunk_id) continue;
    get_queue(repair.id.track_id).backlog_count -= repair.get_backlog_count();
    repair.mask = repair.priority_mask = 0;
  }
}

void EgressQueue::cancel_all(PeerIndex peer) {
  keep_direct_stripes(peer, 0);
  PeerState& state = get_peer_state(peer);
  for (const PendingRepair& repair : state.repairs) {
    get_queue(repair.id.track_id).backlog_count -= repair.get_backlog_count();
  }
  state = {.generation = state.generation + 1};
}

void EgressQueue::keep_direct_stripes(PeerIndex peer, StripeMask mask) {
  if (peer >= direct_masks_.size() || (direct_masks_[peer] & ~mask) == 0) return;
  direct_masks_[peer] &= mask;
  for (auto& [track_id, queue] : queues_) {
    for (auto& [key, job] : queue.direct_jobs) {
      if (peer >= job.masks.size()) continue;
      const std::uint32_t removed_count = count_stripes(job.masks[peer] & ~mask);
      if (!job.is_held) queue.backlog_count -= removed_count;
      job.stripe_count -= removed_count;
      job.masks[peer] &= mask;
    }
  }
}

TimePoint EgressQueue::get_enqueue_time(PeerIndex peer, StripeMask mask) {
  TimePoint time = infinite_future;
  for (const auto& [track_id, queue] : queues_) {
    for (const auto& [key, job] : queue.direct_jobs) {
      if ((job.get_mask(peer) & mask) == 0) continue;
      time = std::min(time, job.start_time);
      break;
    }
  }
  return time;
}

StripeMask EgressQueue::get_queued_mask(PeerIndex peer, ChunkId chunk_id, StripeMask mask) const {
  const StripeMask direct_mask = get_queued_direct_mask(peer, chunk_id, mask);
  if (peer >= peers_.size()) return direct_mask;
  const PendingRepairs& repairs = peers_[peer].repairs;
  const auto repair = std::ranges::find(repairs, chunk_id, &PendingRepair::id);
  return direct_mask | (repair == repairs.end() ? 0 : repair->mask & mask);
}

StripeMask EgressQueue::get_queued_direct_mask(PeerIndex peer, ChunkId chunk_id,
                                               StripeMask mask) const {
  if (peer >= direct_masks_.size() || (direct_masks_[peer] & mask) == 0) return 0;
  const TrackQueue* queue = find_value(queues_, chunk_id.track_id);
  if (queue == nullptr) return 0;
  StripeMask direct_mask = 0;
  for (const bool is_paced : {false, true}) {
    if (const DirectJob* job =
            find_value(queue->direct_jobs, DirectKey{chunk_id.sequence, is_paced}))
      direct_mask |= job->get_mask(peer);
  }
  return direct_mask & mask;
}

std::size_t EgressQueue::get_backlog_count(TrackId track_id) const {
  const auto entry = queues_.find(track_id);
  return entry == queues_.end() ? 0 : entry->second.backlog_count;
}

void EgressQueue::send_stripes(TimePoint now) {
  Duration repair_delay{};
  for (auto& [track_id, queue] : queues_) {
    for (auto& [key, job] : queue.direct_jobs) job.start_time = std::min(job.start_time, now);
    for (auto& [sequence, job] : queue.repair_jobs) {
      job.start_time = std::min(job.start_time, now);
      repair_delay = std::max(repair_delay, now - job.start_time);
    }
  }
  available_size_ = static_cast<std::size_t>(std::max(0.0, network_.get_available_size()));
  is_cpu_bound_ = std::exchange(has_slice_ended_, false);
  if (!is_cpu_bound_) yield_time_ = now;
  slice_end_time_.reset();
  bool is_limited = false;
  for (bool can_continue = true; can_continue;) {
    const std::optional<JobChoice> choice = choose_job(now);
    // Feeds can wait a moment, and an edge whose capacity is intact must not withdraw a grant.
    const bool precedes_feeds = choice && choice->is_expiring && !has_lost_capacity_ &&
                                now - feed_wait_time_.value_or(now) < max_feed_wait;
    if (precedes_feeds && !feed_jobs_.empty() && !feed_wait_time_) feed_wait_time_ = now;
    is_limited = (!precedes_feeds && !send_feeds(now)) ||
                 (choice && !(choice->delivery == Delivery::direct
                                  ? send_direct_job(now, *choice->queue)
                                  : send_repair_job(*choice->queue, choice->delivery)));
    can_continue = choice && !is_limited;
  }
  batch_.flush_stripes();
  // The egress limit was not the cause if it has allowed the next batch meanwhile.
  has_slice_ended_ |= is_limited && slice_end_time_ && yield_time_ >= network_.get_batch_time();
  is_sender_backlogged_ = is_limited && (is_sender_backlogged_ || has_slice_ended_);
  coalescing_.record_slice(now, has_slice_ended_);
  next_timeout_ = has_slice_ended_ ? now : is_limited ? network_.get_batch_time() : infinite_future;
  cpu_shortage_.record_slice(now, lacks_cpu_time(), repair_delay);
}

void EgressQueue::release_overdue_stripes(TimePoint now) {
  for (auto& [track_id, queue] : queues_) {
    if (queue.find_origin_time(Delivery::direct)) continue;
    for (auto& [key, job] : queue.direct_jobs) {
      if (job.hold_time > now - max_hold_duration) break;
      queue.set_held(job, false);
      if (next_timeout_ == infinite_future) next_timeout_ = infinite_past;
    }
  }
}

void EgressQueue::prefetch_destination(PeerIndex peer) const {
  const Peer& destination = server_.get_peer(peer);
  prefetch_object(static_cast<const Path&>(destination));
  prefetch_object(destination.role);
  prefetch_object(destination.keys.tag_key);
}

bool EgressQueue::start_destination() {
  if (!batch_.is_full()) return true;
  batch_.flush_stripes();
  const std::optional<SendProgress> progress = network_.get_send_progress();
  if (!progress) return true;
  // Sending gets as much time as the other work has just had, so that input cannot starve it.
  if (!slice_end_time_)
    slice_end_time_ =
        progress->time + std::clamp(progress->time - yield_time_, min_time_slice, max_time_slice);
  yield_time_ = progress->time;
  is_sender_backlogged_ |= progress->is_backlogged;
  // Stripes that wait in this queue can still share send calls, and feeds can overtake them.
  has_slice_ended_ = progress->time >= *slice_end_time_ || progress->is_backlogged;
  return !has_slice_ended_;
}

// The oldest chunk goes first, and catch-up last. Repairs cannot overtake a direct stripe that is
// about to expire, so they cannot stop a grant. An edge that lacks CPU time sends all direct
// stripes first, because they share send calls. The lowest rendition precedes the others, because
// its players cannot step down, and it completes several times as many chunks for each byte.
std::optional<EgressQueue::JobChoice> EgressQueue::choose_job(TimePoint now) {
  const TimePoint expiring_time = now - get_discard_backlog(settings_);
  std::optional<JobChoice> choice;
  const Delivery first_deferred = lacks_cpu_time() ? Delivery::repair : Delivery::catch_up;
  std::tuple<bool, Delivery, bool, TimePoint> best_rank;
  for (auto& [track_id, queue] : queues_) {
    for (const Delivery delivery : {Delivery::repair, Delivery::direct, Delivery::catch_up}) {
      const std::optional<TimePoint> origin_time = queue.find_origin_time(delivery);
      if (!origin_time) continue;
      // A job whose chunk has expired is discarded without egress.
      const bool is_expiring = *origin_time == infinite_past ||
                               (delivery == Delivery::direct && *origin_time < expiring_time);
      const bool is_deferred = !is_expiring && delivery >= first_deferred;
      const std::tuple rank{!is_expiring, is_deferred ? delivery : Delivery::direct,
                            !is_expiring && !queue.track.is_lowest_of_ladder(), *origin_time};
      if (choice && rank >= best_rank) continue;
      choice = {&queue, delivery, is_expiring};
      best_rank = rank;
    }
  }
  return choice;
}

std::optional<TimePoint> EgressQueue::TrackQueue::find_origin_time(Delivery delivery) {
  const auto get_time = [this](SequenceNumber sequence) {
    const StoredChunk* chunk = track.store.find_chunk(sequence);
    return std::optional{chunk == nullptr ? infinite_past : chunk->get_origin_time()};
  };
  if (delivery == Delivery::direct) {
    const auto entry = find_direct_job();
    return entry == direct_jobs.end() ? std::nullopt : get_time(entry->first.sequence);
  }
  const RepairJobs& jobs = get_repair_jobs(delivery);
  return jobs.empty() ? std::nullopt : get_time(jobs.begin()->first);
}

EgressQueue::DirectJobs::iterator EgressQueue::TrackQueue::find_direct_job() {
  return std::ranges::find_if(direct_jobs, [](const auto& entry) { return !entry.second.is_held; });
}

void EgressQueue::TrackQueue::set_held(DirectJob& job, bool is_held) {
  if (std::exchange(job.is_held, is_held) == is_held) return;
  backlog_count = is_held ? backlog_count - job.stripe_count : backlog_count + job.stripe_count;
  job.next_peer = 0;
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
    if (feed_jobs_.size() > prefetch_distance) {
      prefetch_peer(feed_jobs_[prefetch_distance].peer);
      prefetch_destination(feed_jobs_[prefetch_distance].peer);
    }
    FeedJob& job = feed_jobs_.front();
    if (job.is_sent || job.generation != peers_[job.peer].generation) continue;
    if (!start_destination() || !send_feed_job(job, is_stale)) return false;
    // While CPU time is the limit, a node's later stripes share the send call.
    for (std::size_t index = 0; is_sender_backlogged_ && feed_jobs_[index].next_distance != 0;) {
      index += feed_jobs_[index].next_distance;
      if (!send_feed_job(feed_jobs_[index], is_stale)) break;
    }
  }
  feed_busy_time_ = infinite_future;
  feed_wait_time_.reset();
  return true;
}

bool EgressQueue::send_feed_job(FeedJob& job, bool is_stale) {
  StoredChunk* chunk =
      is_stale ? nullptr
               : tracks_.add_track(job.chunk_id.track_id).store.find_chunk(job.chunk_id.sequence);
  if (chunk != nullptr && send_run(job.peer, *chunk, {job.stripe_index, job.is_repair}) == 0)
    return false;
  ++(chunk != nullptr ? counters_.feed_count : counters_.expired_count);
  PeerState& state = peers_[job.peer];
  --state.feed_job_count;
  if (!job.is_repair && job.next_distance == 0) state.last_feed_serial = 0;
  job.is_sent = true;
  return true;
}

// With a count of n, each chunk's pass serves another nth of the small grants, so the rate is even.
bool EgressQueue::send_direct_job(TimePoint now, TrackQueue& queue) {
  const DirectKey key = queue.find_direct_job()->first;
  DirectJob& job = queue.find_direct_job()->second;
  std::vector<std::pair<DirectJob*, StoredChunk*>> due_jobs;
  for (auto& [other_key, other] : queue.direct_jobs) {
    if (other.is_held || &other == &job)
      due_jobs.emplace_back(&other, queue.track.store.find_chunk(other_key.sequence));
  }
  // In a backlog, only later chunks release held stripes, and those of a low rendition are far
  // apart.
  const std::int64_t max_held_count =
      max_hold_duration / std::max<Duration>(1us, queue.track.meter.get_chunk_interval());
  const std::uint32_t chunk_count =
      job.hold_time || key.is_paced
          ? 1
          : std::min(coalescing_.get_chunk_count(), static_cast<std::uint32_t>(1 + max_held_count));
  while (job.next_peer < job.masks.size()) {
    const PeerIndex end_peer = std::min<PeerIndex>(job.next_peer + scan_size, job.masks.size());
    const DuePeers peers =
        list_due_peers(job.masks, job.next_peer, end_peer, key.sequence.get_index(), chunk_count);
    for (std::size_t index = 0; index < peers.size() + prefetch_distance; ++index) {
      if (index < peers.size()) prefetch_destination(peers[index]);
      if (index < prefetch_distance) continue;
      const PeerIndex peer = job.next_peer = peers[index - prefetch_distance];
      if (!start_destination()) return false;
      for (const auto& [due_job, chunk] : due_jobs) {
        if (!send_direct_run(queue, *due_job, chunk, peer)) return false;
      }
    }
    job.next_peer = end_peer;
  }
  if (chunk_count == 1) {
    queue.direct_jobs.erase(queue.find_direct_job());
  } else {
    job.hold_time = now;
    queue.set_held(job, true);
    // Only a change of a grant or of the count leaves stripes in such a job.
    for (std::size_t index = 0; index + chunk_count <= due_jobs.size(); ++index)
      queue.set_held(*due_jobs[index].first, false);
  }
  return true;
}

bool EgressQueue::send_direct_run(TrackQueue& queue, DirectJob& job, StoredChunk* chunk,
                                  PeerIndex peer) {
  const StripeMask mask = job.get_mask(peer);
  if (mask == 0) return true;
  const StripeMask done_mask = chunk == nullptr ? mask : send_run(peer, *chunk, {0, false, mask});
  const std::uint32_t done_count = count_stripes(done_mask);
  (chunk == nullptr ? counters_.expired_count : counters_.direct_count) += done_count;
  if (!job.is_held) queue.backlog_count -= done_count;
  job.stripe_count -= done_count;
  job.masks[peer] &= ~done_mask;
  return done_mask == mask;
}

bool EgressQueue::send_repair_job(TrackQueue& queue, Delivery delivery) {
  RepairJobs& jobs = queue.get_repair_jobs(delivery);
  const SequenceNumber sequence = jobs.begin()->first;
  std::deque<PeerIndex>& peers = jobs.begin()->second.peers;
  StoredChunk* chunk = queue.track.store.find_chunk(sequence);
  const ChunkId chunk_id{queue.track.id, sequence};
  for (; !peers.empty(); peers.pop_front()) {
    if (peers.size() > prefetch_distance) {
      prefetch_peer(peers[prefetch_distance]);
      prefetch_destination(peers[prefetch_distance]);
    }
    PendingRepairs& repairs = peers_[peers.front()].repairs;
    const auto repair = std::ranges::find(repairs, chunk_id, &PendingRepair::id);
    if (repair == repairs.end()) continue;
    if (!start_destination()) return false;
    if (!send_repair_run(queue, *repair, chunk, peers.front(), delivery)) return false;
    if (repair->mask == 0) repairs.erase(repair);
    if (is_cpu_bound_ && chunk != nullptr && !repairs.empty())
      send_queued_repairs(queue, peers.front());
  }
  jobs.erase(jobs.begin());
  return true;
}

void EgressQueue::send_queued_repairs(TrackQueue& queue, PeerIndex peer) {
  PendingRepairs& repairs = peers_[peer].repairs;
  for (auto repair = repairs.begin(); repair != repairs.end();) {
    StoredChunk* chunk = repair->id.track_id == queue.track.id
                             ? queue.track.store.find_chunk(repair->id.sequence)
                             : nullptr;
    if (chunk != nullptr && !send_repair_run(queue, *repair, chunk, peer, Delivery::repair)) return;
    repair = repair->mask == 0 ? repairs.erase(repair) : repair + 1;
  }
}

bool EgressQueue::send_repair_run(TrackQueue& queue, PendingRepair& repair, StoredChunk* chunk,
                                  PeerIndex peer, Delivery delivery) {
  const bool is_catch_up = delivery == Delivery::catch_up;
  const StripeMask mask = repair.get_mask(delivery);
  const StripeMask done_mask =
      chunk == nullptr || mask == 0 ? mask : send_run(peer, *chunk, {0, true, mask});
  const std::uint32_t done_count = count_stripes(done_mask);
  (chunk == nullptr ? counters_.expired_count
   : is_catch_up    ? counters_.catch_up_count
                    : counters_.repair_count) += done_count;
  if (!is_catch_up) queue.backlog_count -= done_count;
  repair.mask &= ~done_mask;
  repair.priority_mask &= ~done_mask;
  return done_mask == mask;
}

StripeMask EgressQueue::send_run(PeerIndex peer, StoredChunk& chunk, StripeRun run) {
  const Peer& destination = server_.get_peer(peer);
  const std::size_t stripe_wire_size =
      get_stripe_wire_size(settings_, chunk.get_header().sequence, chunk.get_stripe_size(),
                           destination.get_wire_overhead(), destination.datagram_limit);
  std::uint32_t count = count_stripes(run.mask);
  if (count * stripe_wire_size > available_size_) {
    count = static_cast<std::uint32_t>(available_size_ / stripe_wire_size);
    run.mask = take_stripes(run.mask, count);
  }
  if (count == 0) return 0;
  available_size_ -= count * stripe_wire_size;
  if (destination.role == PeerRole::viewer) {
    const std::size_t byte_count = count * chunk.get_stripe_size();
    counters_.player_byte_count += byte_count;
    (is_rehearsal_viewer(destination.id)
         ? counters_.rehearsal_byte_count
         : counters_.player_byte_counts[chunk.get_header().track_id]) += byte_count;
  }
  if (destination.role == PeerRole::fog) counters_.feed_wire_size += count * stripe_wire_size;
  batch_.add_stripes(destination, chunk, run, count * stripe_wire_size);
  return run.mask;
}

}  // namespace fogrelay::edge
