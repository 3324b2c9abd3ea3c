// The network sources of IngestOptions::source.
#pragma once

#include <optional>
#include <string>

#include "core/address.h"

namespace fogrelay {

enum class SourceProtocol : std::uint8_t { udp, srt, rtmp };

struct SourceUrl {
  SourceProtocol protocol = SourceProtocol::udp;
  Address address;
  std::string rtmp_path;       // "/APPLICATION/STREAM_KEY", or empty.
  std::string srt_passphrase;  // From "?passphrase=".
};

// Like parse_address, but also accepts "localhost:PORT" and the forms of FFmpeg and VLC:
// "@HOST:PORT", and ":PORT" for all interfaces.
[[nodiscard]] std::optional<Address> parse_listen_address(std::string_view authority);

// Returns nullopt if `source` has no scheme. Throws std::runtime_error if the URL is invalid; the
// message omits the path and the query, which can hold secrets.
[[nodiscard]] std::optional<SourceUrl> parse_source_url(std::string_view source);

}  // namespace fogrelay
