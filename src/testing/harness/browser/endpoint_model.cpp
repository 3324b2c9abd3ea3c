#include "testing/harness/browser/endpoint_model.h"

#include "base/byte_writer.h"
#include "transport/site_probe.h"

namespace fogrelay::harness {
namespace {

Bytes write_answer(std::uint16_t mapped_port, WebRtcStep step) {
  Bytes answer;
  append_bytes(answer, write_webrtc_header(step, true));
  append_integer<std::uint16_t>(answer, mapped_port);
  answer.resize(answer_wire_sizes.at(static_cast<std::size_t>(step)) - ipv4_udp_overhead);
  return answer;
}

class RtpCounter final : public Network {
 public:
  explicit RtpCounter(Network& network) : network_(network) {}

  void send(const Address& destination, ByteView header, ByteView payload) override {
    packet_count_ += destination.transport == Transport::webrtc ? 1 : 0;
    network_.send(destination, header, payload);
  }
  [[nodiscard]] std::size_t get_packet_count() const { return packet_count_; }

 private:
  Network& network_;
  std::size_t packet_count_ = 0;
};

}  // namespace

void EndpointModel::handle_datagram(TimePoint now, const Address& source, ByteView datagram) {
  if (source.is_browser()) {
    const Address browser{source.ip, source.port};
    const auto entry = browsers_.find(browser);
    if (entry == browsers_.end() || !entry->second.has_keys) return;
    const bool is_first =
        std::exchange(entry->second.step, WebRtcStep::consent) != WebRtcStep::consent;
    if (is_first) setup_retries_.stop_timer(browser);
    NodeProxy::handle_datagram(now, source, datagram);
    if (is_first || acknowledgement_delay_ == 0us)
      return send_answer(now, browser, WebRtcStep::acknowledgement);
    if (!std::exchange(entry->second.awaits_acknowledgement, true))
      acknowledgement_timers_.emplace_back(now + acknowledgement_delay_, browser);
    return;
  }
  if (!is_webrtc_packet(source, datagram)) return NodeProxy::handle_datagram(now, source, datagram);
  const auto step = static_cast<WebRtcStep>(datagram[1]);
  if (step == WebRtcStep::acknowledgement || (step == WebRtcStep::site_query && !prefix_table_))
    return;
  if (step == WebRtcStep::introduction) {
    Bytes request{datagram.begin() + 1, datagram.end()};
    request[0] = static_cast<std::uint8_t>(PacketType::introduction_request);
    append_bytes(request, write_answer(source.port, WebRtcStep::reverse_check));
    NodeProxy::handle_datagram(now, source, request);
  } else if (step == WebRtcStep::reverse_check) {
    return send_from_alternate_port(source, write_answer(source.port, step));
  }
  const auto entry = browsers_.find(source);
  if (source.transport == Transport::tcp) {
    // TLS and the WebSocket upgrade need no state in the model.
  } else if (step == WebRtcStep::hello) {
    Browser& browser = browsers_[source];
    browser = {step, now, browser.has_keys};
  } else if (step == WebRtcStep::key_exchange) {
    if (entry == browsers_.end()) return;
    if (entry->second.step == WebRtcStep::hello) {
      setup_retries_.start_timer(now, source, now - entry->second.hello_time);
      entry->second = {.step = step, .has_keys = true};
    }
  } else if (step == WebRtcStep::sctp_init || step == WebRtcStep::echo) {
    if (entry == browsers_.end() || !entry->second.has_keys) return;
    entry->second.step = std::max(entry->second.step, WebRtcStep::sctp_init);
    setup_retries_.restart_timer(now, source);
  }
  send_answer(now, source, step);
}

void EndpointModel::handle_timeout(TimePoint now) {
  if (const std::size_t size = excess_size_->exchange(0); size > 0) {
    reserve_upload(now, size, TrafficClass::stream);
  }
  NodeProxy::handle_timeout(now);
  while (const std::optional<Address> peer = setup_retries_.take_expired_peer(now)) {
    send_answer(now, *peer, browsers_.at(*peer).step);
  }
  for (; now >= get_acknowledgement_time(); acknowledgement_timers_.pop_front()) {
    const Address& browser = acknowledgement_timers_.front().second;
    if (std::exchange(browsers_.at(browser).awaits_acknowledgement, false))
      send_answer(now, browser, WebRtcStep::acknowledgement);
  }
}

void EndpointModel::send(const Address& destination, ByteView header, ByteView payload) {
  if (destination.transport == Transport::webrtc && is_stripe_packet(header) && header[1] != 0) {
    saved_size_ = std::min<double>(saved_size_ + mean_header_saving, max_header_saving_credit);
  }
  if (uses_gcm_ && destination.transport == Transport::webrtc) *excess_size_ += gcm_surcharge;
  NodeProxy::send(destination, header, payload);
}

void EndpointModel::send_in_background(std::size_t wire_size, BackgroundTask task) {
  if (!uses_gcm_) return NodeProxy::send_in_background(wire_size, std::move(task));
  NodeProxy::send_in_background(
      wire_size, [excess_size = excess_size_, task = std::move(task)](Network& network) {
        RtpCounter counter{network};
        task(counter);
        *excess_size += counter.get_packet_count() * gcm_surcharge;
      });
}

void EndpointModel::send_answer(TimePoint now, const Address& browser, WebRtcStep step) {
  const std::size_t min_wire_size = browser.get_wire_overhead() + 2;
  const bool is_established = step >= WebRtcStep::consent && step != WebRtcStep::mapping_check &&
                              step != WebRtcStep::site_query;
  std::size_t wire_size = answer_wire_sizes.at(static_cast<std::size_t>(step));
  if (is_established) {
    const auto credit = std::min(static_cast<std::size_t>(saved_size_), wire_size - min_wire_size);
    saved_size_ -= static_cast<double>(credit);
    wire_size -= credit;
  }
  if (reserve_upload(now, wire_size,
                     is_established ? TrafficClass::control : TrafficClass::unauthenticated)) {
    const Bytes answer =
        write_answer(step == WebRtcStep::site_query
                         ? encode_site_port(prefix_table_->find_location(browser).site_id)
                         : browser.port,
                     step);
    NodeProxy::send(browser, ByteView{answer}.first(2),
                    ByteView{answer}.subspan(2, wire_size - min_wire_size));
  }
}

}  // namespace fogrelay::harness
