#include "drivers/posix/worker_thread.h"

#include <sys/resource.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

namespace fogrelay::posix {

WorkerThread::WorkerThread() = default;
WorkerThread::~WorkerThread() = default;

void WorkerThread::post_task(std::function<void()> task) {
  if (!pool_) {
    constexpr int lowest_priority = 19;
    pool_ = std::make_unique<boost::asio::thread_pool>(1);
    boost::asio::post(
        *pool_, [] { setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), lowest_priority); });
  }
  ++task_count_;
  boost::asio::post(*pool_, [this, task = std::move(task)] {
    task();
    --task_count_;
  });
}

}  // namespace fogrelay::posix
