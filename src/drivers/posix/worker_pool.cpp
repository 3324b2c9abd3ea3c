#include "drivers/posix/worker_pool.h"

#include <sys/resource.h>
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
    constexpr int lowest_priority = 19;
    [[maybe_unused]] thread_local const int result =
        setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), lowest_priority);
    task();
    --task_count_;
  });
}

}  // namespace fogrelay::posix
