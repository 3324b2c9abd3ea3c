// Runs the same set of tasks on a pool of threads, round after round.
#pragma once

#include <atomic>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace fogrelay::simulator {

// A round ends when its tasks are done, not when every thread has arrived, so a thread that the
// kernel has descheduled between tasks delays nothing. Idle threads sleep. A thread runs its own
// tasks first, whose data is in its cache, and then takes others'.
class TaskPool {
 public:
  using Task = std::function<void(std::size_t thread_index, std::size_t task_index)>;

  // `thread_count` includes the thread that calls run_tasks.
  TaskPool(
      std::size_t thread_count, std::size_t task_count,
      const std::function<void()>& prepare_worker = [] {});
  ~TaskPool();

  // Calls `task` once for each task index, and rethrows an exception of one of the calls.
  void run_tasks(const Task& task);

 private:
  struct alignas(64) Claim {
    std::atomic<std::uint32_t> round = 0;  // The last round in which a thread took the task.
  };
  void run_worker(std::size_t thread_index);
  void take_tasks(std::size_t thread_index, std::uint32_t round);
  void try_task(std::size_t thread_index, std::size_t task_index, std::uint32_t round);

  std::size_t thread_count_;
  std::vector<Claim> claims_;
  const Task* task_ = nullptr;
  std::atomic<std::uint32_t> round_ = 0;
  std::atomic<std::uint32_t> finished_round_ = 0;
  std::atomic<std::size_t> remaining_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::mutex error_mutex_;
  std::exception_ptr error_;
  std::vector<std::jthread> threads_;
};

}  // namespace fogrelay::simulator
