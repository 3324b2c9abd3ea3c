#include "drivers/webrtc/connection_table.h"

#include <utility>

namespace fogrelay::webrtc {

void ConnectionTable::add_connection(TimePoint now, const Address& peer, DtlsSession session,
                                     std::unique_ptr<RtpSender> sender) {
  remove_connection(peer);
  while (connections_.size() >= max_count_ || unserved_peers_.size() >= max_unserved_count_) {
    if (unserved_peers_.empty()) return;
    const Address oldest = unserved_peers_.front();
    if (!update_service(now, *connections_.at(oldest))) remove_connection(oldest);
  }
  const auto stream = std::make_shared<RtpStream>(peer, std::move(sender));
  connections_.emplace(
      peer, std::make_unique<BrowserConnection>(BrowserConnection{
                .cipher = session.cipher,
                .stream = stream,
                .last_flight = std::move(session.last_flight),
                .receive_time = now,
                .unserved_position = unserved_peers_.insert(unserved_peers_.end(), peer)}));
  streams_.set_stream(peer, stream);
}

void ConnectionTable::remove_connection(Address peer) {
  const auto entry = connections_.find(peer);
  if (entry == connections_.end()) return;
  if (const auto position = entry->second->unserved_position) unserved_peers_.erase(*position);
  connections_.erase(entry);
  streams_.remove_stream(peer);
}

BrowserConnection* ConnectionTable::find_connection(const Address& peer) {
  const auto entry = connections_.find(peer);
  return entry == connections_.end() ? nullptr : entry->second.get();
}

void ConnectionTable::prefetch_connections(std::span<const Address> peers) const {
  boost::container::small_vector<const BrowserConnection*, 64> connections;
  for (const Address& peer : peers) {
    const auto entry = connections_.find(peer);
    if (entry != connections_.end())
      prefetch_object(*connections.emplace_back(entry->second.get()));
  }
  for (const BrowserConnection* connection : connections) {
    connection->cipher.prefetch_number();
    prefetch_object(*connection->stream);
  }
}

bool ConnectionTable::update_service(TimePoint now, BrowserConnection& connection) {
  if (!connection.stream->take_served_mark()) return connection.is_served();
  connection.service_time = now;
  if (const auto position = std::exchange(connection.unserved_position, std::nullopt)) {
    unserved_peers_.erase(*position);
  }
  return true;
}

void ConnectionTable::remove_expired(TimePoint now) {
  for (auto entry = connections_.begin(); entry != connections_.end();) {
    const Address& peer = entry->first;
    BrowserConnection& connection = *entry++->second;
    if (now - connection.receive_time >= idle_timeout) {
      remove_connection(peer);
    } else if (update_service(now, connection) && now - connection.service_time >= idle_timeout) {
      connection.unserved_position = unserved_peers_.insert(unserved_peers_.end(), peer);
    }
  }
}

}  // namespace fogrelay::webrtc
