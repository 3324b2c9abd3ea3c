#include "roles/fog/substitute_queue.h"

#include <algorithm>

namespace fogrelay::fog {
namespace {

constexpr std::size_t max_job_count = 2048;
constexpr std::uint64_t max_chunk_distance = 256;  // From the track's latest chunk.
constexpr std::uint64_t min_prefetch_count = 6;    // In chunks.
constexpr Duration fetch_timeout = 600ms;

}  // namespace

bool SubstituteQueue::add_request(TimePoint now, const FeedTrack& track,
                                  const SubstituteRequest& request, const Requester& requester,
                                  std::vector<SubstituteRequest>& fetch_requests) {
  const auto get_job = [&](SequenceNumber sequence) {
    return find_or_add_job(now, track.id, sequence, request.stripe_index, requester.primary_index);
  };
  const SequenceNumber latest = track.latest_sequence;
  std::optional<SequenceNumber> first_sequence;
  SequenceNumber last_sequence;
  bool is_waiting = false;
  for_each_chunk(request, [&](SequenceNumber sequence) {
    if (std::max(sequence, latest).value - std::min(sequence, latest).value > max_chunk_distance)
      return;
    Job* job = get_job(sequence);
    if (job == nullptr) return;
    if (std::ranges::count(job->subscriber_indices, requester.subscriber_index) == 0)
      job->subscriber_indices.push_back(requester.subscriber_index);
    is_waiting |= !job->is_stored;
    first_sequence = first_sequence.value_or(sequence);
    last_sequence = sequence;
  });
  // The feed delivers the primary stripe, and FeedGaps repairs it.
  if (!first_sequence || request.stripe_index == requester.primary_index) return false;
  // A failed node's stripe is missing from the later chunks too, and a busy edge answers late.
  // Most subscribers need the first position, and few need the others.
  if (!requester.has_left_track) {
    const bool is_first_position =
        request.stripe_index == get_secondary_index(requester.primary_index, 1);
    last_sequence.value += is_first_position ? max_chunk_distance : min_prefetch_count;
  }
  for (SequenceNumber sequence = *first_sequence; sequence <= std::min(last_sequence, latest);
       ++sequence.value) {
    Job* job = get_job(sequence);
    if (job != nullptr && !job->is_stored && job->fetch_time < now - fetch_timeout &&
        try_add_substitute(fetch_requests, track.id, sequence, request.stripe_index)) {
      job->fetch_time = now;
    }
  }
  return is_waiting && !fetch_requests.empty();
}

SubstituteQueue::Job* SubstituteQueue::find_or_add_job(TimePoint now, TrackId track_id,
                                                       SequenceNumber sequence,
                                                       std::uint8_t stripe_index,
                                                       std::uint8_t primary_index) {
  const auto existing = std::ranges::find_if(jobs_, [&](const Job& job) {
    return job.sequence == sequence && job.stripe_index == stripe_index && job.track_id == track_id;
  });
  if (existing != jobs_.end()) return &*existing;
  if (jobs_.size() >= max_job_count) return nullptr;
  Job job{.track_id = track_id,
          .sequence = sequence,
          .stripe_index = stripe_index,
          .chunk_time = find_arrival_time_(track_id, sequence, primary_index).value_or(now),
          .is_stored = find_arrival_time_(track_id, sequence, stripe_index).has_value()};
  const auto get_order = [](const Job& other) {
    return std::pair{other.chunk_time, other.sequence};
  };
  const auto position = std::ranges::upper_bound(jobs_, get_order(job), {}, get_order);
  return &*jobs_.insert(position, std::move(job));
}

void SubstituteQueue::record_arrival(const StripeHeader& header) {
  for (Job& job : jobs_) {
    job.is_stored |= job.sequence == header.sequence && job.stripe_index == header.stripe_index &&
                     job.track_id == header.track_id;
  }
}

bool SubstituteQueue::send_stripes(TimePoint now, TimePoint max_chunk_time,
                                   const StripeSender& send_stripe) {
  std::erase_if(jobs_, [&](const Job& job) { return now - job.chunk_time > playout_deadline_; });
  for (Job& job : jobs_) {
    if (job.chunk_time > max_chunk_time) break;
    for (; job.is_stored && !job.subscriber_indices.empty(); job.subscriber_indices.pop_back()) {
      if (!send_stripe(job, job.subscriber_indices.back())) return false;
    }
  }
  return true;
}

}  // namespace fogrelay::fog
