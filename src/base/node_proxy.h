// The base of the WebRTC driver and of its models: a Node to the event loop, and a Network to the
// role.
#pragma once

#include "base/node.h"

namespace fogrelay::inline base {

// Forwards the calls in both directions, and defers no input.
class NodeProxy : public Node, public Network {
 public:
  // `network` must outlive *this.
  explicit NodeProxy(Network& network) : network_(network) {}

  // Call it before any function of Node. `role` must outlive those calls.
  void set_role(Node& role) { role_ = &role; }

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    role_->handle_datagram(now, source, datagram);
  }
  void handle_timeout(TimePoint now) override {
    if (now >= role_->get_next_timeout()) role_->handle_timeout(now);
  }
  void handle_resume(TimePoint now, Duration pause_duration) override {
    role_->handle_resume(now, pause_duration);
  }
  [[nodiscard]] TimePoint get_next_timeout() const override { return role_->get_next_timeout(); }
  bool reserve_upload(TimePoint now, std::size_t wire_size, TrafficClass kind) override {
    return role_->reserve_upload(now, wire_size, kind);
  }
  void shut_down(TimePoint now) override { role_->shut_down(now); }
  [[nodiscard]] bool is_ready() const override { return role_->is_ready(); }
  void collect_metrics(MetricSink& sink) const override { role_->collect_metrics(sink); }

  void send(const Address& destination, ByteView header, ByteView payload) override {
    network_.send(destination, header, payload);
  }
  void send_in_parallel(std::size_t task_count, const SendTask& task) override {
    network_.send_in_parallel(task_count, task);
  }
  void send_in_background(std::size_t wire_size, BackgroundTask task) override {
    network_.send_in_background(wire_size, std::move(task));
  }
  void send_from_alternate_port(const Address& destination, ByteView datagram) override {
    // A browser accepts nothing outside its connections.
    if (!destination.is_browser()) {
      network_.send_from_alternate_port(destination, datagram);
    }
  }
  [[nodiscard]] std::size_t get_datagram_limit(const Address& destination) const override {
    return network_.get_datagram_limit(destination) - destination.get_browser_overhead();
  }
  [[nodiscard]] std::optional<SendProgress> get_send_progress() const override {
    return network_.get_send_progress();
  }
  void trace_message(Direction direction, const Address& peer, ByteView plaintext) override {
    network_.trace_message(direction, peer, plaintext);
  }
  void trace_stripe_key(const Address& peer, const Key128& key) override {
    network_.trace_stripe_key(peer, key);
  }

 private:
  Network& network_;
  Node* role_ = nullptr;
};

}  // namespace fogrelay::inline base
