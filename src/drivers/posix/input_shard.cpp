#include "drivers/posix/input_shard.h"

#include <utility>

#include "base/byte_writer.h"
#include "base/prefetch.h"
#include "drivers/posix/clock.h"

namespace fogrelay::posix {
namespace {

// Reading a busy socket at this interval saves a wake-up for each datagram.
constexpr Duration read_interval = 1ms;
// The node's thread may read the socket too, and thereby advance the filter's timeout.
constexpr Duration max_wait_duration = 50ms;
constexpr std::size_t max_queued_size = 4 << 20;
constexpr std::size_t delivery_record_count = 64;
constexpr std::size_t typical_delivery_size = 40 * delivery_record_count;

void prefetch_bytes(std::span<const std::byte> bytes) {
  constexpr std::size_t cache_line_size = 64;
  for (std::size_t offset = 0; offset < bytes.size(); offset += cache_line_size)
    prefetch_line(&bytes[offset]);
}

}  // namespace

// The filter's role and network.
class InputShard::Recorder final : public Node, public Network {
 public:
  void handle_datagram(TimePoint /*now*/, const Address& source, ByteView datagram) override {
    const std::size_t offset = batch.bytes.size();
    const DecodeResult result = decoder != nullptr ? decoder->decode_datagram(datagram, batch.bytes)
                                                   : DecodeResult::not_decoded;
    if (result == DecodeResult::not_decoded) {
      add_datagram(Action::receive, source, datagram, {});
    } else if (result == DecodeResult::sheddable && is_shedding) {
      batch.bytes.resize(offset);
      ++shed_count;
    } else {
      const auto size = static_cast<std::uint32_t>(batch.bytes.size() - offset);
      batch.records.push_back({Action::receive_decoded, {}, source, size});
    }
  }
  bool reserve_upload(TimePoint /*now*/, std::size_t wire_size, TrafficClass kind) override {
    batch.records.push_back({Action::reserve, kind, {}, static_cast<std::uint32_t>(wire_size)});
    return true;
  }
  void send(const Address& destination, ByteView header, ByteView payload) override {
    add_datagram(Action::send, destination, header, payload);
  }
  void send_from_alternate_port(const Address& destination, ByteView datagram) override {
    add_datagram(Action::send_alternate, destination, datagram, {});
  }
  void handle_timeout(TimePoint /*now*/) override {}
  [[nodiscard]] TimePoint get_next_timeout() const override { return infinite_future; }
  void shut_down(TimePoint /*now*/) override {}
  [[nodiscard]] bool is_ready() const override { return true; }
  void collect_metrics(MetricSink& /*sink*/) const override {}

  Batch batch;
  const InputDecoder* decoder = nullptr;
  bool is_shedding = false;
  std::uint64_t shed_count = 0;

