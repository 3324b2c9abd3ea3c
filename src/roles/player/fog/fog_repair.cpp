#include "roles/player/fog/fog_repair.h"

#include <algorithm>

namespace fogrelay::player {
namespace {

constexpr Duration retransmit_timeout = 300ms;  // Beyond the round trip.

// A node sends the oldest chunk first, so a later one that left after the request shows a loss.
RequestState get_request_state(TimePoint now, const FogSource& source, const ChunkRepair& repair,
                               TimePoint request_time) {
  const StripeHeader& last = source.last_header;
  if (last.is_repair && last.sequence < repair.sequence &&
      now - source.arrival_time < 2 * repair.chunk_interval) {
    return RequestState::queued;
  }
  const bool is_overtaken = last.sequence > repair.sequence &&
                            source.arrival_time > request_time + source.rtt * 5 / 4 + 20ms;
  return is_overtaken || now - request_time > source.rtt + retransmit_timeout
             ? RequestState::lost
             : RequestState::pending;
}

// Returns how many stripes the source is to send before this one.
int add_request(RetransmitBatch& batch, FogSource& source, SequenceNumber sequence) {
  int position = 0;
  for (auto& [requested_source, update] : batch) {
    if (requested_source != &source) continue;
    position += 1 + std::popcount(update.retransmit_mask);
    const std::uint64_t bit_index = sequence.value - update.retransmit_sequence.value - 1;
    if (bit_index >= std::numeric_limits<std::uint32_t>::digits) continue;
    update.retransmit_mask |= 1U << bit_index;
    return position;
  }
  batch.push_back({&source, {.retransmit_sequence = sequence}});
  return position;
}

ChunkNeed get_chunk_need(const ChunkRepair& repair) {
  const PendingChunk& chunk = repair.chunk;
  StripeSet unrequested = repair.expected;
  for (const FogRequest& request : chunk.fog_requests) unrequested.reset(request.stripe_index);
  return {.is_urgent = repair.is_urgent,
          .has_edge_failed = chunk.attempt_count > 0 || chunk.was_refused,
          .can_edge_answer = repair.is_edge_idle && !chunk.was_refused,
          .is_large = count_missing_stripes(unrequested.count()) > small_repair_count,
          .has_most_stripes = chunk.stripes.get_count() > data_stripe_count / 2};
}

}  // namespace

void plan_retransmissions(TimePoint now, std::span<FogSource> sources, ChunkRepair& repair,
                          RetransmitBatch& batch) {
  auto& [sequence, chunk, chunk_interval, is_urgent, expected, is_edge_idle] = repair;
  const StripeSet edge_stripes{chunk.get_requested_mask()};
  const ChunkNeed need = get_chunk_need(repair);
  for (FogSource& source : sources) {
    const std::uint8_t index = source.grant.ticket.stripe_index;
    // A suspect may be busy with the retransmissions for other players.
    if (expected[index] || source.is_ending() ||
        (source.state != SourceState::live && source.state != SourceState::suspect)) {
      continue;
    }
    const auto request = std::ranges::find(chunk.fog_requests, index, &FogRequest::stripe_index);
    const bool is_first = request == chunk.fog_requests.end();
    const auto [kind, is_expected] = choose_retransmission(
        {.state = source.tracker.get_state(now, sequence, chunk.reference_time, chunk_interval),
         .is_needed = !source.grant.is_revocable,
         .is_reliable = source.retransmit_credit > 0,
         .has_spare_upload = source.has_spare_capacity,
         .is_new = sequence < source.first_sequence,
         .is_silent = source.arrival_time < chunk.known_time,
         .request =
             is_first ? RequestState::none : get_request_state(now, source, repair, request->time)},
        need);
    const bool is_outage = kind == Retransmission::outage;
    if (is_first && (is_outage ? expected : expected | edge_stripes).count() >= data_stripe_count)
      continue;
    expected[index] = is_expected;
    if (kind == Retransmission::none) continue;

    const int position = add_request(batch, source, sequence);
    (is_first ? chunk.fog_requests.emplace_back() : *request) = {index, now};
    if (!is_expected) continue;
    // The node may first have to fetch the stripe, and then sends it to all its players.
    const Duration queue_delay = is_outage ? (position + 2) * chunk_interval : 0us;
    if (is_outage) {
      source.tracker.extend_backlog(chunk_interval);
    } else {
      source.retransmit_credit =
          std::max(-max_retransmit_credit, source.retransmit_credit - retransmit_cost);
    }
    chunk.repairs.push_back(
        {.fog_stripe_index = index,
         .expiry_time = now + source.rtt + source.rtt / 8 + 12ms + queue_delay});
  }
}

}  // namespace fogrelay::player
