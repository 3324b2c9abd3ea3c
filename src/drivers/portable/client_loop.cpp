#include "drivers/portable/client_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>

#include "base/input_deferral.h"
#include "drivers/portable/clock.h"

namespace fogrelay::portable {
namespace {

constexpr Duration maintenance_interval = 1s;
// Exceeds what the socket's buffer holds, and keeps a flood from starving the other handlers.
constexpr std::size_t max_batch_size = 4096;

}  // namespace

ClientLoop::ClientLoop()
    : tcp_(context_, [this](const Address& source, ByteView datagram) {
        advance_time();
        node_->handle_datagram(now_, source, datagram);
      }) {}

void ClientLoop::send(const Address& destination, ByteView header, ByteView payload) {
  destination.transport == Transport::udp ? socket_.send_datagram(destination, header, payload)
                                          : tcp_.send_datagram(destination, header, payload);
}

void ClientLoop::run_node(Node& node, Duration task_interval,
                          const std::function<void(TimePoint)>& task) {
  const auto work_guard = asio::make_work_guard(context_);
  node_ = &node;
  advance_time();
  for (TimePoint task_time = now_, maintenance_time = now_; !is_stop_requested_;) {
    const TimePoint sleep_time = now_;
    const bool defers_input = DatagramSocket::has_arrival_times && should_defer_input(node, now_);
    socket_.set_watched(!defers_input);
    const TimePoint wake_time = std::clamp(node.get_next_timeout(), now_, task_time);
    const Duration timeout = wake_time - get_monotonic_time();
    // A wait that has timed out leaves no handler to poll for. Without a timeout it runs none.
    if (timeout <= 0us || context_.run_one_for(timeout) > 0) context_.poll();
    const bool has_called_node = now_ != sleep_time;
    const bool was_paused = advance_time();
    receive_datagrams(defers_input && !has_called_node && !was_paused ? std::optional{sleep_time}
                                                                      : std::nullopt);
    if (node.get_next_timeout() <= now_) node.handle_timeout(now_);
    if (now_ >= task_time) {
      task_time = now_ + task_interval;
      task(now_);
    }
    if (now_ >= maintenance_time) {
      maintenance_time = now_ + maintenance_interval;
      socket_.repair_socket(now_);
      tcp_.close_idle_connections(now_);
    }
  }
  node.shut_down(now_);
}

void ClientLoop::post_task(std::function<void()> task) { asio::post(context_, std::move(task)); }

void ClientLoop::request_stop() {
  post_task([this] { is_stop_requested_ = true; });
}

bool ClientLoop::advance_time() {
  now_ = get_monotonic_time();
  return pause_detector_.advance_time(*node_, now_);
}

// A deferred datagram is passed with its arrival time. The kernel's timestamps follow the wall
// clock, which may step.
void ClientLoop::receive_datagrams(std::optional<TimePoint> deferral_start_time) {
  const Duration wall_clock_offset = get_wall_time() - now_.time_since_epoch();
  TimePoint arrival_time = deferral_start_time.value_or(now_);
  for (std::size_t count = 0; count < max_batch_size; ++count) {
    const std::optional<Datagram> datagram = socket_.receive_datagram();
    if (!datagram) break;
    const std::optional<Duration>& wall_time = datagram->arrival_wall_time;
    arrival_time = wall_time
                       ? std::clamp(TimePoint{*wall_time - wall_clock_offset}, arrival_time, now_)
                       : now_;
    input_age_ = now_ - arrival_time;
    node_->handle_datagram(arrival_time, datagram->source, datagram->bytes);
  }
  input_age_ = {};
}

}  // namespace fogrelay::portable
