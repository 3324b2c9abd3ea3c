#include "runtime/parallel_sender.h"

#include <array>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "core/node.h"

namespace fogrelay {
namespace {

// A batch is submitted before its UdpSender would flush by itself.
constexpr std::size_t batch_capacity = 256 << 10;
constexpr std::size_t max_batch_datagram_count = 500;
// From this size, a batch is submitted as soon as the destination changes, so no run is split.
constexpr std::size_t target_batch_size = 128 << 10;
constexpr std::size_t max_inline_datagram_count = 64;
constexpr std::size_t batch_count = 16;

void add_counters(UdpSendCounters& sum, const UdpSendCounters& counters) {
  sum.datagram_count += counters.datagram_count;
  sum.dropped_count += counters.dropped_count;
  sum.buffer_count += counters.buffer_count;
}

}  // namespace

// A ring of batches. The caller fills the one at submitted_count_; the thread sends earlier ones.
class ParallelSender::Worker {
 public:
  explicit Worker(const UdpSocket& socket) : socket_{socket} {}

  void queue_datagram(const Address& destination, ByteView header, ByteView payload) {
    if (queued_size_ + max_datagram_size > batch_capacity ||
        queued_count_ == max_batch_datagram_count ||
        (queued_size_ >= target_batch_size && destination != last_destination_)) {
      submit_batch();
    }
    get_batch(submitted_count_).sender.queue_datagram(socket_, destination, header, payload);
    queued_size_ += header.size() + payload.size();
    ++queued_count_;
    last_destination_ = destination;
  }

  void flush_datagrams() {
    if (queued_count_ == 0) return;
    if (queued_count_ > max_inline_datagram_count || sent_count_ != submitted_count_) {
      submit_batch();
      return;
    }
    send_batch(get_batch(submitted_count_));
    queued_size_ = queued_count_ = 0;
  }

  void add_own_counters(UdpSendCounters& sum) {
    const std::lock_guard lock{mutex_};
    for (const Batch& batch : batches_) add_counters(sum, batch.counters);
  }

 private:
  struct Batch {
    UdpSender sender{batch_capacity};
    UdpSendCounters counters;  // A copy of the sender's, guarded by mutex_.
  };

  Batch& get_batch(std::uint64_t index) { return batches_[index % batch_count]; }

  void send_batch(Batch& batch) {
    batch.sender.flush_datagrams();
    const std::lock_guard lock{mutex_};
    batch.counters = batch.sender.get_counters();
  }

  void submit_batch() {
    queued_size_ = queued_count_ = 0;
    std::unique_lock lock{mutex_};
    ++submitted_count_;
    condition_.notify_all();
    condition_.wait(lock, [this] { return submitted_count_ - sent_count_ < batch_count; });
  }

  void send_batches(const std::stop_token& stop_token) {
    std::unique_lock lock{mutex_};
    while (condition_.wait(lock, stop_token, [this] { return sent_count_ != submitted_count_; })) {
      lock.unlock();
      send_batch(get_batch(sent_count_));
      lock.lock();
      ++sent_count_;
      condition_.notify_all();
    }
  }

  const UdpSocket& socket_;
  std::array<Batch, batch_count> batches_;
  std::size_t queued_size_ = 0;
  std::size_t queued_count_ = 0;
  Address last_destination_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::uint64_t submitted_count_ = 0;  // Only the caller writes it.
  std::atomic<std::uint64_t> sent_count_ = 0;
  std::jthread thread_{[this](const std::stop_token& stop_token) { send_batches(stop_token); }};
};

ParallelSender::ParallelSender(const UdpSocket& socket, std::size_t thread_count) {
  while (workers_.size() < thread_count) workers_.push_back(std::make_unique<Worker>(socket));
}

ParallelSender::~ParallelSender() = default;

void ParallelSender::queue_datagram(const Address& destination, ByteView header, ByteView payload) {
  workers_[std::hash<Address>{}(destination) % workers_.size()]->queue_datagram(destination, header,
                                                                                payload);
}

void ParallelSender::flush_datagrams() {
  for (const auto& worker : workers_) worker->flush_datagrams();
}

UdpSendCounters ParallelSender::get_counters() const {
  UdpSendCounters sum;
  for (const auto& worker : workers_) worker->add_own_counters(sum);
  return sum;
}

}  // namespace fogrelay
