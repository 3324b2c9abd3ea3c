// Runs handshakes at the lowest priority, so that they take no CPU time from the stream.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

namespace boost::asio {
class thread_pool;  // NOLINT(readability-identifier-naming)
}  // namespace boost::asio

namespace fogrelay::posix {

class WorkerPool {
 public:
  explicit WorkerPool(std::size_t thread_count);
  ~WorkerPool();  // Discards the tasks that have not started.

  // Tasks start in order. The first starts the threads.
  void post_task(std::function<void()> task);
  // Of the tasks that have not ended.
  [[nodiscard]] std::size_t get_task_count() const { return task_count_; }

 private:
  std::size_t thread_count_;
  std::atomic<std::size_t> task_count_ = 0;
  std::unique_ptr<boost::asio::thread_pool> pool_;
};

}  // namespace fogrelay::posix
