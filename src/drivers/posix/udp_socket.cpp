#include "drivers/posix/udp_socket.h"

#include <linux/sockios.h>
#include <netinet/udp.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/time.h>

#include <algorithm>
#include <bit>
#include <vector>

#include "base/node.h"
#include "base/warning_log.h"
#include "drivers/posix/called_addresses.h"
#include "drivers/posix/socket_address.h"

namespace fogrelay::posix {
namespace {

constexpr std::size_t max_buffer_size = 65'000;  // Below the limit of one IP packet.
constexpr std::size_t max_segment_count = 64;    // UDP_MAX_SEGMENTS before Linux 6.9.
// An ICMP error for an earlier datagram fails the socket's next call, whatever its destination.
constexpr int max_attempt_count = 4;
// After so many refused GSO buffers in a row, a sender tries one again every so many datagrams.
constexpr std::uint32_t max_offload_refusal_count = 16;
constexpr std::uint64_t offload_retry_datagram_count = 100'000;

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timeval)) +
                       CMSG_SPACE(sizeof(in6_pktinfo))>
      bytes;
};

void set_buffer_size(int descriptor, int privileged_option, int option, int size) {
  if (!set_socket_option(descriptor, SOL_SOCKET, privileged_option, size)) {
    set_socket_option(descriptor, SOL_SOCKET, option, size);
  }
}

void set_mtu_discovery(int descriptor, int mode) {
  set_socket_option(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, mode);
}

// Appends to the control messages of `message`, which `buffer` holds.
template <typename Value>
void add_control_value(msghdr& message, ControlBuffer& buffer, int level, int type,
                       const Value& value) {
  auto* control = reinterpret_cast<cmsghdr*>(&buffer.bytes.at(message.msg_controllen));
  message.msg_control = buffer.bytes.data();
  message.msg_controllen += CMSG_SPACE(sizeof(value));
  control->cmsg_level = level;
  control->cmsg_type = type;
  control->cmsg_len = CMSG_LEN(sizeof(value));
  std::memcpy(CMSG_DATA(control), &value, sizeof(value));
}

// An AF_INET6 socket names IPv4 addresses in their mapped form.
void add_source_address(msghdr& message, ControlBuffer& buffer, int family,
                        const CalledAddresses::IpAddress& ip) {
  if (family == AF_INET) {
    in_pktinfo info{};
    info.ipi_spec_dst = to_socket_address({.ip = ip}, family).ipv4.sin_addr;
    return add_control_value(message, buffer, IPPROTO_IP, IP_PKTINFO, info);
  }
  in6_pktinfo info{};
  info.ipi6_addr = to_socket_address({.ip = ip}, family).ipv6.sin6_addr;
  add_control_value(message, buffer, IPPROTO_IPV6, IPV6_PKTINFO, info);
}

void record_called_address(CalledAddresses& addresses, const Address& source, msghdr& message) {
  if (const auto info = find_control_value<in_pktinfo>(message, IPPROTO_IP, IP_PKTINFO)) {
    addresses.record_call(source, Address::from_ipv4(ntohl(info->ipi_spec_dst.s_addr), 0).ip);
  }
  if (const auto info = find_control_value<in6_pktinfo>(message, IPPROTO_IPV6, IPV6_PKTINFO)) {
    addresses.record_call(source, std::bit_cast<CalledAddresses::IpAddress>(info->ipi6_addr));
  }
}

// Leaves the bytes uninitialized, so that unused pages are not resident.
auto allocate_bytes(std::size_t size) {
  return std::make_unique_for_overwrite<std::uint8_t[]>(size);
}

void merge_failure(std::span<SendFailure> failures, const SendFailure& failure) {
  const auto entry = std::ranges::find_if(failures, [&](const SendFailure& candidate) {
    return candidate.error == failure.error || candidate.count == 0;
  });
  if (entry != failures.end())
    *entry = {failure.error, entry->count + failure.count, failure.destination};
}

// Repeats a system call whose error may belong to an earlier datagram.
auto retry_after_icmp_error(auto make_call) {
  auto result = make_call();
  for (int count = 1; result < 0 && errno != EAGAIN && errno != ENOBUFS && errno != EINVAL &&
                      errno != EIO && count < max_attempt_count;
       ++count) {
    result = make_call();
  }
  return result;
}

}  // namespace

