#include "testing/simulator/task_pool.h"

#include <utility>

namespace fogrelay::simulator {

TaskPool::TaskPool(std::size_t thread_count, std::size_t task_count,
                   const std::function<void()>& prepare_worker)
    : thread_count_(thread_count), claims_(task_count) {
  for (std::size_t index = 1; index < thread_count; ++index) {
    threads_.emplace_back([this, index, prepare_worker] {
      prepare_worker();
      run_worker(index);
    });
  }
}

TaskPool::~TaskPool() {
  is_stopping_ = true;
  ++round_;
  round_.notify_all();
}

void TaskPool::run_tasks(const Task& task) {
  task_ = &task;
  remaining_count_ = claims_.size();
  const std::uint32_t round = ++round_;
  round_.notify_all();
  take_tasks(0, round);
  finished_round_.wait(round - 1);
  if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
}

void TaskPool::run_worker(std::size_t thread_index) {
  std::uint32_t round = 0;
  while (true) {
    round_.wait(round);
    round = round_;
    if (is_stopping_) return;
    take_tasks(thread_index, round);
  }
}

void TaskPool::take_tasks(std::size_t thread_index, std::uint32_t round) {
  for (std::size_t index = thread_index; index < claims_.size(); index += thread_count_) {
    try_task(thread_index, index, round);
  }
  for (std::size_t count = claims_.size(); count > 0; --count) {
    try_task(thread_index, count - 1, round);
  }
}

// A thread that is still in an earlier round finds every claim taken.
void TaskPool::try_task(std::size_t thread_index, std::size_t task_index, std::uint32_t round) {
  std::atomic<std::uint32_t>& claim = claims_[task_index].round;
  std::uint32_t previous_round = round - 1;
  if (claim != previous_round || !claim.compare_exchange_strong(previous_round, round)) return;
  try {
    (*task_)(thread_index, task_index);
  } catch (...) {
    const std::scoped_lock lock(error_mutex_);
    error_ = std::current_exception();
  }
  if (--remaining_count_ == 0) {
    finished_round_ = round;
    finished_round_.notify_one();
  }
}

}  // namespace fogrelay::simulator
