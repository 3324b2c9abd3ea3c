// The client's end of a connection to an edge or a scheduler: an authenticated channel on a Path,
// with its round-trip time and its responsiveness.
#pragma once

#include "transport/channel.h"
#include "wire/messages.h"

namespace fogrelay::inline transport {

// ICE, two DTLS flights and SCTP precede a browser's first datagram.
inline constexpr std::int64_t setup_round_trip_count = 4;

enum class ChannelEvent : std::uint8_t {
  none,
  new_keys,  // The server may have restarted, with another clock.
  reset,     // The server has forgotten the channel, and the requests on it.
  denied,
};

struct Reception {
  ChannelEvent event = ChannelEvent::none;
  std::optional<ControlMessage> message;

  template <typename Message>
  [[nodiscard]] const Message* find_message() const {
    return message ? std::get_if<Message>(&*message) : nullptr;
  }
};

class Connection : public ChannelClient {
 public:
  using ChannelClient::ChannelClient;

  // Sends a message that the server answers.
  template <typename Message>
  void send_request(TimePoint now, const Message& message) {
    record_request(now);
    send_message(now, encode_control_message(message));
  }
  template <typename Message>
  void send_notification(TimePoint now, const Message& message) {
    send_message(now, encode_control_message(message));
  }
  // Call before the first datagram to the node of a `grant` from this scheduler.
  void request_introduction(const FogGrant& grant) const;
  // Answers a DelayProbe itself.
  [[nodiscard]] Reception receive_datagram(TimePoint now, ByteView datagram);
  // Call for an authenticated packet that did not pass through receive_datagram.
  void record_response() { unanswered_count_ = 0; }
  void forget_requests() {
    unanswered_count_ = 0;
    request_time_ = infinite_past;
  }
  void add_rtt_sample(Duration rtt);
  // Raises the estimate that holds until the first sample, if other paths are known to be longer.
  void raise_initial_rtt(Duration rtt) {
    if (!has_rtt_) smoothed_rtt_ = std::max(smoothed_rtt_, rtt);
  }
  // When a request of `request_time` left: one made during the handshake waits for the cookie.
  [[nodiscard]] TimePoint get_departure_time(TimePoint request_time) const {
    return std::max(request_time, cookie_time_);
  }

  // True after several requests without any response. It lasts until the next response.
  [[nodiscard]] bool is_silent(TimePoint now) const;
  // The time since the oldest unanswered request, if there is one.
  [[nodiscard]] Duration get_silence(TimePoint now) const { return now - first_unanswered_time_; }
  // True if a message would leave without waiting for a handshake.
  [[nodiscard]] bool is_open() const {
    return has_keys() && get_network().is_connected(get_server_address());
  }
  [[nodiscard]] bool is_awaiting_response() const { return unanswered_count_ > 0; }
  [[nodiscard]] bool has_missed_response() const { return unanswered_count_ > 1; }
  [[nodiscard]] TimePoint get_request_time() const { return request_time_; }
  [[nodiscard]] TimePoint get_cookie_time() const { return cookie_time_; }
  [[nodiscard]] bool has_rtt() const { return has_rtt_; }
  [[nodiscard]] Duration get_rtt() const { return smoothed_rtt_; }
  // How long to wait for an answer before repeating a request.
  [[nodiscard]] Duration get_retry_timeout() const;

 private:
  void record_request(TimePoint now);
  [[nodiscard]] Duration get_setup_duration() const;

  TimePoint request_time_ = infinite_past;
  TimePoint cookie_time_ = infinite_past;
  TimePoint first_unanswered_time_;
  TimePoint last_unanswered_time_;
  std::uint32_t unanswered_count_ = 0;
  bool has_rtt_ = false;
  bool awaits_setup_ = false;  // The oldest unanswered request had to wait for the driver.
  Duration smoothed_rtt_ = 80ms;
  Duration rtt_variation_ = 15ms;
};

// Classifies the node's NAT from its channels to two servers, the second of them a scheduler.
[[nodiscard]] NatType classify_nat(const ChannelClient& edge, const ChannelClient& scheduler);

// A scheduler names only peers of the family in which it sees the node. An IPv4 `peer` from an IPv6
// `scheduler` therefore means NAT64, whose /96 prefix leads to the peer too.
[[nodiscard]] Address apply_nat64_prefix(Address peer, const Address& scheduler);

}  // namespace fogrelay::inline transport
