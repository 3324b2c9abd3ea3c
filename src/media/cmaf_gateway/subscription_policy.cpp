#include "media/cmaf_gateway/subscription_policy.h"

#include <algorithm>

namespace fogrelay::cmaf_gateway {
namespace {

// To the stream's rate. A line below it cannot carry the stream beside a download of the same.
constexpr double wide_line_ratio = 2.2;
// To the stream's rate. Audio, subtitles and manifests stay below it.
constexpr double video_rate_ratio = 0.2;
// To the line's rate. Downloads below it have pauses, so the clients have all that they need.
constexpr double saturation_ratio = 0.85;
constexpr double usable_line_ratio = 0.92;
constexpr Duration rate_window = 1s;
constexpr Duration saturation_window = 3s;
constexpr Duration idle_duration = 250ms;  // A client that is behind has no such pause.

constexpr Duration outage_duration = 3s;
constexpr Duration max_chunk_pause = 2s;  // At a join, or during repairs.
// After a return, clients need the CDN until they reach the first stored segment.
constexpr Duration return_duration = 30s;
constexpr Duration wide_line_absence = 20s;
constexpr Duration narrow_line_absence = 3s;  // An app reopens its URL after `admitted`.
// Without the sizes of downloads, this covers three segments of 4 s on a line of 1.5 streams.
constexpr Duration blind_suspension_duration = 30s;
constexpr Duration max_suspension_duration = 5min;
constexpr Duration stable_duration = 1min;  // After it, a return has succeeded.

Bitrate scale_rate(Bitrate rate, double ratio) {
  return Bitrate::from_bytes_per_second(rate.get_bytes_per_second() * ratio);
}

}  // namespace

void SubscriptionPolicy::update_state(TimePoint now, const ClientTraffic& traffic,
                                      const DownlinkUse& downlink) {
  samples_.push_back({now, traffic});
  while (samples_.size() > 1 && now - samples_[1].time >= return_duration) samples_.pop_front();
  if (state_ == State::subscribed) {
    check_subscription(now, downlink);
  } else if (state_ == State::abandoned
                 ? get_increase(&ClientTraffic::request_count, rate_window) > 0
                 : has_caught_up(now)) {
    set_state(now, State::subscribed);
  }
}

void SubscriptionPolicy::check_subscription(TimePoint now, const DownlinkUse& downlink) {
  const bool was_playing = play_time_ != infinite_future;
  const bool is_playing = get_increase(&ClientTraffic::played_size, outage_duration) > 0;
  play_time_ = is_playing ? std::min(play_time_, now) : infinite_future;
  if (now - play_time_ > stable_duration) min_suspension_duration_ = {};
  if (was_playing && !is_returning(now)) narrow_downlink_ = {};
  const bool is_narrow = downlink.line_rate < scale_rate(downlink.stream_rate, wide_line_ratio);

  const Duration absence = is_narrow ? narrow_line_absence : wide_line_absence;
  if (samples_.back().traffic.has_client_left && now - play_time_ >= absence &&
      get_increase(&ClientTraffic::request_count, absence) == 0)
    return set_state(now, State::abandoned);

  const bool has_redirects = get_increase(&ClientTraffic::redirect_count, outage_duration) > 1;
  // The stream can starve a download, so that only its announced size shows it.
  const Bitrate video_rate = scale_rate(downlink.stream_rate, video_rate_ratio);
  const bool uses_cdn = has_redirects || get_cdn_rate(rate_window) > video_rate ||
                        get_rate(&ClientTraffic::announced_cdn_size, 2 * rate_window) > video_rate;
  const bool has_gaps = get_increase(&ClientTraffic::gap_count, rate_window) > 1;
  if (is_narrow && uses_cdn && (!is_returning(now) || has_gaps)) {
    narrow_downlink_ = {std::max(narrow_downlink_.line_rate, downlink.line_rate),
                        downlink.stream_rate};
    return suspend_subscription(now, has_redirects ? blind_suspension_duration : saturation_window);
  }
  // The clients play another rendition, or far behind the live edge.
  const std::uint64_t video_size = get_increase(&ClientTraffic::played_size, return_duration) / 5;
  if (now - play_time_ >= return_duration &&
      get_increase(&ClientTraffic::served_size, return_duration) < video_size &&
      get_increase(&ClientTraffic::cdn_size, return_duration / 2) > video_size)
    suspend_subscription(now, blind_suspension_duration);
}

void SubscriptionPolicy::suspend_subscription(TimePoint now, Duration min_duration) {
  min_suspension_duration_ =
      std::clamp(2 * min_suspension_duration_, min_duration, max_suspension_duration);
  set_state(now, State::catching_up);
}

bool SubscriptionPolicy::has_caught_up(TimePoint now) {
  const Duration duration = now - state_time_;
  Bitrate& line_rate = narrow_downlink_.line_rate;
  if (line_rate == Bitrate{}) return duration >= min_suspension_duration_;
  // In the first second, TCP recovers from the congestion, and then delivers a burst.
  if (duration < saturation_window + 1s) return false;
  line_rate = std::max(line_rate, get_cdn_rate(saturation_window));
  const auto is_busy = [&](const Sample& sample) {
    return sample.traffic.is_downloading && now - sample.time < idle_duration;
  };
  return duration >= max_suspension_duration ||
         (duration >= min_suspension_duration_ && std::ranges::none_of(samples_, is_busy) &&
          get_cdn_rate(saturation_window) < scale_rate(line_rate, saturation_ratio));
}

bool SubscriptionPolicy::is_returning(TimePoint now) const {
  return state_ == State::subscribed && narrow_downlink_.line_rate != Bitrate{} &&
         now - play_time_ < return_duration;
}

Bitrate SubscriptionPolicy::get_cdn_rate_limit() const {
  if (samples_.empty() || !is_returning(samples_.back().time)) return {};
  if (samples_.back().time - state_time_ > max_chunk_pause &&
      get_increase(&ClientTraffic::played_size, max_chunk_pause) == 0)
    return {};
  const auto& [line_rate, stream_rate] = narrow_downlink_;
  return Bitrate::from_bytes_per_second(std::max(
      line_rate.get_bytes_per_second() * usable_line_ratio - stream_rate.get_bytes_per_second(),
      stream_rate.get_bytes_per_second() * video_rate_ratio));
}

void SubscriptionPolicy::set_state(TimePoint now, State state) {
  state_ = state;
  state_time_ = now;
  play_time_ = infinite_future;
  samples_.erase(samples_.begin(), std::prev(samples_.end()));
}

std::uint64_t SubscriptionPolicy::get_increase(Total total, Duration duration) const {
  const Sample& last = samples_.back();
  const auto next = std::ranges::upper_bound(samples_, last.time - duration, {}, &Sample::time);
  const Sample& first = next == samples_.begin() ? *next : *std::prev(next);
  return last.traffic.*total - first.traffic.*total;
}

Bitrate SubscriptionPolicy::get_rate(Total total, Duration duration) const {
  return Bitrate::from_bytes_per_second(static_cast<double>(get_increase(total, duration)) /
                                        to_seconds(duration));
}

}  // namespace fogrelay::cmaf_gateway