UdpSocket::UdpSocket(const Address& bind_address, const UdpSocketOptions& options)
    : descriptor_(check_system_call(
          socket(get_address_family(bind_address), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
          "cannot create a UDP socket for " + format_address(bind_address))),
      has_segmentation_offload_(options.uses_offload &&
                                set_socket_option(get_descriptor(), SOL_UDP, UDP_SEGMENT, 0)),
      avoids_fragments_(options.avoids_fragments),
      called_addresses_(options.called_addresses) {
  if (called_addresses_) {
    const bool is_ipv4 = bind_address.is_ipv4();
    set_socket_option(get_descriptor(), is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6,
                      is_ipv4 ? IP_PKTINFO : IPV6_RECVPKTINFO, 1);
  }
  if (avoids_fragments_) set_mtu_discovery(get_descriptor(), IP_PMTUDISC_DO);
  if (options.shares_port) set_socket_option(get_descriptor(), SOL_SOCKET, SO_REUSEPORT, 1);
  if (options.reuses_address) set_socket_option(get_descriptor(), SOL_SOCKET, SO_REUSEADDR, 1);
  if (options.interface_index != 0) {
    check_system_call(
        setsockopt(get_descriptor(), SOL_SOCKET, SO_BINDTOIFINDEX, &options.interface_index,
                   sizeof(options.interface_index)),
        "cannot bind a UDP socket to interface " + std::to_string(options.interface_index));
  }
  local_address_ = bind_socket(get_descriptor(), bind_address);
  set_buffer_size(get_descriptor(), SO_RCVBUFFORCE, SO_RCVBUF, options.receive_buffer_size);
  set_buffer_size(get_descriptor(), SO_SNDBUFFORCE, SO_SNDBUF, options.send_buffer_size);
  if (options.uses_offload) set_socket_option(get_descriptor(), SOL_UDP, UDP_GRO, 1);
  if (options.records_arrival_time)
    set_socket_option(get_descriptor(), SOL_SOCKET, SO_TIMESTAMP, 1);
  if (!options.reports_send_errors) return;
  set_socket_option(get_descriptor(), IPPROTO_IP, IP_RECVERR, 1);
  if (!bind_address.is_ipv4()) set_socket_option(get_descriptor(), IPPROTO_IPV6, IPV6_RECVERR, 1);
}

// Linux reports twice the size that it has granted.
int UdpSocket::get_buffer_size(int option) const {
  int size = 0;
  socklen_t value_size = sizeof(size);
  getsockopt(get_descriptor(), SOL_SOCKET, option, &size, &value_size);
  return size / 2;
}

void UdpSocket::discard_errors() const {
  std::array<mmsghdr, 256> messages{};
  recvmmsg(get_descriptor(), messages.data(), messages.size(), MSG_ERRQUEUE, nullptr);
}

bool UdpSocket::send_with_hop_limit(const Address& destination, ByteView datagram,
                                    int hop_limit) const {
  if (local_address_.is_ipv4() && !destination.is_ipv4()) return false;
  SocketAddress address = to_socket_address(destination, get_address_family(local_address_));
  // NOLINTNEXTLINE(*-const-cast): sendmsg only reads the bytes.
  iovec vector{const_cast<std::uint8_t*>(datagram.data()), datagram.size()};
  msghdr message{};
  message.msg_name = &address;
  message.msg_namelen = address.get_size();
  message.msg_iov = &vector;
  message.msg_iovlen = 1;
  ControlBuffer control{};
  add_control_value(message, control, destination.is_ipv4() ? IPPROTO_IP : IPPROTO_IPV6,
                    destination.is_ipv4() ? IP_TTL : IPV6_HOPLIMIT, hop_limit);
  return retry_after_icmp_error([&] { return sendmsg(get_descriptor(), &message, 0); }) >= 0;
}

std::size_t UdpSocket::measure_queued_size() const {
  int size = 0;
  ioctl(get_descriptor(), SIOCOUTQ, &size);
  return static_cast<std::size_t>(size);
}

void UdpSendCounters::add_failure(const SendFailure& failure) {
  dropped_count += failure.count;
  merge_failure(failures, failure);
}

void UdpSendCounters::add_counters(const UdpSendCounters& other) {
  datagram_count += other.datagram_count;
  dropped_count += other.dropped_count;
  buffer_count += other.buffer_count;
  for (const SendFailure& failure : other.failures) merge_failure(failures, failure);
}

class UdpSender::Queue {
 public:
  explicit Queue(std::size_t capacity_bytes)
      : capacity_bytes_(std::max(capacity_bytes, max_buffer_size)),
        bytes_(allocate_bytes(capacity_bytes_)) {
    segments_.reserve(max_datagram_count);
    buffers_.reserve(max_datagram_count);
    vectors_.reserve(max_datagram_count);
    messages_.reserve(max_datagram_count);
  }

  void queue_datagram(const UdpSocket& socket, const Address& destination, ByteView header,
                      ByteView payload) {
    const std::size_t size = header.size() + payload.size();
    ++counters_.datagram_count;
    const int family = get_address_family(socket.get_local_address());
    // A site without an address has port 0. The resolver reports the cause.
    if (size == 0 || size > max_buffer_size || destination.port == 0) {
      ++counters_.dropped_count;
      return;
    }
    if (family == AF_INET && !destination.is_ipv4()) {
      return counters_.add_failure({EAFNOSUPPORT, 1, destination});
    }
    if (socket.get_descriptor() != descriptor_ || used_size_ + size > capacity_bytes_ ||
        segments_.size() == max_datagram_count) {
      flush_datagrams();
      descriptor_ = socket.get_descriptor();
      avoids_fragments_ = socket.avoids_fragments();
      called_addresses_ = socket.get_called_addresses();
    }
    std::uint8_t* data = &bytes_[used_size_];
    copy_bytes(payload, copy_bytes(header, data));
    used_size_ += size;
    const auto segment_index = static_cast<std::uint16_t>(segments_.size());
    segments_.push_back({.data = data, .size = static_cast<std::uint16_t>(size)});

    // A destination that collides takes the slot over, so the slot never names an older buffer of
    // a destination than its newest, and the order per destination is kept.
    std::uint16_t& buffer_index =
        buffer_indices_[std::hash<Address>{}(destination) % buffer_indices_.size()];
    if (socket.has_segmentation_offload() && counters_.datagram_count >= offload_resume_count_ &&
        buffer_index < buffers_.size() && can_append(buffers_[buffer_index], destination, size)) {
      Buffer& buffer = buffers_[buffer_index];
      segments_[buffer.last_segment_index].next_index = segment_index;
      buffer.last_segment_index = segment_index;
      ++buffer.segment_count;
      return;
    }
    buffer_index = static_cast<std::uint16_t>(buffers_.size());
    buffers_.push_back({.destination = destination,
                        .socket_address = to_socket_address(destination, family),
                        .first_segment_index = segment_index,
                        .last_segment_index = segment_index});
  }

  void flush_datagrams() {
    for (Buffer& buffer : buffers_) add_message(buffer);
    for (std::size_t index = 0; index < messages_.size();) {
      const int sent_count = retry_after_icmp_error([&] {
        // On 64-bit systems, musl's sendmmsg makes a system call for each message.
        return static_cast<int>(syscall(SYS_sendmmsg, descriptor_, &messages_[index],
                                        static_cast<unsigned>(messages_.size() - index), 0));
      });
      if (sent_count > 0) {
        for (int count = 0; count < sent_count; ++count) {
          if (buffers_[index++].segment_count > 1) offload_refusal_count_ = 0;
        }
      } else {
        handle_send_error(buffers_[index++], errno);
      }
    }
    counters_.buffer_count += buffers_.size();
    segments_.clear();
    buffers_.clear();
    vectors_.clear();
    messages_.clear();
    used_size_ = 0;
  }

  [[nodiscard]] const UdpSendCounters& get_counters() const { return counters_; }

 private:
  static constexpr std::size_t max_datagram_count = 512;

  struct Segment {
    std::uint8_t* data = nullptr;
    std::uint16_t size = 0;
    std::uint16_t next_index = 0;
  };
  // Datagrams to one destination. All but the last have the size of the first.
  struct Buffer {
    Address destination;
    SocketAddress socket_address{};
    std::uint16_t first_segment_index = 0;
    std::uint16_t last_segment_index = 0;
    std::uint16_t segment_count = 1;
    ControlBuffer control{};
  };

  [[nodiscard]] bool can_append(const Buffer& buffer, const Address& destination,
                                std::size_t size) const {
    const std::size_t segment_size = segments_[buffer.first_segment_index].size;
    return buffer.destination == destination && size <= segment_size &&
           segments_[buffer.last_segment_index].size == segment_size &&
           buffer.segment_count < max_segment_count &&
           (buffer.segment_count + 1U) * segment_size <= max_buffer_size;
  }

  template <typename Visitor>
  void visit_segments(const Buffer& buffer, Visitor visit) const {
    std::size_t index = buffer.first_segment_index;
    for (std::size_t count = 0; count < buffer.segment_count; ++count) {
      visit(segments_[index]);
      index = segments_[index].next_index;
    }
  }

  void add_message(Buffer& buffer) {
    const std::size_t first_vector_index = vectors_.size();
    const std::uint8_t* previous_end = nullptr;
    visit_segments(buffer, [&](const Segment& segment) {
      if (segment.data == previous_end) {
        vectors_.back().iov_len += segment.size;
      } else {
        vectors_.push_back({segment.data, segment.size});
      }
      previous_end = segment.data + segment.size;
    });
    msghdr& message = messages_.emplace_back().msg_hdr;
    message.msg_name = &buffer.socket_address;
    message.msg_namelen = buffer.socket_address.get_size();
    message.msg_iov = &vectors_[first_vector_index];
    message.msg_iovlen = vectors_.size() - first_vector_index;
    add_called_address(message, buffer.control, buffer);
    if (buffer.segment_count > 1) {
      add_control_value(message, buffer.control, SOL_UDP, UDP_SEGMENT,
                        segments_[buffer.first_segment_index].size);
    }
  }

  void add_called_address(msghdr& message, ControlBuffer& control, const Buffer& buffer) const {
    const auto* ip =
        called_addresses_ ? called_addresses_->find_local_ip(buffer.destination) : nullptr;
    if (ip != nullptr)
      add_source_address(message, control, buffer.socket_address.generic.sa_family, *ip);
  }

  void send_segment(Buffer& buffer, const Segment& segment) {
    iovec vector{segment.data, segment.size};
    msghdr message{};
    message.msg_name = &buffer.socket_address;
    message.msg_namelen = buffer.socket_address.get_size();
    message.msg_iov = &vector;
    message.msg_iovlen = 1;
    add_called_address(message, buffer.control, buffer);
    if (retry_after_icmp_error([&] { return sendmsg(descriptor_, &message, 0); }) < 0) {
      record_failure(buffer.destination, errno, 1);
    }
  }

  void record_failure(const Address& destination, int error, std::uint64_t count) {
    counters_.add_failure({error, count, destination});
    // The host may have lost the address that the peer called.
    if (called_addresses_ && (error == EINVAL || error == ENETUNREACH)) {
      called_addresses_->forget_peer(destination);
    }
  }

  void record_offload_refusal(int error) {
    if (++offload_refusal_count_ < max_offload_refusal_count) return;
    if (offload_resume_count_ == 0) {
      log_warning("the kernel refuses UDP segmentation offload (" +
                  std::generic_category().message(error) +
                  "); sending single datagrams, which takes more CPU time");
    }
    offload_resume_count_ = counters_.datagram_count + offload_retry_datagram_count;
  }

  // The kernel refuses a GSO buffer if a segment exceeds the path MTU, or if the route cannot
  // offload checksums. Separate datagrams still pass, as fragments if necessary.
  void handle_send_error(Buffer& buffer, int error) {
    const bool needs_fragments = avoids_fragments_ && error != EIO;
    if ((buffer.segment_count == 1 && !needs_fragments) ||
        (error != EINVAL && error != EMSGSIZE && error != EIO)) {
      record_failure(buffer.destination, error, buffer.segment_count);
      return;
    }
    if (buffer.segment_count > 1 && error != EMSGSIZE) record_offload_refusal(error);
    if (needs_fragments) set_mtu_discovery(descriptor_, IP_PMTUDISC_WANT);
    visit_segments(buffer, [&](const Segment& segment) { send_segment(buffer, segment); });
    if (needs_fragments) set_mtu_discovery(descriptor_, IP_PMTUDISC_DO);
  }

  std::size_t capacity_bytes_;
  std::unique_ptr<std::uint8_t[]> bytes_;
  std::size_t used_size_ = 0;
  int descriptor_ = -1;
  bool avoids_fragments_ = false;                      // Of that socket.
  std::shared_ptr<CalledAddresses> called_addresses_;  // Of that socket.
  std::uint32_t offload_refusal_count_ = 0;
  std::uint64_t offload_resume_count_ = 0;  // Of datagrams.
  std::vector<Segment> segments_;
  std::vector<Buffer> buffers_;
  std::vector<iovec> vectors_;
  std::vector<mmsghdr> messages_;
  std::array<std::uint16_t, 2 * max_datagram_count> buffer_indices_{};  // By destination hash.
  UdpSendCounters counters_;
};

UdpSender::UdpSender(std::size_t capacity_bytes)
    : queue_(std::make_unique<Queue>(capacity_bytes)) {}
UdpSender::~UdpSender() = default;

void UdpSender::queue_datagram(const UdpSocket& socket, const Address& destination, ByteView header,
                               ByteView payload) {
  queue_->queue_datagram(socket, destination, header, payload);
}
void UdpSender::flush_datagrams() { queue_->flush_datagrams(); }
const UdpSendCounters& UdpSender::get_counters() const { return queue_->get_counters(); }

struct UdpReceiver::Buffers {
  static constexpr std::size_t buffer_size = 1 << 16;
  // The extra cache line keeps the buffers' first lines out of one cache set.
  static constexpr std::size_t buffer_stride = buffer_size + 64;
  struct Slot {
    SocketAddress source{};
    iovec vector{};
    ControlBuffer control{};
  };

  void reset_message(std::size_t index) {
    Slot& slot = slots[index];
    slot.vector = {&bytes[index * buffer_stride], buffer_size};
    msghdr& message = messages[index].msg_hdr;
    message.msg_name = &slot.source;
    message.msg_namelen = sizeof(slot.source);
    message.msg_iov = &slot.vector;
    message.msg_iovlen = 1;
    message.msg_control = slot.control.bytes.data();
    message.msg_controllen = slot.control.bytes.size();
  }

  std::unique_ptr<std::uint8_t[]> bytes;
  std::vector<Slot> slots;
  std::vector<mmsghdr> messages;
};

UdpReceiver::UdpReceiver(std::size_t buffer_count) : buffers_(std::make_unique<Buffers>()) {
  buffers_->bytes = allocate_bytes(buffer_count * Buffers::buffer_stride);
  buffers_->slots.resize(buffer_count);
  buffers_->messages.resize(buffer_count);
  for (std::size_t index = 0; index < buffer_count; ++index) buffers_->reset_message(index);
}
UdpReceiver::~UdpReceiver() = default;

bool UdpReceiver::receive_datagrams(const UdpSocket& socket,
                                    const DatagramHandler& handle_datagram) {
  std::vector<mmsghdr>& messages = buffers_->messages;
  const int result = retry_after_icmp_error([&] {
    return recvmmsg(socket.get_descriptor(), messages.data(),
                    static_cast<unsigned>(messages.size()), 0, nullptr);
  });
  const auto received_count = static_cast<std::size_t>(std::max(result, 0));
  for (std::size_t index = 0; index < received_count; ++index) {
    const Buffers::Slot& slot = buffers_->slots[index];
    const Address source = from_socket_address(slot.source, Transport::udp);
    const ByteView buffer{static_cast<const std::uint8_t*>(slot.vector.iov_base),
                          messages[index].msg_len};
    msghdr& message = messages[index].msg_hdr;
    const std::size_t segment_size =
        find_control_value<unsigned>(message, SOL_UDP, UDP_GRO).value_or(buffer.size());
    if (const auto& addresses = socket.get_called_addresses()) {
      record_called_address(*addresses, source, message);
    }
    arrival_wall_time_.reset();
    if (const auto time = find_control_value<timeval>(message, SOL_SOCKET, SCM_TIMESTAMP)) {
      arrival_wall_time_ = std::chrono::seconds{time->tv_sec} + Duration{time->tv_usec};
    }
    buffers_->reset_message(index);
    if (segment_size == 0 || segment_size > max_datagram_size) continue;
    for (std::size_t offset = 0; offset < buffer.size(); offset += segment_size) {
      handle_datagram(source,
                      buffer.subspan(offset, std::min(segment_size, buffer.size() - offset)));
    }
  }
  return received_count == messages.size();
}

}  // namespace fogrelay::posix
