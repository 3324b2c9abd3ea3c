// Keeps everything that a node sends within its upload limit.
#pragma once

#include "base/node.h"
#include "base/token_bucket.h"
#include "transport/send_window.h"

namespace fogrelay::inline transport {

// How long a link as fast as `limit` takes for the largest burst of a PacedNetwork with that limit.
[[nodiscard]] Duration get_burst_duration(Bitrate limit);
// In bytes per second. Below `limit` only if 10 ms is less than a packet.
[[nodiscard]] double get_sustained_rate(Bitrate limit);

// Over any second, the wire bytes stay within the limit plus a 10 ms burst. The caller sends
// stream data only when can_send allows it. Control packets pass at once and borrow from later
// data, and are dropped if the debt is too large.
//
// A token bucket spaces the data. That alone would exceed the limit when a batch leaves late, from
// a sending thread or after a pause, so the bytes of the last second are also counted as they
// leave.
//
// The bucket overflows while a sender is descheduled. If that recurs, the sender makes up for the
// lost time at twice the rate, as far as the bytes of the last second allow.
class PacedNetwork final : public Network {
 public:
  // `network` must outlive *this.
  PacedNetwork(Network& network, Bitrate limit, TimePoint now);

  // Call before anything is sent at `now`. `has_backlog`: stream data has been waiting for
  // get_batch_time since the previous call.
  void advance_time(TimePoint now, bool has_backlog = false);
  void set_limit(Bitrate limit);
  // The wire bytes of stream data that may be sent now. Negative in debt.
  [[nodiscard]] double get_available_size() const {
    return std::min(
        bucket_.get_token_count(now_),
        window_size_ - static_cast<double>(sent_byte_count_ - window_.get_expired_count()));
  }
  [[nodiscard]] bool can_send(std::size_t wire_size) const {
    return get_available_size() >= static_cast<double>(wire_size);
  }
  // When a batch of data can follow. Waking up to 3 ms later loses no capacity.
  [[nodiscard]] TimePoint get_batch_time() const;
  [[nodiscard]] TimePoint get_time() const { return now_; }
  // The limit's get_sustained_rate.
  [[nodiscard]] double get_rate() const { return rate_; }
  [[nodiscard]] std::uint64_t get_sent_byte_count() const { return sent_byte_count_; }
  [[nodiscard]] std::uint64_t get_control_byte_count() const { return control_byte_count_; }

  // See Node::reserve_upload.
  [[nodiscard]] bool reserve_upload(std::size_t wire_size, TrafficClass kind);

  void send(const Address& destination, ByteView header, ByteView payload) override;
  // For stream data only.
  void send_in_background(std::size_t wire_size, BackgroundTask task) override;
  [[nodiscard]] std::size_t get_datagram_limit(const Address& destination) const override {
    return network_.get_datagram_limit(destination);
  }
  [[nodiscard]] std::optional<SendProgress> get_send_progress() const override {
    return network_.get_send_progress();
  }
  void trace_message(Direction direction, const Address& peer, ByteView plaintext) override {
    network_.trace_message(direction, peer, plaintext);
  }

 private:
  void update_bucket();

  Network& network_;
  TimePoint now_;
  TokenBucket bucket_;
  TokenBucket handshake_bucket_;  // Replies to senders that are not yet authenticated.
  double rate_ = 0;
  double depth_ = 0;
  double max_debt_ = 0;
  TimePoint stall_end_time_ = infinite_past;  // When the sender was last too late for the bucket.
  TimePoint catch_up_end_time_ = infinite_past;
  std::uint64_t sent_byte_count_ = 0;
  std::uint64_t control_byte_count_ = 0;
  SendWindow window_;
  double window_size_ = 0;  // The most bytes in a second.
  TimePoint decrease_time_ = infinite_past;
};

}  // namespace fogrelay::inline transport
