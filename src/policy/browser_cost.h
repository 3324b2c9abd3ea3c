// What a browser costs a fog node beyond a native player. See journal/browser-transport.md.
#pragma once

#include <algorithm>

#include "base/address.h"
#include "base/settings.h"
#include "transport/subscription_packet.h"

namespace fogrelay::inline policy {

// Wire bytes over IPv4.
inline constexpr std::size_t sctp_acknowledgement_size = 85;
// The longest delay that RFC 9260 recommends.
inline constexpr Duration edge_acknowledgement_delay = 200ms;
inline constexpr std::size_t consent_response_size = 92;
inline constexpr Duration consent_interval = 2500ms;  // Chromium's. Firefox's is 5 s.
// Bytes per stripe packet: RtpPayloadEncoder removes at least 3 from 15 of 16.
inline constexpr double mean_header_saving = 2.8;
// The driver keeps at most this many saved bytes for its own packets.
inline constexpr std::size_t max_header_saving_credit = 256;

// Per packet of an edge or a scheduler, whose driver charges it like its own packets.
inline constexpr std::size_t gcm_surcharge = 6;

// For one subscription. Both rates are in wire bytes per second, and 0 while there is no stream.
[[nodiscard]] inline double get_browser_surcharge(const Settings& settings, double stripe_rate,
                                                  Duration chunk_interval, Transport transport) {
  const Address browser{.transport = transport};
  if (stripe_rate <= 0 || !browser.is_browser()) return 0;
  const double packet_rate = std::max(stripe_rate / settings.max_packet_size,
                                      1 / to_seconds(std::max<Duration>(chunk_interval, 1ms)));
  const double header_saving =
      transport == Transport::webrtc && settings.datagrams_per_stripe == 1 ? mean_header_saving : 0;
  const double control_rate =
      sctp_acknowledgement_size / to_seconds(subscription_renewal_interval) +
      consent_response_size / to_seconds(consent_interval);
  // The pacer charges the overhead in full, and the driver spends the saving on its own packets.
  return packet_rate * static_cast<double>(browser.get_browser_overhead()) +
         std::max(0.0, control_rate - packet_rate * header_saving);
}

}  // namespace fogrelay::inline policy
