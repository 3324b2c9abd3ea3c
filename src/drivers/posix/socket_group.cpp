#include "drivers/posix/socket_group.h"

#include <linux/filter.h>

#include "drivers/posix/socket_address.h"

namespace fogrelay::posix {
namespace {

using Program = std::vector<sock_filter>;

constexpr sock_filter select_node_socket{.code = BPF_RET | BPF_K, .k = 0};
constexpr std::uint32_t hash_multiplier = 0x9e3779b1;

sock_filter load_ip_header(std::uint16_t size_code, int offset) {
  return {.code = static_cast<std::uint16_t>(BPF_LD | BPF_ABS | size_code),
          .k = static_cast<std::uint32_t>(SKF_NET_OFF + offset)};
}

// The offsets are in the IP packet. With IP options or extension headers, `port_offset` names
// other bytes, which are as constant for one sender.
void add_source_sum(Program& program, int address_offset, int port_offset) {
  program.insert(program.end(), {load_ip_header(BPF_W, address_offset),
                                 {.code = BPF_ALU | BPF_MUL | BPF_K, .k = hash_multiplier},
                                 {.code = BPF_MISC | BPF_TAX},
                                 load_ip_header(BPF_H, port_offset),
                                 {.code = BPF_ALU | BPF_ADD | BPF_X}});
}

// Classic BPF that returns an index in the group, in the order of binding. Its packet is the UDP
// payload. A failed load returns 0.
Program create_steering_program(std::size_t thread_count,
                                const ClientPacketTest& is_client_packet) {
  if (!is_client_packet) return {select_node_socket};
  Program program{{.code = BPF_LD | BPF_B | BPF_ABS, .k = 0}};
  for (std::uint32_t first = 0; first <= UINT8_MAX; ++first) {
    if (is_client_packet(static_cast<std::uint8_t>(first))) continue;
    std::uint32_t last = first;
    while (last < UINT8_MAX && !is_client_packet(static_cast<std::uint8_t>(last + 1))) ++last;
    program.insert(program.end(), {{.code = BPF_JMP | BPF_JGE | BPF_K, .jf = 2, .k = first},
                                   {.code = BPF_JMP | BPF_JGT | BPF_K, .jt = 1, .k = last},
                                   select_node_socket});
    first = last;
  }
  constexpr std::uint8_t sum_size = 5;  // The instructions of add_source_sum.
  constexpr std::uint32_t min_ipv6_first_byte = 0x60;
  program.push_back(load_ip_header(BPF_B, 0));
  program.push_back(
      {.code = BPF_JMP | BPF_JGE | BPF_K, .jt = sum_size + 1, .k = min_ipv6_first_byte});
  add_source_sum(program, /*address_offset=*/12, /*port_offset=*/20);
  program.push_back({.code = BPF_JMP | BPF_JA, .k = sum_size});
  add_source_sum(program, /*address_offset=*/20, /*port_offset=*/40);
  program.insert(
      program.end(),
      {{.code = BPF_ALU | BPF_MUL | BPF_K, .k = hash_multiplier},
       {.code = BPF_ALU | BPF_RSH | BPF_K, .k = 16},
       {.code = BPF_ALU | BPF_MOD | BPF_K, .k = static_cast<std::uint32_t>(thread_count)},
       // NOLINTNEXTLINE(misc-redundant-expression): BPF_ADD and BPF_K are both 0.
       {.code = BPF_ALU | BPF_ADD | BPF_K, .k = 1},
       {.code = BPF_RET | BPF_A}});
  return program;
}

}  // namespace

// A node binds its socket without SO_REUSEPORT, so a second process on the port still fails.
std::vector<UdpSocket> open_socket_group(const UdpSocket& node_socket, std::size_t thread_count,
                                         const ClientPacketTest& is_client_packet) {
  set_socket_option(node_socket.get_descriptor(), SOL_SOCKET, SO_REUSEPORT, 1);
  std::vector<UdpSocket> sockets;
  while (sockets.size() <= thread_count) {
    UdpSocketOptions options{.shares_port = true,
                             .reports_send_errors = true,
                             .avoids_fragments = true,
                             .called_addresses = node_socket.get_called_addresses()};
    // The receive buffer of a socket that nobody reads would only collect ICMP errors.
    if (!is_client_packet || sockets.size() == thread_count) options.receive_buffer_size = 0;
    sockets.emplace_back(node_socket.get_local_address(), options);
  }
  Program program = create_steering_program(thread_count, is_client_packet);
  const sock_fprog option{.len = static_cast<std::uint16_t>(program.size()),
                          .filter = program.data()};
  check_system_call(setsockopt(node_socket.get_descriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF,
                               &option, sizeof(option)),
                    "cannot distribute the datagrams of UDP " +
                        format_address(node_socket.get_local_address()) + " over threads");
  return sockets;
}

}  // namespace fogrelay::posix
