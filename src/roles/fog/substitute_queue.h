// The substitute stripes that subscribers have requested from a fog node. See
// journal/substitute-stripes.md.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "roles/fog/feed_tracks.h"
#include "wire/stripe_packet.h"

namespace fogrelay::fog {

// The node fetches each stripe from its edge once for all subscribers.
class SubstituteQueue {
 public:
  struct Job {
    TrackId track_id;
    SequenceNumber sequence;
    std::uint8_t stripe_index = 0;
    TimePoint chunk_time;  // When the chunk reached the node.
    bool is_stored = false;
    TimePoint fetch_time = infinite_past;
    std::vector<std::size_t> subscriber_indices;
  };
  // Returns the arrival time of the track's stored stripe, if there is one.
  using ArrivalFinder =
      std::function<std::optional<TimePoint>(TrackId, SequenceNumber, std::uint8_t stripe_index)>;

  SubstituteQueue(Duration playout_deadline, ArrivalFinder find_arrival_time)
      : playout_deadline_(playout_deadline), find_arrival_time_(std::move(find_arrival_time)) {}

  struct Requester {
    std::size_t subscriber_index = 0;
    std::uint8_t primary_index = 0;
    bool has_left_track = false;
  };
  // Adds the stripes that the node must fetch to `fetch_requests`. Returns true if they are urgent.
  bool add_request(TimePoint now, const FeedTrack& track, const SubstituteRequest& request,
                   const Requester& requester, std::vector<SubstituteRequest>& fetch_requests);
  void record_arrival(const StripeHeader& header);
  // Calls send_stripe(job, subscriber_index) for the stored stripes of the chunks that arrived by
  // `max_chunk_time`, oldest chunk first. Returns false as soon as a call does, which keeps its
  // job.
  using StripeSender = std::function<bool(const Job& job, std::size_t subscriber_index)>;
  [[nodiscard]] bool send_stripes(TimePoint now, TimePoint max_chunk_time,
                                  const StripeSender& send_stripe);

 private:
  // Adds the job if it is absent. Returns nullptr if the queue is full.
  [[nodiscard]] Job* find_or_add_job(TimePoint now, TrackId track_id, SequenceNumber sequence,
                                     std::uint8_t stripe_index, std::uint8_t primary_index);

  Duration playout_deadline_;
  ArrivalFinder find_arrival_time_;
  std::vector<Job> jobs_;  // By chunk_time, and then by sequence number.
};

}  // namespace fogrelay::fog
