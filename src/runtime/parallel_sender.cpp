#include "runtime/parallel_sender.h"

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

namespace fogrelay {
namespace {

constexpr std::size_t batch_datagram_count = 256;
constexpr std::size_t max_queued_datagram_count = 1280;
// Waking a thread costs more than sending this many datagrams.
constexpr std::size_t max_local_datagram_count = 8;

constexpr std::size_t shared_payload_count = 1 << 14;  // Few collisions among 256 stripes.
constexpr std::size_t min_shared_size = 256;           // Smaller payloads are control messages.

using SharedBytes = std::shared_ptr<const Bytes>;

std::size_t hash_pointer(const void* pointer) {
  return static_cast<std::size_t>(mix_bits(reinterpret_cast<std::uintptr_t>(pointer)));
}

// Datagrams for one thread. Memory that one core writes and another reads is what limits the
// calling thread, so an entry is small, and a stripe is referenced and not copied.
class Batch {
 public:
  void add_datagram(const Address& destination, ByteView header, ByteView payload,
                    const SharedBytes* shared_payload) {
    const bool is_shared = shared_payload != nullptr;
    const std::size_t size = header.size() + (is_shared ? 0 : payload.size());
    const Entry entry{destination, static_cast<std::uint32_t>(size),
                      is_shared ? retain_payload(*shared_payload) : nullptr};
    if (used_size_ + sizeof(entry) + size + prefetch_distance > bytes_.size()) {
      bytes_.resize(2 * (used_size_ + sizeof(entry) + size + prefetch_distance));
    }
    std::uint8_t* cursor = &bytes_[used_size_];
    __builtin_prefetch(cursor + prefetch_distance, 1);
    std::memcpy(cursor, &entry, sizeof(entry));
    cursor = copy_bytes(header, cursor + sizeof(entry));
    if (!is_shared) copy_bytes(payload, cursor);
    used_size_ += sizeof(entry) + size;
    ++datagram_count_;
  }

  void copy_datagrams(UdpSender& sender, const UdpSocket& socket) const {
    for (std::size_t offset = 0; offset < used_size_;) {
      Entry entry;
      std::memcpy(&entry, &bytes_[offset], sizeof(entry));
      offset += sizeof(entry);
      sender.queue_datagram(socket, entry.destination, ByteView{bytes_}.subspan(offset, entry.size),
                            entry.payload == nullptr ? ByteView{} : *entry.payload);
      offset += entry.size;
    }
  }

  // Only the calling thread changes reference counts.
  void clear_datagrams() {
    used_size_ = datagram_count_ = 0;
    payloads_.clear();
    retained_payloads_ = {};
  }

  [[nodiscard]] std::size_t get_datagram_count() const { return datagram_count_; }

 private:
  static constexpr std::size_t prefetch_distance = 512;

  // In bytes_, `size` bytes of the datagram follow the entry.
  struct Entry {
    Address destination;
    std::uint32_t size = 0;
    const Bytes* payload = nullptr;
  };

  const Bytes* retain_payload(const SharedBytes& payload) {
    const Bytes*& retained =
        retained_payloads_[hash_pointer(payload.get()) % retained_payloads_.size()];
    if (retained != payload.get()) retained = payloads_.emplace_back(payload).get();
    return retained;
  }

  Bytes bytes_;
  std::size_t used_size_ = 0;
  std::size_t datagram_count_ = 0;
  std::vector<SharedBytes> payloads_;
  std::array<const Bytes*, 128> retained_payloads_{};
};

}  // namespace

class ParallelSender::Worker {
 public:
  explicit Worker(const UdpSocket& socket)
      : thread_([this, &socket](const std::stop_token& token) { send_batches(socket, token); }) {}

  [[nodiscard]] Batch& get_open_batch() { return *open_batch_; }

  // True if the thread has sent all that was submitted.
  [[nodiscard]] bool is_idle() const { return queued_count_.load() == 0; }

