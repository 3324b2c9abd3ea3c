#include "testing/swarm/bundle_socket.h"

#include <sys/socket.h>

#include <algorithm>

#include "drivers/posix/clock.h"

namespace fogrelay::swarm {
namespace {

constexpr int socket_buffer_size = 32 << 20;

}  // namespace

BundleSocket::BundleSocket(const Address& bind_address)
    : socket_(bind_address, {socket_buffer_size, socket_buffer_size}) {}

void BundleSocket::add_destination(const Address& address, std::size_t max_bundle_size) {
  destinations_.push_back(
      {posix::to_socket_address(address, posix::get_address_family(address)), max_bundle_size});
}

void BundleSocket::add_record(std::size_t destination, ByteView header, ByteView payload) {
  Destination& target = destinations_[destination];
  Bytes& bundle = target.bundle;
  if (bundle.empty()) {
    pending_destinations_.push_back(destination);
  } else if (bundle.size() + header.size() + payload.size() > target.max_bundle_size) {
    send_bundle(target);
  }
  bundle.insert(bundle.end(), header.begin(), header.end());
  bundle.insert(bundle.end(), payload.begin(), payload.end());
}

void BundleSocket::flush_bundles() {
  for (const std::size_t index : pending_destinations_) send_bundle(destinations_[index]);
  pending_destinations_.clear();
}

std::size_t BundleSocket::receive_bundle(MutableByteView buffer) {
  const TimePoint start_time = posix::get_monotonic_time();
  const ssize_t size = recv(socket_.get_descriptor(), buffer.data(), buffer.size(), 0);
  call_duration_ += posix::get_monotonic_time() - start_time;
  return std::max<ssize_t>(0, size);
}

// A bundle that the kernel refuses shows in the counters as sent and not received.
void BundleSocket::send_bundle(Destination& destination) {
  const TimePoint start_time = posix::get_monotonic_time();
  sendto(socket_.get_descriptor(), destination.bundle.data(), destination.bundle.size(), 0,
         &destination.address.generic, destination.address.get_size());
  call_duration_ += posix::get_monotonic_time() - start_time;
  destination.bundle.clear();
}

}  // namespace fogrelay::swarm
