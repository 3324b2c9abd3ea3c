// Clients that make one request of an edge and leave. Each adds its delay to the tally if it ends
// in the window, and counts as a request if it was answered.
#pragma once

#include "load/channel_peer.h"
#include "transport/path_probe.h"

namespace fogrelay::load {

class SingleRequest {
 public:
  static constexpr Duration answer_timeout = 5s;
  static constexpr Duration retry_interval = 300ms;

  SingleRequest(Progress& progress, Tally& tally, Duration start_delay)
      : progress_(progress), tally_(tally), start_delay_(start_delay) {}

  [[nodiscard]] TimePoint get_send_time() const { return send_time_.value_or(get_start_time()); }
  // Returns false if the request has timed out.
  [[nodiscard]] bool try_send(TimePoint now) {
    send_time_ = now + retry_interval;
    if (now - get_start_time() >= answer_timeout) end_request(now, false);
    return !has_ended();
  }
  void end_request(TimePoint now, bool is_answered) {
    if (std::exchange(send_time_, infinite_future) == infinite_future) return;
    if (!progress_.window.contains_time(now)) return;
    tally_.add_delay(now - get_start_time());
    tally_.request_count += is_answered ? 1 : 0;
  }
  [[nodiscard]] bool has_ended() const { return send_time_ == infinite_future; }

 private:
  [[nodiscard]] TimePoint get_start_time() const {
    return progress_.start_time.load() + start_delay_;
  }

  Progress& progress_;
  Tally& tally_;
  Duration start_delay_;
  std::optional<TimePoint> send_time_;
};

// The edge answers a path probe without state, so the client costs only its connection.
class ProbingClient final : public Client {
 public:
  ProbingClient(const TestCluster& cluster, const ClientContext& context,
                const SingleRequest& request)
      : network_(context.network), edge_(cluster.get_site().edge), request_(request) {}

  void handle_datagram(TimePoint now, const Address& /*source*/, ByteView datagram) override {
    request_.end_request(now, parse_path_probe_reply(datagram).has_value());
  }
  void handle_timeout(TimePoint now) override {
    if (request_.try_send(now)) send_path_probe(network_, edge_, 0, small_path_probe_size);
  }
  [[nodiscard]] TimePoint get_next_timeout() const override { return request_.get_send_time(); }
  [[nodiscard]] bool has_left() const override { return request_.has_ended(); }

 private:
  Network& network_;
  Address edge_;
  SingleRequest request_;
};

// Opens a channel with its viewer token, and asks for admission.
class JoiningPlayer final : public ChannelPeer {
 public:
  JoiningPlayer(const TestCluster& cluster, const ClientContext& context,
                const SingleRequest& request)
      : ChannelPeer(cluster, context, PeerRole::viewer, cluster.get_site().edge),
        request_(request) {}

  void handle_timeout(TimePoint now) override {
    if (!request_.try_send(now)) return;
    send_message(now, PlayerUpdate{.send_time = now.time_since_epoch(), .is_home = true});
  }
  [[nodiscard]] TimePoint get_next_timeout() const override { return request_.get_send_time(); }
  [[nodiscard]] bool has_left() const override { return request_.has_ended(); }

 private:
  void handle_message(TimePoint now, const ControlMessage& message) override {
    if (!std::holds_alternative<EdgeStatus>(message) || request_.has_ended()) return;
    request_.end_request(now, true);
    send_message(now, PlayerUpdate{.send_time = now.time_since_epoch(), .is_leaving = true});
  }

  SingleRequest request_;
};

}  // namespace fogrelay::load
