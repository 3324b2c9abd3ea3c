// The network sources of IngestOptions::source.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "base/address_scope.h"

namespace fogrelay::ingest {

enum class SourceProtocol : std::uint8_t { udp, srt, rtmp };

struct SourceUrl {
  SourceProtocol protocol = SourceProtocol::udp;
  Address address;
  std::string host_name;            // Only for an SRT caller. If set, `address` has only the port.
  std::string multicast_interface;  // A name or an IP address. Empty: that of the route.
  // The IP addresses that may send UDP or RTMP, with the port 0. Empty: any address.
  std::set<Address> sources;
  bool allows_any_source = false;  // The URL says so explicitly.
  bool is_srt_caller = false;
  std::string srt_passphrase;
  std::string srt_stream_id;
  std::string rtmp_stream_key;  // With its query string. Empty: any key.

  [[nodiscard]] bool allows_sender(const Address& sender) const {
    return sources.empty() || sources.contains({sender.ip});
  }
  // True if origins on one machine need a port each.
  [[nodiscard]] bool needs_own_port() const {
    return !is_srt_caller && !is_multicast_address(address);
  }
};

// Accepts IPv6 with or without brackets. The result has the port 0.
[[nodiscard]] std::optional<Address> parse_ip_address(std::string_view text);

// Like parse_address, but also accepts "localhost:PORT" and the forms of FFmpeg and VLC:
// "@HOST:PORT", and ":PORT" for all interfaces.
[[nodiscard]] std::optional<Address> parse_listen_address(std::string_view authority);

// Returns nullopt if `source` has no scheme. Throws std::runtime_error if the URL is invalid, or
// lets any host publish by UDP or RTMP without `sources=any`. The message omits the path and the
// query, which can hold secrets.
[[nodiscard]] std::optional<SourceUrl> parse_source_url(std::string_view source);

}  // namespace fogrelay::ingest