  void submit_batch() {
    std::unique_lock lock{mutex_};
    if (queued_count_ > max_queued_datagram_count) {
      has_room_.wait(lock, [this] { return queued_count_ <= max_queued_datagram_count / 2; });
    }
    queued_count_ += open_batch_->get_datagram_count();
    queued_batches_.push_back(std::move(open_batch_));
    if (unused_batches_.empty()) unused_batches_.push_back(std::make_unique<Batch>());
    open_batch_ = std::move(unused_batches_.back());
    unused_batches_.pop_back();
    lock.unlock();
    has_work_.notify_one();
    open_batch_->clear_datagrams();
  }

  [[nodiscard]] UdpSendCounters get_counters() const {
    const std::scoped_lock lock{mutex_};
    return counters_;
  }

 private:
  void send_batches(const UdpSocket& socket, const std::stop_token& stop_token) {
    UdpSender sender;
    std::unique_lock lock{mutex_};
    while (has_work_.wait(lock, stop_token, [this] { return !queued_batches_.empty(); })) {
      std::unique_ptr<Batch> batch = std::move(queued_batches_.front());
      queued_batches_.pop_front();
      lock.unlock();
      const std::size_t count = batch->get_datagram_count();
      batch->copy_datagrams(sender, socket);
      sender.flush_datagrams();
      lock.lock();
      unused_batches_.push_back(std::move(batch));
      counters_ = sender.get_counters();
      if ((queued_count_ -= count) <= max_queued_datagram_count / 2) has_room_.notify_one();
    }
  }

  std::unique_ptr<Batch> open_batch_ = std::make_unique<Batch>();  // Only the caller uses it.
  alignas(64) mutable std::mutex mutex_;
  std::condition_variable_any has_work_;
  std::condition_variable has_room_;
  std::deque<std::unique_ptr<Batch>> queued_batches_;
  std::vector<std::unique_ptr<Batch>> unused_batches_;
  std::atomic<std::size_t> queued_count_ = 0;  // With the batch that is being sent.
  UdpSendCounters counters_;
  std::jthread thread_;
};

ParallelSender::ParallelSender(const UdpSocket& socket, std::size_t thread_count)
    : socket_(socket), shared_payloads_(shared_payload_count) {
  while (workers_.size() < thread_count) workers_.push_back(std::make_unique<Worker>(socket));
}

ParallelSender::~ParallelSender() = default;

void ParallelSender::queue_datagram(const Address& destination, ByteView header, ByteView payload) {
  // A batch ends between destinations if it can, which keeps each one's GSO buffer whole.
  const bool is_new_destination =
      previous_worker_ == nullptr || destination != previous_destination_;
  if (is_new_destination) {
    previous_destination_ = destination;
    // UdpSender uses the low bits of the hash.
    previous_worker_ = workers_[(std::hash<Address>{}(destination) >> 16) % workers_.size()].get();
  }
  Worker& worker = *previous_worker_;
  if (worker.get_open_batch().get_datagram_count() >=
      (is_new_destination ? 1 : 2) * batch_datagram_count) {
    worker.submit_batch();
  }
  worker.get_open_batch().add_datagram(destination, header, payload, share_payload(payload));
}

const SharedBytes* ParallelSender::share_payload(ByteView payload) {
  if (payload.size() < min_shared_size) return nullptr;
  SharedBytes& shared = shared_payloads_[hash_pointer(payload.data()) % shared_payloads_.size()];
  // The address only suggests a match: the caller may have reused its buffer.
  if (!shared || shared->size() != payload.size() ||
      std::memcmp(shared->data(), payload.data(), payload.size()) != 0) {
    shared = std::make_shared<const Bytes>(payload.begin(), payload.end());
  }
  return &shared;
}

void ParallelSender::flush_datagrams() {
  for (const auto& worker : workers_) {
    Batch& batch = worker->get_open_batch();
    if (batch.get_datagram_count() == 0) continue;
    if (batch.get_datagram_count() <= max_local_datagram_count && worker->is_idle()) {
      batch.copy_datagrams(local_sender_, socket_);
      batch.clear_datagrams();
    } else {
      worker->submit_batch();
    }
  }
  local_sender_.flush_datagrams();
}

UdpSendCounters ParallelSender::get_counters() const {
  UdpSendCounters total = local_sender_.get_counters();
  for (const auto& worker : workers_) total.add_counters(worker->get_counters());
  return total;
}

}  // namespace fogrelay
