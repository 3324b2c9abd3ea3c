// The TCP connections between the gateways of a run with time dilation. Each carries a stream of
// tunnel records in one direction.
#pragma once

#include <deque>
#include <functional>

#include "testing/swarm/host_state.h"

namespace fogrelay::swarm {

// A method throws std::runtime_error if a connection fails before the last second of the run.
class GatewayLinks {
 public:
  // Listens on the gateway's address.
  explicit GatewayLinks(const HostState& host);

  // Call it after the launch is set, when every host listens.
  void connect_hosts();
  void add_record(HostIndex destination, ByteView record);
  // Passes the whole records that have arrived to `handle_bundle`.
  void receive_records(const std::function<void(ByteView)>& handle_bundle);
  // Sends what the sockets accept. Every record before `time` must have been added. Returns the
  // time before which the other hosts have acknowledged every record.
  [[nodiscard]] TimePoint flush_records(TimePoint time);
  // The real time that all send and receive calls have taken.
  [[nodiscard]] Duration get_call_duration() const { return call_duration_; }

 private:
  // The stream's bytes before `end_offset` include every record before `time`.
  struct Checkpoint {
    TimePoint time;
    std::uint64_t end_offset = 0;
  };
  struct Output {
    posix::FileDescriptor socket;
    Bytes unsent_bytes;
    std::uint64_t sent_size = 0;
    std::deque<Checkpoint> checkpoints;  // Not yet acknowledged.
    TimePoint acknowledged_time;
  };
  struct Input {
    posix::FileDescriptor socket;
    Bytes partial_record;
  };
  void send_bytes(Output& output);
  void receive_bytes(Input& input, const std::function<void(ByteView)>& handle_bundle);
  void close_failed_socket(posix::FileDescriptor& socket, int error_number) const;

  const HostState& host_;
  posix::FileDescriptor listener_;
  std::vector<Output> outputs_;  // By host. The own host's has no socket.
  std::vector<Input> inputs_;
  Bytes receive_buffer_;
  Duration call_duration_{};
};

}  // namespace fogrelay::swarm
