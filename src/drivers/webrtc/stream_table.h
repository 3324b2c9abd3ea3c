// The RtpStream of each browser of a node, for all of its threads.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <shared_mutex>
#include <vector>

#include "drivers/webrtc/rtp_stream.h"

namespace fogrelay::webrtc {

// Thread-safe. It ignores the transport of an address.
class StreamTable {
 public:
  using Stream = std::shared_ptr<RtpStream>;

  void set_stream(const Address& peer, Stream stream);
  void remove_stream(const Address& peer);
  // Returns null if `peer` has none.
  [[nodiscard]] Stream find_stream(const Address& peer) const;
  // The result of find_stream for each peer, or null if it is no browser. It takes the lock once,
  // and prefetches the streams.
  [[nodiscard]] std::vector<Stream> find_streams(std::span<const Address> peers) const;

 private:
  mutable std::shared_mutex mutex_;
  boost::unordered_flat_map<Address, Stream, std::hash<Address>> streams_;
};

}  // namespace fogrelay::webrtc
