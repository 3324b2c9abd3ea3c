#include "drivers/posix/parallel_sender.h"

#include <poll.h>
#include <sys/eventfd.h>

#include "drivers/posix/clock.h"

namespace fogrelay::posix {
namespace {

constexpr std::size_t batch_datagram_count = 64;
constexpr std::size_t batch_task_size = 64'000;    // Smaller tasks share a batch.
constexpr std::size_t max_batches_per_thread = 8;  // 3 to 7 ms of work.
// With too little CPU time, far fewer batches delay feeds and probes as much.
constexpr Duration max_queue_delay = 4ms;
// The caller sends nothing while input has waited for this long, up to a multiple of those limits.
constexpr Duration max_input_delay = 2ms;
constexpr int max_limit_scale = 6;
// Waking a thread costs more than sending this much.
constexpr std::size_t max_local_datagram_count = 8;
constexpr std::size_t max_local_size = 30'000;
constexpr std::size_t max_local_task_count = 15;
// Tasks per system call. Small, so that a preempted thread delays few.
constexpr std::size_t claim_size = 4;
// With fewer cores than threads, the node's thread, on which all of them wait, gets the share of
// three.
constexpr int niceness_increment = 5;

}  // namespace

class ParallelSender::Batch {
 public:
  void add_datagram(const Address& destination, ByteView header, ByteView payload) {
    const std::size_t size = header.size() + payload.size();
    datagrams_.push_back({destination, static_cast<std::uint32_t>(size)});
    bytes_.insert(bytes_.end(), header.begin(), header.end());
    bytes_.insert(bytes_.end(), payload.begin(), payload.end());
  }
  void add_task(BackgroundTask task) { tasks_.push_back(std::move(task)); }

  void send_datagrams(SocketNetwork& network) const {
    ByteView bytes = bytes_;
    for (const Datagram& datagram : datagrams_) {
      network.send(datagram.destination, bytes.first(datagram.size), {});
      bytes = bytes.subspan(datagram.size);
    }
    for (const BackgroundTask& task : tasks_) task(network);
    network.flush_datagrams();
  }

  // Only the calling thread frees what the tasks own.
  void clear_datagrams() {
    datagrams_.clear();
    bytes_.clear();
    tasks_.clear();
    wire_size = 0;
  }

  [[nodiscard]] std::size_t get_datagram_count() const { return datagrams_.size(); }

  std::size_t wire_size = 0;
  TimePoint submit_time;

 private:
  struct Datagram {
    Address destination;
    std::uint32_t size = 0;
  };

  std::vector<Datagram> datagrams_;
  Bytes bytes_;
  std::vector<BackgroundTask> tasks_;
};

struct ParallelSender::Worker {
  explicit Worker(const UdpSocket& socket) : network(socket) {}

  void wake_thread() const { eventfd_write(event.get_value(), 1); }
  // Reads at least once if that is due, and for up to `max_duration` while a backlog remains.
  void read_input(TimePoint now, Duration max_duration) {
    const bool is_stopped = wake.time == infinite_future;
    if (shard == nullptr || (now < wake.time && !wake.includes_input && !is_stopped)) return;
    do {
      wake = shard->read_socket();
    } while (wake.time == infinite_past && get_monotonic_time() < now + max_duration);
  }

