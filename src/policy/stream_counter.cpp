#include "policy/stream_counter.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "policy/stream_evidence.h"

namespace fogrelay::inline policy {
namespace {

constexpr Duration tolerated_overlap = 8s;
// Longer than the claim interval, a player's update interval and an edge's batching together.
constexpr Duration claim_lifetime = 7s;
constexpr Duration stream_timeout = 30s;
// Claims are dated by their arrival, so a report that has taken longer is ignored.
constexpr Duration max_report_delay = 1s;
// Within stream_timeout. Streams shorter than tolerated_overlap are limited only by these two.
constexpr std::size_t max_start_count_per_stream = 8;
constexpr std::size_t min_start_limit = 32;
constexpr std::size_t max_stream_count_per_viewer = 800;
constexpr std::size_t max_total_stream_count = 1'000'000;
// Long-term means of one lease, over all edges. An unmodified player whose downlink fails
// repeatedly takes up to 3 streams and 1.2 home edges, but needs only those of its home edge.
constexpr double max_sent_stream_count = 2;
constexpr double max_home_count = 1.75;
// A player that hears no edge, or loses a third of its packets, requests everything from four. It
// can do that for a minute.
constexpr double burst_stream_seconds = 120;
constexpr double burst_home_seconds = 75;
constexpr Duration max_throttle_duration = 1h;

// A token bucket, stored as the time at which it is full. Charges one claim interval of `count`,
// and returns how long `rate` takes to repay what exceeds `burst_seconds`.
Duration charge_claim(TimePoint now, TimePoint& refill_time, double count, double rate,
                      double burst_seconds) {
  const TimePoint limit = now + from_seconds(burst_seconds / rate);
  refill_time =
      std::min(limit + max_throttle_duration,
               std::max(now, refill_time) + scale_duration(stream_claim_interval, count / rate));
  return std::max(0us, refill_time - limit);
}

}  // namespace

StreamReport StreamCounter::handle_report(TimePoint now, const StreamReport& report) {
  StreamReport reply{.scheduler_time = now.time_since_epoch(),
                     .edge_time = report.edge_time,
                     .site_id = report.site_id};
  const TimePoint send_time{report.scheduler_time};
  if (send_time < now - max_report_delay || send_time > now + max_report_delay) return reply;
  for (StreamClaim claim : report.claims) {
    claim.verdict = add_claim(now, claim);
    if (claim.verdict != StreamVerdict::none) reply.claims.push_back(claim);
  }
  return reply;
}

StreamCounter::Stream* StreamCounter::insert_stream(std::vector<Stream>& streams,
                                                    const Stream& stream) {
  if (streams.size() >= max_stream_count_per_viewer || stream_count_ >= max_total_stream_count) {
    const auto oldest = std::ranges::min_element(streams, {}, &Stream::update_time);
    if (oldest == streams.end() || stream.update_time - oldest->update_time <= stream_timeout)
      return nullptr;
    return &(*oldest = stream);
  }
  ++stream_count_;
  return &streams.emplace_back(stream);
}

void StreamCounter::update_stream(TimePoint now, Stream& stream, const Stream& claimed,
                                  bool is_home) const {
  if (claimed.update_time > stream.update_time && now - stream.update_time > claim_lifetime)
    stream.silence_start_time = stream.update_time;
  // The device may have been suspended, and only its home edge learns when the stream began.
  if (claimed.update_time - stream.update_time > grace_period_) {
    stream.return_time = claimed.update_time;
    stream.awaits_home_claim = true;
  }
  if (stream.return_time == infinite_past ||
      (is_home && claimed.update_time >= stream.return_time)) {
    stream.start_time = std::exchange(stream.awaits_home_claim, false)
                            ? claimed.start_time
                            : std::min(stream.start_time, claimed.start_time);
  }
  if (is_home && claimed.start_time > stream.silence_start_time)
    stream.silence_start_time = infinite_future;
  stream.update_time = std::max(stream.update_time, claimed.update_time);
}

StreamVerdict StreamCounter::add_claim(TimePoint now, StreamClaim& claim) {
  if (stream_count_ >= max_total_stream_count && !streams_.contains(claim.viewer_id))
    return StreamVerdict::none;
  std::vector<Stream>& streams = streams_[claim.viewer_id];
  const Stream claimed{.player_id = claim.player_id,
                       .start_time = now - claim.start_age_ms * 1ms,
                       .update_time = now - claim.update_age_ms * 1ms,
                       .is_limited = claim.max_stream_count > 0};
  const auto entry = std::ranges::find(streams, claim.player_id, &Stream::player_id);
  if (entry == streams.end() && claimed.is_limited) {
    const auto recent_count = static_cast<std::size_t>(std::ranges::count_if(
        streams, [&](const Stream& other) { return now - other.update_time <= stream_timeout; }));
    if (recent_count >=
        std::max(min_start_limit, max_start_count_per_stream * claim.max_stream_count))
      return StreamVerdict::too_many_starts;
  }
  Stream* stream = entry != streams.end() ? &*entry : insert_stream(streams, claimed);
  if (stream == nullptr) return StreamVerdict::none;
  update_stream(now, *stream, claimed, claim.is_home);
  const TimePoint overlap_time = stream->start_time + tolerated_overlap;
  const auto is_earlier_and_running = [&](const Stream& other) {
    // Two streams that take turns at the edges both run, although one is always silent.
    const bool has_alternated = other.silence_start_time != infinite_future &&
                                other.update_time > stream->silence_start_time;
    const bool has_rank = !other.awaits_home_claim || now - other.return_time > claim_lifetime;
    return has_rank &&
           std::tie(other.start_time, other.player_id) <
               std::tie(stream->start_time, stream->player_id) &&
           other.update_time > overlap_time &&
           (other.update_time > now - claim_lifetime || has_alternated);
  };
  if (claim.max_stream_count > 0 && stream->update_time > overlap_time &&
      std::ranges::count_if(streams, is_earlier_and_running) >= claim.max_stream_count) {
    return StreamVerdict::too_many_streams;
  }
  if (claim.is_home) {
    TimePoint refill_time = stream->home_refill_time;  // A session that ends is not charged.
    if (charge_claim(now, refill_time, 1, max_home_count, burst_home_seconds) > 0us)
      return StreamVerdict::overused_lease;
    stream->home_refill_time = refill_time;
  }
  const Duration overdraft = charge_claim(
      now, stream->stripe_refill_time, static_cast<double>(claim.stripe_count) / data_stripe_count,
      max_sent_stream_count, burst_stream_seconds);
  if (claim.is_home || claim.stripe_count == 0 || overdraft == 0us) return StreamVerdict::none;
  claim.throttle_ms = static_cast<std::uint32_t>(overdraft / 1ms);
  return StreamVerdict::excess_stripes;
}

void StreamCounter::remove_expired(TimePoint now) {
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    stream_count_ -= std::erase_if(entry->second, [&](const Stream& stream) {
      const Duration timeout = stream_timeout + (stream.is_limited ? key_lifetime_ : 0us);
      return now - stream.update_time > timeout && stream.stripe_refill_time <= now;
    });
    entry = entry->second.empty() ? streams_.erase(entry) : std::next(entry);
  }
}

}  // namespace fogrelay::inline policy
