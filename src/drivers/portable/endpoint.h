// Converts between an Address and an endpoint of Asio.
#pragma once

#include <boost/asio/ip/address.hpp>

#include "base/address.h"

namespace fogrelay::portable {

namespace asio = boost::asio;
using ErrorCode = boost::system::error_code;

// A dual-stack socket needs `maps_ipv4`.
template <typename Protocol>
[[nodiscard]] typename Protocol::endpoint to_endpoint(const Address& address,
                                                      bool maps_ipv4 = false) {
  if (address.is_ipv4() && !maps_ipv4)
    return {asio::ip::address_v4(address.get_ipv4()), address.port};
  return {asio::ip::address_v6(address.ip), address.port};
}

template <typename Endpoint>
[[nodiscard]] Address to_address(const Endpoint& endpoint) {
  const asio::ip::address ip = endpoint.address();
  if (ip.is_v4()) return Address::from_ipv4(ip.to_v4().to_uint(), endpoint.port());
  return {.ip = ip.to_v6().to_bytes(), .port = endpoint.port()};
}

}  // namespace fogrelay::portable