  SocketNetwork network;
  InputShard* shard = nullptr;
  InputShard::WakeCondition wake;
  FileDescriptor event{check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")};
  UdpSendCounters counters;  // A copy, which ParallelSender::mutex_ guards.
  std::thread thread;
};

ParallelSender::ParallelSender(const UdpSocket& socket, std::size_t thread_count,
                               const ShardingOptions& sharding)
    : sockets_(open_socket_group(socket, thread_count, sharding.is_client_packet)),
      local_network_(sockets_.back()),
      open_batch_(std::make_unique<Batch>()) {
  for (const UdpSocket& thread_socket : std::span{sockets_}.first(thread_count)) {
    workers_.push_back(std::make_unique<Worker>(thread_socket));
    if (sharding.is_client_packet)
      shards_.push_back(workers_.back()->shard = &sharding.create_shard(thread_socket));
  }
  for (const auto& worker : workers_)
    worker->thread = std::thread{&ParallelSender::run_thread, this, std::ref(*worker)};
}

ParallelSender::~ParallelSender() {
  {
    const std::lock_guard lock{mutex_};
    is_stopping_ = true;
  }
  wake_threads();
  for (const auto& worker : workers_) worker->thread.join();
}

void ParallelSender::wake_threads() {
  for (const auto& worker : workers_) worker->wake_thread();
}

void ParallelSender::queue_datagram(const Address& destination, ByteView header, ByteView payload) {
  // A batch ends between destinations if it can, which keeps each one's GSO buffer whole.
  const std::size_t count = open_batch_->get_datagram_count();
  if (count >= 2 * batch_datagram_count ||
      (count >= batch_datagram_count && destination != previous_destination_)) {
    submit_batch();
  }
  previous_destination_ = destination;
  open_batch_->add_datagram(destination, header, payload);
  open_batch_->wire_size += header.size() + payload.size() + destination.get_wire_overhead();
}

void ParallelSender::queue_task(std::size_t wire_size, BackgroundTask task) {
  open_batch_->add_task(std::move(task));
  open_batch_->wire_size += wire_size;
  if (open_batch_->wire_size >= batch_task_size) submit_batch();
}

void ParallelSender::run_tasks(std::size_t task_count, const SendTask& task) {
  std::unique_lock lock{mutex_};
  task_ = &task;
  task_count_ = task_count;
  next_task_index_ = 0;
  lock.unlock();
  if (task_count > max_local_task_count) wake_threads();
  claim_tasks(local_network_);
  lock.lock();
  have_tasks_ended_.wait(lock, [this] { return claiming_thread_count_ == 0; });
}

void ParallelSender::flush_datagrams() {
  if (open_batch_->wire_size == 0) return;
  if (open_batch_->get_datagram_count() > max_local_datagram_count ||
      open_batch_->wire_size > max_local_size || queued_count_ > 0 ||
      is_input_overdue(get_monotonic_time())) {
    submit_batch();
  } else {
    submitted_size_ += open_batch_->wire_size;
    send_open_batch();
  }
}

SendProgress ParallelSender::get_progress() const {
  // In this order, the time is no earlier than the departure of any byte that counts as sent.
  const std::uint64_t sent_size = sent_size_;
  return {.time = get_monotonic_time(),
          .unsent_size = submitted_size_ - sent_size + open_batch_->wire_size,
          .is_backlogged = is_backlogged_};
}

UdpSendCounters ParallelSender::get_counters() const {
  UdpSendCounters total = local_network_.get_counters();
  const std::scoped_lock lock{mutex_};
  for (const auto& worker : workers_) total.add_counters(worker->counters);
  return total;
}

void ParallelSender::submit_batch() {
  submitted_size_ += open_batch_->wire_size;
  const TimePoint now = open_batch_->submit_time = get_monotonic_time();
  std::unique_lock lock{mutex_};
  queued_batches_.push_back(std::move(open_batch_));
  ++queued_count_;
  is_backlogged_ = exceeds_limits(now);
  while (exceeds_limits(now, max_limit_scale) ||
         (exceeds_limits(now) && !is_input_overdue(get_monotonic_time()))) {
    open_batch_ = std::move(queued_batches_.front());
    queued_batches_.pop_front();
    --queued_count_;
    lock.unlock();
    send_open_batch();
    lock.lock();
    unused_batches_.push_back(std::move(open_batch_));
  }
  if (unused_batches_.empty()) unused_batches_.push_back(std::make_unique<Batch>());
  open_batch_ = std::move(unused_batches_.back());
  unused_batches_.pop_back();
  const Worker* idle_worker = take_idle_worker();
  lock.unlock();
  if (idle_worker != nullptr) idle_worker->wake_thread();
  open_batch_->clear_datagrams();
}

bool ParallelSender::is_input_overdue(TimePoint now) const {
  return std::ranges::any_of(shards_, [now](const InputShard* shard) {
    return shard->get_input_time() < now - max_input_delay;
  });
}

bool ParallelSender::exceeds_limits(TimePoint now, int scale) const {
  return queued_batches_.size() > scale * max_batches_per_thread * workers_.size() ||
         (!queued_batches_.empty() &&
          now - queued_batches_.front()->submit_time > scale * max_queue_delay);
}

// A wake-up costs microseconds in a virtual machine, so each woken thread wakes the next one.
const ParallelSender::Worker* ParallelSender::take_idle_worker() {
  if (queued_batches_.empty() || idle_workers_.empty() || waking_worker_ != nullptr) return nullptr;
  waking_worker_ = idle_workers_.back();
  idle_workers_.pop_back();
  return waking_worker_;
}

void ParallelSender::send_open_batch() {
  open_batch_->send_datagrams(local_network_);
  sent_size_ += open_batch_->wire_size;
  open_batch_->clear_datagrams();
}

void ParallelSender::claim_tasks(SocketNetwork& network) {
  for (std::size_t first_index = next_task_index_.fetch_add(claim_size); first_index < task_count_;
       first_index = next_task_index_.fetch_add(claim_size)) {
    const std::size_t end_index = std::min(first_index + claim_size, task_count_);
    for (std::size_t index = first_index; index < end_index; ++index) (*task_)(index, network);
    network.flush_datagrams();
  }
}

// Under overload, input gets as much time as sending, so that neither starves the other.
void ParallelSender::run_thread(Worker& worker) {
  // On Linux, nice() changes only the calling thread.
  if (worker.shard != nullptr) std::ignore = nice(niceness_increment);
  for (bool must_continue = true; must_continue;) {
    const TimePoint start_time = get_monotonic_time();
    const bool has_worked = run_next_work(worker);
    const TimePoint now = get_monotonic_time();
    worker.read_input(now, now - start_time);
    must_continue = has_worked || wait_for_work(worker);
  }
}

bool ParallelSender::run_next_work(Worker& worker) {
  std::unique_lock lock{mutex_};
  if (!has_work()) return false;
  if (queued_batches_.empty()) {
    ++claiming_thread_count_;
    lock.unlock();
    claim_tasks(worker.network);
    lock.lock();
    if (--claiming_thread_count_ == 0) have_tasks_ended_.notify_one();
  } else {
    std::unique_ptr<Batch> batch = std::move(queued_batches_.front());
    queued_batches_.pop_front();
    --queued_count_;
    const Worker* idle_worker = take_idle_worker();
    lock.unlock();
    if (idle_worker != nullptr) idle_worker->wake_thread();
    batch->send_datagrams(worker.network);
    lock.lock();
    sent_size_ += batch->wire_size;
    unused_batches_.push_back(std::move(batch));
  }
  worker.counters = worker.network.get_counters();
  return true;
}

bool ParallelSender::wait_for_work(Worker& worker) {
  const Duration duration = std::clamp<Duration>(worker.wake.time - get_monotonic_time(), 0us, 1h);
  std::unique_lock lock{mutex_};
  if (has_work()) return true;
  if (is_stopping_) return false;
  if (duration == 0us) return true;
  idle_workers_.push_back(&worker);
  lock.unlock();
  const int socket_descriptor = worker.network.get_socket().get_descriptor();
  std::array descriptors{
      pollfd{.fd = worker.event.get_value(), .events = POLLIN},
      pollfd{.fd = worker.wake.includes_input ? socket_descriptor : -1, .events = POLLIN}};
  const timespec timeout = to_timespec(duration);
  ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr);
  if (eventfd_t count = 0; descriptors[0].revents != 0) eventfd_read(descriptors[0].fd, &count);
  lock.lock();
  std::erase(idle_workers_, &worker);
  if (waking_worker_ == &worker) waking_worker_ = nullptr;
  return true;
}

}  // namespace fogrelay::posix
