// A node's established WebRTC connections. Anyone can complete a handshake, so those that the node
// does not serve have a limit of their own, and cannot displace the others.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <memory>

#include "base/token_bucket.h"
#include "drivers/webrtc/dtls_handshake.h"
#include "drivers/webrtc/endpoint_group.h"
#include "drivers/webrtc/sctp_receiver.h"

namespace fogrelay::webrtc {

struct BrowserConnection {
  RecordCipher cipher;
  std::shared_ptr<RtpStream> stream;
  Bytes last_flight;  // Of the handshake, until the browser has shown that it arrived.
  TimePoint receive_time;
  TimePoint service_time;  // When the node last sent what only an accepted peer gets.
  SctpReceiver sctp;
  TokenBucket reply_limit{100, 100};  // Further packets of the driver count as unauthenticated.
  std::optional<std::list<Address>::iterator> unserved_position;
  // What `stream` has been told. Its memory is mostly in the cache of another thread's core.
  std::uint16_t stream_id = 0;
  Transport transport = Transport::webrtc;
  bool has_set_acknowledgement = false;  // For all data that `sctp` has yet to acknowledge.

  [[nodiscard]] bool is_served() const { return !unserved_position; }
};

class ConnectionTable {
 public:
  // Longer than the grace period, and the time after which a browser's consent expires.
  static constexpr Duration idle_timeout = 30s;

  // Both limits are at least 1. `streams` gets each connection's stream, and must outlive *this.
  ConnectionTable(std::size_t max_count, std::size_t max_unserved_count, StreamTable& streams)
      : max_count_(max_count), max_unserved_count_(max_unserved_count), streams_(streams) {}

  // Replaces any connection of `peer`. At a limit, it evicts the oldest unserved connection, or has
  // no effect if there is none.
  void add_connection(TimePoint now, const Address& peer, DtlsSession session,
                      std::unique_ptr<RtpSender> sender);
  void remove_connection(Address peer);
  [[nodiscard]] BrowserConnection* find_connection(const Address& peer);
  void prefetch_connections(std::span<const Address> peers) const;  // And their streams.
  // Applies RtpStream::mark_served. Returns connection.is_served().
  bool update_service(TimePoint now, BrowserConnection& connection);
  // Applies idle_timeout to the peers' packets, and to the node's service.
  void remove_expired(TimePoint now);
  [[nodiscard]] std::size_t get_connection_count() const { return connections_.size(); }

 private:
  std::size_t max_count_;
  std::size_t max_unserved_count_;
  StreamTable& streams_;
  boost::unordered_flat_map<Address, std::unique_ptr<BrowserConnection>, std::hash<Address>>
      connections_;
  std::list<Address> unserved_peers_;  // The oldest first.
};

}  // namespace fogrelay::webrtc
