#include "testing/harness/host/cpu_budget.h"

#include <algorithm>
#include <cmath>

#include "testing/harness/browser/webrtc_packets.h"
#include "wire/channel_packet.h"

namespace fogrelay::harness {
namespace {

constexpr ServerCosts edge_costs{.core_count = 6,
                                 .fixed_role_thread_fraction = 0.1,
                                 .max_queued_datagram_count = 20'000,
                                 .received_datagram = {0.5, 3},
                                 .received_message = {1.6, 0},
                                 .channel_handshake = {60, 110},
                                 .webrtc_handshake = {0, 240},
                                 .sent_message = {5, 0},
                                 .sent_message_byte = {0.003, 0},
                                 .send_call = {0.55, 3.5},
                                 .sent_datagram = {0.05, 0.35},
                                 .sent_webrtc_datagram = {0, 0.3}};

// The scheduler has one thread.
constexpr ServerCosts scheduler_costs{.core_count = 2,
                                      .fixed_role_thread_fraction = 0.02,
                                      .max_queued_datagram_count = 10'000,
                                      .received_datagram = {3, 0},
                                      .received_message = {7.5, 0},
                                      .channel_handshake = {50, 0},
                                      .webrtc_handshake = {240, 0},
                                      .sent_message = {0, 0},  // Part of send_call.
                                      .sent_message_byte = {0.01, 0},
                                      .send_call = {5, 0},
                                      .sent_datagram = {0.35, 0},
                                      .sent_webrtc_datagram = {0.3, 0}};

// As in ParallelSender: the role's thread waits while the other threads are this far behind.
constexpr double max_queue_delay_us = 4000;

double to_microseconds(TimePoint time) {
  return static_cast<double>(time.time_since_epoch().count());
}

}  // namespace

const ServerCosts& get_server_costs(Role role) {
  return role == Role::edge ? edge_costs : scheduler_costs;
}

double get_site_share(Role role, double core_count) {
  return core_count == 0 ? 1 : std::min(1.0, core_count / get_server_costs(role).core_count);
}

CpuBudget::CpuBudget(Role role, double core_count)
    : costs_(get_server_costs(role)),
      site_share_(get_site_share(role, core_count)),
      role_thread_{site_share_ * (1 - costs_.fixed_role_thread_fraction)},
      all_cores_{core_count - site_share_ * costs_.fixed_role_thread_fraction} {}

void CpuBudget::charge_receive(TimePoint now, const Address& source, ByteView datagram,
                               bool is_server) {
  charge_cost(now, costs_.received_datagram, is_server);
  // A repeated connect packet needs no further key exchange.
  if (has_packet_type(datagram, PacketType::connect) && datagram.size() > sizeof(ConnectionId) &&
      connection_ids_.emplace(to_string_view(datagram.subspan(1, sizeof(ConnectionId)))).second) {
    charge_cost(now, costs_.channel_handshake, is_server);
  }
  if (is_webrtc_packet(source, datagram) &&
      static_cast<WebRtcStep>(datagram[1]) == WebRtcStep::key_exchange) {
    charge_cost(now, costs_.webrtc_handshake, is_server);
  }
}

void CpuBudget::charge_message(TimePoint now, Direction direction, std::size_t size,
                               bool is_server) {
  if (direction == Direction::received) {
    client_message_count_ += is_server ? 0 : 1;
    return charge_cost(now, costs_.received_message, is_server);
  }
  charge_cost(now, costs_.sent_message, is_server);
  charge_cost(now, costs_.sent_message_byte, is_server, static_cast<double>(size));
}

void CpuBudget::charge_send(TimePoint now, const Address& destination, std::size_t size,
                            bool is_server) {
  if (now != previous_send_time_ || destination != previous_destination_ || size != previous_size_)
    charge_cost(now, costs_.send_call, is_server);
  previous_send_time_ = now;
  previous_destination_ = destination;
  previous_size_ = size;
  charge_cost(now, costs_.sent_datagram, is_server);
  if (destination.is_browser()) charge_cost(now, costs_.sent_webrtc_datagram, is_server);
}

TimePoint CpuBudget::get_idle_time() const {
  return TimePoint{Duration{std::llround(role_thread_.idle_time_us)}};
}

double CpuBudget::get_buffer_fraction(bool is_server) const {
  return (is_server ? 1 : 1 / site_share_) / costs_.max_queued_datagram_count;
}

void CpuBudget::collect_metrics(MetricSink& sink) const {
  sink.add_count("handled_client_messages_total", {}, client_message_count_);
  sink.add_metric("role_thread_busy_seconds_total", {}, role_thread_.busy_duration_us / 1e6);
  sink.add_metric("all_cores_busy_seconds_total", {}, all_cores_.busy_duration_us / 1e6);
}

void CpuBudget::Resource::add_work(double start_time_us, double work_us) {
  idle_time_us = std::max(idle_time_us, start_time_us) + work_us / core_count;
  busy_duration_us += work_us / core_count;
}

void CpuBudget::charge_cost(TimePoint now, const CpuCost& cost, bool is_server, double count) {
  if (is_server) count *= site_share_;
  const double start_time_us = std::max(to_microseconds(now), role_thread_.idle_time_us);
  role_thread_.add_work(start_time_us, count * cost.role_thread_us);
  all_cores_.add_work(start_time_us, count * (cost.role_thread_us + cost.other_threads_us));
  role_thread_.idle_time_us =
      std::max(role_thread_.idle_time_us, all_cores_.idle_time_us - max_queue_delay_us);
}

}  // namespace fogrelay::harness
