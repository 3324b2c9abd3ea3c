#include "runtime/parallel_sender.h"

namespace fogrelay {
namespace {

constexpr std::size_t batch_datagram_count = 128;
constexpr std::size_t max_batches_per_thread = 8;  // About 5 ms of work.
// Waking a thread costs more than sending this many datagrams.
constexpr std::size_t max_local_datagram_count = 8;

constexpr std::size_t shared_payload_count = 1 << 14;  // Few collisions among 256 stripes.
constexpr std::size_t min_shared_size = 256;           // Smaller payloads are control messages.

using SharedBytes = std::shared_ptr<const Bytes>;

std::size_t hash_pointer(const void* pointer) {
  return static_cast<std::size_t>(mix_bits(reinterpret_cast<std::uintptr_t>(pointer)));
}

}  // namespace

// Memory that one core writes and another reads is what limits the
// calling thread, so an entry is small, and a stripe is referenced and not copied.
class ParallelSender::Batch {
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

  void send_datagrams(UdpSender& sender, const UdpSocket& socket) const {
    for (std::size_t offset = 0; offset < used_size_;) {
      Entry entry;
      std::memcpy(&entry, &bytes_[offset], sizeof(entry));
      offset += sizeof(entry);
      sender.queue_datagram(socket, entry.destination, ByteView{bytes_}.subspan(offset, entry.size),
                            entry.payload == nullptr ? ByteView{} : *entry.payload);
      offset += entry.size;
    }
    sender.flush_datagrams();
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

ParallelSender::ParallelSender(const UdpSocket& socket, std::size_t thread_count)
    : socket_(socket),
      shared_payloads_(shared_payload_count),
      open_batch_(std::make_unique<Batch>()),
      thread_counters_(thread_count) {
  for (UdpSendCounters& counters : thread_counters_) {
    threads_.emplace_back(
        [this, &counters](const std::stop_token& token) { send_batches(token, counters); });
  }
}

ParallelSender::~ParallelSender() = default;

void ParallelSender::queue_datagram(const Address& destination, ByteView header, ByteView payload) {
  // A batch ends between destinations if it can, which keeps each one's GSO buffer whole.
  const std::size_t count = open_batch_->get_datagram_count();
  if (count >= 2 * batch_datagram_count ||
      (count >= batch_datagram_count && destination != previous_destination_)) {
    submit_batch();
  }
  previous_destination_ = destination;
  open_batch_->add_datagram(destination, header, payload, share_payload(payload));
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
  if (open_batch_->get_datagram_count() == 0) return;
  if (open_batch_->get_datagram_count() > max_local_datagram_count || queued_count_ > 0) {
    submit_batch();
    return;
  }
  open_batch_->send_datagrams(local_sender_, socket_);
  open_batch_->clear_datagrams();
}

UdpSendCounters ParallelSender::get_counters() const {
  UdpSendCounters total = local_sender_.get_counters();
  const std::scoped_lock lock{mutex_};
  for (const UdpSendCounters& counters : thread_counters_) total.add_counters(counters);
  return total;
}

void ParallelSender::submit_batch() {
  std::unique_lock lock{mutex_};
  queued_batches_.push_back(std::move(open_batch_));
  if (queued_batches_.size() > max_batches_per_thread * thread_counters_.size()) {
    open_batch_ = std::move(queued_batches_.front());
    queued_batches_.pop_front();
    lock.unlock();
    open_batch_->send_datagrams(local_sender_, socket_);
  } else {
    if (unused_batches_.empty()) unused_batches_.push_back(std::make_unique<Batch>());
    open_batch_ = std::move(unused_batches_.back());
    unused_batches_.pop_back();
    ++queued_count_;
    lock.unlock();
    has_work_.notify_one();
  }
  open_batch_->clear_datagrams();
}

void ParallelSender::send_batches(const std::stop_token& stop_token, UdpSendCounters& counters) {
  UdpSender sender;
  std::unique_lock lock{mutex_};
  while (has_work_.wait(lock, stop_token, [this] { return !queued_batches_.empty(); })) {
    std::unique_ptr<Batch> batch = std::move(queued_batches_.front());
    queued_batches_.pop_front();
    --queued_count_;
    lock.unlock();
    batch->send_datagrams(sender, socket_);
    lock.lock();
    unused_batches_.push_back(std::move(batch));
    counters = sender.get_counters();
  }
}

}  // namespace fogrelay
