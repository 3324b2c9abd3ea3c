// Spreads one socket's send calls over threads. They are most of an edge's CPU time, so one state
// machine, with one ledger and one deadline order, can use several cores. See
// journal/data-plane-speed.md and journal/origin-fan-out.md. Between batches, each thread can read
// one InputShard.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "drivers/posix/input_shard.h"
#include "drivers/posix/socket_group.h"
#include "drivers/posix/socket_network.h"

namespace fogrelay::posix {

struct ShardingOptions {
  ClientPacketTest is_client_packet;  // Without it, the threads only send.
  // Called for each thread's socket. The result must outlive the ParallelSender.
  std::function<InputShard&(const UdpSocket& socket)> create_shard;
};

// For one calling thread. Batches start in order, but run at the same time, so datagrams that are
// queued within about a millisecond can be reordered, as they can on any network.
class ParallelSender {
 public:
  // `thread_count` is at least 1. Throws std::system_error.
  ParallelSender(const UdpSocket& socket, std::size_t thread_count,
                 const ShardingOptions& sharding = {});
  ~ParallelSender();  // Waits until the flushed datagrams are sent.

  // Copies the datagram. While the threads are more than a few milliseconds behind, get_progress
  // reports that, so a backlog stays in the node's own queue, which knows the priorities. The
  // caller then sends too, unless the shards' input waits for it: no other thread can handle that.
  void queue_datagram(const Address& destination, ByteView header, ByteView payload);
  // See Network::send_in_background.
  void queue_task(std::size_t wire_size, BackgroundTask task);
  // See Network::send_in_parallel. The caller runs tasks too, and each thread builds the datagrams
  // that it sends, so no payload moves between the cores' caches.
  void run_tasks(std::size_t task_count, const SendTask& task);
  void flush_datagrams();
  // Makes each thread call InputShard::read_socket.
  void wake_threads();
  [[nodiscard]] SendProgress get_progress() const;
  [[nodiscard]] UdpSendCounters get_counters() const;

 private:
  class Batch;
  struct Worker;

  void submit_batch();
  void send_open_batch();
  [[nodiscard]] bool is_input_overdue(TimePoint now) const;
  // These two need mutex_. `scale` multiplies the limits of the queue.
  [[nodiscard]] bool exceeds_limits(TimePoint now, int scale = 1) const;
  // Returns the thread that the caller must wake for queued_batches_, or nullptr.
  [[nodiscard]] const Worker* take_idle_worker();
  [[nodiscard]] bool has_unclaimed_tasks() const { return next_task_index_ < task_count_; }
  void claim_tasks(SocketNetwork& network);
  [[nodiscard]] bool has_work() const { return !queued_batches_.empty() || has_unclaimed_tasks(); }
  void run_thread(Worker& worker);
  // Sends one batch, or runs unclaimed tasks. Returns false if there is neither.
  [[nodiscard]] bool run_next_work(Worker& worker);
  // Returns false if the thread must end.
  [[nodiscard]] bool wait_for_work(Worker& worker);

  std::vector<UdpSocket> sockets_;
  SocketNetwork local_network_;
  std::uint64_t submitted_size_ = 0;  // In wire bytes, without the open batch.
  std::unique_ptr<Batch> open_batch_;
  Address previous_destination_;
  std::vector<const InputShard*> shards_;
  bool is_backlogged_ = false;  // In the latest call of submit_batch.

  // The threads share the members from here on, which therefore start a cache line.
  alignas(64) mutable std::mutex mutex_;
  std::vector<Worker*> idle_workers_;      // The last has waited the shortest time.
  const Worker* waking_worker_ = nullptr;  // It has been woken for a batch, and has yet to run.
  bool is_stopping_ = false;
  std::deque<std::unique_ptr<Batch>> queued_batches_;
  std::atomic<std::size_t> queued_count_ = 0;  // Its size, for reading without the lock.
  std::atomic<std::uint64_t> sent_size_ = 0;
  std::vector<std::unique_ptr<Batch>> unused_batches_;
  const SendTask* task_ = nullptr;  // Of the current run_tasks call.
  std::size_t task_count_ = 0;
  std::atomic<std::size_t> next_task_index_ = 0;
  std::size_t claiming_thread_count_ = 0;
  std::condition_variable have_tasks_ended_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace fogrelay::posix
