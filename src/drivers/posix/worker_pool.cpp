#include "drivers/posix/worker_pool.h"

#include <unistd.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

namespace fogrelay::posix {

WorkerPool::WorkerPool(std::size_t thread_count) : thread_count_(thread_count) {}
WorkerPool::~WorkerPool() = default;

void WorkerPool::post_task(std::function<void()> task) {
  if (!pool_) pool_ = std::make_unique<boost::asio::thread_pool>(thread_count_);
  ++task_count_;
  boost::asio::post(*pool_, [this, task = std::move(task)] {
    // On Linux, nice() changes only the calling thread. The increment gives the lowest priority,
    // unless the operator has raised the process above other programs.
    constexpr int niceness_increment = 19;
    [[maybe_unused]] thread_local const int niceness = nice(niceness_increment);
    task();
    --task_count_;
  });
}

}  // namespace fogrelay::posix
