// Estimates what a player's own line carries. See journal/link-estimator.md.
#pragma once

#include "base/token_bucket.h"
#include "roles/player/renditions/link_meter.h"
#include "roles/player/renditions/packet_train.h"
#include "roles/player/renditions/queue_meter.h"
#include "wire/catalog.h"

namespace fogrelay::player {

// What the rest of the player knows at a tick.
struct LinkInput {
  std::span<const CatalogTrack> renditions;  // Highest first.
  Bitrate current_rate;                      // The mean rate of one of them.
  Duration chunk_interval{};
  SequenceNumber train_sequence;  // A chunk that the home edge has, and will keep for a moment.
  Duration playback_delay{};      // How far playback is behind the origin.
  Duration edge_rtt{};
  bool is_edge_ready = false;      // The home edge answers, has no backlog and refuses nothing.
  std::size_t supplied_count = 0;  // Fog stripes and direct stripes.
  bool has_released = false;
  bool is_switching = false;      // A switch distorts the measurements.
  StripeMask ungranted_mask = 0;  // The data stripes that no edge has granted.
  Bitrate recent_wire_rate;       // As in EdgeStatus.
};

// What the player must send to its home edge.
struct LinkRequests {
  RepairRequest trains;
  std::optional<Duration> poll_interval;  // The longest time between two updates.
};

// Backlogs, lossy fog nodes and slow edges also make a player late, so lateness alone is no
// evidence. The line is the limit only if it spreads, queues or drops the packets of a ready edge.
class LinkEstimator {
 public:
  explicit LinkEstimator(const Settings& settings) : settings_(&settings) {}

  // Call for each stripe packet. `size` is in wire bytes.
  void add_packet(TimePoint now, const StripePacket& packet, std::size_t size);
  // Call for each other datagram.
  void add_control_packet(TimePoint now, std::size_t size);
  // Call for each reply of the home edge. `min_rtt` is the shortest round trip to any edge.
  void add_rtt_sample(TimePoint now, std::uint32_t site_id, Duration rtt, Duration min_rtt,
                      bool is_edge_delayed);
  // Call for each RepairRefusal of the home edge for the current track.
  void handle_refusal(const RepairRefusal& refusal) { trains_.handle_refusal(refusal); }
  // Call with the repair_timeout_time of each edge.
  void record_repair_timeout(TimePoint time) {
    repair_timeout_time_ = std::max(repair_timeout_time_, time);
  }
  // Call when a raise is announced. A lower rendition does not reveal that the line has slowed.
  void repeat_measurement(TimePoint now);
  [[nodiscard]] LinkRequests run_tick(TimePoint now, const LinkInput& input);

  // The wire rate of the line, unless it has ample room for the highest rendition.
  [[nodiscard]] std::optional<Bitrate> get_rate() const { return rate_; }
  // The mean rate of the highest of `renditions` that fits, or of the lowest. Zero: all fit.
  [[nodiscard]] Bitrate get_rendition_limit(std::span<const CatalogTrack> renditions) const;
  // The share of the line that a stream of `payload_rate` takes, or 0 before the first train.
  // Without get_rate, jitter or a busy edge may have raised it.
  [[nodiscard]] double get_load(Bitrate payload_rate) const;
  // How many requested stripes may be outstanding.
  [[nodiscard]] std::optional<std::uint32_t> get_window_size() const { return window_size_; }
  // With a window, holds a token for each stripe that may be requested now. Otherwise null.
  [[nodiscard]] TokenBucket* find_request_bucket() {
    return window_size_ ? &request_bucket_ : nullptr;
  }
  // How long the line needs for a stripe of the current rendition, or 0 without get_rate.
  [[nodiscard]] Duration get_stripe_duration() const { return stripe_duration_; }
  // How many stripes the line's queue takes at once, or 0 before the first train.
  [[nodiscard]] std::uint32_t get_burst_size() const { return burst_size_; }
  [[nodiscard]] Duration get_queue_delay(TimePoint now) const;
  // The replies to more frequent updates would take a large share of the line.
  [[nodiscard]] Duration get_min_poll_interval() const;
  // True if the line is below the lowest rendition, and that is no short fault.
  [[nodiscard]] bool is_insufficient() const { return is_insufficient_; }
  // The same, for a line that drops packets without queueing them, as a limit on UDP alone would.
  [[nodiscard]] bool is_policed() const { return is_insufficient_ && is_policed_; }
  // The two steps before is_policed, on the lowest rendition: the line has dropped a train, and it
  // has proved too slow.
  [[nodiscard]] bool may_be_policed() const { return may_be_policed_; }
  [[nodiscard]] bool is_policed_below_lowest() const { return is_policed_below_lowest_; }
  // True if too little has just arrived, while the home edge was in no state to test the line.
  [[nodiscard]] bool has_supply_deficit(TimePoint now) const { return now < deficit_end_time_; }
  // True while playback is late because a policer has dropped stripes during the padding. A higher
  // rendition would start with a backlog for which the line has no room.
  [[nodiscard]] bool is_raise_deferred() const { return is_raise_deferred_; }
  [[nodiscard]] bool is_measured() const { return state_ != State::measuring; }
  // True until the first measurement, unless a busy edge is what delays it.
  [[nodiscard]] bool awaits_measurement() const {
    return !is_measured() && (failed_train_count_ <= 1 || (meter_.get_byte_count() > 0 &&
                                                           edge_delay_end_time_ == infinite_past));
  }
  [[nodiscard]] bool is_testing() const { return state_ != State::monitoring; }

