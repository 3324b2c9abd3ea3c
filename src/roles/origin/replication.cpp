#include "roles/origin/replication.h"

namespace fogrelay::origin {
namespace {

constexpr std::size_t download_window_size = 24;  // For each track.
// For published chunks, while a full window could delay the acknowledgement of live ones.
constexpr std::size_t reduced_window_size = 2;
// Beyond the round trip. It includes the interval of the polls.
constexpr Duration max_uncongested_answer_age = 150ms;
constexpr Duration download_lifetime = 1s;
constexpr Duration push_arrival_delay = 3ms;
// The stream keeps moving, so a replica that is current still lacks the chunks in flight.
constexpr std::uint64_t max_in_flight_count = 2;

// True if the link has a queue, or if each commit needs this origin's acknowledgement.
bool may_delay_commits(TimePoint now, const OriginClient& client, std::size_t link_index) {
  const OriginLink& link = client.get_links()[link_index];
  if (link.status.input_count == 0 || !link.status.has_leader) return false;
  return now - link.answered_time > link.min_round_trip_time + max_uncongested_answer_age ||
         (link.status.role == OriginRole::leader &&
          !std::ranges::all_of(client.get_links(),
                               [&](const OriginLink& peer) { return peer.is_responsive(now); }));
}

void request_chunks(TimePoint now, const SequenceSet& sequences, std::size_t link_index,
                    const OriginStatus& status, OriginClient& client) {
  const bool is_window_reduced = may_delay_commits(now, client, link_index);
  for (auto interval = sequences.rbegin(); interval != sequences.rend(); ++interval) {
    for (std::uint64_t end = interval->upper(); end > interval->lower(); --end) {
      const SequenceNumber sequence{end - 1};
      const std::size_t window_size = is_window_reduced && sequence < status.published_sequence
                                          ? reduced_window_size
                                          : download_window_size;
      if (client.get_download_count(status.track_id) >= window_size) return;
      const Duration delay = sequence >= status.published_sequence ? push_arrival_delay : 0us;
      client.request_chunk(now,
                           {{status.track_id, sequence}, link_index, delay, download_lifetime});
    }
  }
}

bool replicate_track(TimePoint now, const TrackLog& log, std::size_t link_index,
                     const OriginStatus& status, OriginClient& client) {
  const SequenceSet missing_set = find_missing_chunks(log, status);
  if (missing_set.empty()) return true;
  request_chunks(now, missing_set, link_index, status, client);
  // A leader knows that it has not published these.
  if (status.chain_end && boost::icl::first(missing_set) > status.chain_end->sequence.value) {
    return true;
  }
  const bool is_live = status.has_leader && status.published_sequence.get_epoch() == status.epoch &&
                       status.published_sequence.is_set();
  return is_live &&
         missing_set.begin()->lower() + max_in_flight_count > status.published_sequence.value;
}

}  // namespace

SequenceSet find_missing_chunks(const TrackLog& log, const OriginStatus& peer) {
  SequenceSet sequences = to_sequence_set(peer.stored_ranges);
  if (peer.sealed_sequence.is_set()) {
    const SequenceNumber first =
        std::max(peer.published_sequence.get_next(),
                 SequenceNumber::from_parts(peer.sealed_sequence.get_epoch(), 0));
    sequences += SequenceInterval{first.value, peer.sealed_sequence.value + 1};
  }
  sequences -= log.get_unneeded_set();
  if (!sequences.empty()) sequences -= log.find_abandoned_sequences();
  return sequences;
}

void RangePager::handle_status(std::size_t link_index, const OriginStatus& status,
                               const TrackLog& log) {
  Listing& listing = listings_[{link_index, status.track_id}];
  const std::vector<SequenceRange>& ranges = status.stored_ranges;
  const bool is_last_page = ranges.size() < max_status_range_count;
  if (!ranges.empty() && (!is_last_page || listing.cursor.is_set())) {
    const SequenceSet missing_set = find_missing_chunks(log, status);
    if (!missing_set.empty() && boost::icl::first(missing_set) < ranges.front().first.value) {
      listing.is_copied = false;
      return;
    }
  }
  listing.is_copied |= is_last_page;
  listing.cursor = is_last_page ? SequenceNumber{} : ranges.back().first;
}

SequenceNumber RangePager::get_cursor(std::size_t link_index, TrackId track_id) const {
  const auto entry = listings_.find({link_index, track_id});
  return entry == listings_.end() ? SequenceNumber{} : entry->second.cursor;
}

bool RangePager::has_copied_all_pages(std::size_t link_index, TrackId track_id) const {
  const auto entry = listings_.find({link_index, track_id});
  return entry != listings_.end() && entry->second.is_copied;
}

bool Replicator::replicate_chunks(TimePoint now, const ChunkLog& log, const RangePager& pager,
                                  OriginClient& client, const std::set<TrackId>& track_ids) {
  bool has_caught_up = true;
  // A standby is asked first, because the leader's send queue delays every viewer.
  for (const bool is_leader : {false, true}) {
    for (std::size_t index = 0; index < client.get_links().size(); ++index) {
      const OriginLink& link = client.get_links()[index];
      if (!link.is_responsive(now)) links_.erase(index);
      if (!link.is_responsive(now) || (link.status.role == OriginRole::leader) != is_leader)
        continue;
      auto& [generation, copied_ids] = links_[index];
      if (std::exchange(generation, link.status_generation) != link.status_generation)
        copied_ids.clear();
      for (const TrackId track_id : track_ids) {
        const OriginStatus* status = link.find_track_status(track_id);
        if (status != nullptr &&
            replicate_track(now, log.get_track(track_id), index, *status, client) &&
            pager.has_copied_all_pages(index, track_id)) {
          copied_ids.insert(track_id);
        } else {
          copied_ids.erase(track_id);
        }
      }
      has_caught_up &= copied_ids.size() == log.get_tracks().size();
    }
  }
  return has_caught_up;
}

}  // namespace fogrelay::origin
