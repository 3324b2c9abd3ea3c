#include "drivers/posix/port_reservation.h"

#include <gmock/gmock.h>

#include <fstream>
#include <set>

#include "drivers/posix/udp_socket.h"

namespace fogrelay::posix {
namespace {

TEST(PortReservationTest, UnboundPortsAreNeitherEphemeralNorReservedTwice) {
  int first_ephemeral_port = 0;
  std::ifstream{"/proc/sys/net/ipv4/ip_local_port_range"} >> first_ephemeral_port;
  constexpr std::uint32_t port_count = 20;
  std::vector<PortReservation> reservations;
  std::set<std::uint16_t> ports;
  // Without locks, 80 such ranges would overlap with a probability of 99.7%.
  for (int count = 0; count < 80; ++count) {
    const PortReservation& reservation = reservations.emplace_back(port_count);
    for (std::uint32_t index = 0; index < port_count; ++index)
      ASSERT_TRUE(ports.insert(reservation.get_port(index)).second);
  }
  EXPECT_LT(*ports.rbegin(), first_ephemeral_port);
}

TEST(PortReservationTest, ReservedPortCanBeBoundOnce) {
  const PortReservation reservation{1};
  const UdpSocket socket{Address::from_ipv4(0x7f000001, reservation.get_port(0))};
  EXPECT_THROW(check_port_availability(socket.get_local_address()), std::system_error);
}

}  // namespace
}  // namespace fogrelay::posix
