#include "testing/harness/host/cpu_budget.h"

#include <algorithm>
#include <cmath>

#include "base/input_decoder.h"
#include "testing/harness/browser/webrtc_packets.h"
#include "transport/client_packets.h"

namespace fogrelay::harness {
namespace {

constexpr ServerCosts edge_costs{.core_count = 6,
                                 .fixed_role_thread_fraction = 0.06,
                                 .fixed_other_core_count = 0.15,
                                 .max_queued_datagram_count = 100'000,
                                 .max_background_us = 200'000,
                                 .has_input_shards = true,
                                 .received_datagram = {0.05, 2.5},
                                 .received_message = {0.7, 0.9},
                                 .channel_handshake = {60, 0, 110},
                                 .admitted_handshake = {120, 0},
                                 .webrtc_handshake = {0, 40, 65},
                                 .sent_message = {2.2, 2.3},
                                 .sent_message_byte = {0.003, 0},
                                 .send_call = {0.2, 3.3},
                                 .sent_datagram = {0.05, 0.35},
                                 .sent_webrtc_datagram = {0, 0.6}};

// With one further thread, for its clients' socket.
constexpr ServerCosts scheduler_costs{.core_count = 2,
                                      .fixed_role_thread_fraction = 0.02,
                                      .max_queued_datagram_count = 10'000,
                                      .max_background_us = 200'000,
                                      .has_input_shards = true,
                                      .received_datagram = {0.3, 2.5},
                                      .received_message = {7, 0},
                                      .channel_handshake = {50, 0},
                                      .admitted_handshake = {50, 0},
                                      .webrtc_handshake = edge_costs.webrtc_handshake,
                                      .sent_message = {1, 0},
                                      .sent_message_byte = {0.04, 0},  // Mostly the matching.
                                      .send_call = edge_costs.send_call,
                                      .sent_datagram = edge_costs.sent_datagram,
                                      .sent_webrtc_datagram = edge_costs.sent_webrtc_datagram};

// As in ParallelSender: the role's thread waits while the other threads are this far behind.
constexpr double max_queue_delay_us = 4000;

bool has_webrtc_step(const Address& source, ByteView datagram, WebRtcStep step) {
  return is_webrtc_packet(source, datagram) && static_cast<WebRtcStep>(datagram[1]) == step;
}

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
      handshake_quota_(site_share_),
      role_thread_{site_share_ * (1 - costs_.fixed_role_thread_fraction)},
      all_cores_{core_count - site_share_ * (costs_.fixed_role_thread_fraction +
                                             costs_.fixed_other_core_count)} {}

bool CpuBudget::charge_receive(TimePoint now, const Address& source, ByteView datagram,
                               bool is_server) {
  using namespace channel_packet;
  charge_cost(now, costs_.received_datagram, is_server);
  if (has_webrtc_step(source, datagram, WebRtcStep::key_exchange))
    return try_charge_handshake(now, costs_.webrtc_handshake, is_server);
  // A repeated connect packet needs no further key exchange.
  if (!has_packet_type(datagram, PacketType::connect) || datagram.size() <= role_offset ||
      connection_ids_.contains(read_identifier(datagram))) {
    return true;
  }
  const bool is_new_viewer = find_handshake_kind(datagram) == HandshakeKind::join_connect;
  const CpuCost& cost = is_new_viewer ? costs_.channel_handshake : costs_.admitted_handshake;
  if (!try_charge_handshake(now, cost, is_server)) return false;
  connection_ids_.insert(read_identifier(datagram));
  return true;
}

bool CpuBudget::try_charge_handshake(TimePoint now, const CpuCost& cost, bool is_server) {
  if (cost.background_us > 0 && background_backlog_us_ > costs_.max_background_us * site_share_)
    return false;
  charge_cost(now, cost, is_server);
  background_backlog_us_ += cost.background_us;
  return true;
}

bool CpuBudget::try_shed_datagram(TimePoint now, const Address& source, ByteView datagram,
                                  Duration queue_delay, const Node& role) {
  if (!costs_.has_input_shards || queue_delay <= max_handshake_queue_delay) return false;
  const std::optional<HandshakeKind> kind = has_webrtc_step(source, datagram, WebRtcStep::hello)
                                                ? HandshakeKind::browser_hello
                                                : find_handshake_kind(datagram);
  if (kind && handshake_quota_.try_accept_handshake(now, *kind)) return false;
  const bool is_handshake = kind.has_value();
  const auto* decoder = dynamic_cast<const InputDecoder*>(&role);
  if (Bytes output;
      !is_handshake && (queue_delay <= max_sheddable_queue_delay || decoder == nullptr ||
                        decoder->decode_datagram(datagram, output) != DecodeResult::sheddable)) {
    return false;
  }
  const double decryption_us = is_handshake ? 0 : costs_.received_message.other_threads_us;
  charge_cost(now, {0, costs_.received_datagram.other_threads_us + decryption_us}, false);
  return true;
}

bool CpuBudget::has_priority(ByteView datagram) const {
  return costs_.has_input_shards && !datagram.empty() && !is_client_packet(datagram[0]);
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

double CpuBudget::Resource::add_work(double start_time_us, double work_us) {
  const double idle_us = std::max(0.0, start_time_us - idle_time_us) * core_count;
  idle_time_us = std::max(idle_time_us, start_time_us) + work_us / core_count;
  busy_duration_us += work_us / core_count;
  return idle_us;
}

void CpuBudget::charge_cost(TimePoint now, const CpuCost& cost, bool is_server, double count) {
  if (is_server) count *= site_share_;
  const double start_time_us = std::max(to_microseconds(now), role_thread_.idle_time_us);
  role_thread_.add_work(start_time_us, count * cost.role_thread_us);
  const double idle_us =
      all_cores_.add_work(start_time_us, count * (cost.role_thread_us + cost.other_threads_us));
  background_backlog_us_ = std::max(0.0, background_backlog_us_ - idle_us);
  role_thread_.idle_time_us =
      std::max(role_thread_.idle_time_us, all_cores_.idle_time_us - max_queue_delay_us);
}

}  // namespace fogrelay::harness
