#include "policy/stream_counter.h"

#include <algorithm>
#include <tuple>

namespace fogrelay::inline policy {
namespace {

constexpr Duration tolerated_overlap = 8s;
// Longer than the claim interval, a player's update interval and an edge's batching together.
constexpr Duration claim_lifetime = 7s;
// The start of a stream that states none is remembered through an outage of this length.
constexpr Duration stream_timeout = 30s;
// Claims are dated by their arrival, so a report that has taken longer is ignored.
constexpr Duration max_report_delay = 1s;
constexpr std::size_t max_stream_count_per_viewer = 256;
constexpr std::size_t max_total_stream_count = 1'000'000;

}  // namespace

StreamReport StreamCounter::handle_report(TimePoint now, const StreamReport& report) {
  StreamReport reply{.scheduler_time = now.time_since_epoch()};
  const TimePoint send_time{report.scheduler_time.value_or(now.time_since_epoch())};
  if (send_time < now - max_report_delay || send_time > now + max_report_delay) return reply;
  for (const StreamClaim& claim : report.claims) {
    if (add_claim(now, claim, report.max_stream_count)) reply.claims.push_back(claim);
  }
  return reply;
}

bool StreamCounter::add_claim(TimePoint now, const StreamClaim& claim, std::uint32_t max_count) {
  const bool is_full = stream_count_ >= max_total_stream_count;
  if (is_full && !streams_.contains(claim.viewer_id)) return false;
  std::vector<Stream>& streams = streams_[claim.viewer_id];
  const Stream claimed{claim.player_id, now - claim.start_age_ms * 1ms,
                       now - claim.update_age_ms * 1ms, claim.may_be_older};
  auto stream = std::ranges::find(streams, claim.player_id, &Stream::player_id);
  if (stream == streams.end()) {
    if (streams.size() >= max_stream_count_per_viewer) return true;
    if (is_full) return false;
    stream = streams.insert(stream, claimed);
    ++stream_count_;
  }
  stream->start_time = std::min(stream->start_time, claimed.start_time);
  stream->update_time = std::max(stream->update_time, claimed.update_time);
  stream->may_be_older &= claimed.may_be_older;
  const TimePoint overlap_time = stream->start_time + tolerated_overlap;
  if (stream->may_be_older || stream->update_time <= overlap_time) return false;
  const auto concurrent_count = std::ranges::count_if(streams, [&](const Stream& other) {
    return std::tie(other.start_time, other.player_id) <
               std::tie(stream->start_time, stream->player_id) &&
           other.update_time > std::max(overlap_time, now - claim_lifetime);
  });
  return static_cast<std::size_t>(concurrent_count) >= max_count;
}

void StreamCounter::remove_expired(TimePoint now) {
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    stream_count_ -= std::erase_if(entry->second, [&](const Stream& stream) {
      return now - stream.update_time > stream_timeout;
    });
    entry = entry->second.empty() ? streams_.erase(entry) : std::next(entry);
  }
}

}  // namespace fogrelay::inline policy
