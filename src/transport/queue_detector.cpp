#include "transport/queue_detector.h"

#include <utility>

namespace fogrelay::inline transport {
namespace {

constexpr Duration path_timeout = 1200ms;
constexpr Duration path_delay_lifetime = 5s;
constexpr int decisive_balance = 3;

}  // namespace

Duration QueueDetector::filter_sample(TimePoint now, std::uint32_t path_id, DelaySample sample) {
  std::erase_if(paths_, [&](const auto& entry) {
    return now - entry.second.sample_time > path_delay_lifetime;
  });
  PathState& path = paths_[path_id];
  path.sample_time = now;
  path.send_time = std::max(path.send_time, sample.send_time);
  if (test_ && sample.send_time == test_->start_time) path.start_delay = sample.queue_delay;
  if (test_ && sample.send_time == test_->end_time && path.start_delay) {
    path.vote = get_vote(test_->pause_duration, *path.start_delay, sample.queue_delay);
    if (path.vote < 0) {
      path.delay = sample.queue_delay;
      path.delay_end_time = now + path_delay_lifetime;
    }
  }
  path.delay = now < path.delay_end_time ? std::min(path.delay, sample.queue_delay) : 0us;
  return sample.queue_delay - path.delay;
}

int QueueDetector::get_vote(Duration pause_duration, Duration start_delay,
                            Duration end_delay) const {
  const Duration tolerance = pause_duration / 3;
  // A path without delay would vote first, and against any queue.
  if (start_delay <= tolerance) return 0;
  const Duration decrease = start_delay - end_delay;
  return (is_link_shared_ ? std::chrono::abs(decrease) : decrease) > tolerance ? 1 : -1;
}

void QueueDetector::start_test(TimePoint now, Duration pause_duration) {
  if (test_) return;
  test_ = Test{.round_time = now, .pause_duration = pause_duration};
  for (auto& [id, path] : paths_) {
    path.start_delay.reset();
    path.vote.reset();
  }
}

bool QueueDetector::start_probe_round(TimePoint now) {
  if (!test_ || test_->end_time || now < test_->round_time) return false;
  (test_->start_time ? test_->end_time : test_->start_time) = now;
  test_->round_time = now + test_->pause_duration;
  return true;
}

std::optional<bool> QueueDetector::take_result(TimePoint now) {
  if (!test_ || !test_->end_time) return std::nullopt;
  int balance = 0;
  int open_count = 0;
  bool are_probes_lost = true;
  for (const auto& [id, path] : paths_) {
    if (path.vote) {
      balance += *path.vote;
      are_probes_lost = false;
    } else if (path.send_time < *test_->end_time && now - path.sample_time < path_timeout) {
      ++open_count;
    }
  }
  if (open_count > 0 && std::abs(balance) < std::min(open_count + 1, decisive_balance))
    return std::nullopt;
  test_.reset();
  // One loss can be chance. A queue that others keep full drops the probes of every test.
  if (!std::exchange(were_probes_lost_, are_probes_lost) && are_probes_lost) return std::nullopt;
  return balance >= 0;
}

void QueueDetector::clear_path_delays() {
  for (auto& [id, path] : paths_) path.delay = 0us;
}

std::optional<TimePoint> QueueDetector::get_round_time() const {
  return test_ && !test_->end_time ? std::optional{test_->round_time} : std::nullopt;
}

}  // namespace fogrelay::inline transport
