// Drives one client Node with Boost.Asio, on any system. See journal/portable-library.md.
#pragma once

#include "base/pause_detector.h"
#include "drivers/portable/datagram_socket.h"
#include "drivers/portable/tcp_connections.h"

namespace fogrelay::portable {

class ClientLoop final : public Network {
 public:
  // Throws std::runtime_error if no socket can be opened.
  ClientLoop();

  void send(const Address& destination, ByteView header, ByteView payload) override;
  // Drives `node` on the calling thread until request_stop(), then calls Node::shut_down. `task`
  // runs once per `task_interval`. Call it once. An exception from a handler propagates.
  void run_node(Node& node, Duration task_interval, const std::function<void(TimePoint)>& task);
  // These two are thread-safe. `task` may call the node.
  void post_task(std::function<void()> task);
  void request_stop();

  [[nodiscard]] asio::io_context& get_context() { return context_; }
  // True while no UDP datagram gets an answer.
  [[nodiscard]] bool is_silent() const { return socket_.is_silent(now_); }
  // How long the deferred datagram that the node is handling has waited. Otherwise zero.
  [[nodiscard]] Duration get_input_age() const { return input_age_; }

 private:
  bool advance_time();  // Returns true after a pause of the process.
  void receive_datagrams(std::optional<TimePoint> deferral_start_time);

  asio::io_context context_{1};
  DatagramSocket socket_{context_};
  TcpConnections tcp_;
  PauseDetector pause_detector_;
  Node* node_ = nullptr;
  TimePoint now_;
  Duration input_age_{};
  bool is_stop_requested_ = false;
};

}  // namespace fogrelay::portable
