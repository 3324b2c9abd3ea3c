// A player's connection to one edge, and its session there.
#pragma once

#include "roles/player/edges/delivery_monitor.h"
#include "roles/player/repair/arrival_tracker.h"
#include "transport/server_set.h"

namespace fogrelay::player {

// On a long path, a handshake is repeated before its answer is due.
inline constexpr Duration max_hello_interval = 300ms;
inline constexpr Duration max_update_backoff = 1s;
inline constexpr Duration min_overload_delay = 200ms;
inline constexpr Duration max_retry_after = 5s;
inline constexpr Duration max_rtt_excess = 200ms;  // Of another edge over the nearest one.

struct SupplyCounts {
  std::uint32_t fog_count = 0;  // At most data_stripe_count.
  std::uint32_t direct_count = 0;
  bool operator==(const SupplyCounts&) const = default;
};

struct EdgeConnection : SiteConnection {
  ArrivalTracker tracker;  // Of direct stripes.
  DeliveryMonitor delivery;

  TimePoint receive_time = infinite_past;    // Of the latest authentic packet.
  TimePoint match_end_time = infinite_past;  // Of the latest StreamError::ended.
  TimePoint echo_time = infinite_past;       // When the latest answered update was sent.
  bool is_lease_confirmed = false;
  Duration min_rtt = Duration::max();
  Duration last_rtt{};
  // The shorter of the last two round trips. Unlike get_rtt, it follows a queue at once.
  Duration standing_rtt{};
  Duration queue_delay{};
  std::uint32_t free_stripe_count = 0;

  // What the player last told the edge.
  bool is_home = false;
  StripeMask sent_mask = 0;
  TimePoint growth_time;          // When sent_mask last gained a stripe.
  StripeMask requested_mask = 0;  // For the next update. A refusal lowers it.
  bool is_urgent = false;
  bool is_optional = false;
  SupplyCounts reported_supply;
  TimePoint change_time;  // When requested_mask last changed.
  bool is_awaiting_status = false;
  std::optional<std::uint32_t> requested_key_id;  // The last one that RequestHedger has asked for.
  TimePoint use_time = infinite_past;

  // What the edge has granted: `granted_mask` after grant_sequence, and `previous_mask` until it.
  StripeMask granted_mask = 0;
  StripeMask previous_mask = 0;
  SequenceNumber grant_sequence;
  // Granted before the edge fell silent. The edge holds them, so the player goes on asking for them
  // until it has an answer or a replacement.
  StripeMask held_mask = 0;
  TimePoint data_time;
  TimePoint refusal_end_time = infinite_past;  // When the player may ask again.
  // Until this time, the edge's refusal of direct stripes that the player needs is in force.
  TimePoint shortage_end_time = infinite_past;
  // The edge has refused or withdrawn such stripes, and has yet to hear that the player has 20.
  bool has_shortfall = false;
  TimePoint repair_refusal_end_time = infinite_past;
  TimePoint repair_timeout_time = infinite_past;  // A repair was neither received nor refused.
  TimePoint surge_end_time = infinite_past;       // See EdgeStatus::has_request_surge.
  TimePoint busy_end_time = infinite_past;  // A status was delayed, and not by a lack of bandwidth.

  // Hides SiteConnection::is_usable.
  [[nodiscard]] bool is_usable(TimePoint now) const {
    return SiteConnection::is_usable(now) && !delivery.has_failed(now);
  }
  // When to send the next update. A silent home edge may only be behind a lossy link, so the
  // retries to it slow down gradually.
  [[nodiscard]] TimePoint get_due_time(TimePoint now) const {
    if (!is_awaiting_status || (!is_home && held_mask == 0 && is_silent(now)))
      return next_request_time;
    Duration timeout = get_retry_timeout();
    if (is_silent(now)) {
      // On a reliable path, more requests would only queue behind the lost one.
      const Duration silence = std::min(get_silence(now), now - get_cookie_time());
      timeout = std::max<Duration>(get_path().is_reliable() ? timeout : 100ms, silence / 16);
    } else if (!has_keys()) {
      timeout = std::min(timeout, max_hello_interval);
    }
    // A repetition would only lengthen the queue in which the update waits.
    timeout = std::max(timeout, get_backoff(now));
    return std::min(next_request_time, get_request_time() + timeout);
  }
  // The least time between two updates that report no change of the direct stripes.
  [[nodiscard]] Duration get_backoff(TimePoint now) const {
    return now - receive_time < max_update_backoff ? std::min(standing_rtt, max_update_backoff)
                                                   : 0us;
  }
  // Statuses bypass the egress queue, so a lack of
  // bandwidth neither delays them nor lengthens the retry time of its refusals.
  [[nodiscard]] bool lacks_cpu_time(TimePoint now) const {
    return has_surge(now) || get_backoff(now) - min_overload_delay > min_rtt ||
           repair_refusal_end_time > now + min_overload_delay;
  }
  [[nodiscard]] bool has_surge(TimePoint now) const { return now < surge_end_time; }
  [[nodiscard]] bool is_busy(TimePoint now) const { return has_surge(now) || now < busy_end_time; }
  [[nodiscard]] StripeMask get_direct_mask(SequenceNumber sequence) const {
    return sequence > grant_sequence ? granted_mask : previous_mask;
  }
};

}  // namespace fogrelay::player
