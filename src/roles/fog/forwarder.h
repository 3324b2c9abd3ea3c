// Holds a fog node's recent stripes and sends them to its subscribers, oldest chunk first.
#pragma once

#include <utility>
#include <vector>

#include "roles/fog/backlog_drain.h"
#include "roles/fog/spare_upload.h"
#include "roles/fog/subscriber_table.h"
#include "roles/fog/substitute_queue.h"
#include "transport/paced_network.h"

namespace fogrelay::fog {

// A peak, a burst after a stall and the retransmissions after an outage all join one backlog. A
// full node has no upload with which to drain it, so it leaves a share of its stripes to the edges.
class Forwarder {
 public:
  // The references must outlive *this.
  Forwarder(const Settings& settings, PacedNetwork& network, const FeedTracks& tracks,
            SubscriberTable& table);

  // `slot_rate` is in wire bytes per second. `drain_share` is as in FeedStatus, as a fraction.
  void set_stream(TimePoint now, double slot_rate, double drain_share);
  // The measured delay of what the node sends, above its minimum.
  void set_uplink_delay(Duration delay) { uplink_delay_ = delay; }
  void add_stripe(TimePoint now, const Stripe& stripe);
  void add_retransmissions(TimePoint now, const RetransmitRequest& request);
  // Queues the stripes that the subscriber has missed. Returns the first chunk up to the track's
  // latest one of which the node lacks a stripe, or an unset number.
  [[nodiscard]] SequenceNumber add_backfill(TimePoint now, const Backfill& backfill);
  // See SubstituteQueue::add_request.
  [[nodiscard]] bool add_substitutes(TimePoint now, const SubscriberSubstitutes& substitutes,
                                     std::vector<SubstituteRequest>& fetch_requests);
  // Sends what the upload limit allows.
  void send_stripes(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }

  [[nodiscard]] std::uint64_t get_retransmitted_count() const { return retransmitted_count_; }
  [[nodiscard]] std::uint64_t get_shed_count() const { return shed_count_; }
  [[nodiscard]] Duration get_queue_delay() const { return queue_delay_; }
  // True if the queue is longer than a keyframe explains.
  [[nodiscard]] bool has_backlog() const;
  // True if the backlog has exceeded its budget since the last call.
  [[nodiscard]] bool take_budget_excess() { return std::exchange(has_exceeded_budget_, false); }
  // The oldest chunk of the track that is queued, if any.
  [[nodiscard]] std::optional<SequenceNumber> get_current_sequence(TrackId track_id) const;

 private:
  struct StoredStripe {
    StripeHeader header;
    TimePoint arrival_time;
    TimePoint delivery_time;  // Until then, uplink_delay_ keeps it from its subscribers.
    std::size_t next_subscriber_index = 0;
    std::optional<std::size_t> queued_size;  // To all its subscribers. Set while it is in queue_.
    Bytes data;
  };
  struct Retransmission {
    SequenceNumber sequence;
    std::size_t subscriber_index = 0;
    std::optional<std::uint8_t> backfill_index;  // Of the stripe, if it is the first transmission.
  };
  [[nodiscard]] const StoredStripe* find_stripe(TrackId track_id, SequenceNumber sequence,
                                                std::uint8_t index) const;
  // The stripe is of `track`, and costs `slot_share` of one of its chunk intervals.
  [[nodiscard]] bool charge_retransmission(TimePoint now, Subscriber& subscriber,
                                           const FeedTrack& track, double slot_share = 1);
  // How long the queued stripes and retransmissions take to send.
  [[nodiscard]] Duration get_backlog() const;
  // Each returns false if the upload limit stopped it.
  [[nodiscard]] bool send_retransmissions();
  [[nodiscard]] bool send_substitutes(TimePoint now, TimePoint max_chunk_time);
  [[nodiscard]] bool send_queued_stripes(TimePoint now);
  [[nodiscard]] bool send_to_subscribers(TimePoint now, StoredStripe& stripe);
  [[nodiscard]] bool send_to_subscriber(const Subscriber& subscriber, StripeHeader header,
                                        ByteView data);
  [[nodiscard]] bool can_send_stripe(const Subscriber& subscriber, SequenceNumber sequence,
                                     std::size_t stripe_size) const;

  const Settings& settings_;
  PacedNetwork& network_;
  const FeedTracks& tracks_;
  SubscriberTable& table_;
  std::vector<StoredStripe> stripes_;  // Entries are reused, with their buffers.
  std::vector<std::size_t>
      queue_;  // Indices into stripes_, by arrival, and within a track by sequence number.
  std::size_t queued_size_ = 0;
  std::size_t stripe_size_ = 0;                  // Of the latest stripe.
  std::vector<Retransmission> retransmissions_;  // A heap, with the oldest chunk first.
  SubstituteQueue substitutes_;
  TokenBucket spare_bucket_{0, 0};  // Fills at the rate of spare_upload_.
  SpareUpload spare_upload_;
  bool has_exceeded_budget_ = false;
  BacklogDrain drain_{settings_};
  double drain_share_ = 0;
  Duration chunk_interval_{};  // The mean, weighted by load.
  Duration queue_delay_{};
  Duration uplink_delay_{};
  // StripeStaggerer keeps the order only within one stripe index.
  std::map<std::pair<TrackId, std::uint8_t>, SequenceNumber> highest_sequences_;
  TimePoint live_priority_end_time_ = infinite_past;  // Until then, retransmissions go last.
  TimePoint next_timeout_ = infinite_future;
  std::uint64_t retransmitted_count_ = 0;
  std::uint64_t shed_count_ = 0;
};

}  // namespace fogrelay::fog
