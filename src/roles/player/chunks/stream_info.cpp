#include "roles/player/chunks/stream_info.h"

#include <algorithm>

namespace fogrelay::player {
namespace {

constexpr std::size_t max_key_count = 6;
constexpr double clock_aging_ratio = 0.001;  // Lets a newer sample win, as clocks drift.
// Origin storage and the path to an edge.
constexpr Duration publication_delay = 100ms;
// Covers the difference between two edges' estimates of the stream's clock.
constexpr Duration max_edge_clock_skew = 250ms;
constexpr Duration max_clock_uncertainty = 1s;  // No edge reports more.

}  // namespace

void StreamInfo::add_keys(const std::vector<ContentKey>& keys) {
  for (const ContentKey& key : keys) {
    std::erase_if(keys_, [&](const ContentKey& known) { return known.id == key.id; });
    if (keys_.size() == max_key_count) keys_.erase(keys_.begin());
    keys_.push_back(key);
    newest_key_id_ = key.id;
    missing_key_id_.reset();
  }
}

void StreamInfo::handle_status(TimePoint now, const EdgeStatus& status, Duration rtt) {
  add_keys(status.keys);
  status_time_ = now;
  add_status_bounds(now, status, rtt);
  if (!status.latest_sequence.is_set() || status.chunk_interval <= 0us) return;
  // An edge that lags understates the age of its latest chunk.
  const bool is_news = status.latest_sequence > std::max(latest_sequence_, verified_sequence_);
  latest_sequence_ = std::max(latest_sequence_, status.latest_sequence);
  add_expired_sequence(status.expired_sequence);
  if (!status.is_unavailable) {
    chunk_interval_ = status.chunk_interval;
    recent_wire_rate_ = status.recent_wire_rate;
  }
  update_clock(now, status, rtt);
  deadlines_.set_path(clock_.min_rtt, chunk_interval_);
  if (is_news)
    deadlines_.add_bound(status.latest_sequence,
                         get_earliest_send_time(status) - status.latest_age);
  deadlines_.remove_before(expired_sequence_);
}

void StreamInfo::add_verified_chunk(const ChunkHeader& header) {
  // An earlier chunk may hold this one back until it is too late to ask for its key.
  const bool has_key = std::ranges::count(keys_, header.key_id, &ContentKey::id) > 0;
  if (!missing_key_id_ && !has_key) missing_key_id_ = header.key_id;
  if (has_key) add_match_sequence(header.sequence);
  if (header.sequence > verified_sequence_) {
    verified_sequence_ = header.sequence;
    verified_origin_time_ = header.origin_time;
    verified_key_id_ = header.key_id;
  }
  if (const std::optional<TimePoint> origin_time = get_origin_time(header)) {
    deadlines_.add_bound(header.sequence, *origin_time - get_clock_error());
  }
}

void StreamInfo::add_status_bounds(TimePoint now, const EdgeStatus& status, Duration rtt) {
  // `rtt` is only an estimate for an announcement, which may have been delayed for longer. After a
  // switch, the previous track's clock dates even the first one.
  if (status.echoed_send_time == 0us && (status_bound_ != infinite_past || clock_.epoch != 0)) {
    const TimePoint send_time = get_earliest_send_time(status);
    if (send_time == infinite_past) return;
    rtt = std::max(rtt, now - send_time);
  }
  // The next chunk may have been filling for some time.
  const TimePoint new_chunk_bound =
      now - rtt - publication_delay - std::min(2 * chunk_interval_, settings_.max_chunk_duration);
  announcement_bound_ = std::max(announcement_bound_, new_chunk_bound);
  // The successor of a failed origin may yet publish that origin's last chunks.
  const TimePoint next_chunk_bound =
      new_chunk_bound - std::max(0us, status.origin_silence - publication_delay);
  // An edge that has lost the origin does not know whether the stream goes on elsewhere.
  is_edge_behind_ = status.is_unavailable && status.retry_after > 0us;
  if (is_edge_behind_) {
    behind_time_ = now;
    if (status.latest_sequence < get_confirmed_sequence()) return;
  } else {
    status_bound_ = next_chunk_bound;
    origin_contact_time_ = std::max(origin_contact_time_, now - status.origin_silence);
  }
  if (status.latest_sequence.is_set()) {
    deadlines_.add_tentative_bound(status.latest_sequence.get_next(), next_chunk_bound);
    if (is_edge_behind_) return;
    deadlines_.add_tentative_bound(
        SequenceNumber::from_parts(status.latest_sequence.get_epoch() + 1, 0), new_chunk_bound);
  }
}

void StreamInfo::update_clock(TimePoint now, const EdgeStatus& status, Duration rtt) {
  const bool is_from_announcement = !clock_.min_rtt_time;
  if (status.echoed_send_time == 0us) {
    // An announcement completes no round trip, so the first reply replaces this estimate.
    if (!clock_.min_rtt_time) clock_.min_rtt = rtt;
  } else if (!clock_.min_rtt_time ||
             rtt < clock_.min_rtt + scale_duration(now - *clock_.min_rtt_time, clock_aging_ratio)) {
    clock_.min_rtt = rtt;
    clock_.min_rtt_time = now;
  }
  const std::uint32_t epoch = status.latest_sequence.get_epoch();
  const Duration error = rtt / 2 + std::clamp(status.clock_uncertainty, 0us, max_clock_uncertainty);
  const bool is_more_exact =
      error < clock_.error + scale_duration(now - clock_.time, clock_aging_ratio / 2);
  const Duration offset = (now - rtt / 2).time_since_epoch() - status.stream_time;
  // The first status may be an announcement that waited for a frozen player.
  const Duration joint_error = error + clock_.error;
  const bool is_contradicted = clock_.offset - offset > joint_error + max_edge_clock_skew;
  // An edge corrects a clock that it has read through a queue. The old one would skip too early.
  const bool is_corrected = offset - clock_.offset > joint_error;
  const bool is_better =
      epoch > clock_.epoch || (epoch == clock_.epoch && (is_from_announcement || is_more_exact ||
                                                         is_contradicted || is_corrected));
  if (is_better && (status.echoed_send_time != 0us || clock_.epoch == 0)) {
    if (epoch == clock_.epoch) {
      const Duration step = clock_.offset - offset;
      // The bounds from the wrong clock are too late, and would keep requests from becoming due.
      if (is_from_announcement || is_contradicted)
        deadlines_.lower_bounds(std::max(0us, step + error - clock_.error));
      // Two edges disagree. Requests follow the earlier deadlines, and skips the later ones.
      if (!is_from_announcement && step > joint_error) {
        clock_.disputed_step = step;
        clock_.dispute_end_time = now + settings_.playout_deadline;
      }
    }
    clock_.epoch = epoch;
    clock_.offset = offset;
    clock_.error = error;
    clock_.time = now;
  }
}

std::optional<TimePoint> StreamInfo::get_origin_time(const ChunkHeader& header) const {
  if (header.sequence.get_epoch() != clock_.epoch) return std::nullopt;
  return TimePoint{header.origin_time + clock_.offset};
}

std::optional<TimePoint> StreamInfo::find_min_verified_origin_time() const {
  if (!verified_sequence_.is_set() || verified_sequence_.get_epoch() != clock_.epoch)
    return std::nullopt;
  return TimePoint{verified_origin_time_ + clock_.offset} - clock_.error;
}

TimePoint StreamInfo::get_earliest_send_time(const EdgeStatus& status) const {
  const TimePoint request_time =
      status.echoed_send_time != 0us ? TimePoint{status.echoed_send_time} : infinite_past;
  if (clock_.epoch == 0 || status.latest_sequence.get_epoch() != clock_.epoch) return request_time;
  return std::max(request_time, TimePoint{status.stream_time + clock_.offset} - get_clock_error());
}

TimePoint StreamInfo::get_latest_send_time(const EdgeStatus& status) const {
  if (clock_.epoch == 0 || status.latest_sequence.get_epoch() != clock_.epoch)
    return infinite_future;
  return TimePoint{status.stream_time + clock_.offset} + get_clock_error() + max_edge_clock_skew;
}

const ContentKey* StreamInfo::find_key(std::uint32_t key_id) {
  const ContentKey* key = find_received_key(key_id);
  missing_key_id_ = key == nullptr ? std::optional{key_id} : std::nullopt;
  return key;
}

const ContentKey* StreamInfo::find_received_key(std::uint32_t key_id) const {
  const auto entry = std::ranges::find(keys_, key_id, &ContentKey::id);
  return entry == keys_.end() ? nullptr : &*entry;
}

}  // namespace fogrelay::player