 private:
  enum class State : std::uint8_t {
    measuring,   // The dispersion of one train gives the first estimate.
    monitoring,  // Passive.
    confirming,  // A train tells a lossy line from lossy sources.
    probing,     // The dispersion of a train shows whether a higher rate is worth padding to.
    padding,     // Trains raise the load to what the next rendition needs.
  };

  void set_state(TimePoint now, State state);
  void request_train(TimePoint now, const LinkInput& input, std::uint32_t stripe_count);
  void run_measurement(TimePoint now, const LinkInput& input);
  // Returns true if playback is late, or nearly, while too little arrives.
  bool check_congestion(TimePoint now, const LinkInput& input, const LinkSample& sample);
  // The lowest rate that the line can have, although `sample` shows a queue.
  [[nodiscard]] Bitrate compute_min_rate(const LinkInput& input, const LinkSample& sample) const;
  void confirm_loss(TimePoint now, const LinkInput& input, const LinkSample& sample,
                    bool is_policed);
  // After a join or a switch, the player's own catch-up requests congest the line. Returns the
  // estimate if `sample` began then and `measured_rate` confirms it, and otherwise zero.
  [[nodiscard]] Bitrate get_retained_rate(const LinkSample& sample, Bitrate measured_rate) const;
  void record_congestion(TimePoint now, Bitrate rate, Bitrate peak_rate, bool is_policed);
  // Lowers window_size_ before the first chunk has been released.
  void limit_first_requests(TimePoint now, const LinkInput& input);
  [[nodiscard]] bool is_below_lowest(const LinkInput& input) const;
  void run_probe(TimePoint now, const LinkInput& input);
  void run_padding(TimePoint now, const LinkInput& input);
  void end_probe(TimePoint now);
  // Sets window_size_ and request_bucket_ for a line of `rate`.
  void limit_requests(TimePoint now, const LinkInput& input, Bitrate rate);
  [[nodiscard]] Bitrate get_wire_rate(Bitrate payload_rate, double ratio = 1) const;
  // The wire rate of the current rendition, which may be below its declared rate.
  [[nodiscard]] Bitrate get_actual_rate(const LinkInput& input) const;
  // The lowest rate above `rate` at which another rendition fits, or the estimate is dropped.
  [[nodiscard]] Bitrate get_next_rate(const LinkInput& input, Bitrate rate) const;
  [[nodiscard]] double get_stripe_size(const LinkInput& input) const;  // On the wire.

  const Settings* settings_;
  LinkMeter meter_;
  QueueMeter queue_meter_;  // Runs only while rate_ is set.
  PacketTrains trains_;     // These three are since the last set_state.
  TimePoint state_time_;
  std::uint64_t state_byte_count_ = 0;
  // The byte count of meter_ one round trip into State::padding, when the first padding arrives.
  std::uint64_t padding_byte_count_ = 0;
  State state_ = State::measuring;
  LinkRequests requests_;
  std::optional<Bitrate> rate_;
  std::optional<Bitrate> train_rate_;  // The peak of the last measurement, valid or not.
  std::uint32_t burst_size_ = 0;
  std::optional<std::uint32_t> window_size_;
  TokenBucket request_bucket_{0, data_stripe_count};
  Duration stripe_duration_{};
  Bitrate peak_rate_;  // These two are of the last congestion.
  bool is_policed_ = false;
  bool is_insufficient_ = false;
  bool may_be_policed_ = false;
  bool is_policed_below_lowest_ = false;
  bool is_raise_deferred_ = false;
  Bitrate padded_rate_;         // The highest that the line has carried in this probe.
  int failed_train_count_ = 0;  // Consecutive ones without a result.
  Duration min_playback_delay_ = Duration::max();  // Since the last switch or congestion.
  TimePoint measurement_time_ = infinite_past;     // When the join's measurement ended.
  TimePoint deficit_end_time_ = infinite_past;
  TimePoint supply_time_ = infinite_past;  // When the player last had live stripes.
  TimePoint repair_timeout_time_ = infinite_past;
  TimePoint raise_time_ = infinite_past;
  TimePoint congestion_time_ = infinite_past;
  TimePoint probe_time_;  // Of the last probe, congestion or switch.
  Duration probe_interval_{};
  Bitrate rendition_rate_;                   // At the last tick.
  TimePoint catch_up_time_ = infinite_past;  // The last tick of a join or a switch.
  std::optional<std::uint32_t> site_id_;     // The rest are of the home edge.
  Duration min_rtt_{};
  Duration queue_delay_{};
  TimePoint rtt_sample_time_ = infinite_past;
  int queued_sample_count_ = 0;  // Consecutive ones, since queue_start_time_.
  TimePoint queue_start_time_;
  TimePoint edge_delay_end_time_ = infinite_past;
};

}  // namespace fogrelay::player