 private:
  void add_datagram(Action action, const Address& address, ByteView header, ByteView payload) {
    batch.records.push_back(
        {action, {}, address, static_cast<std::uint32_t>(header.size() + payload.size())});
    append_bytes(batch.bytes, header);
    append_bytes(batch.bytes, payload);
  }
};

InputShard::InputShard(const UdpSocket& socket, BacklogTolerance get_tolerance,
                       std::function<void()> wake_consumer)
    : socket_(socket),
      wake_consumer_(std::move(wake_consumer)),
      recorder_(std::make_unique<Recorder>()),
      shedder_(std::move(get_tolerance)) {}

InputShard::~InputShard() = default;

Network& InputShard::get_network() { return *recorder_; }

void InputShard::start_reading(NodeProxy& filter, InputDecoder* decoder) {
  const std::lock_guard lock{filter_mutex_};
  filter.set_role(*recorder_);
  filter_ = &filter;
  prefetcher_ = dynamic_cast<PeerPrefetcher*>(&filter);
  recorder_->decoder = decoder_ = decoder;
}

void InputShard::stop_reading() {
  const std::lock_guard lock{filter_mutex_};
  filter_ = nullptr;
}

void InputShard::filter_datagram(const Address& source, ByteView datagram) {
  const std::lock_guard lock{filter_mutex_};
  if (filter_ == nullptr) return;
  const TimePoint now = get_monotonic_time();
  filter_->handle_datagram(now, source, datagram);
  publish_batch(now);
}

std::uint64_t InputShard::get_shed_count() const {
  return shedder_.get_shed_count() + recorder_->shed_count;
}

InputShard::WakeCondition InputShard::read_socket() {
  const std::lock_guard filter_lock{filter_mutex_};
  if (filter_ == nullptr) return {};
  const TimePoint now = get_monotonic_time();
  if (is_queue_full_) return {now + read_interval};  // The socket's buffer holds the rest.
  try {
    return filter_datagrams(now);
  } catch (...) {
    filter_ = nullptr;
    const std::lock_guard queue_lock{queue_mutex_};
    error_ = std::current_exception();
    queue_time_ = now;
    wake_consumer_();
    return {};
  }
}

InputShard::WakeCondition InputShard::filter_datagrams(TimePoint now) {
  const Duration queue_delay = now - queue_time_.load();
  recorder_->is_shedding = queue_delay > max_sheddable_queue_delay;
  bool has_received = false;
  sources_.clear();
  datagrams_.clear();
  const bool has_backlog =
      receiver_.receive_datagrams(socket_, [&](const Address& source, ByteView datagram) {
        has_received = true;
        if (shedder_.try_shed_datagram(now, datagram)) return;
        sources_.push_back(source);
        datagrams_.push_back(datagram);
      });
  if (prefetcher_ != nullptr) prefetcher_->prefetch_peers(sources_);
  for (std::size_t index = 0; index < sources_.size(); ++index)
    filter_->handle_datagram(now, sources_[index], datagrams_[index]);
  shedder_.record_read(now, has_backlog || queue_delay > max_handshake_queue_delay);
  filter_->handle_timeout(now);
  publish_batch(now);
  // Errors occupy the receive buffer, and would end each wait for input at once.
  if (!has_received || now >= discard_time_) {
    socket_.discard_errors();
    discard_time_ = now + max_wait_duration;
  }
  if (has_backlog) return {infinite_past};
  if (has_received) return {now + read_interval};
  return {std::clamp(filter_->get_next_timeout(), now + read_interval, now + max_wait_duration),
          true};
}

void InputShard::publish_batch(TimePoint now) {
  Batch& batch = recorder_->batch;
  if (batch.records.empty()) return;
  std::unique_lock lock{queue_mutex_};
  std::vector<Record>& records = queued_batch_.records;
  if (records.empty()) queue_time_ = now;
  records.insert(records.end(), batch.records.begin(), batch.records.end());
  append_bytes(queued_batch_.bytes, batch.bytes);
  if (queued_batch_.bytes.size() + records.size() * sizeof(Record) >= max_queued_size)
    is_queue_full_ = true;
  lock.unlock();
  batch.records.clear();
  batch.bytes.clear();
  wake_consumer_();
}

bool InputShard::has_input() {
  if (record_index_ < current_batch_.records.size()) return true;
  if (queue_time_.load() == infinite_future) return false;
  current_batch_.records.clear();
  current_batch_.bytes.clear();
  record_index_ = byte_offset_ = 0;
  const std::lock_guard lock{queue_mutex_};
  if (error_) std::rethrow_exception(error_);
  std::swap(current_batch_, queued_batch_);
  current_time_ = queue_time_.exchange(infinite_future);
  is_queue_full_ = false;
  return true;
}

TimePoint InputShard::get_input_time() const {
  return record_index_ < current_batch_.records.size() ? current_time_ : queue_time_.load();
}

// Another core has written the input, and the node's thread alternates between the shards.
void InputShard::prefetch_input() const {
  const std::span records = std::span{current_batch_.records}.subspan(record_index_);
  prefetch_bytes(std::as_bytes(records.first(std::min(records.size(), delivery_record_count))));
  const ByteView bytes = ByteView{current_batch_.bytes}.subspan(byte_offset_);
  prefetch_bytes(std::as_bytes(bytes.first(std::min(bytes.size(), typical_delivery_size))));
}

std::size_t InputShard::deliver_input(TimePoint now, const Consumer& consumer) {
  if (!has_input()) return 0;
  prefetch_input();
  std::size_t decoded_count = 0;
  const auto flush_decoded = [&] {
    if (!decoded_datagrams_.empty()) decoder_->handle_decoded(now, decoded_datagrams_);
    decoded_count += decoded_datagrams_.size();
    decoded_datagrams_.clear();
  };
  const std::size_t end_index =
      std::min(record_index_ + delivery_record_count, current_batch_.records.size());
  while (record_index_ < end_index) {
    const Record& record = current_batch_.records[record_index_++];
    if (record.action == Action::reserve) {
      is_reservation_refused_ =
          !consumer.node.reserve_upload(now, record.size, record.traffic_class);
      continue;
    }
    const ByteView datagram = ByteView{current_batch_.bytes}.subspan(byte_offset_, record.size);
    byte_offset_ += record.size;
    if (record.action == Action::receive_decoded) {
      decoded_datagrams_.push_back({record.address, datagram});
    } else if (record.action == Action::receive) {
      flush_decoded();
      consumer.handle_datagram(record.address, datagram);
    } else if (record.action == Action::send_alternate) {
      consumer.network.send_from_alternate_port(record.address, datagram);
    } else if (!std::exchange(is_reservation_refused_, false)) {
      consumer.network.send(record.address, datagram, {});
    }
  }
  flush_decoded();
  return decoded_count;
}

}  // namespace fogrelay::posix
