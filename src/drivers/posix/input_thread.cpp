#include "drivers/posix/input_thread.h"

#include <poll.h>

#include <utility>

#include "base/byte_writer.h"
#include "drivers/posix/clock.h"

namespace fogrelay::posix {
namespace {

// Reading a busy socket at this interval saves both threads a wake-up for each datagram.
constexpr Duration read_interval = 500us;
constexpr Duration max_wait_duration = 50ms;  // It bounds the time to stop.
constexpr std::size_t max_queued_size = 1 << 20;
constexpr std::size_t delivery_record_count = 32;

}  // namespace

// The filter's role and network.
class InputThread::Recorder final : public Node, public Network {
 public:
  void handle_datagram(TimePoint /*now*/, const Address& source, ByteView datagram) override {
    add_datagram(Action::receive, source, datagram, {});
  }
  bool reserve_upload(TimePoint /*now*/, std::size_t wire_size, TrafficClass kind) override {
    batch.records.push_back({Action::reserve, kind, {}, static_cast<std::uint32_t>(wire_size)});
    return true;
  }
  void send(const Address& destination, ByteView header, ByteView payload) override {
    add_datagram(Action::send, destination, header, payload);
  }
  void handle_timeout(TimePoint /*now*/) override {}
  [[nodiscard]] TimePoint get_next_timeout() const override { return infinite_future; }
  void shut_down(TimePoint /*now*/) override {}
  [[nodiscard]] bool is_ready() const override { return true; }
  void collect_metrics(MetricSink& /*sink*/) const override {}

  Batch batch;

 private:
  void add_datagram(Action action, const Address& address, ByteView header, ByteView payload) {
    batch.records.push_back(
        {action, {}, address, static_cast<std::uint32_t>(header.size() + payload.size())});
    append_bytes(batch.bytes, header);
    append_bytes(batch.bytes, payload);
  }
};

InputThread::InputThread(const UdpSocket& socket, BacklogTolerance get_tolerance,
                         std::function<void()> wake_consumer)
    : socket_(socket),
      wake_consumer_(std::move(wake_consumer)),
      recorder_(std::make_unique<Recorder>()),
      shedder_(std::move(get_tolerance)) {}

InputThread::~InputThread() = default;

Network& InputThread::get_network() { return *recorder_; }

std::jthread InputThread::start_thread(NodeProxy& filter) {
  filter.set_role(*recorder_);
  filter_ = &filter;
  return std::jthread{[this](const std::stop_token& stop_token) {
    try {
      run_thread(stop_token);
    } catch (...) {
      const std::lock_guard lock{queue_mutex_};
      error_ = std::current_exception();
      wake_consumer_();
    }
  }};
}

void InputThread::run_thread(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    if (read_socket()) continue;
    std::this_thread::sleep_for(read_interval);
    std::unique_lock lock{filter_mutex_};
    const TimePoint now = get_monotonic_time();
    const TimePoint wake_time =
        std::clamp(filter_->get_next_timeout(), now, now + max_wait_duration);
    lock.unlock();
    pollfd descriptor{.fd = socket_.get_descriptor(), .events = POLLIN};
    poll(&descriptor, 1, static_cast<int>((wake_time - now) / 1ms));
    if ((descriptor.revents & POLLERR) != 0) socket_.discard_errors();
  }
}

bool InputThread::is_queue_full() {
  const std::lock_guard lock{queue_mutex_};
  return queued_batch_.bytes.size() + queued_batch_.records.size() * sizeof(Record) >=
         max_queued_size;
}

bool InputThread::read_socket() {
  if (is_queue_full()) return false;  // The socket's buffer holds the rest.
  const std::lock_guard filter_lock{filter_mutex_};
  const TimePoint now = get_monotonic_time();
  const bool has_backlog =
      receiver_.receive_datagrams(socket_, [&](const Address& source, ByteView datagram) {
        if (!shedder_.try_shed_datagram(now, datagram))
          filter_->handle_datagram(now, source, datagram);
      });
  shedder_.record_read(now, has_backlog);
  filter_->handle_timeout(now);
  Batch& batch = recorder_->batch;
  if (batch.records.empty()) return has_backlog;
  std::unique_lock queue_lock{queue_mutex_};
  std::vector<Record>& records = queued_batch_.records;
  const bool was_empty = records.empty();
  records.insert(records.end(), batch.records.begin(), batch.records.end());
  append_bytes(queued_batch_.bytes, batch.bytes);
  queue_lock.unlock();
  batch.records.clear();
  batch.bytes.clear();
  if (was_empty) wake_consumer_();
  return has_backlog;
}

bool InputThread::has_input() {
  if (record_index_ < current_batch_.records.size()) return true;
  current_batch_.records.clear();
  current_batch_.bytes.clear();
  record_index_ = byte_offset_ = 0;
  const std::lock_guard lock{queue_mutex_};
  if (error_) std::rethrow_exception(error_);
  std::swap(current_batch_, queued_batch_);
  return !current_batch_.records.empty();
}

void InputThread::deliver_input(const DatagramHandler& handle_datagram, TimePoint now, Node& node,
                                Network& network) {
  for (std::size_t count = 0; count < delivery_record_count && has_input(); ++count) {
    const Record& record = current_batch_.records[record_index_++];
    if (record.action == Action::reserve) {
      is_reservation_refused_ = !node.reserve_upload(now, record.size, record.traffic_class);
      continue;
    }
    const ByteView datagram = ByteView{current_batch_.bytes}.subspan(byte_offset_, record.size);
    byte_offset_ += record.size;
    if (record.action == Action::receive) {
      handle_datagram(record.address, datagram);
    } else if (!std::exchange(is_reservation_refused_, false)) {
      network.send(record.address, datagram, {});
    }
  }
}

}  // namespace fogrelay::posix
