// Decides when a player leaves its stream, because its HLS or DASH clients load the same video from
// the CDN over the same line, and when it returns. See journal/one-stream-per-line.md.
#pragma once

#include <deque>

#include "base/stream/downlink_use.h"

namespace fogrelay::cmaf_gateway {

// Totals since the host's start.
struct ClientTraffic {
  std::uint64_t played_size = 0;  // Of the player's chunks.
  std::uint64_t gap_count = 0;
  std::uint64_t served_size = 0;  // Of the media that clients have received from those chunks.
  std::uint64_t cdn_size = 0;     // Of the media that the host has loaded from the CDN.
  std::uint64_t announced_cdn_size = 0;  // Optional: the Content-Length of those responses.
  std::uint64_t redirect_count = 0;      // Of requests whose download the host does not see.
  std::uint64_t request_count = 0;       // Of all kinds.
  // Optional. A media download is in progress, other than that of a segment that still grows.
  bool is_downloading = false;
  // The latest answer has redirected a client to the CDN's manifest, so it may never ask again.
  bool has_client_left = false;
};

class SubscriptionPolicy {
 public:
  // Call it several times a second, and pass is_suspended() to Player::set_suspended.
  void update_state(TimePoint now, const ClientTraffic& traffic, const DownlinkUse& downlink);

  [[nodiscard]] bool is_suspended() const { return state_ != State::subscribed; }
  // The rate of CDN downloads that leaves the line room for the stream. Zero: no limit.
  [[nodiscard]] Bitrate get_cdn_rate_limit() const;

 private:
  enum class State : std::uint8_t {
    subscribed,
    catching_up,  // Until the clients' downloads no longer fill the line.
    abandoned,    // Until a client sends a request.
  };
  struct Sample {
    TimePoint time;
    ClientTraffic traffic;
  };
  using Total = std::uint64_t ClientTraffic::*;

  void check_subscription(TimePoint now, const DownlinkUse& downlink);
  void suspend_subscription(TimePoint now, Duration min_duration);
  [[nodiscard]] bool has_caught_up(TimePoint now);
  [[nodiscard]] bool is_returning(TimePoint now) const;
  void set_state(TimePoint now, State state);
  // In the last `duration`, within the present state.
  [[nodiscard]] std::uint64_t get_increase(Total total, Duration duration) const;
  [[nodiscard]] Bitrate get_rate(Total total, Duration duration) const;
  [[nodiscard]] Bitrate get_cdn_rate(Duration duration) const {
    return get_rate(&ClientTraffic::cdn_size, duration);
  }

  State state_ = State::subscribed;
  TimePoint state_time_ = infinite_past;
  std::deque<Sample> samples_;             // Since state_time_, oldest first.
  TimePoint play_time_ = infinite_future;  // Of the first chunk since state_time_ or an outage.
  Duration min_suspension_duration_{};     // It doubles while returns fail.
  DownlinkUse narrow_downlink_;            // From a suspension on a narrow line to the return.
};

}  // namespace fogrelay::cmaf_gateway
