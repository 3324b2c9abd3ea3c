#include "transport/connection.h"

namespace fogrelay::inline transport {
namespace {

constexpr std::uint32_t silent_request_count = 3;
constexpr Duration min_silence = 300ms;
constexpr Duration max_rtt_sample = 900ms;  // A longer one reflects a pause, not the path.

}  // namespace

void Connection::request_introduction(const FogGrant& grant) const {
  if (grant.introduction_token.empty()) return;
  get_network().request_introduction(grant.address, get_server_address(), grant.introduction_token);
}

Reception Connection::receive_datagram(TimePoint now, ByteView datagram) {
  const std::uint32_t generation = get_generation();
  const bool had_keys = has_keys();
  const std::optional<ByteView> message = handle_datagram(now, datagram);
  if (get_generation() != generation)
    return {is_backing_off(now) ? ChannelEvent::denied : ChannelEvent::reset};
  const bool is_cookie = !had_keys && has_keys();
  if (is_cookie) cookie_time_ = now;
  if (is_cookie && unanswered_count_ > 0 && !is_silent(now)) {
    // The cookie answers a hello. The request itself leaves only now.
    const bool is_exact = unanswered_count_ == 1;
    if (!awaits_setup_ && (is_exact || !has_rtt_)) {
      add_rtt_sample(now - first_unanswered_time_);
      // After several hellos this is only an upper bound, which the first exact sample replaces.
      has_rtt_ = has_rtt_ && is_exact;
    }
    unanswered_count_ = 1;
    first_unanswered_time_ = last_unanswered_time_ = now;
  }
  if (!message) return {is_cookie ? ChannelEvent::new_keys : ChannelEvent::none};
  Reception reception{.message = decode_control_message(*message)};
  if (const auto* probe = reception.find_message<DelayProbe>()) {
    // The edge would count the time for which this process was paused as a queue on its own link.
    if (!is_input_stale(now))
      send_notification(now, DelayProbe{probe->send_time, now.time_since_epoch()});
    return {};  // It is unsolicited, so it does not show that requests arrive.
  }
  record_response();
  return reception;
}

void Connection::add_rtt_sample(Duration rtt) {
  if (rtt < 0us || rtt > max_rtt_sample) return;
  if (!has_rtt_) {
    smoothed_rtt_ = rtt;
    rtt_variation_ = rtt / 8;
    has_rtt_ = true;
  }
  rtt_variation_ += (std::chrono::abs(rtt - smoothed_rtt_) - rtt_variation_) / 4;
  smoothed_rtt_ += (rtt - smoothed_rtt_) / 4;
}

bool Connection::is_silent(TimePoint now) const {
  if (unanswered_count_ < silent_request_count) return false;
  return now - first_unanswered_time_ >
         std::max(min_silence, 3 * get_retry_timeout() - 2 * get_setup_duration());
}

Duration Connection::get_retry_timeout() const {
  return (smoothed_rtt_ + 3 * rtt_variation_ + 20ms) * (has_keys() ? 1 : 2) + get_setup_duration();
}

Duration Connection::get_setup_duration() const {
  if (!awaits_setup_ || !is_awaiting_response()) return 0us;
  // A server that has failed does not answer the first ICE check either.
  const bool may_answer =
      get_path().is_reliable() || get_network().is_reachable(get_server_address());
  return (may_answer ? setup_round_trip_count : 1) * smoothed_rtt_;
}

void Connection::record_request(TimePoint now) {
  request_time_ = now;
  if (unanswered_count_ == 0) {
    first_unanswered_time_ = now;
    awaits_setup_ = !get_network().is_connected(get_server_address());
  }
  // Requests that leave together share one loss burst, so they count once.
  if (unanswered_count_ == 0 || now - last_unanswered_time_ > smoothed_rtt_ / 2) {
    ++unanswered_count_;
    last_unanswered_time_ = now;
  }
}

NatType classify_nat(const ChannelClient& edge, const ChannelClient& scheduler) {
  const auto& first = edge.get_observed_address();
  const auto& second = scheduler.get_observed_address();
  // The addresses can differ too, if the NAT has a pool of them.
  if (first && second && first->is_ipv4() == second->is_ipv4() && first->port != second->port)
    return NatType::symmetric;
  return scheduler.has_received_probe() ? NatType::cone : NatType::port_restricted;
}

Address apply_nat64_prefix(Address peer, const Address& scheduler) {
  constexpr std::size_t prefix_size = 12;
  // The shorter prefixes of RFC 6052 leave the last three bytes zero.
  if (peer.is_ipv4() && !scheduler.is_ipv4() && (scheduler.get_ipv4() & 0xffffff) != 0) {
    std::copy_n(scheduler.ip.begin(), prefix_size, peer.ip.begin());
  }
  return peer;
}

}  // namespace fogrelay::inline transport
