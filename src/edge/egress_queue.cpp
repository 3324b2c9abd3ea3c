#include "edge/egress_queue.h"

#include <algorithm>

#include "protocol/stripe_packet.h"

namespace fogrelay {
namespace {

constexpr std::size_t max_feed_job_count = 1 << 20;

}  // namespace

EgressQueue::EgressQueue(const std::shared_ptr<const Settings>& settings, PacedNetwork& network,
                         const ChannelServer& server, ChunkStore& store)
    : settings_(*settings),
      network_(network),
      server_(server),
      store_(store),
      batch_(settings, network) {}

void EgressQueue::add_feed(PeerIndex peer, SequenceNumber sequence, ByteView stripe_indices,
                           bool is_repair) {
  if (feed_jobs_.size() >= max_feed_job_count) return;
  const std::uint32_t generation = get_peer_state(peer).generation;
  for (const std::uint8_t stripe_index : stripe_indices) {
    feed_jobs_.push_back({peer, generation, sequence, stripe_index, is_repair});
  }
  if (next_timeout_ == infinite_future) next_timeout_ = infinite_past;
}

void EgressQueue::add_stripes(PeerIndex peer, SequenceNumber sequence, StripeMask mask,
                              Delivery delivery) {
  PendingChunks& pending_chunks = get_peer_state(peer).pending_chunks;
  auto pending = std::ranges::find(pending_chunks, sequence, &PendingChunk::sequence);
  if (pending == pending_chunks.end()) {
    pending_chunks.push_back({sequence});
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
  backlog_count_ += pending->get_backlog_count() - before.get_backlog_count();
  if (before.get_backlog_count() == 0 && pending->get_backlog_count() > 0) {
    // A repair answered late is requested again, and then often sent twice.
    std::deque<PeerIndex>& peers = player_jobs_[sequence];
    peers.insert(delivery == Delivery::repair ? peers.begin() : peers.end(), peer);
  } else if (pending->is_catch_up && before.repair_mask == 0) {
    catch_up_jobs_[sequence].push_back(peer);
  }
  if (next_timeout_ == infinite_future) next_timeout_ = infinite_past;
}

void EgressQueue::cancel_repair(PeerIndex peer, SequenceNumber sequence) {
  for (PendingChunk& pending : get_peer_state(peer).pending_chunks) {
    if (pending.sequence != sequence) continue;
    backlog_count_ -= pending.get_backlog_count() - count_stripes(pending.direct_mask);
    pending.repair_mask = 0;
  }
}

void EgressQueue::cancel_all(PeerIndex peer) {
  PeerState& state = get_peer_state(peer);
  for (const PendingChunk& pending : state.pending_chunks) {
    backlog_count_ -= pending.get_backlog_count();
  }
  state.pending_chunks.clear();
  ++state.generation;
}

StripeMask EgressQueue::get_queued_mask(PeerIndex peer, SequenceNumber sequence) const {
  if (peer >= peers_.size()) return 0;
  const PendingChunks& pending_chunks = peers_[peer].pending_chunks;
  const auto pending = std::ranges::find(pending_chunks, sequence, &PendingChunk::sequence);
  return pending == pending_chunks.end() ? 0 : pending->direct_mask | pending->repair_mask;
}

void EgressQueue::send_stripes() {
  available_size_ = static_cast<std::size_t>(std::max(0.0, network_.get_available_size()));
  const bool is_empty =
      send_feeds() && send_jobs(player_jobs_, false) && send_jobs(catch_up_jobs_, true);
  batch_.flush_stripes();
  next_timeout_ = is_empty ? infinite_future : network_.get_batch_time();
}

EgressQueue::PeerState& EgressQueue::get_peer_state(PeerIndex peer) {
  if (peer >= peers_.size()) peers_.resize(peer + 1);
  return peers_[peer];
}

bool EgressQueue::send_feeds() {
  for (; !feed_jobs_.empty(); feed_jobs_.pop_front()) {
    const FeedJob& job = feed_jobs_.front();
    StoredChunk* chunk = store_.find_chunk(job.sequence);
    if (chunk == nullptr || job.generation != peers_[job.peer].generation) continue;
    if (send_run(job.peer, *chunk, {job.stripe_index, job.is_repair}) == 0) return false;
    ++counters_.feed_count;
  }
  return true;
}

bool EgressQueue::send_jobs(JobMap& jobs, bool includes_catch_up) {
  for (; !jobs.empty(); jobs.erase(jobs.begin())) {
    auto& [sequence, peers] = *jobs.begin();
    StoredChunk* chunk = store_.find_chunk(sequence);
    for (; !peers.empty(); peers.pop_front()) {
      PendingChunks& pending_chunks = peers_[peers.front()].pending_chunks;
      const auto pending = std::ranges::find(pending_chunks, sequence, &PendingChunk::sequence);
      if (pending == pending_chunks.end()) continue;
      backlog_count_ -= pending->get_backlog_count();
      const bool is_finished = send_pending(peers.front(), chunk, *pending, includes_catch_up);
      backlog_count_ += pending->get_backlog_count();
      if (!is_finished) return false;
      if ((pending->direct_mask | pending->repair_mask) == 0) pending_chunks.erase(pending);
    }
  }
  return true;
}

bool EgressQueue::send_pending(PeerIndex peer, StoredChunk* chunk, PendingChunk& pending,
                               bool includes_catch_up) {
  const auto send_mask = [&](StripeMask& mask, bool is_repair, std::uint64_t& counter) {
    const StripeMask done_mask =
        chunk == nullptr || mask == 0 ? mask : send_run(peer, *chunk, {0, is_repair, mask});
    (chunk == nullptr ? counters_.expired_count : counter) += count_stripes(done_mask);
    mask &= ~done_mask;
    return mask == 0;
  };
  if (!send_mask(pending.direct_mask, false, counters_.direct_count)) return false;
  if (pending.is_catch_up && !includes_catch_up && chunk != nullptr) return true;
  return send_mask(pending.repair_mask, true,
                   pending.is_catch_up ? counters_.catch_up_count : counters_.repair_count);
}

StripeMask EgressQueue::send_run(PeerIndex peer, StoredChunk& chunk, StripeRun run) {
  const Peer& destination = server_.get_peer(peer);
  const std::size_t stripe_wire_size =
      get_stripe_wire_size(settings_, chunk.get_header().sequence, chunk.get_stripe_size(),
                           destination.address.get_wire_overhead());
  const auto count = static_cast<std::uint32_t>(
      std::min<std::size_t>(count_stripes(run.mask), available_size_ / stripe_wire_size));
  if (count == 0) return 0;
  run.mask = take_stripes(run.mask, count);
  available_size_ -= count * stripe_wire_size;
  batch_.add_stripes(destination, chunk, run, count * stripe_wire_size);
  return run.mask;
}

}  // namespace fogrelay
