// A UDP socket that joins the records for each destination into bundles.
#pragma once

#include <vector>

#include "drivers/posix/socket_address.h"
#include "drivers/posix/udp_socket.h"

namespace fogrelay::swarm {

class BundleSocket {
 public:
  explicit BundleSocket(const Address& bind_address);

  [[nodiscard]] std::uint16_t get_port() const { return socket_.get_local_address().port; }
  // Destinations are numbered from 0 in the order of these calls.
  void add_destination(const Address& address, std::size_t max_bundle_size);
  // Sends the destination's bundle first if the record does not fit.
  void add_record(std::size_t destination, ByteView header, ByteView payload);
  void flush_bundles();
  // Returns the size of the bundle, or 0 if none is queued. The kernel may join a server's
  // datagrams (GRO); the result is still a sequence of records.
  [[nodiscard]] std::size_t receive_bundle(MutableByteView buffer);
  // The real time that all send and receive calls have taken.
  [[nodiscard]] Duration get_call_duration() const { return call_duration_; }

 private:
  struct Destination {
    posix::SocketAddress address{};
    std::size_t max_bundle_size = 0;
    Bytes bundle;
  };
  void send_bundle(Destination& destination);

  posix::UdpSocket socket_;
  std::vector<Destination> destinations_;
  std::vector<std::size_t> pending_destinations_;
  Duration call_duration_{};
};

}  // namespace fogrelay::swarm
