#include "apps/server/input_relay.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "drivers/posix/clock.h"

namespace fogrelay::server {
namespace {

constexpr Duration final_write_timeout = 5s;

}  // namespace

void InputRelay::add_input(TrackId track_id, const InputData& input) {
  {
    const std::scoped_lock lock{mutex_};
    queue_.emplace_back(track_id, input);
  }
  loop_.post([this](TimePoint now) { deliver_input(now); });
}

void InputRelay::deliver_input(TimePoint now) {
  std::unique_lock lock{mutex_};
  const auto [track_id, input] = std::move(queue_.front());
  queue_.pop_front();
  lock.unlock();
  origin_.handle_input(now, track_id, input.get_view());
  is_origin_active_ = origin_.is_active();
}

void InputRelay::store_final_input() {
  const TimePoint start_time = posix::get_monotonic_time();
  while (!queue_.empty()) deliver_input(start_time);
  while (!origin_.poll_final_write(posix::get_monotonic_time())) {
    if (posix::get_monotonic_time() - start_time > final_write_timeout) {
      spdlog::error("late input is lost, because the disk has not stored it within {} s",
                    final_write_timeout / 1s);
      return;
    }
    std::this_thread::sleep_for(1ms);
  }
}

}  // namespace fogrelay::server
