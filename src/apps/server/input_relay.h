// Passes the input from the ingest's threads to the origin, also after its event loop has stopped.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "drivers/posix/event_loop.h"
#include "roles/origin/origin.h"

namespace fogrelay::server {

class InputRelay {
 public:
  // `loop` and `origin` must outlive *this, and `loop` must not run afterwards.
  InputRelay(posix::EventLoop& loop, origin::Origin& origin) : loop_{loop}, origin_{origin} {}

  // These two are thread-safe.
  void add_input(TrackId track_id, const InputData& input);
  [[nodiscard]] bool is_origin_active() const { return is_origin_active_; }
  // Call it after the loop and the ingest have stopped.
  void store_final_input();

 private:
  void deliver_input(TimePoint now);

  posix::EventLoop& loop_;
  origin::Origin& origin_;
  std::atomic<bool> is_origin_active_ = false;
  std::mutex mutex_;
  std::deque<std::pair<TrackId, OwnedInputData>> queue_;  // Each has a task in the loop.
};

}  // namespace fogrelay::server
